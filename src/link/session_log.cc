// How a session sends the records of a PacketLog.
#include "link/endpoint.h"
#include "link/session.h"

namespace listcast::link {

bool Session::accepts_largest_record() const {
  return max_record_size_ == endpoint_->options_.max_record_size;
}

bool Session::can_send_log_records() const {
  return is_responsive() && !liveness_.is_suspect() && !is_window_closed_ &&
         !get_pacer().is_limiting();
}

bool Session::try_schedule_log_flush(TimePoint now, TimePoint deadline) {
  if (!can_send_log_records() || !accepts_largest_record()) return false;
  liveness_.request_acknowledgement();
  note_media(now);
  log_deadline_ = std::min(log_deadline_, std::max(now, deadline));
  advance_timer(log_deadline_);
  return true;
}

bool Session::prepare_log_records(TimePoint now) {
  if (!can_send_log_records()) return false;
  size_t record_count = 0;
  bool has_expired = false;
  bool has_bulk = false;
  size_t max_size = 0;
  const TimePoint min_bulk_time = now - queue_.get_max_delay();
  log_reader_.visit_appended_entries(
      log_reader_.get_unsent_range(), [&](const PacketLog::Entry& entry) {
        ++record_count;
        has_expired |= now >= entry.expiry_time || entry.time <= min_bulk_time;
        has_bulk |= !entry.is_priority;
        max_size = std::max<size_t>(max_size, entry.size);
      });
  note_media_size(now, !has_bulk, max_size);
  return record_count > 0 && !has_expired;
}

void Session::queue_log_records(TimePoint now) {
  const TimePoint deadline = std::exchange(log_deadline_, kNever);
  if (deadline == kNever) return;
  log_reader_.visit_appended_entries(log_reader_.get_unsent_range(),
                                     [&](const PacketLog::Entry& entry) {
                                       queue_.push_record(entry.time, entry.type, entry.record,
                                                          {.is_priority = entry.is_priority,
                                                           .deadline = deadline,
                                                           .reliability = Reliability::kRetransmit,
                                                           .expiry_time = entry.expiry_time});
                                       note_media_size(now, entry.is_priority, entry.size);
                                     });
  log_reader_.skip_unsent_range();
}

void Session::take_log_records(TimePoint now) {
  queue_log_records(now);
  if (epoch_) epoch_->repair_buffer.expand_batches();
}

}  // namespace listcast::link
