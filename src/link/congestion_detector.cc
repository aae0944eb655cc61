#include "link/congestion_detector.h"

#include <algorithm>

#include "link/timing.h"

namespace listcast::link {
namespace {

// Less loss than this is no collapse, and its repairs fit the budget of a congested hop.
constexpr float kMinLossRatio = 0.05F;
// Fewer may be one burst.
constexpr float kMinLostCount = 16;
// The balance of the budget covers the repairs of a test, up to about 15% of random loss.
constexpr Duration kMeasurementDuration = 300ms;
constexpr Duration kTestInterval = 2s;
// Outlasts the avoidance of a lossy link, whose probes would fill it again.
constexpr Duration kQueueMemory = 60s;
// A test also passes on a link that loses only large datagrams, which needs those probes.
constexpr Duration kLossMemory = 10s;

}  // namespace

void CongestionDetector::add_sample(TimePoint now, Duration queue_delay, Duration rtt,
                                    const DirectionCounters& counters) {
  if (queue_delay > kStandingQueueDelay) {
    recovery_time_ = now + kQueueMemory;
    // The requests for what the queue has dropped would fill it again.
    const bool has_loss =
        static_cast<uint32_t>(counters.expected_count - counters.received_count) !=
        start_expected_count_ - start_received_count_;
    set_state(State::kCongested, std::max(state_ == State::kCongested ? end_time_ : now,
                                          has_loss ? now + kMaxRepairAge : now));
    return start_interval(now, counters);
  }
  if (state_ == State::kCongested) {
    recovery_time_ = std::max(recovery_time_, now + kLossMemory);
    if (now >= end_time_) set_state(State::kClear, now);
    return start_interval(now, counters);
  }
  // Until then the feedback describes what was sent before the test.
  if (state_ == State::kTesting && now < end_time_) return start_interval(now, counters);
  if (now < start_time_ + kMeasurementDuration) return;

  const auto count =
      static_cast<float>(static_cast<uint32_t>(counters.expected_count) - start_expected_count_);
  const float lost_count =
      count -
      static_cast<float>(static_cast<uint32_t>(counters.received_count) - start_received_count_);
  if (state_ == State::kTesting) {
    const bool has_loss_fallen = lost_count < count * reference_loss_ratio_ / 2;
    has_loss_fallen ? set_state(State::kCongested, now + kMaxRepairAge)
                    : set_state(State::kClear, now + kTestInterval);
  } else if (now >= end_time_ && lost_count > count * kMinLossRatio) {
    if (lost_count < kMinLostCount && now < start_time_ + kTestInterval) return;
    if (lost_count >= kMinLostCount) {
      reference_loss_ratio_ = lost_count / count;
      set_state(State::kTesting, now + rtt + kMaxFeedbackInterval);
    }
  }
  start_interval(now, counters);
}

bool CongestionDetector::has_spare_capacity(TimePoint now) const {
  return state_ == State::kClear && now >= recovery_time_;
}

void CongestionDetector::start_interval(TimePoint now, const DirectionCounters& counters) {
  start_time_ = now;
  start_expected_count_ = static_cast<uint32_t>(counters.expected_count);
  start_received_count_ = static_cast<uint32_t>(counters.received_count);
}

void CongestionDetector::set_state(State state, TimePoint end_time) {
  state_ = state;
  end_time_ = end_time;
}

}  // namespace listcast::link
