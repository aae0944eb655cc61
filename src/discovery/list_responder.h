#pragma once

#include "base/datagram_sink.h"
#include "base/token_bucket.h"
#include "discovery/node_list.h"

namespace listcast::discovery {

// A directory node's side of discovery. It keeps no state per client. Sans-I/O.
class ListResponder {
 public:
  // Each poll is told when the next one is due, such that they arrive at this rate at most.
  static constexpr int kPollsPerSecond = 500;
  // Further requests are dropped.
  static constexpr int kMaxResponsesPerSecond = 10'000;

  explicit ListResponder(DatagramSink& sink) : sink_(sink) {}

  void set_list(SignedList list) { list_ = std::move(list); }
  // Returns whether `datagram` is a list request.
  bool handle_datagram(TimePoint now, const SocketAddress& source, ByteView datagram);

 private:
  DatagramSink& sink_;
  SignedList list_;
  TokenBucket limiter_{kMaxResponsesPerSecond, kMaxResponsesPerSecond / 10.0};
  // The latest time that a client has been told to poll at.
  TimePoint last_poll_time_;
};

}  // namespace listcast::discovery
