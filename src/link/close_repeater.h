#pragma once

#include <vector>

#include "link/packetizer.h"

namespace listcast::link {

// Repeats the close frame of a session for as long as its peer keeps sending, like the closing
// state of RFC 9000. A peer that missed the frame would report an outage. It can outlive the
// endpoints whose sessions it closes, and has no timer.
class CloseRepeater {
 public:
  explicit CloseRepeater(DatagramSink& sink) : sink_(sink) {}

  // The session `id` has sent its close frame at `now`, and continues with `send` until
  // `expiry_time`, when the peer gives the session up anyway.
  void add_session(TimePoint now, uint32_t id, const SocketAddress& peer_address, Duration rtt,
                   TimePoint expiry_time, SendState send);
  // Returns whether `datagram` belongs to a closed session.
  bool handle_datagram(TimePoint now, const SocketAddress& source, ByteView datagram);

 private:
  struct ClosedSession {
    uint32_t id = 0;
    SocketAddress peer_address;
    // A datagram that arrives earlier may have left before the peer had the close frame.
    TimePoint repeat_time;
    TimePoint expiry_time;
    SendState send;
  };

  void remove_expired_sessions(TimePoint now);

  DatagramSink& sink_;
  std::vector<ClosedSession> sessions_;
};

}  // namespace listcast::link
