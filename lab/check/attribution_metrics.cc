#include "lab/check/attribution_metrics.h"

#include <fmt/format.h>

#include "lab/history/event_codec.h"

namespace listcast::lab::check {
namespace {

using history::Hop;
using history::HopKind;
using history::HopSample;
using history::Verdict;

// A verdict is justified by a drop at most this long before it.
constexpr int64_t kBlameMemoryNs = 20 * kSecond;
// Half of what one audio flow sends in kSustainedLossNs. A hop with less carries no media.
constexpr uint64_t kMinMediaPacketCount = 250;

class DropIndex {
 public:
  explicit DropIndex(const RunModel& model) : model_(model) {
    for (const HopSample& sample : model.get_history().get_events<HopSample>()) {
      samples_[sample.hop].push_back(&sample);
      if (sample.dropped_count > 0) drop_times_[sample.hop].add({sample.from_ns, sample.time_ns});
      if (sample.dropped_count * 2 > sample.packet_count) {
        heavy_drop_times_[sample.hop].add({sample.from_ns, sample.time_ns});
      }
    }
  }

  // A relay also drops while it is dead, paused or overloaded.
  bool has_drop(const Hop& hop, const Interval& interval) const {
    const auto entry = drop_times_.find(hop);
    return (entry != drop_times_.end() && entry->second.overlaps(interval)) ||
           (hop.kind == HopKind::kRelay &&
            model_.get_faults().get_failure_time(hop.from).overlaps(interval));
  }

  // Whether a recent sample lost over half, so that "unreachable" names the hop correctly.
  bool is_mostly_dropping(const Hop& hop, int64_t time_ns) const {
    const auto entry = heavy_drop_times_.find(hop);
    return entry != heavy_drop_times_.end() &&
           entry->second.overlaps({time_ns - kSettleNs, time_ns});
  }

  // The highest loss ratio of any kSustainedLossNs in `interval` with at least `min_packet_count`.
  double get_sustained_loss(const Hop& hop, Interval interval, uint64_t min_packet_count) const {
    const auto entry = samples_.find(hop);
    if (entry == samples_.end()) return 0;
    interval.to = std::min(interval.to, convert_seconds(model_.get_scenario().duration_s));
    double highest_ratio = 0;
    for (int64_t from = interval.from; from + kSustainedLossNs <= interval.to; from += kSecond) {
      uint64_t packet_count = 0;
      uint64_t dropped_count = 0;
      auto sample = std::ranges::upper_bound(entry->second, from, {}, &HopSample::time_ns);
      for (; sample != entry->second.end() && (*sample)->from_ns < from + kSustainedLossNs;
           ++sample) {
        packet_count += (*sample)->packet_count;
        dropped_count += (*sample)->dropped_count;
      }
      if (packet_count < min_packet_count) continue;
      highest_ratio = std::max(highest_ratio, static_cast<double>(dropped_count) / packet_count);
    }
    return highest_ratio;
  }

 private:
  const RunModel& model_;
  std::map<Hop, std::vector<const HopSample*>> samples_;
  std::map<Hop, IntervalSet> drop_times_;
  std::map<Hop, IntervalSet> heavy_drop_times_;
};

class AttributionTimer {
 public:
  explicit AttributionTimer(const RunModel& model) : faults_(model.get_faults()), drops_(model) {
    for (const Verdict& verdict : model.get_history().get_events<Verdict>()) {
      if (verdict.is_loss || drops_.is_mostly_dropping(verdict.hop, verdict.time_ns))
        verdict_times_[verdict.hop].push_back(verdict.time_ns);
    }
  }

  // Requires a verdict on `hop` if it lost media for long enough, and returns whether it did.
  bool require_if_lossy(const Hop& hop, const Interval& interval) {
    // No path uses a link while one of its ends is down.
    IntervalSet usable(interval);
    if (hop.kind == HopKind::kRelayLink) {
      usable.subtract(faults_.get_downtime(hop.from));
      usable.subtract(faults_.get_downtime(hop.to));
    } else if (hop.kind != HopKind::kRelay) {
      usable.subtract(faults_.get_downtime(hop.participant));
    }
    for (const Interval& part : usable) {
      if (drops_.get_sustained_loss(hop, part, kMinMediaPacketCount) > kSustainedLossRatio) {
        require_any({hop}, part.from);
        return true;
      }
    }
    return false;
  }

  // Requires a verdict on any hop of `spans` if they lost enough together. Little traffic counts
  // here, because routes move off a lossy link and leave only probes on it.
  void require_any_of_spans(std::span<const FaultSpan* const> spans,
                            const FlowLosses& flow_losses) {
    std::set<Hop> hops;
    int64_t start_ns = kNever;
    double loss_ratio = 0;
    bool has_lossy_flow = false;
    for (const FaultSpan* span : spans) {
      double span_ratio = 0;
      for (const Hop& hop : get_hops(*span)) {
        span_ratio = std::max(span_ratio, drops_.get_sustained_loss(hop, span->interval, 1));
        if (drops_.has_drop(hop, span->interval)) hops.insert(hop);
      }
      loss_ratio += span_ratio;
      const auto flow_loss = flow_losses.find(span->fault);
      has_lossy_flow |= flow_loss != flow_losses.end();
      // An overloaded relay may keep up for a while before it loses anything.
      const bool starts_late =
          span->action == FaultAction::kRelayOverload && flow_loss != flow_losses.end();
      start_ns = std::min(start_ns, starts_late ? flow_loss->second : span->interval.from);
    }
    if (has_lossy_flow || loss_ratio > kSustainedLossRatio) require_any(hops, start_ns);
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

  const FaultModel& faults_;
  DropIndex drops_;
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
          : model.get_faults().get_used_relays(link.participant, interval);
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
                                      const FlowLosses& flow_losses) {
  if (!has_verdict_polls(model)) return {.is_supported = false};
  const Filter& filter = expectation.filter;
  AttributionTimer timer(model);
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
    for (const Hop& hop : AttributionTimer::get_hops(*span)) {
      if (hop.kind != HopKind::kRelay) has_lossy_hop |= timer.require_if_lossy(hop, span->interval);
    }
    if (!has_lossy_hop) timer.require_any_of_spans({&span, 1}, flow_losses);
  }
  return timer.get_result();
}

// A verdict stays listed over many polls, so each wrongly named hop counts once.
Measurement count_wrong_verdicts(const RunModel& model, const Expectation& expectation) {
  if (!has_verdict_polls(model)) return {.is_supported = false};
  const DropIndex drops(model);
  const Interval window = model.get_violation_window(expectation);
  Measurement result{0};
  std::set<Hop> counted_hops;
  for (const Verdict& verdict : model.get_history().get_events<Verdict>()) {
    const Hop& hop = verdict.hop;
    const Interval recent{verdict.time_ns - kBlameMemoryNs, verdict.time_ns};
    if (!verdict.is_loss || !window.contains(verdict.time_ns) || drops.has_drop(hop, recent)) {
      continue;
    }
    const bool is_adjacent =
        hop.kind != HopKind::kRelay && has_dropping_relay(model, drops, hop, recent);
    const bool is_participant_down =
        (hop.kind == HopKind::kUplink || hop.kind == HopKind::kDownlink) &&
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
