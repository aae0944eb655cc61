#include "client/rate/pacer.h"

namespace listcast::client {
namespace {

// Video may run this far ahead of the rate, which is the most that it delays audio in the modem.
constexpr Duration kBurstDuration = 5ms;
// Backstops for an application that never ends a frame: MediaSender drops frames long before.
constexpr Duration kMaxQueueTime = 1500ms;
constexpr size_t kMaxQueuedSize = 4 << 20;
// Audio alone can exceed the rate. That debt must not delay video for long once the rate has risen.
constexpr Duration kMaxDebtDuration = 750ms;
constexpr Duration kMaxPauseDuration = 50ms;
// Bounds the wakeups per second.
constexpr Duration kMinInterval = 1ms;

}  // namespace

void Pacer::set_rate(TimePoint now, std::optional<double> bits_per_second) {
  if (!bits_per_second) return bucket_.reset();
  bytes_per_second_ = *bits_per_second / 8;
  const double capacity = bytes_per_second_ * to_seconds(kBurstDuration);
  if (!bucket_) bucket_.emplace(bytes_per_second_, capacity);
  bucket_->set_rate(now, bytes_per_second_, capacity);
}

void Pacer::count_sent_bytes(TimePoint now, double byte_count) {
  if (!bucket_) return;
  const double max_debt = bytes_per_second_ * to_seconds(kMaxDebtDuration);
  bucket_->consume(now, std::min(byte_count, bucket_->get_tokens(now) + max_debt));
}

void Pacer::delay_video(TimePoint now, Duration duration) {
  if (!bucket_) return;
  count_sent_bytes(
      now, std::max(0.0, bucket_->get_tokens(now) + bytes_per_second_ * to_seconds(duration)));
}

void Pacer::send_packet(TimePoint now, OutgoingPacket packet) {
  const bool is_paced =
      packet.media_class == wire::MediaClass::kVideo && (bucket_ || !queue_.empty());
  if (can_send() && !is_paced) return router_.send_packet(now, packet);
  if (!router_.is_ready()) return;
  const size_t wire_size = router_.estimate_wire_size(packet);
  if (wire_size == 0 || queued_size_ + wire_size > kMaxQueuedSize) return;
  queued_size_ += wire_size;
  queue_.push_back({std::move(packet), now, wire_size});
}

void Pacer::remove_receiver(size_t slot) {
  for (Entry& entry : queue_) entry.packet.receivers &= ~to_bit(slot);
}

bool Pacer::has_token_deficit(TimePoint now) {
  return bucket_ && -bucket_->get_tokens(now) > wire::kMaxMediaPayloadSize;
}

Duration Pacer::get_backlog() const {
  return bucket_ ? from_seconds(queued_size_ / bytes_per_second_) : 0ns;
}

bool Pacer::is_overloaded() const {
  return !is_rate_provisional_ && get_backlog() > kMaxVideoBacklog;
}

void Pacer::handle_timeout(TimePoint now) {
  if (queue_.empty()) return;
  // The bucket is charged with the exact size once the link layer has sent the datagrams.
  const double allowance = bucket_ ? bucket_->get_tokens(now) : kMaxQueuedSize;
  send_queued_packets(now, now >= get_pause_deadline() ? std::max(allowance, 1.0) : allowance);
}

TimePoint Pacer::get_pause_deadline() const {
  return limits_pauses_ ? dequeue_time_ + kMaxPauseDuration : kNever;
}

double Pacer::send_queued_packets(TimePoint now, double allowance) {
  while (can_send() && !queue_.empty() && allowance > 0) {
    const Entry& entry = queue_.front();
    if (now - entry.enqueue_time <= kMaxQueueTime) {
      allowance -= router_.estimate_wire_size(entry.packet);
      router_.send_packet(now, entry.packet);
    }
    queued_size_ -= entry.wire_size;
    queue_.pop_front();
    dequeue_time_ = now;
  }
  return allowance;
}

TimePoint Pacer::get_next_deadline() const {
  if (queue_.empty() || !can_send()) return kNever;
  const TimePoint enqueue_time = queue_.front().enqueue_time;
  if (!bucket_) return enqueue_time;
  const TimePoint available_time =
      bucket_->get_available_time(bytes_per_second_ * to_seconds(kMinInterval));
  return std::max(enqueue_time, std::min(available_time, get_pause_deadline()));
}

}  // namespace listcast::client
