#include "webrtc/feedback_gate.h"

namespace listcast::webrtc {
namespace {

// The controller's lowest threshold for a queue.
constexpr Duration kMaxQueueDelay = congestion::kStandingQueueDelay / 3;
constexpr uint32_t kRetentionMicroseconds = 5 * congestion::kMeasurementInterval / 1us;
// Spans the controller's tests of whether loss is random.
constexpr Duration kOpenDuration = 3s;
constexpr Duration kRefreshInterval = 5s;

}  // namespace

void FeedbackGate::add_packet(TimePoint now, const congestion::PacketFeedback& packet) {
  const Duration delay = packet.arrival_time.value_or(0ns) - packet.send_time;
  const Duration base_delay = std::min(min_delays_[0], min_delays_[1]);
  // A delay far below the base is that of a new route or clock.
  if (!packet.arrival_time || base_delay == Duration::max() ||
      std::chrono::abs(delay - base_delay) >= kMaxQueueDelay) {
    replay_samples(now);
    open_end_time_ = now + kOpenDuration;
  }
  if (packet.arrival_time) min_delays_[0] = std::min(min_delays_[0], delay);
  if (now < open_end_time_) return controller_.add_packet(now, 0, packet);
  samples_.push_back({static_cast<uint32_t>(packet.send_time / 1us),
                      static_cast<uint32_t>(delay / 1us), packet.size});
}

bool FeedbackGate::update_rate(TimePoint now, Duration round_trip_time) {
  round_trip_time_ = round_trip_time;
  while (!samples_.empty() &&
         samples_.back().send_time - samples_.front().send_time > kRetentionMicroseconds) {
    samples_.pop_front();
  }
  if (now >= refresh_time_) {
    replay_samples(now);
    refresh_time_ = now + kRefreshInterval;
    min_delays_ = {Duration::max(), min_delays_[0]};
  } else if (now >= open_end_time_) {
    return false;
  }
  const bool is_due = controller_.is_update_due(now);
  if (is_due) controller_.update_rate(now, round_trip_time);
  if (controller_.get_rate() || controller_.get_queue_delay() >= kMaxQueueDelay)
    open_end_time_ = now + kOpenDuration;
  return is_due;
}

// The controller sees the samples at about the times of their feedback.
void FeedbackGate::replay_samples(TimePoint now) {
  const auto restore_time = [](uint32_t microseconds, Duration nearby_time) {
    const int64_t nearby_microseconds = nearby_time / 1us;
    return (nearby_microseconds + static_cast<int32_t>(microseconds - nearby_microseconds)) * 1us;
  };
  for (TimePoint update_time; !samples_.empty(); samples_.pop_front()) {
    const Sample& sample = samples_.front();
    const Duration send_time = restore_time(sample.send_time, now.time_since_epoch());
    const Duration delay = restore_time(sample.delay, std::min(min_delays_[0], min_delays_[1]));
    const TimePoint time = std::min(now, TimePoint(send_time) + round_trip_time_ + kMaxQueueDelay);
    controller_.add_packet(time, 0, {send_time, send_time + delay, sample.size});
    if (time >= update_time && controller_.is_update_due(time)) {
      controller_.update_rate(time, round_trip_time_);
      update_time = time + congestion::kMeasurementInterval;
    }
  }
}

}  // namespace listcast::webrtc
