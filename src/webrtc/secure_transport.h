#pragma once

#include "webrtc/counters.h"
#include "webrtc/dtls.h"

namespace listcast::webrtc {

// Takes consecutive datagrams of `datagram_size` bytes, of which the last may be shorter.
using BatchSink = std::function<void(ByteView batch, size_t datagram_size)>;

// DTLS and SRTP over one ICE connection.
class SecureTransport {
 public:
  static constexpr size_t kMaxInboundDatagramSize = 1500;

  SecureTransport(const DtlsContext& context, BatchSink sink, Counters& counters,
                  DtlsRole role = DtlsRole::kServer);

  bool is_connected() const { return srtp_.has_value(); }

  // Returns the RTP or RTCP packet in `datagram`, if there is one, which is valid until the next
  // call. Throws DtlsError.
  ByteView handle_datagram(ByteView datagram, std::string_view expected_fingerprint);
  void handle_timeout() { dtls_.handle_timeout(); }

  // The packet leaves with the next flush_batch at the latest.
  void send_packet(ByteView packet);
  void flush_batch();
  void remove_outbound_stream(uint32_t ssrc);
  void remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended);

 private:
  BatchSink sink_;
  Counters& counters_;
  DtlsEndpoint dtls_;
  std::optional<SrtpSession> srtp_;
  // libsrtp2 needs aligned packets, which those in a batch or a TCP stream are not.
  Bytes inbound_packet_;
  Bytes outbound_packet_;
  Bytes batch_;
  size_t datagram_size_ = 0;
};

}  // namespace listcast::webrtc
