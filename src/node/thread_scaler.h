#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace listcast::node {

// Decides how many threads run a relay's workers. Fewer threads use less CPU, because they wake
// less often and keep their caches warm, so the count rises only when a thread nears saturation.
class ThreadScaler {
 public:
  explicit ThreadScaler(size_t max_thread_count) : busy_fractions_(max_thread_count) {}

  size_t get_thread_count() const { return thread_count_; }

  // Takes the fraction of the last kReportInterval in which thread `thread_index` did not sleep.
  void report_load(TimePoint now, size_t thread_index, double busy_fraction) {
    double& average = busy_fractions_[thread_index];
    average += kAverageGain * (busy_fraction - average);
    if (now < change_time_ + 2 * kReportInterval) return;
    double total = 0;
    for (size_t index = 0; index < thread_count_; ++index) total += busy_fractions_[index];
    const size_t halved_count = (thread_count_ + 1) / 2;

    if (busy_fraction > kSaturatedFraction && thread_count_ < busy_fractions_.size()) {
      set_thread_count(now, std::min(2 * thread_count_, busy_fractions_.size()));
    } else if (halved_count < thread_count_ && now >= change_time_ + kMinDwellTime &&
               total < kMergedFraction * static_cast<double>(halved_count)) {
      set_thread_count(now, halved_count);
    }
  }

  // Longer than a video frame, and shorter than the load shedder needs to react.
  static constexpr Duration kReportInterval = 40ms;

 private:
  static constexpr double kSaturatedFraction = 0.95;
  static constexpr double kMergedFraction = 0.7;
  static constexpr double kAverageGain = 0.1;
  // Lets the averages settle.
  static constexpr Duration kMinDwellTime = 1s;

  void set_thread_count(TimePoint now, size_t count) {
    thread_count_ = count;
    change_time_ = now;
  }

  std::vector<double> busy_fractions_;
  size_t thread_count_ = 1;
  TimePoint change_time_;
};

}  // namespace listcast::node
