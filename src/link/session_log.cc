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

bool Session::can_flush_log(TimePoint now) const {
  if (!can_send_log_records()) return false;
  const TimePoint min_time = now - queue_.get_max_delay();
  bool has_records = false;
  bool has_expired = false;
  log_reader_.visit_appended_entries(
      log_reader_.get_unsent_range(), [&](const PacketLog::Entry& entry) {
        has_records = true;
        has_expired |= now >= entry.expiry_time || entry.time <= min_time;
      });
  return has_records && !has_expired;
}

void Session::queue_log_records() {
  const TimePoint deadline = std::exchange(log_deadline_, kNever);
  if (deadline == kNever) return;
  log_reader_.visit_appended_entries(log_reader_.get_unsent_range(),
                                     [&](const PacketLog::Entry& entry) {
                                       queue_.push_record(entry.time, entry.type, entry.record,
                                                          {.is_priority = entry.is_priority,
                                                           .deadline = deadline,
                                                           .reliability = Reliability::kRetransmit,
                                                           .expiry_time = entry.expiry_time});
                                     });
  log_reader_.skip_unsent_range();
}

void Session::take_log_records() {
  queue_log_records();
  if (epoch_) epoch_->repair_buffer.expand_batches();
}

}  // namespace listcast::link
