#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace listcast {

// The memory that a recurring task uses. Its objects refer to each other, so the task would wait
// for one cache miss after the other. This list loads them all at once
// (journal/gateway-working-set.md). It never reads the memory, so an outdated entry is harmless.
// It cannot name the allocation of a std::function, so the task's closures have at most two words.
class WorkingSet {
 public:
  void add_memory(const void* address, size_t size) {
    if (size > 0) ranges_.emplace_back(static_cast<const char*>(address), size);
  }
  void add_object(const auto& object) { add_memory(&object, sizeof(object)); }
  // Adds the data members of one object from `first` up to `end`, which is left out. Neither is a
  // reference.
  void add_members(const auto& first, const auto& end) {
    add_memory(&first, reinterpret_cast<const char*>(&end) - reinterpret_cast<const char*>(&first));
  }
  // Of a contiguous container.
  void add_elements(const auto& container) {
    if (!container.empty())
      add_memory(&*container.begin(),
                 std::span(&*container.begin(), container.size()).size_bytes());
  }
  void clear() { ranges_.clear(); }

  // The first step of two, if the list itself has left the cache.
  void prefetch_list() const {
    prefetch_memory(ranges_.data(), ranges_.size() * sizeof(std::span<const char>));
  }
  void prefetch() const {
    for (const std::span<const char> range : ranges_) prefetch_memory(range.data(), range.size());
  }

 private:
  std::vector<std::span<const char>> ranges_;
};

// Starts loading the first elements of a std::deque, as many as one report of a receiver covers.
template <typename Element>
void prefetch_front(const std::deque<Element>& queue) {
  const size_t count = std::min<size_t>(queue.size(), 64);
  for (size_t index = 0; index < count; index += 2) prefetch_memory(&queue[index], 1);
}

}  // namespace listcast
