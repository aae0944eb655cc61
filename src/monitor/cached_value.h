#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>

#include "io/clock.h"

namespace listcast::monitor {

// A value whose computation becomes slow when the fleet is in trouble, which is when most requests
// ask for it. One computation runs at a time, and a slow one delays no request that the previous
// result can serve. A fast one gives every request a current result. Thread-safe.
template <typename Value>
class CachedValue {
 public:
  // A request waits up to `timeout`, unless the previous result has been ready for `max_age`.
  CachedValue(std::function<Value()> compute, Duration timeout, Duration max_age)
      : compute_(std::move(compute)), timeout_(timeout), max_age_(max_age) {}

  // Throws what the computation has thrown.
  std::shared_ptr<const Value> get_value() {
    std::unique_lock lock(mutex_);
    const TimePoint now = io::read_clock();
    if (now < reuse_end_time_) return value_;
    if (!pending_.valid() || pending_.wait_for(0s) == std::future_status::ready) {
      // Without a free thread, it runs in this one.
      pending_ =
          std::async(std::launch::async | std::launch::deferred, [this] { return update_value(); });
    }
    const auto pending = pending_;
    std::shared_ptr<const Value> previous = now < expiry_time_ ? value_ : nullptr;
    lock.unlock();
    if (previous && pending.wait_for(timeout_) == std::future_status::timeout) return previous;
    return pending.get();
  }

 private:
  std::shared_ptr<const Value> update_value() {
    const TimePoint start_time = io::read_clock();
    const auto value = std::make_shared<const Value>(compute_());
    const TimePoint now = io::read_clock();
    const std::lock_guard lock(mutex_);
    // The computations then take at most half of a core.
    reuse_end_time_ = now + std::min(now - start_time, max_age_);
    expiry_time_ = now + max_age_;
    return value_ = value;
  }

  const std::function<Value()> compute_;
  const Duration timeout_;
  const Duration max_age_;
  std::mutex mutex_;
  std::shared_ptr<const Value> value_;
  TimePoint reuse_end_time_ = TimePoint::min();
  TimePoint expiry_time_ = TimePoint::min();
  // Its destructor waits for the computation.
  std::shared_future<std::shared_ptr<const Value>> pending_;
};

}  // namespace listcast::monitor
