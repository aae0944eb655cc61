#include "lab/runner/verdict_poller.h"

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "lab/load/identity.h"
#include "telemetry/published_verdict.h"

namespace listcast::lab {
namespace {

// Adds at most this much to a measured attribution delay.
constexpr Duration kPollInterval = 250ms;

history::Hop to_hop(const telemetry::PublishedVerdict& verdict,
                    const ParticipantAddresses& addresses) {
  if (verdict.hop_type == telemetry::HopType::kRelay) {
    return {history::HopKind::kRelay, 0, verdict.relay};
  }
  if (verdict.hop_type == telemetry::HopType::kRelayLink) {
    return {history::HopKind::kRelayLink, 0, verdict.from_relay, verdict.relay};
  }
  const std::optional<SocketAddress> address = SocketAddress::parse(verdict.client_address);
  const auto location = address ? addresses.find_participant(*address) : std::nullopt;
  return {verdict.hop_type == telemetry::HopType::kUplink ? history::HopKind::kUplink
                                                          : history::HopKind::kDownlink,
          location ? location->participant : kUnknownParticipant};
}

}  // namespace

VerdictPoller::VerdictPoller(admin::AdminClient monitor, const ParticipantAddresses& addresses,
                             const std::filesystem::path& history_directory, TimePoint origin)
    : monitor_(std::move(monitor)), addresses_(addresses), events_(history_directory, "verdicts") {
  events_.set_origin(origin);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      poll_monitor();
      std::this_thread::sleep_for(kPollInterval);
    }
  });
}

void VerdictPoller::poll_monitor() {
  try {
    const auto verdicts = telemetry::parse_verdicts(monitor_.get_json("/v1/verdicts"));
    const int64_t time_ns = to_event_time(io::read_clock());
    events_.record_event(history::VerdictPoll{time_ns});
    for (const telemetry::PublishedVerdict& verdict : verdicts) {
      // Congestion is reported for information, and is neither blame nor unreachability.
      if (verdict.kind == telemetry::VerdictKind::kCongestion) continue;
      events_.record_event(history::Verdict{time_ns, to_hop(verdict, addresses_),
                                            verdict.kind == telemetry::VerdictKind::kLoss});
    }
    events_.flush_events();
  } catch (const admin::HttpError&) {
    // An unanswered poll leaves no VerdictPoll, which is what the checker judges.
  } catch (const std::exception& error) {
    events_.record_event(history::RunError{std::string("polling verdicts: ") + error.what()});
  }
}

}  // namespace listcast::lab
