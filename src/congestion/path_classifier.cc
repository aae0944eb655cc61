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
// A bottleneck that has shown no rate after this time has passed.
constexpr Duration kMeasurementTimeout = 500ms;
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

bool has_significant_loss(Samples samples) {
  return std::ranges::count(samples, true, &Sample::is_lost) >= kMinSampleCount;
}

// Random loss is lighter, a burst's loss is shorter, and an outage delivers nothing.
bool has_policer_loss(Samples samples) {
  if (get_send_duration(samples) < kMeasurementInterval) return false;
  const TimePoint middle_time = samples.front().entry_time + get_send_duration(samples) / 2;
  return std::ranges::all_of(
      std::array{select_by_entry_time(samples, TimePoint::min(), middle_time),
                 select_by_entry_time(samples, middle_time, kNever)},
      [](Samples half) {
        const double loss_ratio = compute_loss_ratio(half);
        return loss_ratio > kMaxRandomLossRatio && loss_ratio < 1;
      });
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
  if (!has_significant_loss(samples)) return std::nullopt;
  while (!samples.front().is_lost) samples = samples.subspan(1);
  while (!samples.back().is_lost) samples = samples.first(samples.size() - 1);
  if (!has_policer_loss(samples)) return std::nullopt;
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
    // No pacer follows a limit.
    path.controller.remove_limit();
    path.controller.update_rate(now, round_trip_time);
    path.update_bottleneck(now);
    if (!path.shows_uplink(now)) continue;
    const Samples history = path.controller.get_history();
    histories.push_back(history);
    end_time = std::min(end_time, history.back().departure_time);
  }
  std::vector<PathId> path_ids;
  for (auto& [id, path] : paths_) {
    // The uplink's policer can begin with the last copy of each frame, until repairs spread its
    // loss.
    const Samples history = path.controller.get_history();
    const bool is_loss_shared =
        path.controller.get_queue_delay() < kStandingQueueDelay &&
        std::ranges::any_of(histories, [&](Samples other) {
          return other.data() != history.data() && has_significant_loss(other);
        });
    if (is_loss_shared && path.bottleneck == Bottleneck::kOwn && !path.capacity) {
      path.set_bottleneck(now, Bottleneck::kShared);
      path_ids.push_back(id);
    }
    if (is_loss_shared || path.bottleneck == Bottleneck::kOwn) continue;
    const std::optional<Congestion> congestion = find_congestion(history, end_time);
    if (!congestion || !is_congestion_separate(*congestion, histories)) continue;
    path.set_bottleneck(now, Bottleneck::kOwn);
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
  congested_paths.front()->set_bottleneck(now, Bottleneck::kSuspected);
  return true;
}

bool PathClassifier::Path::is_active(TimePoint now) const {
  return !controller.get_history().empty() && now <= feedback_time + 2 * kMeasurementInterval;
}

void PathClassifier::Path::update_bottleneck(TimePoint now) {
  if (bottleneck == Bottleneck::kOwn && is_active(now)) {
    const Samples history = controller.get_history();
    const Samples queued = find_last_queued_samples(history, kStandingQueueDelay);
    if (is_own_queue(queued, 2 * kMeasurementInterval)) {
      set_capacity(now, compute_delivery_rate(queued));
    } else if (!capacity && now >= expiry_time && has_policer_loss(history)) {
      set_capacity(now, compute_delivery_rate(history));
    }
  }
  if (bottleneck != Bottleneck::kShared && now >= expiry_time)
    set_bottleneck(now,
                   bottleneck == Bottleneck::kOwn ? Bottleneck::kSuspected : Bottleneck::kShared);
}

void PathClassifier::Path::set_capacity(TimePoint now, double bits_per_second) {
  if (std::exchange(capacity, bits_per_second)) return;
  retry_interval = std::clamp(2 * retry_interval, kMinRetryInterval, 2 * kMinRetryInterval);
  expiry_time = now + retry_interval;
}

void PathClassifier::Path::set_bottleneck(TimePoint now, Bottleneck new_bottleneck) {
  bottleneck = new_bottleneck;
  capacity.reset();
  expiry_time = now + (bottleneck == Bottleneck::kOwn ? kMeasurementTimeout : kRateMemory);
  if (bottleneck == Bottleneck::kShared) retry_interval = 0ns;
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
  return paths_.at(path_id).capacity;
}

}  // namespace listcast::congestion
