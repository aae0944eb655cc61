#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace listcast::lab::history {

// Calls function(index) for every index below `count` on up to `thread_count` threads, the
// caller's included. Rethrows an exception of any call.
template <typename Function>
void run_in_parallel(size_t thread_count, size_t count, Function function) {
  std::atomic<size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  };
  std::vector<std::future<void>> workers;
  for (size_t thread = 1; thread < std::min(thread_count, count); ++thread) {
    workers.push_back(std::async(std::launch::async, run_remaining));
  }
  run_remaining();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace listcast::lab::history
