#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/working_set.h"

namespace listcast::link {

// A FIFO queue with random access. Unlike std::deque, it allocates nothing while it is unused or
// once it has grown to its working size.
template <typename Item>
class RingBuffer {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Item& operator[](size_t index) { return items_[(head_ + index) & (capacity_ - 1)]; }
  const Item& operator[](size_t index) const { return items_[(head_ + index) & (capacity_ - 1)]; }

  // Returns a new last item, in the state in which it was removed, for the caller to assign.
  // Copying a whole item that was just assembled would wait for every earlier store to reach the
  // cache.
  Item& append_item() {
    if (size_ == capacity_) [[unlikely]]
      grow_capacity();
    return (*this)[size_++];
  }

  // The first item holds no resource.
  void remove_front() {
    // An emptied queue restarts at the beginning, so that it touches few cache lines.
    head_ = --size_ == 0 ? 0 : head_ + 1;
  }

  Item pop_front() {
    Item item = std::move((*this)[0]);
    remove_front();
    return item;
  }

  // Moves the items from `middle_index` on before those from `first_index` on.
  void rotate_items(size_t first_index, size_t middle_index) {
    if (first_index == middle_index) return;
    const auto reverse_items = [&](size_t begin, size_t end) {
      for (; begin + 1 < end; ++begin) std::swap((*this)[begin], (*this)[--end]);
    };
    reverse_items(first_index, middle_index);
    reverse_items(middle_index, size_);
    reverse_items(first_index, size_);
  }

  // Starts loading the storage of `count` items from `index`, which may exceed the size.
  void prefetch_items(size_t index, size_t count) const {
    count = std::min<size_t>(count, capacity_);
    if (count == 0) return;
    const size_t position = (head_ + index) & (capacity_ - 1);
    const size_t contiguous_count = std::min(count, capacity_ - position);
    prefetch_memory(&items_[position], contiguous_count * sizeof(Item));
    prefetch_memory(&items_[0], (count - contiguous_count) * sizeof(Item));
  }

  // Of a queue that is usually empty.
  void add_to_working_set(WorkingSet& set) const {
    set.add_memory(items_.get(), std::min<size_t>(capacity_, 4) * sizeof(Item));
  }

  // Calls `visit` with each of the first `max_count` items.
  template <typename Visitor>
  void visit_items(const Visitor& visit, size_t max_count = SIZE_MAX) const {
    for (size_t index = 0; index < std::min(size(), max_count); ++index) visit((*this)[index]);
  }
  template <typename Visitor>
  void modify_items(const Visitor& modify) {
    for (size_t index = 0; index < size(); ++index) modify((*this)[index]);
  }

 private:
  [[gnu::noinline]] void grow_capacity() {
    const uint32_t capacity = std::max<uint32_t>(2, 2 * capacity_);
    auto items = std::make_unique<Item[]>(capacity);
    for (size_t index = 0; index < size_; ++index) items[index] = std::move((*this)[index]);
    items_ = std::move(items);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<Item[]> items_;
  uint32_t capacity_ = 0;  // A power of two
  uint32_t head_ = 0;
  uint32_t size_ = 0;
};

}  // namespace listcast::link
