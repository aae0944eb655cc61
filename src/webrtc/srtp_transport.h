#pragma once

#include <optional>

#include "webrtc/counters.h"
#include "webrtc/srtp.h"

namespace listcast::webrtc {

// Takes consecutive datagrams of `datagram_size` bytes, of which the last may be shorter.
using BatchSink = std::function<void(ByteView batch, size_t datagram_size)>;

// SRTP over one ICE connection. It drops all packets until it has the keys of a DTLS handshake.
class SrtpTransport {
 public:
  static constexpr size_t kMaxInboundDatagramSize = 1500;

  SrtpTransport(BatchSink sink, Counters& counters) : sink_(std::move(sink)), counters_(counters) {}

  void set_keys(const SrtpKeys& keys) { srtp_.emplace(keys); }
  bool is_connected() const { return srtp_.has_value(); }

  // Returns the RTP or RTCP packet in `datagram`, if there is one, which is valid until the next
  // call.
  ByteView unprotect_datagram(ByteView datagram);

  // The packet leaves with the next flush_batch at the latest.
  void send_packet(ByteView packet);
  void flush_batch();
  void remove_outbound_stream(uint32_t ssrc);
  void remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended);

 private:
  BatchSink sink_;
  Counters& counters_;
  std::optional<SrtpSession> srtp_;
  // libsrtp2 needs aligned packets, which those in a batch or a TCP stream are not.
  Bytes inbound_packet_;
  Bytes outbound_packet_;
  Bytes batch_;
  size_t datagram_size_ = 0;
};

}  // namespace listcast::webrtc
