#pragma once

#include <vector>

#include "link/acknowledgement.h"
#include "link/fragment.h"
#include "link/ring_buffer.h"

namespace listcast::link {

// The sent fragments of one epoch that may need repair, bounded by age and bytes.
class RepairBuffer {
 public:
  // Returns a new entry, whose other members the caller assigns. Counters never decrease.
  Fragment& add_fragment(TimePoint now, size_t size, uint8_t loss_count) {
    oldest_send_time_ = std::min(oldest_send_time_, now);
    Fragment& fragment = unacknowledged_.append_item();
    fragment.time = now;
    fragment.size = size;
    fragment.loss_count = loss_count;
    fragment.continued_size = 0;
    size_ += sizeof(Fragment) + size;
    return fragment;
  }
  // The next `size` bytes of the newest entry's record are in the next datagram.
  void extend_fragment(Fragment& fragment, size_t size) {
    fragment.size += size;
    fragment.continued_size = size;
    size_ += size;
  }

  // Removes the fragments that `acknowledgement` resolves, and appends the lost ones to `lost`.
  // Received ones are retained for `retention`. Returns the received bytes of first transmissions.
  size_t handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement,
                                Duration retention, std::vector<Fragment>& lost);
  // The unacknowledged datagrams that were sent by `send_time` are overdue.
  void handle_missing_tail(TimePoint send_time, std::vector<Fragment>& lost);
  // Removes fragments that are too old or exceed `max_size`, and appends those of kLatestValue
  // records to `lost`.
  void enforce_limits(TimePoint now, size_t max_size, std::vector<Fragment>& lost);

  bool has_unacknowledged() const { return !unacknowledged_.empty(); }
  size_t get_size() const { return size_; }
  // Of the unacknowledged fragments, or kNever.
  TimePoint get_oldest_send_time() const { return oldest_send_time_; }
  // Returns the oldest counter whose result is needed, or `next_counter`.
  uint64_t get_first_unresolved(uint64_t next_counter) const;

  void remove_latest_value(uint8_t type);
  void prefetch_free_entries(size_t count) const;
  void prefetch_oldest_entries() const;

  // Visits the unacknowledged fragments of datagram `counter` and later ones.
  template <typename Visitor>
  void visit_fragments_from(uint64_t counter, const Visitor& visit) const {
    size_t index = unacknowledged_.size();
    while (index > 0 && static_cast<int32_t>(unacknowledged_[index - 1].counter - counter) >= 0)
      --index;
    for (; index < unacknowledged_.size(); ++index) visit(unacknowledged_[index]);
  }
  template <typename Visitor>
  void visit_fragments(const Visitor& visit) const {
    retained_.visit_items(visit);
    unacknowledged_.visit_items(visit);
  }
  template <typename Visitor>
  void modify_fragments(const Visitor& modify) {
    retained_.modify_items(modify);
    unacknowledged_.modify_items(modify);
  }

 private:
  void update_oldest_send_time() {
    oldest_send_time_ = unacknowledged_.empty() ? kNever : unacknowledged_[0].time;
  }
  // Removes the oldest entry, or only its part in its first datagram.
  Fragment pop_oldest();
  Fragment pop_oldest_part();

  RingBuffer<Fragment> unacknowledged_;
  size_t size_ = 0;
  // A copy, which spares each flush a cache miss.
  TimePoint oldest_send_time_ = kNever;
  // Their time is that of their acknowledgement.
  RingBuffer<Fragment> retained_;
};

}  // namespace listcast::link
