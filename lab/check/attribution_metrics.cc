#include "lab/check/attribution_metrics.h"

#include <fmt/format.h>

#include "lab/history/event_codec.h"

namespace listcast::lab::check {
namespace {

using history::Hop;
using history::HopKind;
using history::Verdict;

constexpr uint64_t kMinMediaPacketCount = 10 * kMinMediaPacketsPerSecond;
// What one video flow of 100 packets per second loses at 1% in 10 s.
constexpr uint64_t kMinLargePacketDropCount = 10;

class AttributionTimer {
 public:
  AttributionTimer(const RunModel& model, const DropIndex& drops)
      : scenario_(model.get_scenario()), faults_(model.get_faults()), drops_(drops) {
    for (const Verdict& verdict : model.get_history().get_events<Verdict>()) {
      if (verdict.is_loss || drops_.is_mostly_dropping(verdict.hop, verdict.time_ns))
        verdict_times_[verdict.hop].push_back(verdict.time_ns);
    }
  }

  // Requires a verdict on `hop` if it lost media for long enough, and returns whether it did. One
  // of several `faulted_hops` between relays may be idle at first. It is timed from its own first
  // drop, and the first verdict on any of them from the start.
  bool require_if_lossy(const Hop& hop, const Interval& interval,
                        const std::set<Hop>& faulted_hops = {}) {
    // No path uses a link while one of its ends is down.
    IntervalSet usable(interval);
    if (hop.kind == HopKind::kRelayLink) {
      usable.subtract(faults_.get_downtime(hop.from));
      usable.subtract(faults_.get_downtime(hop.to));
    } else if (hop.kind != HopKind::kRelay) {
      usable.subtract(faults_.get_downtime(hop.participant));
    }
    for (const Interval& part : usable) {
      if (drops_.get_sustained_loss(hop, part, kMinMediaPacketCount) <= kSustainedLossRatio) {
        continue;
      }
      if (hop.kind == HopKind::kRelayLink) {
        require_any({hop}, drops_.find_first_drop(hop, part));
        require_any(faulted_hops, part.from);
      } else {
        require_any({hop}, part.from);
      }
      return true;
    }
    return false;
  }

  // Requires a verdict on any hop of `spans` if they lost enough together. One second of media
  // on a link suffices here, because routes move off a lossy link and leave only keepalives on it.
  void require_any_of_spans(std::span<const FaultSpan* const> spans,
                            const FlowLosses& flow_losses) {
    std::set<Hop> hops;
    int64_t start_ns = kNever;
    double loss_ratio = 0;
    bool has_lossy_flow = false;
    bool has_lost_media = false;
    for (const FaultSpan* span : spans) {
      double span_ratio = 0;
      for (const Hop& hop : get_hops(*span)) {
        span_ratio = std::max(span_ratio, drops_.get_sustained_loss(hop, span->interval, 1));
        if (!drops_.has_drop(hop, span->interval)) continue;
        hops.insert(hop);
        has_lossy_flow |= has_lossy_large_packets(*span, hop);
        has_lost_media |= hop.kind == HopKind::kRelay || drops_.has_media_drop(hop, span->interval);
      }
      loss_ratio += span_ratio;
      const auto flow_loss = flow_losses.find(span->fault);
      has_lossy_flow |= flow_loss != flow_losses.end();
      // An overloaded relay may keep up for a while before it loses anything.
      const bool starts_late =
          span->action == FaultAction::kRelayOverload && flow_loss != flow_losses.end();
      start_ns = std::min(start_ns, starts_late ? flow_loss->second : span->interval.from);
    }
    if (has_lost_media && (has_lossy_flow || loss_ratio > kSustainedLossRatio)) {
      require_any(hops, start_ns);
    }
  }

  static std::set<Hop> get_hops(const FaultSpan& span) {
    std::set<Hop> hops = span.hops;
    for (const auto& [endpoint, interval] : span.targets) {
      if (const auto* node = std::get_if<std::string>(&endpoint)) {
        hops.insert({HopKind::kRelay, 0, *node});
      }
    }
    return hops;
  }

  const Measurement& get_result() const { return result_; }

 private:
  // Repair hides the loss of a flow of large packets from its receiver, and the other flows hide it
  // in the link's average.
  bool has_lossy_large_packets(const FaultSpan& span, const Hop& hop) const {
    const Fault& fault = scenario_.faults[span.fault];
    return fault.min_packet_bytes > 0 && fault.loss_percent > 100 * kSustainedLossRatio &&
           drops_.get_sustained_loss(hop, span.interval, kMinMediaPacketCount) > 0 &&
           drops_.count_drops(hop, span.interval) >= kMinLargePacketDropCount;
  }

  void require_any(const std::set<Hop>& hops, int64_t start_ns) {
    if (hops.empty()) return;
    double delay_s = kInfinity;
    for (const Hop& hop : hops) {
      const std::vector<int64_t>& times = verdict_times_[hop];
      const auto time = std::ranges::lower_bound(times, start_ns);
      if (time != times.end()) delay_s = std::min(delay_s, to_seconds(*time - start_ns));
    }
    result_.keep_maximum(delay_s, [&] {
      return fmt::format("{}{} from {:.1f} s", format_hop(*hops.begin()),
                         hops.size() > 1 ? " and others" : "", to_seconds(start_ns));
    });
  }

  const Scenario& scenario_;
  const FaultModel& faults_;
  const DropIndex& drops_;
  std::map<Hop, std::vector<int64_t>> verdict_times_;
  Measurement result_;
};

bool has_verdict_polls(const RunModel& model) {
  return !model.get_history().get_events<history::VerdictPoll>().empty();
}

bool has_dropping_relay(const RunModel& model, const DropIndex& drops, const Hop& link,
                        const Interval& interval) {
  const std::set<std::string> relays =
      link.kind == HopKind::kRelayLink
          ? std::set{link.from, link.to}
          : model.get_faults().get_used_servers(link.participant, interval);
  return std::ranges::any_of(relays, [&](const std::string& relay) {
    return drops.has_drop({HopKind::kRelay, 0, relay}, interval);
  });
}

}  // namespace

std::vector<const FaultSpan*> get_attributed_spans(const RunModel& model,
                                                   const Expectation& expectation) {
  const Filter& filter = expectation.filter;
  std::vector<const FaultSpan*> spans;
  for (const FaultSpan& span : model.get_faults().get_spans()) {
    const bool is_loss =
        span.action == FaultAction::kLinkLoss || span.action == FaultAction::kRelayOverload;
    const bool is_default = is_loss && !filter.lossy_home_link_class &&
                            model.get_violation_window(expectation).contains(span.interval.from);
    if (filter.faults.empty() ? is_default : is_admitted(filter.faults, span.fault)) {
      spans.push_back(&span);
    }
  }
  return spans;
}

Measurement measure_attribution_delay(const RunModel& model, const Expectation& expectation,
                                      const DropIndex& drops, const FlowLosses& flow_losses) {
  if (!has_verdict_polls(model)) return {.is_supported = false};
  const Filter& filter = expectation.filter;
  AttributionTimer timer(model, drops);
  for (const Member& member : model.get_members()) {
    if (member.participant->home_link_class != filter.lossy_home_link_class) continue;
    for (const HopKind kind : {HopKind::kUplink, HopKind::kDownlink}) {
      timer.require_if_lossy({kind, member.get_participant()},
                             {std::max<int64_t>(0, member.join_ack_ns), member.end_ns});
    }
  }
  const std::vector<const FaultSpan*> spans = get_attributed_spans(model, expectation);
  if (filter.faults.size() > 1) {
    timer.require_any_of_spans(spans, flow_losses);
    return timer.get_result();
  }
  for (const FaultSpan* span : spans) {
    bool has_lossy_hop = false;
    for (const Hop& hop : span->hops) {
      has_lossy_hop |= timer.require_if_lossy(hop, span->interval, span->hops);
    }
    if (!has_lossy_hop) timer.require_any_of_spans({&span, 1}, flow_losses);
  }
  return timer.get_result();
}

// A verdict stays listed over many polls, so each wrongly named hop counts once.
Measurement count_wrong_verdicts(const RunModel& model, const Expectation& expectation,
                                 const DropIndex& drops) {
  if (!has_verdict_polls(model)) return {.is_supported = false};
  const Interval window = model.get_violation_window(expectation);
  Measurement result{0};
  std::set<Hop> counted_hops;
  for (const Verdict& verdict : model.get_history().get_events<Verdict>()) {
    const Hop& hop = verdict.hop;
    const Interval recent{verdict.time_ns - kBlameMemoryNs, verdict.time_ns};
    if (!verdict.is_loss || !window.contains(verdict.time_ns) ||
        drops.has_certain_drop(hop, recent)) {
      continue;
    }
    const bool is_adjacent =
        hop.kind != HopKind::kRelay && has_dropping_relay(model, drops, hop, recent);
    // The history lacks the drops at the socket of a killed participant.
    const bool is_participant_down =
        hop.kind == HopKind::kDownlink &&
        model.get_faults().get_downtime(hop.participant).overlaps(recent);
    const bool is_wrong = expectation.metric == Metric::kAdjacentLinkBlameCount
                              ? is_adjacent
                              : !is_adjacent && !is_participant_down;
    if (!is_wrong || !counted_hops.insert(hop).second) continue;
    result.count_violation([&] {
      return fmt::format("{} at {:.1f} s", format_hop(hop), to_seconds(verdict.time_ns));
    });
  }
  return result;
}

}  // namespace listcast::lab::check
