#pragma once

#include <deque>
#include <optional>

#include "base/token_bucket.h"
#include "client/router.h"

namespace listcast::client {

// Keeps the whole uplink, over all sessions, below a rate by delaying video. Without a rate it
// passes every packet on at once. It also holds packets until the first relay has answered.
class Pacer {
 public:
  explicit Pacer(const Router& router) : router_(router) {}

  void set_rate(TimePoint now, std::optional<double> bits_per_second);
  // Accounts for bytes that left the socket, whether or not they came through the pacer.
  void consume(TimePoint now, double byte_count);

  void send_packet(TimePoint now, OutgoingPacket packet);
  void remove_receiver(size_t slot);
  // How long the waiting video needs to leave.
  Duration get_backlog() const;

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  struct Entry {
    OutgoingPacket packet;
    TimePoint enqueue_time;
    size_t wire_size = 0;
  };

  const Router& router_;
  std::optional<TokenBucket> bucket_;
  double bytes_per_second_ = 0;
  std::deque<Entry> queue_;
  size_t queued_size_ = 0;
};

}  // namespace listcast::client
