#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "telemetry/types.h"

namespace listcast::telemetry {

// A period during which one condition, identified by `key`, was observed repeatedly.
template <typename Key, typename Detail>
struct Episode {
  Key key{};
  // When the cause began and ended. Observations, which read windows, continue after its end.
  Period period;
  TimePoint last_seen_time;
  bool is_active = true;
  Detail detail{};
};

// The active episodes, and the most recently ended ones so that a monitor can catch up.
template <typename Key, typename Detail>
class EpisodeLog {
 public:
  using Entry = Episode<Key, Detail>;

  // An episode ends when it is not observed for `idle_timeout`.
  EpisodeLog(Duration idle_timeout, size_t max_active_count, size_t max_ended_count)
      : idle_timeout_(idle_timeout),
        max_active_count_(max_active_count),
        max_ended_count_(max_ended_count) {}

  // Starts the episode, or extends it by `period`. Returns null if it is new and the log is full.
  Detail* extend_episode(TimePoint now, const Key& key, const Period& period) {
    auto entry = active_.find(key);
    if (entry == active_.end()) {
      if (active_.size() >= max_active_count_) return nullptr;
      entry = active_.emplace(key, Entry{.key = key, .period = period}).first;
    }
    entry->second.period.include_period(period);
    entry->second.last_seen_time = now;
    return &entry->second.detail;
  }

  Detail* find_active(const Key& key) {
    const auto entry = active_.find(key);
    return entry == active_.end() ? nullptr : &entry->second.detail;
  }

  // Counts those with keys from `first` to `last`.
  size_t count_active(const Key& first, const Key& last) const {
    return std::distance(active_.lower_bound(first), active_.upper_bound(last));
  }

  void end_idle_episodes(TimePoint now) {
    std::erase_if(active_, [&](const auto& entry) {
      if (!is_idle(now, entry.second)) return false;
      add_ended_episode(entry.second);
      return true;
    });
  }

  // `split` gets each active episode, and may return a part that it has removed from it. That part
  // is listed like an ended episode.
  void split_episodes(const std::function<std::optional<Detail>(Entry&)>& split) {
    for (auto& [key, entry] : active_) {
      if (std::optional<Detail> part = split(entry))
        add_ended_episode({key, entry.period, entry.last_seen_time, false, std::move(*part)});
    }
  }

  // Returns the active episodes, and the ended ones last seen at or after `since`.
  std::vector<Entry> list_episodes(TimePoint now, TimePoint since) const {
    std::vector<Entry> episodes;
    const auto append = [&](const Entry& entry) {
      const bool is_active = !is_idle(now, entry);
      if (!is_active && entry.last_seen_time < since) return;
      episodes.push_back(entry);
      episodes.back().is_active = is_active;
    };
    for (const Entry& entry : ended_) append(entry);
    for (const auto& [key, entry] : active_) append(entry);
    return episodes;
  }

 private:
  bool is_idle(TimePoint now, const Entry& entry) const {
    return !entry.is_active || now - entry.last_seen_time > idle_timeout_;
  }

  void add_ended_episode(Entry entry) {
    if (ended_.size() >= max_ended_count_) ended_.pop_front();
    ended_.push_back(std::move(entry));
  }

  Duration idle_timeout_;
  size_t max_active_count_;
  size_t max_ended_count_;
  std::map<Key, Entry> active_;
  std::deque<Entry> ended_;
};

}  // namespace listcast::telemetry
