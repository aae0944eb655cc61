#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace listcast::admin {

// Each request holds a descriptor, and the default limit is 1,024.
inline constexpr size_t kMaxConcurrentRequests = 768;

// Calls visit(0) to visit(count - 1) concurrently, so that unreachable nodes time out together.
// Rethrows an exception of `visit` once all calls have ended.
inline void visit_concurrently(size_t count, const std::function<void(size_t)>& visit,
                               size_t max_thread_count = kMaxConcurrentRequests) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> workers;
  while (next_index < count && workers.size() < std::min(count, max_thread_count)) {
    workers.push_back(std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < count; index = next_index++) visit(index);
    }));
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace listcast::admin
