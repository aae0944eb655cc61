#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace listcast {

// The memory that a recurring task uses. Its objects refer to each other, so the task would wait
// for one cache miss after the other. This list loads them all at once
// (journal/gateway-working-set.md). It never reads the memory, so an outdated entry is harmless.
// It cannot name the allocation of a std::function, so the task's closures have at most two words.
class WorkingSet {
 public:
  // The packets that use a range: those from a member, those to it, or both.
  enum class Direction : uint8_t { kUplink = 1, kDownlink = 2, kBoth = 3 };

  void add_memory(const void* address, size_t size) {
    if (size > 0) ranges_.push_back({address, static_cast<uint32_t>(size), direction_});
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
  // What `add_ranges` adds has `direction`, and all else kBoth.
  void add_for_direction(Direction direction, const auto& add_ranges) {
    const Direction previous_direction = std::exchange(direction_, direction);
    add_ranges();
    direction_ = previous_direction;
  }
  void clear() { ranges_.clear(); }

  // The first step of two, if the list itself has left the cache.
  void prefetch_list() const { prefetch_memory(ranges_.data(), ranges_.size() * sizeof(Range)); }
  void prefetch(Direction direction = Direction::kBoth) const {
    for (const Range& range : ranges_) {
      if ((static_cast<int>(range.direction) & static_cast<int>(direction)) != 0)
        prefetch_memory(range.address, range.size);
    }
  }

 private:
  struct Range {
    const void* address = nullptr;
    uint32_t size = 0;
    Direction direction = Direction::kBoth;
  };

  std::vector<Range> ranges_;
  Direction direction_ = Direction::kBoth;
};

// Starts loading the first elements of a std::deque, as many as one report of a receiver covers.
template <typename Element>
void prefetch_front(const std::deque<Element>& queue) {
  const size_t count = std::min<size_t>(queue.size(), 64);
  for (size_t index = 0; index < count; index += 2) prefetch_memory(&queue[index], 1);
}

}  // namespace listcast
