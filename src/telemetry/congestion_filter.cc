#include "telemetry/congestion_filter.h"

namespace listcast::telemetry {

CongestionFilter::Cause CongestionFilter::add_sample(TimePoint now, bool has_drops,
                                                     TimePoint overload_time) {
  if (overload_time > overload_.end) {
    if (overload_.end < overload_time - kBacklogDuration) overload_.start = overload_time;
    overload_.end = overload_time;
  }
  // A rate that has fallen because of a node rises again within the loss window.
  const TimePoint window_start = now - kWindowSeconds * 1s;
  const bool is_new_run = drop_time_ < window_start;
  if (is_new_run) has_outlasted_backlog_ = false;
  if (is_new_run || preceding_overload_.start == overload_.start) preceding_overload_ = overload_;
  if (has_drops) drop_time_ = now;

  if (overload_.end >= now - kBacklogDuration && !has_outlasted_backlog_) return Cause::kBacklog;
  if (preceding_overload_.end < window_start) return Cause::kCongestion;
  has_outlasted_backlog_ |= has_drops;
  return Cause::kRateRecovery;
}

}  // namespace listcast::telemetry
