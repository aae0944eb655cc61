#include "link/overload_detector.h"

#include "link/congestion_detector.h"

namespace listcast::link {
namespace {

// Two or three lossy samples start an overload. A slower start lets its first silences move
// clients.
constexpr float kSampleWeight = 0.25F;
constexpr float kStartLossRatio = 0.15F;
constexpr float kEndLossRatio = 0.04F;
// Two samples with neither a queue nor loss end it. One may come from a session that was opened
// behind the queue, and takes that for its minimum.
constexpr float kCleanSampleWeight = 0.75F;
// An idle client that loses three datagrams in four has an answer within this time.
constexpr Duration kSampleLifetime = 3s;

}  // namespace

void OverloadDetector::add_sample(TimePoint now, const FeedbackSample& sample) {
  const bool has_queue = sample.queue_delay > kStandingQueueDelay;
  const bool is_clean = !has_queue && sample.loss_ratio == 0;
  // Random loss must not add to the loss of a short burst.
  const float loss_ratio = has_queue || is_overloaded(now) ? sample.loss_ratio : 0;
  loss_ratio_ += (loss_ratio - loss_ratio_) * (is_clean ? kCleanSampleWeight : kSampleWeight);
  if (loss_ratio_ < kEndLossRatio) {
    end_time_ = TimePoint::min();
  } else if (has_queue && (is_overloaded(now) || loss_ratio_ > kStartLossRatio)) {
    end_time_ = now + kSampleLifetime;
  }
}

}  // namespace listcast::link
