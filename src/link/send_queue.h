#pragma once

#include <vector>

#include "link/packetizer.h"
#include "link/repair_buffer.h"

namespace listcast::link {

// A session's waiting records and repairs. They leave in this order: priority records and their
// repairs, other repairs, other records. The last two are "bulk" and obey the pacer.
class SendQueue {
 public:
  explicit SendQueue(Duration max_delay) : max_delay_(max_delay) {}

  Duration get_max_delay() const { return max_delay_; }
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }

  void push_record(TimePoint now, uint8_t type, Payload record, const SendOptions& options);
  void push_repair(Fragment fragment, TimePoint deadline);
  void remove_latest_value(uint8_t type);
  // Removes the repairs, whose record ids belong to one epoch.
  void remove_repairs();

  // Writes all priority fragments, and bulk ones until the batch exceeds `allowance` bytes. Moves
  // those that may need repair to `repair_buffer`, and appends expired ones to `expired`.
  void write_fragments(TimePoint now, double allowance, Packetizer& packetizer,
                       RepairBuffer& repair_buffer, std::vector<Fragment>& expired);

  TimePoint get_priority_deadline() const { return priority_deadline_; }
  // Regardless of the pacer.
  TimePoint get_bulk_deadline() const { return bulk_deadline_; }
  TimePoint get_bulk_expiry_time() const {
    if (bulk_.empty() || bulk_[0].reliability == Reliability::kLatestValue) return kNever;
    return std::min(bulk_[0].expiry_time, bulk_[0].time + max_delay_);
  }
  // Whether more of them wait than the audio of a call adds between two flushes.
  bool has_many_priority_records() const;
  size_t get_record_count() const { return priority_.size() + bulk_.size(); }
  bool has_bulk_records() const { return !bulk_.empty(); }
  size_t get_size() const { return size_; }
  Duration get_delay(TimePoint now) const { return bulk_.empty() ? 0ns : now - bulk_[0].time; }

  // Start loading the queue's entries, and later the records that they point to, into the cache.
  void prefetch_entries() const;
  void prefetch_records() const;

  template <typename Visitor>
  void visit_fragments(const Visitor& visit) const {
    for (const auto* queue : {&bulk_repairs_, &priority_, &bulk_}) queue->visit_items(visit);
  }
  template <typename Visitor>
  void modify_fragments(const Visitor& modify) {
    for (auto* queue : {&bulk_repairs_, &priority_, &bulk_}) queue->modify_items(modify);
  }

 private:
  void remove_fragment(Fragment& fragment);

  RingBuffer<Fragment> priority_;
  RingBuffer<Fragment> bulk_;
  size_t size_ = 0;
  TimePoint priority_deadline_ = kNever;
  TimePoint bulk_deadline_ = kNever;
  Duration max_delay_;
  RingBuffer<Fragment> bulk_repairs_;
};

}  // namespace listcast::link
