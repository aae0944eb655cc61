#include "client/receive/loss_reporter.h"

#include <utility>

namespace listcast::client {
namespace {

using telemetry::kMaxReportedFlowCount;
using telemetry::kWindowSeconds;
using telemetry::LossCount;

// Returns the number of buckets of a telemetry::LossWindow from that of `time` to that of `now`.
int64_t count_seconds(TimePoint time, TimePoint now) {
  return now.time_since_epoch() / 1s - time.time_since_epoch() / 1s + 1;
}

std::pair<double, double> get_severity(const telemetry::FlowLoss& flow) {
  return {flow.peak.get_ratio(), flow.recent.get_ratio()};
}

}  // namespace

void LossReporter::add_sample(TimePoint now, MemberId sender, TrackId track,
                              const FlowSample& sample) {
  Flow& flow = flows_[{sender, track}];
  flow.window.add(now, sample.count.sent, sample.count.lost);
  if (flow.degradation) flow.degradation->tail += sample.count;
  if (sample.count.lost == 0) return;
  std::erase_if(flow.loss_times,
                [&](const auto& loss) { return count_seconds(loss.first, now) > kWindowSeconds; });
  flow.loss_times.emplace(now, sample.loss_period.start);
  if (telemetry::is_degraded(flow.window.get_sum(now))) {
    extend_degradation(now, sample.loss_period.end, flow);
  }
}

void LossReporter::extend_degradation(TimePoint now, TimePoint loss_time, Flow& flow) {
  if (!flow.degradation) {
    const auto [sample_time, start_time] = *flow.loss_times.begin();
    flow.degradation = {.period = {start_time, start_time},
                        .tail = flow.window.get_sum(now, count_seconds(sample_time, now))};
  }
  Degradation& degradation = *flow.degradation;
  degradation.period.include_period({loss_time, loss_time});
  const LossCount recent = flow.window.get_sum(now);
  if (recent.get_ratio() > degradation.peak.get_ratio()) degradation.peak = recent;
  lost_count_ += degradation.tail.lost;
  degradation.total += std::exchange(degradation.tail, {});
  repetition_count_ = 0;
}

telemetry::LossReport LossReporter::finish_round(TimePoint now, bool has_relay) {
  count_video_outages(std::ranges::any_of(
      flows_, [&](const auto& entry) { return entry.second.window.get_sum(now).lost > 0; }));
  // By then, no window has a loss that this episode has counted.
  if (lost_count_ > 0 && has_relay && ++repetition_count_ > kWindowSeconds) end_episode();
  std::erase_if(flows_, [&](const auto& entry) {
    return !entry.second.degradation && entry.second.window.get_sum(now).sent == 0;
  });

  telemetry::LossReport report{episode_, lost_count_};
  for (const auto& [key, flow] : flows_) {
    const LossCount recent = flow.window.get_sum(now);
    if (const std::optional<Degradation>& degradation = flow.degradation) {
      report.flows.push_back({key.first, key.second, recent, degradation->peak, degradation->total,
                              now - degradation->period.start, now - degradation->period.end});
    } else if (recent.lost > 0) {
      report.flows.push_back({key.first, key.second, recent});
    }
  }
  std::ranges::stable_sort(report.flows, std::greater(), get_severity);
  for (; report.flows.size() > kMaxReportedFlowCount; report.flows.pop_back()) {
    // An episode can outlast any number of senders.
    const telemetry::FlowLoss& flow = report.flows.back();
    if (flow.recent.sent == 0) flows_.erase({flow.sender, flow.track});
  }
  for (const auto& [key, second_count] : outage_second_counts_)
    report.video_outages.push_back({key.first, key.second, second_count});
  return report;
}

void LossReporter::count_video_outages(bool has_recent_loss) {
  std::set<FlowKey> sources = std::exchange(silent_sources_, {});
  if (lost_count_ == 0 && !has_recent_loss) {
    outage_second_counts_.clear();
    unrelated_sources_ = std::move(sources);
    return;
  }
  std::erase_if(unrelated_sources_, [&](const FlowKey& key) { return !sources.contains(key); });
  for (const FlowKey& key : sources) {
    if (outage_second_counts_.size() < kMaxReportedFlowCount || outage_second_counts_.contains(key))
      ++outage_second_counts_[key];
    // The episode lasts until the video that its loss has stopped returns.
    if (!unrelated_sources_.contains(key)) repetition_count_ = 0;
  }
}

void LossReporter::end_episode() {
  ++episode_;
  lost_count_ = 0;
  outage_second_counts_.clear();
  for (auto& [key, flow] : flows_) flow.degradation.reset();
}

}  // namespace listcast::client
