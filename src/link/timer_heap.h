#pragma once

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "base/time.h"
#include "base/working_set.h"

namespace listcast::link {

inline constexpr uint32_t kNotScheduled = std::numeric_limits<uint32_t>::max();

// A binary min-heap of deadlines that can be changed in place. `Item` has a member `timer_id_`,
// initially kNotScheduled, that only the heap modifies. The positions are kept here, because
// updating them in the items would be a cache miss per level.
template <typename Item>
class TimerHeap {
 public:
  TimePoint get_earliest_deadline() const {
    return entries_.empty() ? kNever : entries_[0].deadline;
  }
  Item& get_earliest_item() const { return *items_[entries_[0].id]; }

  // Returns the item that follows the earliest one, if it is due.
  const Item* find_second_due_item(TimePoint now) const {
    const size_t index = entries_.size() > 2 && entries_[2].deadline < entries_[1].deadline ? 2 : 1;
    return is_due(index, now) ? items_[entries_[index].id] : nullptr;
  }

  // Returns the due items, roughly by deadline. The result is valid until the next call.
  std::span<const Item* const> list_due_items(TimePoint now) {
    due_indexes_.assign(is_due(0, now) ? 1 : 0, 0);
    due_items_.clear();
    for (size_t count = 0; count < due_indexes_.size(); ++count) {
      const uint32_t index = due_indexes_[count];
      due_items_.push_back(items_[entries_[index].id]);
      for (const uint32_t child : {2 * index + 1, 2 * index + 2}) {
        if (is_due(child, now)) due_indexes_.push_back(child);
      }
    }
    return due_items_;
  }

  TimePoint get_deadline(const Item& item) const {
    return item.timer_id_ == kNotScheduled ? kNever : entries_[indexes_[item.timer_id_]].deadline;
  }

  void add_to_working_set(WorkingSet& set) const {
    set.add_elements(entries_);
    set.add_elements(items_);
    set.add_elements(indexes_);
  }

  void schedule(Item& item, TimePoint deadline) {
    if (item.timer_id_ == kNotScheduled) {
      item.timer_id_ = entries_.size();
      items_.push_back(&item);
      indexes_.push_back(entries_.size());
      entries_.emplace_back();
    }
    insert_at(indexes_[item.timer_id_], {deadline, item.timer_id_});
  }

  void cancel(Item& item) {
    const uint32_t id = item.timer_id_;
    if (id == kNotScheduled) return;
    const Entry last = entries_.back();
    entries_.pop_back();
    if (indexes_[id] < entries_.size()) insert_at(indexes_[id], last);
    // The item with the highest id takes over the free one.
    if (id < entries_.size()) {
      items_[id] = items_.back();
      indexes_[id] = indexes_.back();
      items_[id]->timer_id_ = entries_[indexes_[id]].id = id;
    }
    items_.pop_back();
    indexes_.pop_back();
    item.timer_id_ = kNotScheduled;
  }

 private:
  struct Entry {
    TimePoint deadline;
    uint32_t id = 0;
  };

  bool is_due(size_t index, TimePoint now) const {
    return index < entries_.size() && entries_[index].deadline <= now;
  }

  // Fills the vacant slot `index` with `entry`, sifting up or down as needed.
  void insert_at(size_t index, Entry entry) {
    Entry* const entries = entries_.data();
    uint32_t* const indexes = indexes_.data();
    const size_t size = entries_.size();
    const auto move_entry = [&](size_t source) {
      entries[index] = entries[source];
      indexes[entries[source].id] = index;
      index = source;
    };
    while (index > 0 && entry.deadline < entries[(index - 1) / 2].deadline)
      move_entry((index - 1) / 2);
    for (size_t child = 2 * index + 1; child < size; child = 2 * index + 1) {
      // A branch would be unpredictable.
      child += static_cast<size_t>(entries[std::min(child + 1, size - 1)].deadline <
                                   entries[child].deadline);
      if (entry.deadline <= entries[child].deadline) break;
      move_entry(child);
    }
    entries[index] = entry;
    indexes[entry.id] = index;
  }

  std::vector<Entry> entries_;
  // By id: the item, and its position in `entries_`.
  std::vector<Item*> items_;
  std::vector<uint32_t> indexes_;
  std::vector<uint32_t> due_indexes_;
  std::vector<const Item*> due_items_;
};

}  // namespace listcast::link
