// What all parts of one simulation share: the clock, the random source and the record of the run.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <vector>

#include "base/random.h"
#include "lab/history/history.h"

namespace listcast::sim {

namespace history = lab::history;

// A time on the scenario clock. Faults start at 0.
using SimTime = Duration;

class World {
 public:
  static constexpr SimTime kStartTime = -8s;

  World(uint64_t seed, bool is_traced) : seed_(seed), random_(seed), is_traced_(is_traced) {}

  uint64_t get_seed() const { return seed_; }
  SimTime get_time() const { return time_; }
  // Tasks with equal times run in the order of these calls.
  void schedule_at(SimTime time, std::function<void()> task);
  void schedule_after(Duration delay, std::function<void()> task) {
    schedule_at(time_ + delay, std::move(task));
  }
  void run_until(SimTime time);

  Random& get_random() { return random_; }
  bool draw_chance(double probability) {
    return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration low, Duration high) { return random_.draw_duration(low, high); }
  size_t draw_integer(size_t low, size_t high) { return low + random_.draw_below(high - low + 1); }
  template <typename Item>
  Item draw_item(const std::vector<Item>& items) {
    return items[random_.draw_below(items.size())];
  }

  history::History& get_history() { return history_; }
  const std::vector<std::string>& get_failures() const { return failures_; }
  void add_failure(const std::string& failure);

  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_traced_) return;
    fmt::print("{:9.4f} {}\n", to_seconds(time_),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Task {
    SimTime time;
    uint64_t order;
    std::function<void()> run;

    bool operator>(const Task& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  SimTime time_ = kStartTime;
  std::vector<Task> tasks_;  // A min-heap.
  uint64_t task_count_ = 0;
  uint64_t seed_;
  SeededRandom random_;
  history::History history_;
  std::vector<std::string> failures_;
  bool is_traced_;
};

}  // namespace listcast::sim
