#include "link/send_queue.h"

namespace listcast::link {
namespace {

// Per priority. More records would evict each other from the cache before they are sent, and would
// make each flush of a long paced queue expensive.
constexpr size_t kMaxPrefetchedRecordCount = 16;

}  // namespace

void SendQueue::push_record(TimePoint now, uint8_t type, Payload record,
                            const SendOptions& options) {
  const auto size = static_cast<uint16_t>(record.get_bytes().size());
  size_ += size;
  (options.is_priority ? priority_ : bulk_)
      .push_back({.record = std::move(record),
                  .time = now,
                  .expiry_time = options.reliability == Reliability::kLatestValue
                                     ? kNever
                                     : options.expiry_time,
                  .size = size,
                  .type = type,
                  .reliability = options.reliability,
                  .is_priority = options.is_priority});
  TimePoint& deadline = options.is_priority ? priority_deadline_ : bulk_deadline_;
  deadline = std::min(deadline, std::max(now, options.deadline));
}

void SendQueue::push_repair(Fragment fragment, TimePoint deadline) {
  size_ += fragment.size;
  TimePoint& earliest_deadline = fragment.is_priority ? priority_deadline_ : bulk_deadline_;
  earliest_deadline = std::min(earliest_deadline, deadline);
  RingBuffer<Fragment>& queue = fragment.is_priority ? priority_ : bulk_repairs_;
  queue.push_back(std::move(fragment));
}

void SendQueue::remove_fragment(Fragment& fragment) {
  size_ -= std::exchange(fragment.size, 0);
  fragment.record = {};
}

void SendQueue::remove_latest_value(uint8_t type) {
  modify_fragments([&](Fragment& fragment) {
    if (fragment.is_latest_value_of(type)) remove_fragment(fragment);
  });
}

void SendQueue::remove_repairs() {
  modify_fragments([&](Fragment& fragment) {
    if (fragment.loss_count > 0) remove_fragment(fragment);
  });
}

void SendQueue::write_fragments(TimePoint now, double allowance, Packetizer& packetizer,
                                RepairBuffer& repair_buffer, std::vector<Fragment>& expired) {
  for (auto* queue : {&priority_, &bulk_repairs_, &bulk_}) {
    while (!queue->empty()) {
      const bool is_expired =
          now >= (queue == &bulk_ ? get_bulk_expiry_time() : (*queue)[0].expiry_time);
      if (!is_expired && queue != &priority_ &&
          static_cast<double>(packetizer.get_wire_size()) > allowance) {
        break;
      }
      Fragment fragment = queue->pop_front();
      size_ -= fragment.size;
      if (!fragment.record) continue;
      if (is_expired) {
        expired.push_back(std::move(fragment));
      } else {
        packetizer.add_fragment(std::move(fragment), repair_buffer);
      }
    }
  }
  priority_deadline_ = kNever;
  if (bulk_.empty() && bulk_repairs_.empty()) bulk_deadline_ = kNever;
}

TimePoint SendQueue::get_bulk_expiry_time() const {
  if (bulk_.empty() || bulk_[0].reliability == Reliability::kLatestValue) return kNever;
  return std::min(bulk_[0].expiry_time, bulk_[0].time + max_delay_);
}

void SendQueue::prefetch_entries() const {
  for (const auto* queue : {&priority_, &bulk_}) {
    queue->visit_items([](const Fragment& fragment) { prefetch_object(fragment); },
                       kMaxPrefetchedRecordCount);
  }
}

void SendQueue::prefetch_records() const {
  for (const auto* queue : {&priority_, &bulk_}) {
    queue->visit_items(
        [](const Fragment& fragment) { fragment.record.prefetch_bytes(fragment.size); },
        kMaxPrefetchedRecordCount);
  }
}

}  // namespace listcast::link
