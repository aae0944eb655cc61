#include "link/send_queue.h"

namespace listcast::link {
namespace {

// Per priority. More records would evict each other from the cache before they are sent, and would
// make each flush of a long paced queue expensive.
constexpr size_t kMaxPrefetchedRecordCount = 16;
// A queue that a burst has made longer frees its storage when it is empty. Each of many sessions
// would otherwise keep that of its longest burst.
constexpr size_t kMaxRetainedEntryCount = 512;

}  // namespace

void SendQueue::push_record(TimePoint now, uint8_t type, Payload record,
                            const SendOptions& options) {
  const auto size = static_cast<uint16_t>(record.get_bytes().size());
  size_ += size;
  Fragment& fragment = (options.is_priority ? priority_ : bulk_).append_item();
  // An assignment would read the entry's null payload, and wait for its cache line.
  std::construct_at(&fragment.record, std::move(record));
  fragment.time = now;
  fragment.expiry_time =
      options.reliability == Reliability::kLatestValue ? kNever : options.expiry_time;
  fragment.offset = 0;
  fragment.size = size;
  fragment.type = type;
  fragment.reliability = options.reliability;
  fragment.is_priority = options.is_priority;
  fragment.loss_count = 0;
  TimePoint& deadline = options.is_priority ? priority_deadline_ : bulk_deadline_;
  deadline = std::min(deadline, std::max(now, options.deadline));
}

bool SendQueue::has_many_priority_records() const {
  return priority_.size() >= kMaxRetainedEntryCount / 8;
}

void SendQueue::push_repair(Fragment fragment, TimePoint deadline) {
  size_ += fragment.size;
  TimePoint& earliest_deadline = fragment.is_priority ? priority_deadline_ : bulk_deadline_;
  earliest_deadline = std::min(earliest_deadline, deadline);
  RingBuffer<Fragment>& queue = fragment.is_priority ? priority_ : bulk_repairs_;
  queue.append_item() = std::move(fragment);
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
    const size_t initial_count = queue->size();
    while (!queue->empty()) {
      Fragment& fragment = (*queue)[0];
      const bool is_expired =
          now >= (queue == &bulk_ ? get_bulk_expiry_time() : fragment.expiry_time);
      if (!is_expired && queue != &priority_ &&
          static_cast<double>(packetizer.get_wire_size()) > allowance)
        break;
      size_ -= fragment.size;
      if (fragment.record && is_expired) {
        expired.push_back(std::move(fragment));
      } else if (fragment.record) {
        packetizer.add_fragment(fragment, repair_buffer);
      }
      queue->remove_front();
    }
    if (initial_count > kMaxRetainedEntryCount && queue->empty()) *queue = {};
  }
  priority_deadline_ = kNever;
  if (bulk_.empty() && bulk_repairs_.empty()) bulk_deadline_ = kNever;
}

void SendQueue::prefetch_entries() const {
  for (const auto* queue : {&priority_, &bulk_}) {
    queue->prefetch_items(0, std::min(queue->size(), kMaxPrefetchedRecordCount));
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
