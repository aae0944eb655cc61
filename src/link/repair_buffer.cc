#include "link/repair_buffer.h"

#include "base/datagram_sink.h"
#include "link/timing.h"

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

size_t RepairBuffer::handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement,
                                            Duration retention, std::vector<Fragment>& lost) {
  const auto get_distance = [&](size_t index) {
    return static_cast<int32_t>(acknowledgement.end - unacknowledged_[index].counter);
  };
  size_t count = 0;
  for (; count < unacknowledged_.size() && get_distance(count) > 0; ++count) {
    unacknowledged_[count].record.prefetch_bytes(0);
  }
  if (count == 0) return 0;
  size_t received_size = 0;
  while (!retained_.empty() && retained_[0].time < now - retention) retained_.pop_front();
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
  while (!unacknowledged_.empty() && unacknowledged_[0].time <= send_time) {
    if (Fragment fragment = pop_oldest(); fragment.record) lost.push_back(std::move(fragment));
  }
  update_oldest_send_time();
}

void RepairBuffer::enforce_limits(TimePoint now, size_t max_size, std::vector<Fragment>& lost) {
  const TimePoint oldest_time = now - kMaxRepairAge;
  while (!retained_.empty() && retained_[0].time < oldest_time) retained_.pop_front();
  while (size_ > max_size || (size_ > 0 && unacknowledged_[0].time < oldest_time)) {
    Fragment fragment = pop_oldest();
    if (fragment.record && fragment.reliability == Reliability::kLatestValue) {
      lost.push_back(std::move(fragment));
    }
  }
  update_oldest_send_time();
}

uint64_t RepairBuffer::get_first_unresolved(uint64_t next_counter) const {
  if (unacknowledged_.empty()) return next_counter;
  return next_counter - static_cast<uint32_t>(next_counter - unacknowledged_[0].counter);
}

void RepairBuffer::remove_latest_value(uint8_t type) {
  unacknowledged_.modify_items([&](Fragment& fragment) {
    if (fragment.is_latest_value_of(type)) fragment.record = {};
  });
}

// A longer run than one batch of datagrams is rare, and the processor then prefetches by itself.
void RepairBuffer::prefetch_free_entries(size_t count) const {
  unacknowledged_.prefetch_items(unacknowledged_.size(), std::min(count, kMaxBatchDatagramCount));
}

void RepairBuffer::prefetch_oldest_entries() const {
  unacknowledged_.prefetch_items(0, std::min(unacknowledged_.size(), kMaxBatchDatagramCount));
}

}  // namespace listcast::link
