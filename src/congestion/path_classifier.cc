#include "congestion/path_classifier.h"

#include <algorithm>

#include "congestion/queue_analysis.h"

namespace listcast::congestion {
namespace {

// Jitter and random loss can hit fewer datagrams of one path, or for less time.
constexpr int kMinSampleCount = 6;
constexpr Duration kMinCongestionDuration = kMeasurementInterval / 2;
// Paths through one bottleneck differ by less than this factor in their delay and their loss.
constexpr int kMinCongestionRatio = 4;
constexpr Duration kMinRetryInterval = 5s;

Samples select_by_entry_time(Samples samples, TimePoint start_time, TimePoint end_time) {
  return {std::ranges::lower_bound(samples, start_time, {}, &Sample::entry_time),
          std::ranges::upper_bound(samples, end_time, {}, &Sample::entry_time)};
}

Duration compute_mean_queue_delay(Samples samples) {
  double weighted_seconds = 0, size = 0;
  for (const Sample& sample : samples) {
    weighted_seconds += to_seconds(sample.get_queue_delay()) * sample.size;
    size += sample.size;
  }
  return from_seconds(weighted_seconds / std::max(size, 1.0));
}

// Datagrams that entered the same bottleneck between both times would have had delay or loss too.
struct Congestion {
  Samples samples;
  TimePoint start_time;
  TimePoint end_time;
  bool has_queue = false;
};

// Returns the last standing queue, or else the losses, before `end_time`, if they are significant.
std::optional<Congestion> find_congestion(Samples history, TimePoint end_time) {
  Samples samples = select_by_entry_time(history, TimePoint::min(), end_time);
  if (const Samples queued = find_last_queued_samples(samples, kStandingQueueDelay);
      queued.size() >= kMinSampleCount) {
    const Congestion congestion{
        queued, queued.front().entry_time + kStandingQueueDelay / 3,
        std::min(end_time, queued.back().departure_time - kStandingQueueDelay), true};
    if (congestion.end_time >= congestion.start_time + kMinCongestionDuration) return congestion;
  }
  if (std::ranges::count(samples, true, &Sample::is_lost) < kMinSampleCount) return std::nullopt;
  while (!samples.front().is_lost) samples = samples.subspan(1);
  while (!samples.back().is_lost) samples = samples.first(samples.size() - 1);
  if (get_send_duration(samples) < kMinCongestionDuration) return std::nullopt;
  return Congestion{samples, samples.front().entry_time, samples.back().entry_time};
}

// Whether, meanwhile, most bytes passed on paths without that congestion, and one of those paths
// alone carried more than the congested one.
bool is_congestion_separate(const Congestion& congestion, std::span<const Samples> histories) {
  const Duration max_queue_delay = std::min(
      compute_mean_queue_delay(congestion.samples) / kMinCongestionRatio, kStandingQueueDelay);
  const double max_loss_ratio = compute_loss_ratio(congestion.samples) / kMinCongestionRatio;
  const double path_rate = compute_delivery_rate(congestion.samples);
  double clean_rate = 0, max_clean_rate = 0, congested_rate = 0;
  for (const Samples history : histories) {
    const Samples samples =
        select_by_entry_time(history, congestion.start_time, congestion.end_time);
    const bool is_clean = congestion.has_queue ? compute_mean_queue_delay(samples) < max_queue_delay
                                               : compute_loss_ratio(samples) < max_loss_ratio;
    if (!is_clean) {
      congested_rate += compute_delivery_rate(samples);
      continue;
    }
    const double bit_count = sum_delivered_bits(samples);
    // A policer and a fair queue both favor a few small datagrams.
    if (bit_count < kMinSampleCount * kMaxDatagramBitCount / 2) continue;
    const double rate = bit_count / to_seconds(congestion.end_time - congestion.start_time);
    clean_rate += rate;
    max_clean_rate = std::max(max_clean_rate, rate);
  }
  return clean_rate > congested_rate && max_clean_rate > path_rate;
}

}  // namespace

void PathClassifier::add_packet(TimePoint now, PathId path_id, const PacketFeedback& packet) {
  Path& path = paths_[path_id];
  path.feedback_time = now;
  path.controller.add_packet(now, path_id, packet);
}

std::vector<PathId> PathClassifier::classify_paths(TimePoint now, Duration round_trip_time) {
  std::erase_if(paths_,
                [&](const auto& entry) { return now > entry.second.feedback_time + kRateMemory; });
  // Paths are compared up to the time that all have reported.
  TimePoint end_time = kNever;
  std::vector<Samples> histories;
  for (auto& [id, path] : paths_) {
    if (path.bottleneck != Bottleneck::kShared && now >= path.expiry_time)
      set_bottleneck(
          now, path.bottleneck == Bottleneck::kOwn ? Bottleneck::kSuspected : Bottleneck::kShared,
          path);
    if (path.bottleneck != Bottleneck::kOwn) path.controller.remove_limit();
    path.controller.update_rate(now, round_trip_time);
    if (!path.shows_uplink(now)) continue;
    const Samples history = path.controller.get_history();
    histories.push_back(history);
    end_time = std::min(end_time, history.back().departure_time);
  }
  std::vector<PathId> path_ids;
  for (auto& [id, path] : paths_) {
    if (path.bottleneck == Bottleneck::kOwn) continue;
    const std::optional<Congestion> congestion =
        find_congestion(path.controller.get_history(), end_time);
    if (!congestion || !is_congestion_separate(*congestion, histories)) continue;
    set_bottleneck(now, Bottleneck::kOwn, path);
    path_ids.push_back(id);
  }
  return path_ids;
}

bool PathClassifier::suspect_congested_path(TimePoint now) {
  std::vector<Path*> congested_paths;
  bool has_clean_path = false;
  for (auto& [id, path] : paths_) {
    if (!path.shows_uplink(now)) continue;
    if (path.controller.get_queue_delay() >= kStandingQueueDelay / 2 ||
        find_congestion(path.controller.get_history(), kNever)) {
      congested_paths.push_back(&path);
    } else {
      has_clean_path = true;
    }
  }
  if (!has_clean_path || congested_paths.size() != 1 ||
      congested_paths.front()->bottleneck != Bottleneck::kShared)
    return false;
  set_bottleneck(now, Bottleneck::kSuspected, *congested_paths.front());
  return true;
}

bool PathClassifier::Path::shows_uplink(TimePoint now) const {
  return bottleneck != Bottleneck::kOwn && !controller.get_history().empty() &&
         now <= feedback_time + 2 * kMeasurementInterval;
}

void PathClassifier::set_bottleneck(TimePoint now, Bottleneck bottleneck, Path& path) {
  if (bottleneck == Bottleneck::kOwn) {
    path.retry_interval =
        std::clamp(path.bottleneck == Bottleneck::kSuspected ? 2 * path.retry_interval : 0ns,
                   kMinRetryInterval, kRateMemory);
  }
  path.expiry_time = now + (bottleneck == Bottleneck::kOwn ? path.retry_interval : kRateMemory);
  path.bottleneck = bottleneck;
}

bool PathClassifier::has_own_bottleneck(PathId path_id) const {
  const auto path = paths_.find(path_id);
  return path != paths_.end() && path->second.bottleneck == Bottleneck::kOwn;
}

bool PathClassifier::may_have_own_bottleneck(PathId path_id) const {
  const auto path = paths_.find(path_id);
  return path != paths_.end() && path->second.bottleneck != Bottleneck::kShared;
}

std::optional<double> PathClassifier::get_capacity(PathId path_id) const {
  if (!has_own_bottleneck(path_id)) return std::nullopt;
  return paths_.at(path_id).controller.get_measured_capacity();
}

}  // namespace listcast::congestion
