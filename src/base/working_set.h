#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace listcast {

// The memory that a recurring task uses. Its objects refer to each other, so the task would wait
// for one cache miss after the other. This list loads them all at once
// (journal/gateway-working-set.md). It never reads the memory, so an outdated entry is harmless.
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
      add_memory(&*container.begin(), container.size() * sizeof(*container.begin()));
  }
  void clear() { ranges_.clear(); }

  void prefetch() const {
    for (const std::span<const char> range : ranges_) prefetch_memory(range.data(), range.size());
  }

 private:
  std::vector<std::span<const char>> ranges_;
};

}  // namespace listcast
