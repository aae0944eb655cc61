#pragma once

#include <vector>

#include "link/acknowledgement.h"
#include "link/fragment.h"
#include "link/packet_log.h"
#include "link/record_layout.h"
#include "link/ring_buffer.h"
#include "link/timing.h"

namespace listcast::link {

// The sent fragments of one epoch that may need repair, bounded by age and bytes. Records from a
// PacketLog are kept as batches, and become fragments only if they are not all received.
class RepairBuffer {
 public:
  // `part` of the record of `source` has been sent in datagram `counter`. Counters never decrease.
  // `open_entry` is null for a fragment's first part, and is passed on to the next.
  void add_part(TimePoint time, const Fragment& source, const RecordPart& part, uint32_t counter,
                Fragment*& open_entry) {
    size_ += part.size;
    if (Fragment* const entry = std::exchange(open_entry, nullptr)) {
      entry->size += part.size;
      entry->continued_size = part.size;
      return;
    }
    size_ += sizeof(Fragment);
    oldest_send_time_ = std::min(oldest_send_time_, time);
    Fragment& entry = *(open_entry = &unacknowledged_.append_item());
    std::construct_at(&entry.record, source.record);
    entry.time = time;
    entry.expiry_time = source.reliability == Reliability::kRetransmit
                            ? std::min(source.expiry_time, time + kMaxRepairAge)
                            : kNever;
    entry.counter = counter;
    entry.record_id = source.record_id;
    entry.type = source.type;
    entry.offset = part.offset;
    entry.size = part.size;
    entry.continued_size = 0;
    entry.loss_count = source.loss_count;
    entry.reliability = source.reliability;
    entry.is_priority = source.is_priority;
  }
  // `batch` has been sent from the log of `reader`, after the other fragments of its flush.
  void add_batch(const LogReader& reader, const LogBatch& batch) {
    log_reader_ = reader;
    batches_.append_item() = batch;
    size_ += get_cost(batch);
    oldest_send_time_ = std::min(oldest_send_time_, batch.time);
  }
  // Replaces the batches that were sent by `send_time` with the fragments that they consist of.
  void expand_batches(TimePoint send_time = kNever);

  // Removes the fragments that `acknowledgement` resolves, and appends the lost ones to `lost`.
  // Received ones are retained for `retention`. Returns the received bytes of first transmissions.
  size_t handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement,
                                Duration retention, std::vector<Fragment>& lost);
  // The unacknowledged datagrams that were sent by `send_time` are overdue.
  void handle_missing_tail(TimePoint send_time, std::vector<Fragment>& lost);
  // Removes fragments that are too old or exceed `max_size`, and appends those of kLatestValue
  // records to `lost`.
  void enforce_limits(TimePoint now, size_t max_size, std::vector<Fragment>& lost);

  bool has_unacknowledged() const { return size_ > 0; }
  size_t get_size() const { return size_; }
  // Of the unacknowledged fragments, or kNever.
  TimePoint get_oldest_send_time() const { return oldest_send_time_; }
  // Returns the oldest counter whose result is needed, or `next_counter`.
  uint64_t get_first_unresolved(uint64_t next_counter) const;

  void remove_latest_value(uint8_t type);
  void prefetch_free_entries(size_t count) const;
  void prefetch_oldest_entries() const;

  // Visits the unacknowledged fragments of the latest flush, which began with datagram `counter`.
  // It omits the records without priority of a batch.
  template <typename Visitor>
  void visit_fragments_from(uint64_t counter, const Visitor& visit) const {
    size_t index = unacknowledged_.size();
    while (index > 0 && static_cast<int32_t>(unacknowledged_[index - 1].counter - counter) >= 0)
      --index;
    for (; index < unacknowledged_.size(); ++index) visit(unacknowledged_[index]);
    if (batches_.empty()) return;
    const LogBatch& batch = batches_[batches_.size() - 1];
    if (static_cast<int32_t>(batch.first_counter - counter) < 0) return;
    uint32_t record_id = batch.first_record_id;
    log_reader_.visit_entries(
        batch.range, /*is_priority=*/true,
        [&](const PacketLog::Entry& entry) { visit(make_fragment(entry, record_id++)); });
  }
  // These two omit batches.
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
  static size_t get_cost(const LogBatch& batch) {
    return batch.record_count * sizeof(Fragment) + batch.record_byte_count;
  }
  static Fragment make_fragment(const PacketLog::Entry& entry, uint32_t record_id);
  void update_oldest_send_time();
  // Removes the batches that `acknowledgement` reports as received, expands those of which it
  // reports only a part so, and returns the bytes of the former.
  size_t resolve_batches(const Acknowledgement& acknowledgement);
  void expand_oldest_batch();
  void release_log_entries();
  // Removes the oldest entry, or only its part in its first datagram.
  Fragment pop_oldest();
  Fragment pop_oldest_part();

  RingBuffer<Fragment> unacknowledged_;
  RingBuffer<LogBatch> batches_;
  LogReader log_reader_;
  size_t size_ = 0;
  // A copy, which spares each flush a cache miss.
  TimePoint oldest_send_time_ = kNever;
  // Their time is that of their acknowledgement.
  RingBuffer<Fragment> retained_;
};

}  // namespace listcast::link
