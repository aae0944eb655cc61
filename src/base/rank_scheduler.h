#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <list>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/assert.h"
#include "base/time.h"

namespace listcast {

// The queue of sheddable packets in front of a server that may be too slow, such as a thread or a
// link (journal/rank-scheduler.md). Sans-I/O. It estimates no capacity and has no state per stream.
//
// All packets of a stream have the same rank. A burst is served in the order of arrival. Once a
// packet has waited for kDeadline, lower ranks go first. A packet that then misses the deadline
// lowers the cutoff to its rank, and ranks from the cutoff upwards are shed on arrival. The cutoff
// rises while there is room. Ranks that it admits wait behind all others, and so cannot harm them.
//
// A `shed` argument is called with each Item&& that will not be served. It must not use the
// scheduler.
template <typename Item>
class RankScheduler {
 public:
  using Rank = uint32_t;

  static constexpr Rank kNoCutoff = std::numeric_limits<Rank>::max();
  // Outlasts simultaneous keyframes of all senders. Shedding those would only cause more of them.
  static constexpr Duration kDeadline = 200ms;
  // No packet waits longer, even if the server has stopped.
  static constexpr Duration kMaxWait = 2 * kDeadline + kDeadline / 4;

  // `capacity` limits the sum of the waiting items' sizes. Without `tolerates_bursts`, lower ranks
  // always go first. The first cutoff is then exact, and otherwise about half of what fits.
  // `deadline` replaces kDeadline, and scales kMaxWait.
  RankScheduler(size_t capacity, bool tolerates_bursts, Duration deadline = kDeadline)
      : capacity_(capacity), tolerates_bursts_(tolerates_bursts), deadline_(deadline) {}

  bool is_empty() const { return entries_.empty(); }
  bool is_shedding() const { return cutoff_ != kNoCutoff; }
  // Whether the server is behind by more than a burst, or sheds.
  bool is_congested() const { return is_congested_; }
  // Whether a packet of `rank` may go straight to a server that has room for it.
  bool can_bypass(Rank rank) const { return is_empty() && rank < cutoff_; }
  Duration get_delay(TimePoint now) const {
    return is_empty() ? 0ns : now - entries_.front().push_time;
  }

  void push(TimePoint now, Rank rank, size_t size, Item&& item, const auto& shed) {
    if (rank >= cutoff_) {
      lowest_shed_rank_ = std::min(lowest_shed_rank_, rank);
      return shed(std::move(item));
    }
    if (is_empty()) service_time_ = now;
    size_ += size;
    const auto entry = entries_.insert(entries_.end(), {now, rank, size, std::move(item)});
    const auto [position, is_new] = ranks_.try_emplace(rank, RankQueue{entry, entry});
    if (!is_new) std::exchange(position->second.last, entry)->next = entry;
    if (size_ > capacity_) lower_cutoff(now, ranks_.rbegin()->first, shed);
  }

  // Returns the item to serve next. The scheduler is not empty.
  Item pop(TimePoint now) {
    LISTCAST_ASSERT(!is_empty());
    note_pause(now);
    service_time_ = now;
    Item item = remove_entry(is_congested_ || !tolerates_bursts_ ? ranks_.begin() : find_oldest());
    if (is_empty() && !is_shedding()) is_congested_ = false;
    return item;
  }

  // Call it before serving, and at get_next_deadline(). `has_room` is false if the server is known
  // to be full although little waits.
  void update_cutoff(TimePoint now, bool has_room, const auto& shed) {
    note_pause(now);
    while (now >= get_next_deadline()) {
      if (now >= entries_.front().push_time + get_max_wait()) {
        is_congested_ = true;
        shed(remove_entry(find_oldest()));
      } else if (!std::exchange(is_congested_, true)) {
        deadline_start_ = now;
      } else {
        lower_cutoff(now, entries_.front().rank, shed);
      }
    }
    if (!is_shedding()) {
      is_congested_ = is_congested_ && !is_empty();
    } else if (now >= raise_time_ && has_room && get_delay(now) <= kMaxDelayWithRoom) {
      raise_cutoff(now);
    }
  }

  // For an owner that stops shed streams at their sources, and so has to know what they would cost.
  Rank get_cutoff() const { return cutoff_; }
  void set_cutoff(TimePoint now, Rank rank, const auto& shed) {
    if (rank < cutoff_) lower_cutoff(now, rank, shed);
    cutoff_ = rank;
  }

  // The cutoff was set by a backlog, and says nothing about the load. Its next rise admits all.
  void invalidate_cutoff() { raise_step_ = kMaxRaiseStep; }

  // The load is about to fall. A backlog is served in the order of arrival for another deadline,
  // unless it is about to reach kMaxWait.
  void await_relief(TimePoint now) {
    if (is_shedding() || get_delay(now) >= 2 * deadline_) return;
    is_congested_ = false;
    deadline_start_ = now;
  }

  TimePoint get_next_deadline() const {
    if (is_empty()) return kNever;
    const TimePoint push_time = entries_.front().push_time;
    return std::min(std::max(push_time, deadline_start_) + deadline_, push_time + get_max_wait());
  }

  // Removes and returns the items that satisfy `is_taken`, lowest rank first.
  std::vector<Item> take_items(const auto& is_taken) {
    std::vector<Item> items;
    for (auto position = ranks_.begin(); position != ranks_.end();) {
      std::optional<RankQueue> kept;
      const RankQueue queue = position->second;
      for (auto [next, is_last] = std::pair(queue.first, false); !is_last;) {
        const Iterator entry = std::exchange(next, next->next);
        is_last = entry == queue.last;
        if (is_taken(entry->item)) {
          items.push_back(erase_entry(entry));
        } else if (kept) {
          std::exchange(kept->last, entry)->next = entry;
        } else {
          kept = {entry, entry};
        }
      }
      if (kept) position->second = *kept;
      position = kept ? std::next(position) : ranks_.erase(position);
    }
    return items;
  }

 private:
  struct Entry;
  using Iterator = typename std::list<Entry>::iterator;
  struct Entry {
    TimePoint push_time;
    Rank rank;
    size_t size;
    Item item;
    // The next of its rank, unless it is the last.
    Iterator next;
  };
  // The entries of one rank, in the order of arrival. A backlog has far fewer ranks than entries.
  struct RankQueue {
    Iterator first;
    Iterator last;
  };
  using RankIndex = std::map<Rank, RankQueue>;
  using Position = typename RankIndex::iterator;

  static constexpr Duration kMaxDelayWithRoom = kDeadline / 4;
  // Spans three video frames, so that every shed stream shows up in each interval.
  static constexpr Duration kRaiseInterval = 100ms;
  // Each attempt to admit a stream costs it a keyframe.
  static constexpr Duration kRaiseDelayAfterMiss = 500ms;
  static constexpr Rank kMaxRaiseStep = 1 << 16;

  Duration get_max_wait() const { return deadline_ * (kMaxWait / 1ms) / (kDeadline / 1ms); }
  Position find_oldest() { return ranks_.lower_bound(entries_.front().rank); }

  // Removes the oldest entry of the rank.
  Item remove_entry(Position position) {
    const Iterator entry = position->second.first;
    if (entry == position->second.last) {
      ranks_.erase(position);
    } else {
      position->second.first = entry->next;
    }
    return erase_entry(entry);
  }

  Item erase_entry(Iterator entry) {
    Item item = std::move(entry->item);
    LISTCAST_ASSERT(size_ >= entry->size);
    size_ -= entry->size;
    entries_.erase(entry);
    return item;
  }

  // A wait during which nothing was served says nothing about ranks.
  void note_pause(TimePoint now) {
    if (now > service_time_ + deadline_ / 2) deadline_start_ = now;
  }

  void lower_cutoff(TimePoint now, Rank rank, const auto& shed) {
    cutoff_ = lowest_shed_rank_ = rank;
    is_congested_ = true;
    raise_time_ = now + (is_probing_ ? kRaiseDelayAfterMiss : kRaiseInterval);
    raise_step_ = 1;
    for (Position position; (position = ranks_.lower_bound(rank)) != ranks_.end();)
      shed(remove_entry(position));
  }

  // Each step admits at least one stream. Consecutive steps double, so that any load returns in
  // about a second. Each interval without room halves the step.
  void raise_cutoff(TimePoint now) {
    for (TimePoint time = raise_time_ + kRaiseInterval; time < now && raise_step_ > 1;
         time += kRaiseInterval) {
      raise_step_ /= 2;
    }
    const Rank rank = std::exchange(lowest_shed_rank_, kNoCutoff);
    cutoff_ =
        raise_step_ == kMaxRaiseStep ? kNoCutoff : rank + std::min(raise_step_, kNoCutoff - rank);
    raise_step_ = std::min(2 * raise_step_, kMaxRaiseStep);
    is_probing_ = is_shedding();
    raise_time_ = now + kRaiseInterval;
  }

  size_t capacity_;
  bool tolerates_bursts_;
  Duration deadline_;
  size_t size_ = 0;
  // Oldest first.
  std::list<Entry> entries_;
  RankIndex ranks_;
  Rank cutoff_ = kNoCutoff;
  bool is_congested_ = false;
  // Since the cutoff last changed.
  Rank lowest_shed_rank_ = kNoCutoff;
  // Whether the cutoff has risen since the shedding began.
  bool is_probing_ = false;
  Rank raise_step_ = 1;
  TimePoint raise_time_;
  // When an item was last served, or the queue last ceased to be empty.
  TimePoint service_time_;
  // Waiting before this time does not count against kDeadline.
  TimePoint deadline_start_;
};

}  // namespace listcast
