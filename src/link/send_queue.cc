#include "link/send_queue.h"

namespace listcast::link {
namespace {

// Video this late is useless to a conversation, and would delay everything behind it.
constexpr Duration kMaxQueueDelay = 400ms;
// The pacer's burst: long enough to form batches, short against a home router's queue.
constexpr Duration kPacingBurstDuration = 10ms;
// Per priority. More records would evict each other from the cache before they are sent.
constexpr size_t kMaxPrefetchedRecordCount = 64;

}  // namespace

void SendQueue::push(TimePoint now, uint8_t type, Payload record, const SendOptions& options) {
  const auto size = static_cast<uint32_t>(record.get_bytes().size());
  size_ += size;
  (options.is_priority ? priority_entries_ : bulk_entries_)
      .push_back({std::move(record), now, size, type});
  TimePoint& deadline = options.is_priority ? priority_deadline_ : bulk_deadline_;
  deadline = std::min(deadline, std::max(now, options.deadline));
}

size_t SendQueue::select_records(TimePoint now, Packetizer& packetizer) {
  double allowance = pacer_ ? pacer_->get_tokens(now) : std::numeric_limits<double>::infinity();
  const auto select = [&](const Entry& entry) {
    packetizer.add_frame(entry.type, entry.record.get_bytes());
    allowance -= entry.size;
  };
  for (const Entry& entry : priority_entries_) select(entry);

  size_t dropped_count = 0;
  for (const Entry& entry : bulk_entries_) {
    if (now - entry.enqueue_time > kMaxQueueDelay) {
      ++dropped_count;
    } else if (allowance >= 0) {
      select(entry);
    } else {
      break;
    }
    ++selected_bulk_count_;
  }
  return dropped_count;
}

void SendQueue::remove_selected(TimePoint now, size_t wire_size) {
  priority_entries_.clear();
  priority_deadline_ = kNever;
  bulk_entries_.erase(bulk_entries_.begin(), bulk_entries_.begin() + selected_bulk_count_);
  selected_bulk_count_ = 0;
  if (bulk_entries_.empty()) bulk_deadline_ = kNever;
  size_ = 0;
  for (const Entry& entry : bulk_entries_) size_ += entry.size;
  if (pacer_) pacer_->consume(now, static_cast<double>(wire_size));
}

void SendQueue::set_pacing_rate(TimePoint now, double bits_per_second) {
  if (bits_per_second <= 0) {
    pacer_.reset();
    return;
  }
  const double bytes_per_second = bits_per_second / 8;
  const double burst_size = bytes_per_second * to_seconds(kPacingBurstDuration);
  if (!pacer_) pacer_.emplace(bytes_per_second, burst_size);
  pacer_->set_rate(now, bytes_per_second, burst_size);
}

void SendQueue::prefetch_entries() const {
  for (const auto* entries : {&priority_entries_, &bulk_entries_}) {
    prefetch_memory(entries->data(),
                    std::min(entries->size(), kMaxPrefetchedRecordCount) * sizeof(Entry));
  }
}

void SendQueue::prefetch_records() const {
  const auto prefetch = [](std::span<const Entry> entries) {
    for (const Entry& entry : entries.first(std::min(entries.size(), kMaxPrefetchedRecordCount))) {
      entry.record.prefetch_bytes(entry.size);
    }
  };
  prefetch(priority_entries_);
  // A pacer releases only a few of the waiting records at a time.
  if (!pacer_) prefetch(bulk_entries_);
}

TimePoint SendQueue::get_paced_deadline() const {
  // The extra millisecond lets a fast pacer release several records per wakeup.
  const TimePoint paced_time = std::min(pacer_->get_available_time(0) + 1ms,
                                        bulk_entries_[0].enqueue_time + kMaxQueueDelay + 1ms);
  return std::max(bulk_deadline_, paced_time);
}

}  // namespace listcast::link
