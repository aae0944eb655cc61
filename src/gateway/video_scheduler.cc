#include "gateway/video_scheduler.h"

#include <cmath>

namespace listcast::gateway {
namespace {

// Between the ranks of a receiver's consecutive layers.
constexpr uint32_t kLayerStride = 1 << 24;
// About a round of a whole core.
constexpr uint64_t kMaxRoundBudget = 2048;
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

constexpr double kMaxReadmissionUtilization = 0.95;
// With a longer queue, the receivers get too little to show what their video costs.
constexpr Duration kMaxMeasurableDelay = 50ms;
// These layers are admitted before the cost of one is known.
constexpr double kProbeLayerCount = 4;
// Both per update_layers. The first is the weight of a sample in Load::recent_utilization, and the
// second spans that and kReactionDelay.
constexpr double kSampleWeight = 0.33;
constexpr double kPendingDecayRatio = 0.8;

}  // namespace

VideoScheduler::Registration::~Registration() {
  std::erase(scheduler_.registrations_, this);
  *handle_ = nullptr;
}

bool VideoScheduler::Registration::admit_packet(TimePoint now, size_t layer,
                                                const rtp::SourcePacket& packet) {
  const Queue::Rank rank = add_layer(layer);
  if (scheduler_.has_budget() && scheduler_.queue_.can_bypass(rank)) {
    ++scheduler_.served_count_;
    was_served_ = true;
    return true;
  }
  scheduler_.push_item(now, rank, {handle_, packet});
  return false;
}

void VideoScheduler::Registration::push_gap(TimePoint now, size_t layer, const Gap& gap) {
  // A gap shows no cost, and no packet of a layer that has had none can be waiting.
  if (!scheduler_.has_waiting_video() || !index_ || std::min(layer, kLayerCount - 1) > top_layer_)
    return receiver_.deliver_gap(gap);
  Gap copy = gap;
  copy.sender_identity = {};
  scheduler_.push_item(now, add_layer(layer), {handle_, copy});
}

uint32_t VideoScheduler::Registration::add_layer(size_t layer) {
  std::vector<Registration*>& registrations = scheduler_.registrations_;
  if (!index_) {
    index_ = registrations.empty() ? 0 : *registrations.back()->index_ + 1;
    registrations.push_back(this);
  }
  layer = std::min(layer, kLayerCount - 1);
  top_layer_ = std::max(top_layer_, layer);
  return get_rank(layer);
}

uint32_t VideoScheduler::Registration::get_rank(size_t layer) const {
  return layer * kLayerStride + *index_;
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
  queue_.update_cutoff(now, /*has_room=*/false,
                       [&](Item&& item) { deliver_item(now, std::move(item), /*is_shed=*/true); });
  while (has_waiting_video() && has_budget()) deliver_item(now, queue_.pop(now), /*is_shed=*/false);
}

void VideoScheduler::limit_reception(TimePoint now, Duration round_duration) {
  const Duration delay = std::exchange(read_delay_, {});
  const Duration growth = delay - std::exchange(previous_read_delay_, delay);
  // The round has read the arrivals of its duration less `growth`.
  const double share = to_seconds(round_duration) /
                       to_seconds(std::max({round_duration - growth, round_duration / 4, 1ns}));
  const bool is_saturated = delay > kMaxReadDelay && share > kMaxReceptionShare;
  saturation_ = is_saturated ? saturation_ + std::min(share, 2.0) : 0;
  if (saturation_ < kMinSaturation || now < reaction_time_) return;
  const std::vector<Queue::Rank> ranks = list_ranks();
  const size_t admitted_count =
      std::ranges::lower_bound(ranks, queue_.get_cutoff()) - ranks.begin();
  if (admitted_count == 0) return;
  set_cutoff(now, ranks[static_cast<size_t>(admitted_count * kTargetReceptionShare / share)]);
  reaction_time_ = now + kReactionDelay + delay;
}

void VideoScheduler::update_layers(TimePoint now, const Load& load) {
  size_t served_count = 0;
  for (Registration* registration : registrations_)
    served_count += std::exchange(registration->was_served_, false) ? 1 : 0;
  const bool is_measurable = queue_.get_delay(now) <= kMaxMeasurableDelay;
  served_receiver_count_ =
      std::lerp(served_receiver_count_, is_measurable ? served_count : 0, kSampleWeight);
  pending_layer_count_ *= kPendingDecayRatio;
  if (queue_.get_cutoff() < applied_cutoff_)
    reaction_time_ = std::max(reaction_time_, now + kReactionDelay);
  if (is_shedding() && is_measurable && now >= reaction_time_)
    readmit_layers(now, load.recent_utilization);
  applied_cutoff_ = queue_.get_cutoff();

  // Keeps the positions below kLayerStride. They change only while they order nothing.
  const bool can_renumber = !has_waiting_video() && !is_shedding();
  for (uint32_t index = 0; Registration * registration : registrations_) {
    if (can_renumber) registration->index_ = index++;
    size_t count = 0;
    while (count < kLayerCount && registration->get_rank(count) < applied_cutoff_) ++count;
    registration->layer_count_ = count > registration->top_layer_ ? kLayerCount : count;
  }
}

// A layer too many takes time from all browsers until its sender stops, so each has to fit.
void VideoScheduler::readmit_layers(TimePoint now, const Utilization& utilization) {
  const double room = kMaxReadmissionUtilization - utilization.total;
  if (room <= 0) return;
  const double layer_cost = (utilization.total - utilization.audio) / served_receiver_count_;
  const bool is_cost_known = served_receiver_count_ >= 2 * kSampleWeight && layer_cost > 0;
  const double fitting_count =
      (is_cost_known ? room / layer_cost : kProbeLayerCount) - pending_layer_count_;
  const std::vector<Queue::Rank> ranks = list_ranks();
  const auto first_shed = std::ranges::lower_bound(ranks, queue_.get_cutoff());
  const auto count =
      static_cast<ptrdiff_t>(std::clamp<double>(fitting_count, 0, ranks.end() - first_shed));
  pending_layer_count_ += count;
  if (first_shed + count == ranks.end()) {
    set_cutoff(now, Queue::kNoCutoff);
  } else if (count > 0) {
    set_cutoff(now, first_shed[count]);
  }
}

size_t VideoScheduler::count_limited_receivers() const {
  return std::ranges::count_if(registrations_, [](const Registration* registration) {
    return registration->layer_count_ < kLayerCount;
  });
}

std::vector<VideoScheduler::Queue::Rank> VideoScheduler::list_ranks() const {
  std::vector<Queue::Rank> ranks;
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    for (const Registration* registration : registrations_) {
      if (layer <= registration->top_layer_) ranks.push_back(registration->get_rank(layer));
    }
  }
  return ranks;
}

void VideoScheduler::set_cutoff(TimePoint now, Queue::Rank rank) {
  queue_.set_cutoff(now, rank,
                    [&](Item&& item) { deliver_item(now, std::move(item), /*is_shed=*/true); });
}

void VideoScheduler::push_item(TimePoint now, Queue::Rank rank, Item item) {
  queue_.push(now, rank, 1, std::move(item),
              [&](Item&& shed_item) { deliver_item(now, std::move(shed_item), /*is_shed=*/true); });
}

void VideoScheduler::deliver_item(TimePoint now, Item&& item, bool is_shed) {
  if (*item.registration == nullptr) return;
  Registration& registration = **item.registration;
  const auto* packet = std::get_if<rtp::SourcePacket>(&item.event);
  if (packet == nullptr) return registration.receiver_.deliver_gap(std::get<Gap>(item.event));
  served_count_ += is_shed ? 0 : 1;
  registration.was_served_ |= !is_shed;
  registration.receiver_.deliver_video(now, *packet, is_shed);
}

}  // namespace listcast::gateway
