#include "gateway/video_scheduler.h"

#include <algorithm>
#include <cmath>

namespace listcast::gateway {
namespace {

// Between the ranks of a receiver's consecutive layers.
constexpr uint32_t kLayerStride = 1 << 24;
// About a round of a whole core.
constexpr uint64_t kMaxRoundBudget = 2048;
// About one full batch of datagrams.
constexpr size_t kMaxTurnItemCount = 48;
// Both outlast the backlog of a stall of 400 ms on a busy core, because a browser regains its video
// only after a round trip and a keyframe.
constexpr size_t kMaxItemCount = 65536;
constexpr Duration kMaxWait = 900ms;
// From a change of a receiver's layers to that of its traffic.
constexpr Duration kReactionDelay = 400ms;

// A burst of joins causes less, and ends by itself.
constexpr Duration kMaxReadDelay = 75ms;
// Shares of the thread's time that reading the sockets would need. Above the first, their backlog
// grows or hardly falls.
constexpr double kMaxReceptionShare = 0.8;
constexpr double kTargetReceptionShare = 0.5;
// More than the two rounds that a single stall delays can add up to.
constexpr double kMinSaturation = 3.25;

// A backlog counts as shrinking if this share of the service goes to it.
constexpr double kMinDrainShare = 0.05;
// Simultaneous keyframes, which would only repeat if they were shed, arrive within two intervals.
constexpr int kMinCongestedIntervalCount = 3;
// Of the service rate. The rest drains the backlog.
constexpr double kAdmittedShare = 1 - 2 * kMinDrainShare;

constexpr double kMaxReadmissionUtilization = 0.95;
// A longer queue may be congestion, and its receivers get too little to show what their video
// costs.
constexpr Duration kMaxMeasurableDelay = 50ms;
// These layers are admitted before the cost of one is known.
constexpr double kProbeLayerCount = 4;
// Both per update_layers. The first is the weight of a sample in Load::recent_utilization, and the
// second spans that and kReactionDelay.
constexpr double kSampleWeight = 0.33;
constexpr double kPendingDecayRatio = 0.8;

}  // namespace

VideoScheduler::Registration::Registration(VideoScheduler& scheduler, Receiver& receiver)
    : scheduler_(scheduler), receiver_(receiver) {
  std::vector<Registration*>& registrations = scheduler_.registrations_;
  if (!registrations.empty()) index_ = registrations.back()->index_ + 1;
  registrations.push_back(this);
}

VideoScheduler::Registration::~Registration() {
  std::erase(scheduler_.registrations_, this);
  scheduler_.waiting_item_count_ -= items_.size();
}

bool VideoScheduler::Registration::admit_packet(TimePoint now, size_t layer,
                                                const rtp::SourcePacket& packet) {
  layer = std::min(layer, kLayerCount - 1);
  arrived_layer_count_ = std::max<size_t>(arrived_layer_count_, layer + 1);
  if (get_rank(layer) >= scheduler_.cutoff_) {
    receiver_.deliver_video(now, packet, /*is_shed=*/true);
    return false;
  }
  ++offered_counts_[layer];
  if (scheduler_.has_budget() && !scheduler_.has_waiting_video()) {
    ++scheduler_.served_count_;
    was_served_ = true;
    return true;
  }
  push_item({now, static_cast<uint8_t>(layer), packet});
  return false;
}

void VideoScheduler::Registration::push_gap(TimePoint now, size_t layer, const Gap& gap) {
  layer = std::min(layer, kLayerCount - 1);
  // No packet of a layer that has had none, or that is shed, can be waiting.
  if (items_.empty() || layer >= arrived_layer_count_ || get_rank(layer) >= scheduler_.cutoff_)
    return receiver_.deliver_gap(gap);
  Gap copy = gap;
  copy.sender_identity = {};
  push_item({now, static_cast<uint8_t>(layer), copy});
}

VideoScheduler::Rank VideoScheduler::Registration::get_rank(size_t layer) const {
  return layer * kLayerStride + index_;
}

void VideoScheduler::Registration::push_item(Item item) {
  const TimePoint now = item.push_time;
  if (items_.empty()) scheduler_.waiting_registrations_.push_back(*this);
  items_.push_back(std::move(item));
  ++scheduler_.waiting_item_count_;
  while (scheduler_.waiting_item_count_ > kMaxItemCount)
    scheduler_.lower_cutoff(now, scheduler_.list_layers(0, scheduler_.cutoff_).back().rank);
}

void VideoScheduler::Registration::deliver_item(TimePoint now, const Item& item, bool is_shed) {
  --scheduler_.waiting_item_count_;
  const auto* packet = std::get_if<rtp::SourcePacket>(&item.event);
  if (packet == nullptr) return receiver_.deliver_gap(std::get<Gap>(item.event));
  scheduler_.served_count_ += is_shed ? 0 : 1;
  was_served_ |= !is_shed;
  receiver_.deliver_video(now, *packet, is_shed);
}

void VideoScheduler::Registration::serve_items(TimePoint now) {
  const std::span<const Item> turn(items_.data(), std::min(items_.size(), kMaxTurnItemCount));
  // The headers of its packets have left the cache.
  for (const Item& item : turn) {
    if (const auto* packet = std::get_if<rtp::SourcePacket>(&item.event))
      packet->get_storage().prefetch_bytes(rtp::kFixedHeaderSize);
  }
  for (const Item& item : turn) deliver_item(now, item, now - item.push_time > kMaxWait);
  items_.erase(items_.begin(), items_.begin() + std::ssize(turn));
  unlink();
  if (items_.empty()) {
    items_.shrink_to_fit();
  } else {
    scheduler_.waiting_registrations_.push_back(*this);
  }
}

void VideoScheduler::Registration::shed_items(TimePoint now) {
  const auto is_shed = [&](const Item& item) { return get_rank(item.layer) >= scheduler_.cutoff_; };
  if (items_.empty() || get_rank(arrived_layer_count_ - 1) < scheduler_.cutoff_) return;
  for (const Item& item : items_) {
    if (is_shed(item)) deliver_item(now, item, /*is_shed=*/true);
  }
  std::erase_if(items_, is_shed);
  items_.shrink_to_fit();
  if (items_.empty()) unlink();
}

void VideoScheduler::run_round(TimePoint now, Duration previous_round_duration) {
  // The budget counts packets, because most of their cost comes later in the round.
  if (previous_round_duration > kMaxRoundDuration || !has_budget()) {
    const double ratio = to_seconds(kMaxRoundDuration) /
                         to_seconds(std::max(previous_round_duration, kMaxRoundDuration / 2));
    round_budget_ =
        std::clamp<uint64_t>((served_count_ - round_start_count_) * ratio, 1, kMaxRoundBudget);
  }
  round_start_count_ = served_count_;
  limit_reception(now, previous_round_duration);
  while (has_waiting_video() && has_budget()) waiting_registrations_.front().serve_items(now);
}

void VideoScheduler::limit_reception(TimePoint now, Duration round_duration) {
  const Duration delay = std::exchange(read_delay_, {});
  const Duration growth = delay - std::exchange(previous_read_delay_, delay);
  // The round has read the arrivals of its duration less `growth`.
  const double share = to_seconds(round_duration) /
                       to_seconds(std::max({round_duration - growth, round_duration / 4, 1ns}));
  was_reading_late_ |= delay > kMaxReadDelay;
  const bool is_saturated = delay > kMaxReadDelay && share > kMaxReceptionShare;
  saturation_ = is_saturated ? saturation_ + std::min(share, 2.0) : 0;
  if (saturation_ < kMinSaturation || now < reaction_time_) return;
  const std::vector<Layer> layers = list_layers(0, cutoff_);
  if (layers.empty()) return;
  lower_cutoff(now,
               layers[static_cast<size_t>(layers.size() * kTargetReceptionShare / share)].rank);
  reaction_time_ += delay;
}

void VideoScheduler::limit_delivery(TimePoint now, Duration delay) {
  const uint64_t served_count =
      served_count_ - std::exchange(previous_served_count_, served_count_);
  const size_t previous_item_count = std::exchange(previous_item_count_, waiting_item_count_);
  // It includes gaps, and lacks what was shed.
  const double offered_count = 1.0 * served_count + waiting_item_count_ - previous_item_count;
  // While a socket's backlog is read, more arrives and less is served than afterwards.
  const bool is_congested = !std::exchange(was_reading_late_, false) &&
                            delay > kMaxMeasurableDelay &&
                            offered_count > (1 - kMinDrainShare) * served_count;
  if (is_congested) {
    congestion_.offered_count += offered_count;
    congestion_.served_ratio = std::max(congestion_.served_ratio, served_count / offered_count);
    if (++congestion_.interval_count < kMinCongestedIntervalCount) return;
    double room = kAdmittedShare * congestion_.served_ratio * congestion_.offered_count;
    for (const Layer& layer : list_layers(0, cutoff_)) {
      room -= layer.offered_count;
      if (room >= 0) continue;
      lower_cutoff(now, layer.rank);
      break;
    }
  }
  congestion_ = {};
  for (Registration* registration : registrations_) registration->offered_counts_ = {};
}

void VideoScheduler::update_layers(TimePoint now, const Load& load) {
  size_t served_count = 0;
  for (Registration* registration : registrations_)
    served_count += std::exchange(registration->was_served_, false) ? 1 : 0;
  const Duration delay = measure_delay(now);
  const bool is_measurable = delay <= kMaxMeasurableDelay;
  served_receiver_count_ =
      std::lerp(served_receiver_count_, is_measurable ? served_count : 0, kSampleWeight);
  pending_layer_count_ *= kPendingDecayRatio;
  limit_delivery(now, delay);
  if (is_shedding() && is_measurable && now >= reaction_time_)
    readmit_layers(load.recent_utilization);

  for (uint32_t index = 0; Registration * registration : registrations_) {
    // Keeps the positions below kLayerStride. The cutoff refers to them.
    if (!is_shedding()) registration->index_ = index++;
    size_t count = 0;
    while (count < kLayerCount && registration->get_rank(count) < cutoff_) ++count;
    registration->layer_count_ = count >= registration->arrived_layer_count_ ? kLayerCount : count;
  }
}

// A layer too many takes time from all browsers until its sender stops, so each has to fit.
void VideoScheduler::readmit_layers(const Utilization& utilization) {
  const double room = kMaxReadmissionUtilization - utilization.total;
  if (room <= 0) return;
  const double layer_cost = (utilization.total - utilization.audio) / served_receiver_count_;
  const bool is_cost_known = served_receiver_count_ >= 2 * kSampleWeight && layer_cost > 0;
  if (!is_cost_known && pending_layer_count_ >= 1) return;
  const double fitting_count =
      is_cost_known ? room / layer_cost - pending_layer_count_ : kProbeLayerCount;
  const std::vector<Layer> layers = list_layers(cutoff_, kNoCutoff);
  const auto count = static_cast<size_t>(std::clamp<double>(fitting_count, 0, layers.size()));
  pending_layer_count_ += count;
  if (count == layers.size()) {
    cutoff_ = kNoCutoff;
  } else if (count > 0) {
    cutoff_ = layers[count].rank;
  }
}

size_t VideoScheduler::count_limited_receivers() const {
  return std::ranges::count_if(registrations_, [](const Registration* registration) {
    return registration->layer_count_ < kLayerCount;
  });
}

std::vector<VideoScheduler::Layer> VideoScheduler::list_layers(Rank begin, Rank end) const {
  std::vector<Layer> layers;
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    for (const Registration* registration : registrations_) {
      const Rank rank = registration->get_rank(layer);
      if (layer < registration->arrived_layer_count_ && rank >= begin && rank < end)
        layers.push_back({rank, registration->offered_counts_[layer]});
    }
  }
  return layers;
}

Duration VideoScheduler::measure_delay(TimePoint now) const {
  TimePoint oldest_time = now;
  for (const Registration& registration : waiting_registrations_)
    oldest_time = std::min(oldest_time, registration.items_.front().push_time);
  return now - oldest_time;
}

void VideoScheduler::lower_cutoff(TimePoint now, Rank rank) {
  cutoff_ = rank;
  reaction_time_ = std::max(reaction_time_, now + kReactionDelay);
  for (Registration* registration : registrations_) registration->shed_items(now);
}

}  // namespace listcast::gateway
