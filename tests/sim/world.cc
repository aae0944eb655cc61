#include "tests/sim/world.h"

#include <algorithm>

namespace listcast::sim {

void World::schedule_at(SimTime time, std::function<void()> task) {
  tasks_.push_back({std::max(time, time_), task_count_++, std::move(task)});
  std::push_heap(tasks_.begin(), tasks_.end(), std::greater());
}

void World::run_until(SimTime time) {
  while (!tasks_.empty() && tasks_.front().time <= time) {
    std::pop_heap(tasks_.begin(), tasks_.end(), std::greater());
    const Task task = std::move(tasks_.back());
    tasks_.pop_back();
    time_ = task.time;
    task.run();
  }
  time_ = time;
}

void World::add_failure(const std::string& failure) {
  print_trace("FAILURE {}", failure);
  failures_.push_back(failure);
}

}  // namespace listcast::sim
