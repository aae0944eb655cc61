#include "telemetry/snapshot_merge.h"

#include <functional>

namespace listcast::telemetry {
namespace {

template <typename Counts>
void add_counts(const Counts& counts, Counts& total) {
  std::ranges::transform(total, counts, total.begin(), std::plus());
}

void merge_counters(const RelayCounters& counters, RelayCounters& total) {
  total.received_record_count += counters.received_record_count;
  total.delivered_record_count += counters.delivered_record_count;
  total.forwarded_record_count += counters.forwarded_record_count;
  total.uncounted_record_count += counters.uncounted_record_count;
  total.probe_count += counters.probe_count;
  total.failover_record_count += counters.failover_record_count;
  add_counts(counters.drop_counts, total.drop_counts);
  total.uplink_total += counters.uplink_total;
  total.downlink_total += counters.downlink_total;
}

void merge_link(const LinkSnapshot& link, std::vector<LinkSnapshot>& links) {
  const auto total = std::ranges::find(links, link.neighbor, &LinkSnapshot::neighbor);
  if (total == links.end()) return links.push_back(link);
  total->is_responsive &= link.is_responsive;
  total->is_avoided |= link.is_avoided;
  total->rtt = std::max(total->rtt, link.rtt);
  total->inbound_window += link.inbound_window;
  total->outbound_window += link.outbound_window;
  total->inbound_total += link.inbound_total;
  total->sent_record_count += link.sent_record_count;
}

void merge_evidence(const Evidence& evidence, Evidence& total) {
  total.count += evidence.count;
  total.residual += evidence.residual;
  add_counts(evidence.drop_counts, total.drop_counts);
  total.overflow_loss_count += evidence.overflow_loss_count;
  const auto get_ratio = [](const std::optional<StreamLoss>& loss) {
    return loss ? loss->count.get_ratio() : 0;
  };
  if (get_ratio(evidence.worst_stream) > get_ratio(total.worst_stream)) {
    total.worst_stream = evidence.worst_stream;
  }
}

void merge_verdict(const Verdict& verdict, std::vector<Verdict>& verdicts) {
  if (!verdict.is_active || is_home_link(verdict.key.hop.type)) {
    return verdicts.push_back(verdict);
  }
  const auto total = std::ranges::find_if(
      verdicts, [&](const Verdict& other) { return other.is_active && other.key == verdict.key; });
  if (total == verdicts.end()) return verdicts.push_back(verdict);
  total->period.include_period(verdict.period);
  total->last_seen_time = std::max(total->last_seen_time, verdict.last_seen_time);
  merge_evidence(verdict.detail.current, total->detail.current);
  merge_evidence(verdict.detail.peak, total->detail.peak);
  merge_evidence(verdict.detail.total, total->detail.total);
  total->detail.max_delay = std::max(total->detail.max_delay, verdict.detail.max_delay);
  for (const CallId call : verdict.detail.calls) insert_call(call, total->detail.calls);
}

}  // namespace

void merge_snapshot(const Snapshot& worker, Snapshot& total) {
  total.time = std::max(total.time, worker.time);
  merge_counters(worker.counters, total.counters);
  for (const LinkSnapshot& link : worker.links) merge_link(link, total.links);
  for (const Verdict& verdict : worker.verdicts) merge_verdict(verdict, total.verdicts);
  std::ranges::copy(worker.degradations, std::back_inserter(total.degradations));
  std::ranges::copy(worker.failovers, std::back_inserter(total.failovers));
}

}  // namespace listcast::telemetry
