#pragma once

#include <limits>
#include <vector>

#include "base/time.h"

namespace listcast::link {

inline constexpr uint32_t kNotScheduled = std::numeric_limits<uint32_t>::max();

// A binary min-heap of deadlines that can be changed in place. `Item` has a member `timer_index_`,
// initially kNotScheduled, that only the heap modifies.
template <typename Item>
class TimerHeap {
 public:
  TimePoint get_earliest_deadline() const {
    return entries_.empty() ? kNever : entries_[0].deadline;
  }
  Item& get_earliest_item() const { return *entries_[0].item; }

  // Returns the item that follows the earliest one, if it is due.
  const Item* find_second_due_item(TimePoint now) const {
    const size_t index = entries_.size() > 2 && entries_[2].deadline < entries_[1].deadline ? 2 : 1;
    return is_due(index, now) ? entries_[index].item : nullptr;
  }

  // Calls `visit` with each due item of the subtree at `index`, in no particular order.
  template <typename Visitor>
  void visit_due_items(TimePoint now, const Visitor& visit, size_t index = 0) const {
    if (!is_due(index, now)) return;
    visit(*entries_[index].item);
    visit_due_items(now, visit, 2 * index + 1);
    visit_due_items(now, visit, 2 * index + 2);
  }

  TimePoint get_deadline(const Item& item) const {
    return item.timer_index_ == kNotScheduled ? kNever : entries_[item.timer_index_].deadline;
  }

  void schedule(Item& item, TimePoint deadline) {
    if (item.timer_index_ == kNotScheduled) {
      item.timer_index_ = entries_.size();
      entries_.emplace_back();
    }
    insert_at(item.timer_index_, {deadline, &item});
  }

  void cancel(Item& item) {
    const uint32_t index = item.timer_index_;
    if (index == kNotScheduled) return;
    item.timer_index_ = kNotScheduled;
    const Entry last = entries_.back();
    entries_.pop_back();
    if (index < entries_.size()) insert_at(index, last);
  }

 private:
  struct Entry {
    TimePoint deadline;
    Item* item = nullptr;
  };

  bool is_due(size_t index, TimePoint now) const {
    return index < entries_.size() && entries_[index].deadline <= now;
  }

  // Fills the vacant slot `index` with `entry`, sifting up or down as needed.
  void insert_at(size_t index, Entry entry) {
    while (index > 0 && entry.deadline < entries_[(index - 1) / 2].deadline) {
      store_entry(index, entries_[(index - 1) / 2]);
      index = (index - 1) / 2;
    }
    for (size_t child = 2 * index + 1; child < entries_.size(); child = 2 * index + 1) {
      if (child + 1 < entries_.size() && entries_[child + 1].deadline < entries_[child].deadline) {
        ++child;
      }
      if (entry.deadline <= entries_[child].deadline) break;
      store_entry(index, entries_[child]);
      index = child;
    }
    store_entry(index, entry);
  }

  void store_entry(size_t index, Entry entry) {
    entries_[index] = entry;
    entry.item->timer_index_ = index;
  }

  std::vector<Entry> entries_;
};

}  // namespace listcast::link
