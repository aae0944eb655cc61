#include "link/repair_buffer.h"

#include "base/assert.h"
#include "base/datagram_sink.h"

namespace listcast::link {

inline Fragment RepairBuffer::pop_oldest() {
  size_ -= sizeof(Fragment) + unacknowledged_[0].size;
  return unacknowledged_.pop_front();
}

Fragment RepairBuffer::pop_oldest_part() {
  Fragment& entry = unacknowledged_[0];
  if (entry.continued_size == 0) return pop_oldest();
  const uint16_t continued_size = std::exchange(entry.continued_size, 0);
  Fragment part = entry;
  part.size -= continued_size;
  size_ -= part.size;
  entry.offset += part.size;
  entry.size = continued_size;
  ++entry.counter;
  return part;
}

Fragment RepairBuffer::make_fragment(const PacketLog::Entry& entry, uint32_t record_id) {
  Fragment fragment{.record = entry.record, .expiry_time = entry.expiry_time};
  fragment.record_id = record_id;
  fragment.type = entry.type;
  fragment.size = entry.size;
  fragment.reliability = Reliability::kRetransmit;
  fragment.is_priority = entry.is_priority;
  return fragment;
}

void RepairBuffer::update_oldest_send_time() {
  oldest_send_time_ = std::min(unacknowledged_.empty() ? kNever : unacknowledged_[0].time,
                               batches_.empty() ? kNever : batches_[0].time);
}

// Cuts the records as Packetizer::add_log_records did.
void RepairBuffer::expand_oldest_batch() {
  const LogBatch batch = batches_.pop_front();
  size_ -= get_cost(batch);
  const size_t previous_count = unacknowledged_.size();
  uint32_t counter = batch.first_counter;
  uint32_t record_id = batch.first_record_id;
  size_t free_size = batch.first_free_size;
  log_reader_.visit_entries(batch.range, [&](const PacketLog::Entry& entry) {
    const Fragment source = make_fragment(entry, record_id++);
    Fragment* open_entry = nullptr;
    size_t offset = 0;
    do {
      if (is_datagram_full(free_size)) {
        free_size = batch.empty_free_size;
        ++counter;
      }
      const RecordPart part = cut_record(entry.size, offset, entry.size, free_size);
      add_part(batch.time, source, part, counter, open_entry);
      free_size -= part.get_frame_size();
      offset += part.size;
    } while (offset < entry.size);
  });
  LISTCAST_ASSERT(counter == batch.last_counter);
  // The fragments of later flushes follow.
  size_t index = previous_count;
  while (index > 0 &&
         static_cast<int32_t>(unacknowledged_[index - 1].counter - batch.first_counter) > 0) {
    --index;
  }
  unacknowledged_.rotate_items(index, previous_count);
}

void RepairBuffer::release_log_entries() {
  log_reader_.release_entries(batches_.empty() ? std::nullopt
                                               : std::optional(batches_[0].range.begin));
}

void RepairBuffer::expand_batches(TimePoint send_time) {
  if (batches_.empty()) return;
  while (!batches_.empty() && batches_[0].time <= send_time) expand_oldest_batch();
  release_log_entries();
}

size_t RepairBuffer::resolve_batches(const Acknowledgement& acknowledgement) {
  if (batches_.empty()) return 0;
  size_t received_size = 0;
  while (!batches_.empty()) {
    const LogBatch& batch = batches_[0];
    const auto distance = static_cast<int32_t>(acknowledgement.end - batch.first_counter);
    if (distance <= 0) break;
    const uint64_t begin = acknowledgement.end - distance;
    if (!acknowledgement.are_received(begin,
                                      begin + (batch.last_counter - batch.first_counter) + 1)) {
      expand_oldest_batch();
      continue;
    }
    received_size += batch.record_byte_count;
    size_ -= get_cost(batch);
    batches_.remove_front();
  }
  release_log_entries();
  return received_size;
}

size_t RepairBuffer::handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement,
                                            Duration retention, std::vector<Fragment>& lost) {
  if (retention > 0ns) expand_batches();
  size_t received_size = resolve_batches(acknowledgement);
  const auto get_distance = [&](size_t index) {
    return static_cast<int32_t>(acknowledgement.end - unacknowledged_[index].counter);
  };
  size_t count = 0;
  for (; count < unacknowledged_.size() && get_distance(count) > 0; ++count) {
    unacknowledged_[count].record.prefetch_bytes(0);
  }
  while (count > 0 && !retained_.empty() && retained_[0].time < now - retention)
    retained_.pop_front();
  while (!unacknowledged_.empty() && get_distance(0) > 0) {
    const uint64_t counter = acknowledgement.end - get_distance(0);
    const bool is_received = acknowledgement.is_received(counter);
    Fragment fragment =
        is_received && acknowledgement.is_received(counter + 1) ? pop_oldest() : pop_oldest_part();
    if (!fragment.record) continue;
    if (!is_received) {
      lost.push_back(std::move(fragment));
      continue;
    }
    if (fragment.loss_count == 0) received_size += fragment.size;
    if (retention > 0ns) (retained_.append_item() = std::move(fragment)).time = now;
  }
  update_oldest_send_time();
  return received_size;
}

void RepairBuffer::handle_missing_tail(TimePoint send_time, std::vector<Fragment>& lost) {
  expand_batches(send_time);
  while (!unacknowledged_.empty() && unacknowledged_[0].time <= send_time) {
    if (Fragment fragment = pop_oldest(); fragment.record) lost.push_back(std::move(fragment));
  }
  update_oldest_send_time();
}

void RepairBuffer::enforce_limits(TimePoint now, size_t max_size, std::vector<Fragment>& lost) {
  const TimePoint oldest_time = now - kMaxRepairAge;
  while (!retained_.empty() && retained_[0].time < oldest_time) retained_.pop_front();
  if (size_ <= max_size && oldest_send_time_ >= oldest_time) return;
  expand_batches();
  while (size_ > max_size || (size_ > 0 && unacknowledged_[0].time < oldest_time)) {
    Fragment fragment = pop_oldest();
    if (fragment.record && fragment.reliability == Reliability::kLatestValue) {
      lost.push_back(std::move(fragment));
    }
  }
  // The storage fits all that a silent peer was sent.
  if (unacknowledged_.empty()) unacknowledged_ = {};
  update_oldest_send_time();
}

uint64_t RepairBuffer::get_first_unresolved(uint64_t next_counter) const {
  const auto get_distance = [&](uint32_t counter) {
    return static_cast<uint32_t>(next_counter - counter);
  };
  return next_counter -
         std::max(unacknowledged_.empty() ? 0 : get_distance(unacknowledged_[0].counter),
                  batches_.empty() ? 0 : get_distance(batches_[0].first_counter));
}

void RepairBuffer::remove_latest_value(uint8_t type) {
  unacknowledged_.modify_items([&](Fragment& fragment) {
    if (fragment.is_latest_value_of(type)) fragment.record = {};
  });
}

// A longer run than one batch of datagrams is rare, and the processor then prefetches by itself.
void RepairBuffer::prefetch_free_entries(size_t count) const {
  unacknowledged_.prefetch_items(unacknowledged_.size(), std::min(count, kMaxBatchDatagramCount));
  batches_.prefetch_items(batches_.size(), 1);
  batches_.prefetch_items(0, 1);
}

void RepairBuffer::prefetch_oldest_entries() const {
  unacknowledged_.prefetch_items(0, std::min(unacknowledged_.size(), kMaxBatchDatagramCount));
  if (batches_.empty()) return;
  batches_.prefetch_items(0, std::min(batches_.size(), kMaxBatchDatagramCount));
  log_reader_.prefetch_log();
}

}  // namespace listcast::link
