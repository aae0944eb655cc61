#include "client/pacer.h"

namespace listcast::client {
namespace {

// Video may run this far ahead of the rate, which is the most that it delays audio in the modem.
constexpr Duration kBurstDuration = 5ms;
// Backstops for an application that never ends a frame: MediaSender drops frames long before.
constexpr Duration kMaxQueueTime = 1500ms;
constexpr size_t kMaxQueuedSize = 4 << 20;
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

void Pacer::consume(TimePoint now, double byte_count) {
  if (!bucket_) return;
  // Audio alone can exceed the rate. That debt must not delay video once the rate has risen.
  const double max_debt = bytes_per_second_ * to_seconds(kMaxQueueTime) / 4;
  bucket_->consume(now, std::min(byte_count, bucket_->get_tokens(now) + max_debt));
}

void Pacer::send_packet(TimePoint now, OutgoingPacket packet) {
  const bool is_paced =
      packet.media_class == wire::MediaClass::kVideo && (bucket_ || !queue_.empty());
  if (router_.is_ready() && !is_paced) return router_.send_packet(now, packet);
  const size_t wire_size = router_.estimate_wire_size(packet);
  if (wire_size == 0 || queued_size_ + wire_size > kMaxQueuedSize) return;
  queued_size_ += wire_size;
  queue_.push_back({std::move(packet), now, wire_size});
}

void Pacer::remove_receiver(size_t slot) {
  for (Entry& entry : queue_) entry.packet.receivers &= ~to_bit(slot);
}

Duration Pacer::get_backlog() const {
  return bucket_ ? from_seconds(queued_size_ / bytes_per_second_) : 0ns;
}

void Pacer::handle_timeout(TimePoint now) {
  if (queue_.empty() || !router_.is_ready()) return;
  // The bucket is charged with the exact size once the link layer has sent the datagrams.
  double allowance = bucket_ ? bucket_->get_tokens(now) : kMaxQueuedSize;
  while (!queue_.empty() && allowance > 0) {
    const Entry& entry = queue_.front();
    if (now - entry.enqueue_time <= kMaxQueueTime) {
      allowance -= router_.estimate_wire_size(entry.packet);
      router_.send_packet(now, entry.packet);
    }
    queued_size_ -= entry.wire_size;
    queue_.pop_front();
  }
}

TimePoint Pacer::get_next_deadline() const {
  if (queue_.empty() || !router_.is_ready()) return kNever;
  const TimePoint enqueue_time = queue_.front().enqueue_time;
  if (!bucket_) return enqueue_time;
  return std::max(enqueue_time,
                  bucket_->get_available_time(bytes_per_second_ * to_seconds(kMinInterval)));
}

}  // namespace listcast::client
