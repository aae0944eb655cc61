#include "congestion/feedback_merger.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace listcast::congestion {
namespace {

// A base delay is forgotten after one to two periods, which follows route changes and clock drift.
constexpr Duration kBaseDelayPeriod = 15s;
// A path that carries media reports several times in this time.
constexpr Duration kMaxFeedbackAge = 2 * kMeasurementInterval;
// The mean that Wi-Fi adds. The thresholds for queues allow for it.
constexpr Duration kUsualJitter = 10ms;
// A delay that varies less than this is a queue.
constexpr int kMaxJitterToSpreadRatio = 4;
// Per update, so that the spread follows jitter within seconds and a growing queue hardly at all.
constexpr Duration kSpreadStep = 500us;
// More than audio and feedback bring in one interval.
constexpr double kMinDenseSize = 6000;
// Leaves room for duplicated audio.
constexpr double kDominantShare = 0.85;
// More than half, so that one of two equal paths is no majority.
constexpr double kSenderMajorityShare = 0.6;
// One remote sender with a queue of its own may supply nearly all of a receiver's bytes.
constexpr double kReceiverMajorityShare = 0.95;

}  // namespace

void FeedbackMerger::add_packet(TimePoint now, PathId path_id, const PacketFeedback& packet) {
  auto path = std::ranges::find(paths_, path_id, &Path::id);
  Duration queue_delay{};
  if (packet.arrival_time) {
    const Duration delay = *packet.arrival_time - packet.send_time;
    if (path == paths_.end()) path = paths_.insert(path, {path_id, {delay, delay}, now});
    add_arrival(now, *path, {*packet.arrival_time, delay, packet.size});
    if (!packet.is_delay_ignored) queue_delay = delay - path->get_base_delay();
  } else if (path == paths_.end()) {
    return;
  }
  const TimePoint entry_time = std::min(
      now, TimePoint(packet.send_time + (side_ == Side::kSender ? 0ns : path->get_base_delay())));
  path->feedback_time = now;
  path->is_delay_ignored = packet.is_delay_ignored;
  path->last_entry_time = entry_time;
  pending_samples_.insert(
      std::ranges::upper_bound(pending_samples_, entry_time, {}, &Sample::entry_time),
      {{entry_time, std::min(now, entry_time + queue_delay), packet.size, !packet.arrival_time},
       path_id});
}

void FeedbackMerger::expect_feedback(TimePoint now, PathId path_id, TimePoint end_time) {
  const auto path = std::ranges::find(paths_, path_id, &Path::id);
  if (path == paths_.end()) return;
  path->expected_feedback_time = end_time;
  if (now - path->feedback_time > kMaxFeedbackAge) path->last_entry_time = now;
}

void FeedbackMerger::remove_path(PathId path_id) {
  std::erase_if(paths_, [&](const Path& path) { return path.id == path_id; });
}

void FeedbackMerger::discard_path(PathId path_id) {
  remove_path(path_id);
  std::erase_if(pending_samples_,
                [&](const PendingSample& sample) { return sample.path_id == path_id; });
  last_sample_.departure_time = last_sample_.entry_time;
}

void FeedbackMerger::add_arrival(TimePoint now, Path& path, const Arrival& arrival) {
  if (now - path.period_start_time >= kBaseDelayPeriod) {
    path.min_delays = {arrival.one_way_delay, path.min_delays[0]};
    path.min_mean_delays = {Duration::max(), path.min_mean_delays[0]};
    path.period_start_time = now;
  }
  path.min_delays[0] = std::min(path.min_delays[0], arrival.one_way_delay);
  path.recent_arrivals.push_back(arrival);
  path.has_new_arrival = true;
}

void FeedbackMerger::release_samples(TimePoint now, std::vector<Sample>& samples) {
  std::erase_if(paths_,
                [&](const Path& path) { return now - path.feedback_time > kBaseDelayPeriod; });
  TimePoint end_time = kNever;
  double total_size = 0, largest_size = 0;
  for (Path& path : paths_) {
    if (now < path.expected_feedback_time) end_time = std::min(end_time, path.last_entry_time);
    // After a keepalive, no further feedback is to be expected.
    if (now - path.feedback_time <= kMaxFeedbackAge && path.recent_arrivals.size() > 3) {
      end_time = std::min(end_time, path.last_entry_time);
      total_size += path.total_size;
      largest_size = std::max(largest_size, path.total_size);
    }
    if (path.has_new_arrival) summarize_arrivals(path);
  }
  has_single_path_ = largest_size >= kDominantShare * total_size;
  const auto end = std::ranges::upper_bound(pending_samples_, end_time, {}, &Sample::entry_time);
  for (Sample sample : std::span(pending_samples_.begin(), end)) {
    // Moving a late sample further would overstate the rates.
    if (sample.entry_time + kUsualJitter < last_sample_.entry_time) continue;
    sample.entry_time = std::max(sample.entry_time, last_sample_.entry_time);
    sample.overtaking_duration =
        std::max(last_sample_.departure_time, sample.departure_time) - sample.departure_time;
    sample.departure_time += sample.overtaking_duration;
    samples.push_back(last_sample_ = sample);
  }
  pending_samples_.erase(pending_samples_.begin(), end);
}

void FeedbackMerger::summarize_arrivals(Path& path) {
  path.has_new_arrival = false;
  // One arrival before the interval stays, so that the backlog of a stall is no standing queue.
  std::vector<Arrival>& arrivals = path.recent_arrivals;
  const auto first_recent = std::ranges::find_if(arrivals, [&](const Arrival& arrival) {
    return arrivals.back().time - arrival.time < kMeasurementInterval;
  });
  if (first_recent != arrivals.begin()) arrivals.erase(arrivals.begin(), first_recent - 1);

  const Duration min_delay = std::ranges::min(arrivals, {}, &Arrival::one_way_delay).one_way_delay;
  path.min_queue_delay = min_delay - path.get_base_delay();
  path.total_size = 0;
  Duration spread{};
  for (const Arrival& arrival : arrivals) {
    path.total_size += arrival.size;
    spread += (arrival.one_way_delay - min_delay) / std::ssize(arrivals);
  }
  path.delay_spread += std::clamp(spread - path.delay_spread, -kSpreadStep, kSpreadStep);
  if (path.total_size >= kMinDenseSize) {
    path.min_mean_delays[0] = std::min(path.min_mean_delays[0], min_delay + spread);
  }
}

Duration FeedbackMerger::Path::estimate_jitter() const {
  const Duration mean_delay = std::ranges::min(min_mean_delays);
  if (mean_delay == Duration::max()) return 0ns;
  return std::min(mean_delay - get_base_delay(), kMaxJitterToSpreadRatio * delay_spread);
}

QueueState FeedbackMerger::compute_queue_state(TimePoint now) const {
  absl::InlinedVector<std::pair<QueueState, double>, 16> states_and_sizes;
  double remaining_size = 0;
  for (const Path& path : paths_) {
    if (now - path.feedback_time > kMaxFeedbackAge || path.is_delay_ignored) continue;
    const Duration jitter = path.estimate_jitter();
    states_and_sizes.push_back(
        {{std::max(path.min_queue_delay - jitter, 0ns), 2 * std::max(jitter - kUsualJitter, 0ns)},
         path.total_size});
    remaining_size += path.total_size;
  }
  std::ranges::sort(states_and_sizes, std::greater{},
                    [](const auto& entry) { return entry.first.delay; });
  remaining_size *= side_ == Side::kSender ? kSenderMajorityShare : kReceiverMajorityShare;
  for (const auto& [state, size] : states_and_sizes) {
    remaining_size -= size;
    if (remaining_size <= 0) return state;
  }
  return {};
}

}  // namespace listcast::congestion
