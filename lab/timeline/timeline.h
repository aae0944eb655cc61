#pragma once

#include <functional>
#include <map>

namespace listcast::lab {

// Steps in the order of their scenario time, and of their insertion at equal times. A step sees
// only its planned time, so that every machine makes the same decisions.
class Timeline {
 public:
  void add_step(double time_s, std::function<void()> step) {
    steps_.emplace(time_s, std::move(step));
  }

  bool is_empty() const { return steps_.empty(); }
  // These two need a timeline that is not empty.
  double get_next_time_s() const { return steps_.begin()->first; }
  void run_next_step() { steps_.extract(steps_.begin()).mapped()(); }

 private:
  std::multimap<double, std::function<void()>> steps_;
};

}  // namespace listcast::lab
