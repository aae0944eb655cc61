#pragma once

#include <optional>

#include "webrtc/counters.h"
#include "webrtc/outgoing_packet.h"
#include "webrtc/srtp.h"

namespace listcast::webrtc {

// Takes consecutive datagrams of `datagram_size` bytes, of which the last may be shorter.
using BatchSink = std::function<void(ByteView batch, size_t datagram_size)>;

// SRTP over one ICE connection. It drops all packets until it has the keys of a DTLS handshake. Its
// buffers are on the stack, which stays in the cache however many connections a thread serves.
class SrtpTransport {
 public:
  static constexpr size_t kMaxInboundDatagramSize = 1500;
  using InboundBuffer = std::array<uint8_t, kMaxInboundDatagramSize>;

  SrtpTransport(BatchSink sink, Counters& counters) : sink_(std::move(sink)), counters_(counters) {}

  void set_keys(const SrtpKeys& keys) { srtp_.emplace(keys); }
  bool is_connected() const { return srtp_.has_value(); }
  // Requires is_connected.
  SrtpSession& get_session() { return srtp_.value(); }

  // Returns the RTP or RTCP packet in `datagram`, if there is one, as a part of `buffer`.
  ByteView unprotect_datagram(ByteView datagram, InboundBuffer& buffer);

  // Sends the packets in their order, and consecutive ones of one size as a batch.
  void send_packets(std::span<const PaddedPacket> packets);
  // Sends one RTP or RTCP packet.
  void send_packet(ByteView packet);
  void remove_outbound_stream(uint32_t ssrc);
  void remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended);
  void add_to_working_set(WorkingSet& set) const {
    if (srtp_) srtp_->add_to_working_set(set);
  }

 private:
  BatchSink sink_;
  Counters& counters_;
  std::optional<SrtpSession> srtp_;
};

}  // namespace listcast::webrtc
