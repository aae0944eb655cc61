#pragma once

#include "link/types.h"

namespace listcast::link {

// Detects a full queue that drops much of what it is offered. Behind it a path falls silent now and
// then without having failed, and whatever is sent in reaction prolongs the overload.
class OverloadDetector {
 public:
  // `sample` has a round-trip time. The samples of several paths show the queue that they share.
  void add_sample(TimePoint now, const FeedbackSample& sample);
  bool is_overloaded(TimePoint now) const { return now < end_time_; }
  // When the overload ends unless a further sample shows it.
  TimePoint get_end_time() const { return end_time_; }

 private:
  TimePoint end_time_ = TimePoint::min();
  // Each sample has the same weight, whatever its number of datagrams.
  float loss_ratio_ = 0;
};

}  // namespace listcast::link
