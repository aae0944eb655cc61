#pragma once

#include <deque>
#include <optional>

#include "base/token_bucket.h"
#include "client/paths/router.h"

namespace listcast::client {

// A frame is dropped rather than queued behind more video than this. It admits two keyframes of
// 1.5 Mbps video on a 3 Mbps uplink.
inline constexpr Duration kMaxVideoBacklog = 500ms;

// Keeps the whole uplink, over all sessions, below a rate by delaying video. Without a rate it
// passes every packet on at once.
class Pacer {
 public:
  explicit Pacer(const Router& router) : router_(router) {}

  void set_rate(TimePoint now, std::optional<double> bits_per_second);
  // If set, a queued packet leaves at least every 50 ms, whatever the rate.
  void set_limits_pauses(bool limits_pauses) { limits_pauses_ = limits_pauses; }
  // The rate is only a precaution for a moment, and no reason to drop frames.
  void set_is_rate_provisional(bool is_provisional) { is_rate_provisional_ = is_provisional; }
  void set_holds_media(bool holds_media) { holds_media_ = holds_media; }
  // Accounts for bytes that left the socket, whether or not they came through the pacer.
  void count_sent_bytes(TimePoint now, double byte_count);
  // Holds video for at least `duration` from `now`.
  void delay_video(TimePoint now, Duration duration);

  void send_packet(TimePoint now, OutgoingPacket packet);
  // Sends while `allowance`, in bytes, is positive, whatever the rate. Returns what is left of it.
  double send_queued_packets(TimePoint now, double allowance);
  void remove_receiver(size_t slot);
  // Whether more than a packet's worth has been sent ahead of the rate.
  bool has_token_deficit(TimePoint now);
  // How long the waiting video needs to leave.
  Duration get_backlog() const;
  // Whether a new frame should be dropped instead of queued.
  bool is_overloaded() const;

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  struct Entry {
    OutgoingPacket packet;
    TimePoint enqueue_time;
    size_t wire_size = 0;
  };

  bool can_send() const { return router_.is_ready() && !holds_media_; }
  TimePoint get_pause_deadline() const;

  const Router& router_;
  bool is_rate_provisional_ = false;
  bool holds_media_ = false;
  bool limits_pauses_ = false;
  TimePoint dequeue_time_;
  std::optional<TokenBucket> bucket_;
  double bytes_per_second_ = 0;
  std::deque<Entry> queue_;
  size_t queued_size_ = 0;
};

}  // namespace listcast::client
