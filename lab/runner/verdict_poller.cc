#include "lab/runner/verdict_poller.h"

#include "lab/load/identity.h"
#include "telemetry/published_verdict.h"

namespace listcast::lab {
namespace {

// Adds at most this much to a measured attribution delay.
constexpr Duration kPollInterval = 250ms;

}  // namespace

history::Hop to_hop(const telemetry::PublishedHop& hop, const ParticipantAddresses& addresses) {
  if (hop.hop_type == telemetry::HopType::kRelay ||
      hop.hop_type == telemetry::HopType::kAllRelayLinks ||
      hop.hop_type == telemetry::HopType::kAllHomeLinks) {
    return {history::HopKind::kRelay, 0, hop.relay};
  }
  if (hop.hop_type == telemetry::HopType::kRelayLink) {
    return {history::HopKind::kRelayLink, 0, hop.from_relay, hop.relay};
  }
  const std::optional<SocketAddress> address = SocketAddress::parse(hop.client_address);
  const auto location = address ? addresses.find_participant(*address) : std::nullopt;
  return {hop.hop_type == telemetry::HopType::kUplink ? history::HopKind::kUplink
                                                      : history::HopKind::kDownlink,
          location ? location->participant : kUnknownParticipant};
}

VerdictPoller::VerdictPoller(Platform& platform, const Cluster& cluster,
                             const ParticipantAddresses& addresses,
                             const std::filesystem::path& history_directory, TimePoint origin)
    : platform_(platform),
      cluster_(cluster),
      addresses_(addresses),
      events_(history_directory, "verdicts") {
  events_.set_origin(origin);
  thread_ = platform.start_loop("verdicts", LoopPriority::kNormal, [this] {
    if (is_stopped_) return kNever;
    poll_verdicts();
    return platform_.read_clock() + kPollInterval;
  });
}

void VerdictPoller::stop_polling() {
  is_stopped_ = true;
  thread_ = {};
}

void VerdictPoller::poll_verdicts() {
  try {
    const auto verdicts = cluster_.fetch_verdicts();
    // An unanswered poll leaves no VerdictPoll, which is what the checker judges.
    if (!verdicts) return;
    const int64_t time_ns = to_event_time(platform_.read_clock());
    events_.record_event(history::VerdictPoll{time_ns});
    for (const telemetry::PublishedVerdict& verdict : *verdicts) {
      using enum telemetry::VerdictKind;
      const history::Hop hop = to_hop(verdict, addresses_);
      if (verdict.kind == kCongestion || verdict.kind == kSlow) {
        events_.record_event(history::CapacityVerdict{time_ns, hop});
      } else {
        events_.record_event(history::Verdict{time_ns, hop, verdict.kind == kLoss});
      }
      if (verdict.kind == kLoss && hop.kind == history::HopKind::kRelay &&
          verdict.discarded_count > 0)
        events_.record_event(history::DiscardVerdict{time_ns, hop.from});
    }
    events_.flush_events();
  } catch (const std::exception& error) {
    events_.record_event(history::RunError{std::string("polling verdicts: ") + error.what()});
  }
}

}  // namespace listcast::lab
