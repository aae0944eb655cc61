#include "lab/check/call_history_metrics.h"

#include <fmt/format.h>

#include <utility>

#include "lab/history/event_codec.h"

namespace listcast::lab::check {
namespace {

using history::HistoryRow;
using history::Hop;
using history::HopKind;

// Between a fault and its row: a poll, a sampling round and the time for loss to settle.
constexpr int64_t kToleranceNs = 2 * kSecond;
// A link without media notices its failure only by its keepalives.
constexpr int64_t kIdleDetectionNs = 12 * kSecond;
// A call is known on a hop after one audio probe and one poll.
constexpr int64_t kDiscoveryNs = 3500 * kMillisecond;
// A shorter silence may be recorded as loss.
constexpr int64_t kMinOutageNs = 1500 * kMillisecond;
// The shortest stall that is always reported as slow.
constexpr double kMinStallMs = 125;
// From this many drops, a row must have at least half of them.
constexpr uint64_t kMinComparableDropCount = 100;

Interval get_vicinity(int64_t time_ns) {
  return {time_ns - kToleranceNs, time_ns + kToleranceNs};
}

// The lab's clients vanish after the run.
Interval get_run_window(const RunModel& model, const Expectation& expectation) {
  return model.get_violation_window(expectation)
      .intersect({.to = convert_seconds(model.get_scenario().duration_s)});
}

bool has_history_reads(const RunModel& model) {
  return !model.get_history().get_events<history::HistoryRead>().empty();
}

Hop reverse_link(const Hop& link) {
  if (link.kind == HopKind::kRelayLink) return {link.kind, 0, link.to, link.from};
  return {link.kind == HopKind::kUplink ? HopKind::kDownlink : HopKind::kUplink, link.participant};
}

// Whether `span` acted on the relay, or on either direction of the link, because a session needs
// both. A home link's relay is not recorded.
bool is_hop_faulted(const FaultSpan& span, const Hop& hop) {
  const bool is_partition = span.action == FaultAction::kPartition;
  if (hop.kind == HopKind::kRelay) return !is_partition && span.targets.contains(hop.from);
  if (span.hops.contains(hop) || span.hops.contains(reverse_link(hop))) return true;
  if (hop.kind != HopKind::kRelayLink) {
    return span.targets.contains(hop.participant) || span.side_b.contains(hop.participant);
  }
  return (span.targets.contains(hop.from) && span.side_b.contains(hop.to)) ||
         (span.targets.contains(hop.to) && span.side_b.contains(hop.from));
}

// Whether `span` is severe enough to need a row, and hit a flow that had kept its relays for long
// enough to be known on them.
bool is_flow_interrupted(const RunModel& model, const FaultSpan& span, const Member& sender,
                         const Member& receiver) {
  const FaultModel& faults = model.get_faults();
  const Fault& fault = model.get_scenario().faults[span.fault];
  const int64_t start_ns = span.interval.from;
  const Interval before{start_ns - kDiscoveryNs, start_ns};
  const Interval whole{before.from, start_ns + kMinOutageNs};
  const auto is_resumed_early = [&](const auto& target) { return target.second.to < whole.to; };
  if (span.interval.to < whole.to || (!span.hops.empty() && fault.loss_percent < 100) ||
      fault.action == FaultAction::kRelayOverload ||
      (fault.action == FaultAction::kRelayStall && fault.pause_ms < kMinStallMs) ||
      (fault.action == FaultAction::kPause &&
       std::ranges::any_of(span.targets, is_resumed_early))) {
    return false;
  }
  for (const Member* member : {&sender, &receiver}) {
    if (member->join_ack_ns > whole.from || member->end_ns < whole.to ||
        faults.get_downtime(member->get_participant()).overlaps(whole)) {
      return false;
    }
  }
  const uint32_t source = sender.get_participant();
  const uint32_t destination = receiver.get_participant();
  const std::vector<FaultModel::Path> paths = faults.list_paths(source, destination, before);
  return paths.size() == 1 && paths[0].interval == before && !paths[0].ingress.empty() &&
         !paths[0].egress.empty() &&
         faults.get_faulted_use(span, source, destination).contains(start_ns);
}

bool is_call_interrupted(const RunModel& model, const FaultSpan& span, uint32_t call) {
  for (const Member* sender : model.get_call_members(call)) {
    for (const Member* receiver : model.get_call_members(call)) {
      if (sender != receiver && is_flow_interrupted(model, span, *sender, *receiver)) return true;
    }
  }
  return false;
}

// A fault of the network, not of a process.
bool has_link_fault(const RunModel& model, const Hop& hop, const Interval& interval) {
  return std::ranges::any_of(model.get_faults().get_spans(), [&](const FaultSpan& span) {
    const bool is_link_fault = span.action == FaultAction::kPartition || !span.hops.empty();
    return is_link_fault && span.interval.overlaps(interval) && is_hop_faulted(span, hop);
  });
}

// The outage began within `start`.
bool is_outage_real(const RunModel& model, const Hop& hop, Interval start, const DropIndex& drops) {
  const FaultModel& faults = model.get_faults();
  if (hop.kind == HopKind::kRelay) return faults.get_failure_time(hop.from).overlaps(start);
  if (hop.kind == HopKind::kRelayLink) {
    start.from -= kIdleDetectionNs;
  } else if (faults.get_downtime(hop.participant).overlaps(start) ||
             drops.is_mostly_dropping(hop, start.to) ||
             drops.is_mostly_dropping(reverse_link(hop), start.to)) {
    return true;
  }
  return has_link_fault(model, hop, start);
}

// A client's datagrams go to several relays, each of which has a row for its share of the drops.
uint64_t sum_concurrent_loss(const RunModel& model, const HistoryRow& row) {
  if (row.hop.kind == HopKind::kRelayLink) return row.lost_count;
  uint64_t lost_count = 0;
  for (const HistoryRow& other : model.get_history().get_events<HistoryRow>()) {
    if (other.kind == "loss" && other.call == row.call && other.hop == row.hop &&
        other.from_ns <= row.time_ns && other.time_ns >= row.from_ns) {
      lost_count += other.lost_count;
    }
  }
  return lost_count;
}

bool is_loss_real(const RunModel& model, const HistoryRow& row, const DropIndex& drops) {
  const Hop& hop = row.hop;
  // A stream's loss is known only two probes later.
  const int64_t delay_ns = row.kind == "degraded" ? 3 * kToleranceNs : kToleranceNs;
  const Interval period{row.from_ns - delay_ns, row.time_ns + kToleranceNs};
  if (hop.kind == HopKind::kRelay) {
    return drops.has_certain_drop(hop, period);
  }
  if (row.kind == "degraded") return drops.has_drop(hop, period);
  const uint64_t inner_count = drops.count_drops(hop, {row.from_ns + kSecond, row.time_ns});
  return drops.has_drop(hop, get_vicinity(row.from_ns)) &&
         drops.has_drop(hop, get_vicinity(std::min(row.time_ns, model.get_end_ns() - kSecond))) &&
         (row.time_ns >= model.get_end_ns() - kToleranceNs ||
          row.lost_count <= drops.count_drops(hop, {period.from - kSecond, period.to + kSecond})) &&
         (inner_count < kMinComparableDropCount ||
          2 * sum_concurrent_loss(model, row) >= inner_count);
}

// A relay is slow if a fault acted on it, on its host or on its links.
bool is_delay_real(const RunModel& model, const HistoryRow& row) {
  const Interval period{row.from_ns - kToleranceNs, row.time_ns + kToleranceNs};
  const std::string& relay = row.hop.from;
  return std::ranges::any_of(
             model.get_faults().get_spans(),
             [&](const FaultSpan& span) {
               const bool is_delay =
                   span.action == FaultAction::kLinkDelay || span.action == FaultAction::kLinkRate;
               return span.interval.overlaps(period) &&
                      (span.action == FaultAction::kHostStall ||
                       (is_delay && std::ranges::any_of(span.hops, [&](const Hop& link) {
                          return link.from == relay || link.to == relay;
                        })));
             }) ||
         model.get_faults().get_failure_time(relay).overlaps(period);
}

// A home link can be congested if it dropped or was faulted, is shared, or has less than twice the
// rate of the video that crosses it.
bool is_congestion_real(const RunModel& model, const HistoryRow& row, const DropIndex& drops) {
  const Interval period{row.from_ns - 3 * kToleranceNs, row.time_ns + kToleranceNs};
  const bool is_uplink = row.hop.kind == HopKind::kUplink;
  double video_mbps = 0;
  const HomeLinkClass* link = nullptr;
  for (const Member* member : model.get_call_members(row.call)) {
    const auto& video = model.get_scenario().media[member->participant->media_profile].video;
    const bool is_own = member->get_participant() == row.hop.participant;
    if (is_own) link = member->home_link;
    if (is_own == is_uplink && video &&
        period.overlaps({member->join_request_ns, member->end_ns})) {
      video_mbps += video->bit_rate_mbps;
    }
  }
  return drops.has_drop(row.hop, period) ||
         ((is_uplink || row.hop.kind == HopKind::kDownlink) && link != nullptr &&
          (link->participants_per_link > 1 ||
           (is_uplink ? link->up_mbps : link->down_mbps) < 2 * video_mbps)) ||
         has_link_fault(model, row.hop, period);
}

bool is_row_real(const RunModel& model, const HistoryRow& row, const DropIndex& drops) {
  if (row.kind == "slow") return is_delay_real(model, row);
  if (row.kind == "congestion") return is_congestion_real(model, row, drops);
  if (row.kind == "unreachable" || row.kind == "failover") {
    return is_outage_real(model, row.hop, get_vicinity(row.from_ns), drops);
  }
  return is_loss_real(model, row, drops);
}

// A relay lists the link from a failed relay as unreachable. Only a monitor can name that relay.
bool is_verdict_real(const RunModel& model, HistoryRow row, const DropIndex& drops) {
  const Hop& hop = row.hop;
  if (row.kind == "unreachable") {
    const Interval recent{row.from_ns, row.time_ns};
    return is_outage_real(model, hop, recent, drops) ||
           (hop.kind == HopKind::kRelayLink &&
            model.get_faults().get_failure_time(hop.from).overlaps(recent));
  }
  for (const Member& member : model.get_members()) {
    if (member.get_participant() == hop.participant) row.call = member.call->call;
  }
  return is_row_real(model, row, drops);
}

}  // namespace

Measurement count_missing_history_rows(const RunModel& model, const Expectation& expectation) {
  if (!has_history_reads(model)) return {.is_supported = false};
  std::map<uint32_t, std::vector<const HistoryRow*>> rows;
  for (const HistoryRow& row : model.get_history().get_events<HistoryRow>()) {
    if (row.kind == "unreachable" || row.kind == "slow") rows[row.call].push_back(&row);
  }
  Interval window = model.get_window(expectation);
  window.to -= kToleranceNs;  // With the drain, the time to record a fault and name its calls
  Measurement result;
  for (const FaultSpan& span : model.get_faults().get_spans()) {
    if (!window.contains(span.interval.from)) continue;
    const auto names_fault = [&](const HistoryRow* row) {
      return is_hop_faulted(span, row->hop) &&
             get_vicinity(span.interval.from).overlaps({row->from_ns, row->time_ns});
    };
    for (const auto& call : model.get_history().get_events<history::Call>()) {
      if (!is_call_interrupted(model, span, call.call)) continue;
      result.value = result.value.value_or(0);
      if (std::ranges::any_of(rows[call.call], names_fault)) continue;
      result.count_violation([&] {
        return fmt::format("call {} has no row for the {} at {:.1f} s", call.name,
                           get_name(span.action), to_seconds(span.interval.from));
      });
    }
  }
  return result;
}

Measurement count_false_history_rows(const RunModel& model, const Expectation& expectation,
                                     const DropIndex& drops) {
  if (!has_history_reads(model)) return {.is_supported = false};
  const Interval window = get_run_window(model, expectation);
  Measurement result{0};
  for (const HistoryRow& row : model.get_history().get_events<HistoryRow>()) {
    if (!window.contains(row.from_ns)) continue;
    if (is_row_real(model, row, drops)) continue;
    result.count_violation([&] {
      return fmt::format("{} {} from {:.1f} to {:.1f} s", row.kind, format_hop(row.hop),
                         to_seconds(row.from_ns), to_seconds(row.time_ns));
    });
  }
  return result;
}

Measurement count_false_verdicts(const RunModel& model, const Expectation& expectation,
                                 const DropIndex& drops) {
  const history::History& history = model.get_history();
  if (history.get_events<history::VerdictPoll>().empty()) return {.is_supported = false};
  const Interval window = get_run_window(model, expectation);
  Measurement result{0};
  std::map<std::pair<std::string, Hop>, int64_t> latest_times;
  const auto judge_verdict = [&](const std::string& kind, const Hop& hop, int64_t time_ns) {
    const auto [latest, is_first] = latest_times.try_emplace({kind, hop}, time_ns);
    const bool is_start =
        time_ns - std::exchange(latest->second, time_ns) > kBlameMemoryNs || is_first;
    if (!is_start || !window.contains(time_ns) ||
        is_verdict_real(model, {time_ns, time_ns - kBlameMemoryNs, 0, kind, hop}, drops)) {
      return;
    }
    result.count_violation([&] {
      return fmt::format("{} {} at {:.1f} s", kind, format_hop(hop), to_seconds(time_ns));
    });
  };
  for (const auto& verdict : history.get_events<history::Verdict>()) {
    if (!verdict.is_loss) judge_verdict("unreachable", verdict.hop, verdict.time_ns);
  }
  for (const auto& [time_ns, hop] : history.get_events<history::CapacityVerdict>()) {
    judge_verdict(hop.kind == HopKind::kRelay ? "slow" : "congestion", hop, time_ns);
  }
  return result;
}

}  // namespace listcast::lab::check
