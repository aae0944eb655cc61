#include "tunnel/channel.h"

#include "base/assert.h"
#include "base/datagram_sink.h"

namespace listcast::tunnel {
namespace {

// The queue that the window aims at.
constexpr Duration kTargetQueueDelay = 40ms;
// No large datagram follows a message that is this late, whatever the window.
constexpr Duration kMaxQueueDelay = 100ms;
constexpr size_t kMinWindowSize = 3 * 1024;
// Small datagrams may exceed the window by this much.
constexpr size_t kSmallDatagramReserve = 16 * 1024;
// Below the size at which a WebSocket disconnects its peer.
constexpr size_t kMaxWindowSize = http::kMaxWebSocketQueueBytes / 2;
constexpr size_t kMaxQueueSize = 512 * 1024;
// A datagram waits for the rest of its message, so messages are short.
constexpr size_t kMaxMessageSize = 3 * 1024;
// An acknowledgement waits this long for a datagram to accompany, unless it covers kMinWindowSize.
constexpr Duration kAcknowledgementDelay = 10ms;
// The minimum delay follows a new route or another flow's queue within two periods.
constexpr Duration kMinDelayPeriod = 5s;

size_t clamp_window_size(double size) {
  return std::clamp<double>(size, kMinWindowSize, kMaxWindowSize);
}

}  // namespace

void Channel::send_batch(TimePoint now, const SocketAddress& address, ByteView batch,
                         size_t datagram_size) {
  split_datagram_batch(batch, datagram_size, [&](ByteView datagram) {
    if (datagram.size() > kMaxDatagramSize || queue_size_ + datagram.size() > kMaxQueueSize) {
      ++drop_count_;
      return;
    }
    queue_.push_back({now, address, {datagram.begin(), datagram.end()}});
    queue_size_ += datagram.size();
  });
  handle_timeout(now);
}

std::optional<Message> Channel::receive_message(TimePoint now, std::string& bytes) {
  std::optional<Message> message = parse_message(bytes);
  if (!message || message->notice) return message;
  // A count that has fallen wraps around.
  if (message->acknowledgement.message_count - acknowledged_count_ >
      unacknowledged_messages_.size()) {
    return std::nullopt;
  }
  apply_acknowledgement(now, message->acknowledgement);
  if (!message->datagrams.empty()) {
    acknowledgement_ = {acknowledgement_.message_count + 1, now.time_since_epoch()};
    unreported_size_ += bytes.size();
    acknowledgement_deadline_ =
        std::min(acknowledgement_deadline_,
                 unreported_size_ >= kMinWindowSize ? now : now + kAcknowledgementDelay);
  }
  handle_timeout(now);
  return message;
}

void Channel::handle_timeout(TimePoint now) {
  if (now >= pause_end_time_) pause_end_time_ = kNever;
  if (rate_expiry_time_ && now >= *rate_expiry_time_) {
    rate_expiry_time_.reset();
    window_size_ = std::max(window_size_, kInitialWindowSize);
  }
  while (true) {
    std::string message = begin_message(acknowledgement_);
    const size_t header_size = message.size();
    for (; !queue_.empty() && message.size() + queue_.front().bytes.size() <= kMaxMessageSize;
         queue_.pop_front()) {
      const auto& [queue_time, address, bytes] = queue_.front();
      if (now >= get_expiry_time(queue_.front())) {
        ++drop_count_;
      } else if (has_allowance(now, bytes.size(), message.size() - header_size)) {
        append_datagram(message, address, bytes);
      } else {
        break;
      }
      LISTCAST_ASSERT(queue_size_ >= bytes.size());
      queue_size_ -= bytes.size();
    }
    if (message.size() > header_size) {
      flight_size_ += message.size();
      unacknowledged_messages_.push_back({now, message.size(), flight_size_});
    } else if (now < acknowledgement_deadline_) {
      return;
    }
    acknowledgement_deadline_ = kNever;
    unreported_size_ = 0;
    socket_->send_binary(std::move(message));
  }
}

TimePoint Channel::get_next_deadline() const {
  return std::min({acknowledgement_deadline_, pause_end_time_,
                   queue_.empty() ? kNever : get_expiry_time(queue_.front())});
}

// Without a measured rate, the rest of a keyframe waits for the window to grow.
TimePoint Channel::get_expiry_time(const QueuedDatagram& datagram) const {
  const bool is_limited = rate_expiry_time_ && datagram.bytes.size() > kMaxSmallDatagramSize;
  return datagram.queue_time + (is_limited ? kMaxLargeDatagramDelay : kMaxSmallDatagramDelay);
}

bool Channel::has_allowance(TimePoint now, size_t datagram_size, size_t message_size) const {
  const size_t size = flight_size_ + message_size;
  if (datagram_size <= kMaxSmallDatagramSize) return size < window_size_ + kSmallDatagramReserve;
  return size < window_size_ && pause_end_time_ == kNever &&
         (!base_rtt_ || unacknowledged_messages_.empty() ||
          now < unacknowledged_messages_.front().send_time + *base_rtt_ + kMaxQueueDelay);
}

void Channel::apply_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement) {
  if (acknowledgement.message_count == acknowledged_count_) return;
  SentMessage message;
  for (; acknowledged_count_ < acknowledgement.message_count; ++acknowledged_count_) {
    message = unacknowledged_messages_.front();
    unacknowledged_messages_.pop_front();
    LISTCAST_ASSERT(flight_size_ >= message.size);
    flight_size_ -= message.size;
    busy_size_ += message.size;
  }
  const Duration rtt = std::max<Duration>(now - message.send_time, 1us);
  const Duration queue_delay =
      std::min(rtt, measure_queue_delay(
                        now, acknowledgement.arrival_time - message.send_time.time_since_epoch()));
  base_rtt_ = rtt - queue_delay;
  const Duration target_rtt = rtt - queue_delay + kTargetQueueDelay;
  const Duration busy_duration = acknowledgement.arrival_time - busy_start_time_;
  if (queue_delay < kTargetQueueDelay / 2) {
    const double growth =
        rate_expiry_time_ ? std::min(2.0, to_seconds(target_rtt) / to_seconds(rtt)) : 2;
    window_size_ = std::max(window_size_, clamp_window_size(message.flight_size * growth));
  } else if (busy_duration < kTargetQueueDelay) {
    return;
  } else if (message.flight_size > window_size_ / 4) {
    // Messages that queue arrive at the link's rate. The delay of a small flight is only jitter.
    window_size_ =
        clamp_window_size(busy_size_ * to_seconds(target_rtt) / to_seconds(busy_duration));
    rate_expiry_time_ = now + kMinDelayPeriod;
  }
  busy_start_time_ = acknowledgement.arrival_time;
  busy_size_ = 0;
}

Duration Channel::measure_queue_delay(TimePoint now, Duration one_way_delay) {
  if (now >= period_end_time_) {
    // A queue that never empties would become part of the minimum, and grow with each period.
    if (one_way_delay > min_delays_[0])
      pause_end_time_ = now + std::min(one_way_delay - min_delays_[0], kMaxQueueDelay);
    min_delays_ = {one_way_delay, min_delays_[0]};
    period_end_time_ = now + kMinDelayPeriod;
  }
  min_delays_[0] = std::min(min_delays_[0], one_way_delay);
  return one_way_delay - std::min(min_delays_[0], min_delays_[1]);
}

}  // namespace listcast::tunnel
