#include "telemetry/receiver_log.h"

namespace listcast::telemetry {
namespace {

// Spans five lost reports.
constexpr Duration kReportTimeout = 13 * kLossReportInterval / 2;
// A receiver's next episode can begin before its previous one has timed out. More are forged.
constexpr size_t kMaxEpisodesPerReceiver = 2;

void update_worst_hop(std::span<const HopMeasurement> hops, LossCount HopMeasurement::*count,
                      WorstHop& worst) {
  const double path_loss_ratio = compute_path_loss_ratio(hops, count);
  if (path_loss_ratio <= worst.path_loss_ratio) return;
  const auto get_ratio = [&](const HopMeasurement& hop) { return (hop.*count).get_ratio(); };
  const HopMeasurement& measurement = *std::ranges::max_element(hops, {}, get_ratio);
  worst = {measurement.hop, path_loss_ratio};
  if (2 * measurement.queue_drop_count > (measurement.*count).lost)
    worst.hop.type = HopType::kClientQueue;
}

}  // namespace

ReceiverLog::ReceiverLog(RelayId relay)
    : relay_(relay), degradations_(kReportTimeout, kMaxActiveEpisodeCount, kMaxEndedEpisodeCount) {}

void ReceiverLog::add_report(TimePoint now, const Hop& receiver, const LossReport& report) {
  LatestReport& latest = reports_[receiver] = {now, report.episode};
  for (const FlowLoss& flow : report.flows) {
    latest.flows.push_back({{receiver.call, flow.sender, flow.track}, flow.recent});
  }
  extend_degradation(now, receiver, report);
}

void ReceiverLog::extend_degradation(TimePoint now, const Hop& receiver, const LossReport& report) {
  std::vector<StreamLoss> flows;
  Period period{now, TimePoint::min()};
  const FlowLoss* worst = nullptr;
  for (const FlowLoss& flow : report.flows) {
    if (!is_degraded(flow.peak)) continue;
    flows.push_back({{receiver.call, flow.sender, flow.track}, flow.total});
    period.include_period({now - flow.start_age, now - flow.end_age});
    if (worst == nullptr || flow.peak.get_ratio() > worst->peak.get_ratio()) worst = &flow;
  }
  if (worst == nullptr) return;
  const DegradationKey key{receiver, report.episode};
  if (const DegradationDetail* known = degradations_.find_active(key)) {
    // The network has reordered two reports.
    if (report.lost_count < known->lost_count) return;
  } else if (degradations_.count_active({receiver, 0}, {receiver, UINT64_MAX}) >=
             kMaxEpisodesPerReceiver) {
    return;
  }
  DegradationDetail* detail = degradations_.extend_episode(now, key, period);
  if (detail == nullptr) return;
  const StreamId stream{receiver.call, worst->sender, worst->track};
  if (stream.sender != detail->worst_flow.stream.sender)
    detail->after_repair = detail->before_repair = {};
  detail->worst_flow = {stream, worst->total};
  detail->relay = relay_;
  detail->peak = worst->peak;
  detail->duration = worst->start_age - worst->end_age;
  detail->flows = std::move(flows);
  detail->video_outages = report.video_outages;
  detail->lost_count = report.lost_count;
}

void ReceiverLog::add_path(const StreamId& stream, const Hop& receiver,
                           std::span<const HopMeasurement> hops) {
  const auto report = reports_.find(receiver);
  if (report == reports_.end()) return;
  DegradationDetail* detail = degradations_.find_active({receiver, report->second.episode});
  // A sender's tracks share a path, and its probes of a lossy or withheld track may not arrive.
  if (detail == nullptr || detail->worst_flow.stream.sender != stream.sender) return;
  update_worst_hop(hops, &HopMeasurement::residual, detail->after_repair);
  update_worst_hop(hops, &HopMeasurement::count, detail->before_repair);
}

void ReceiverLog::transfer_calls(const std::function<bool(CallId)>& is_moved, ReceiverLog& target) {
  for (auto next = reports_.begin(); next != reports_.end();) {
    if (const auto entry = next++; is_moved(entry->first.call)) {
      target.reports_.insert(reports_.extract(entry));
    }
  }
}

void ReceiverLog::handle_timeout(TimePoint now) {
  degradations_.end_idle_episodes(now);
  absl::erase_if(reports_, [&](const auto& entry) {
    return now - entry.second.arrival_time > kReportTimeout;
  });
}

std::optional<LossCount> ReceiverLog::find_recent_loss(const StreamId& stream,
                                                       const Hop& receiver) const {
  const auto report = reports_.find(receiver);
  if (report == reports_.end()) return std::nullopt;
  const std::vector<StreamLoss>& flows = report->second.flows;
  const auto flow = std::ranges::find(flows, stream, &StreamLoss::stream);
  return flow == flows.end() ? std::nullopt : std::optional(flow->count);
}

}  // namespace listcast::telemetry
