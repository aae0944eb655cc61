#pragma once

#include "webrtc/dtls.h"
#include "webrtc/srtp_transport.h"

namespace listcast::webrtc {

// DTLS and SRTP on the caller's thread, for an endpoint that serves no other connection's media.
class SecureTransport : public SrtpTransport {
 public:
  SecureTransport(const DtlsContext& context, const BatchSink& sink, Counters& counters,
                  DtlsRole role)
      : SrtpTransport(sink, counters),
        dtls_(
            context, [sink](ByteView datagram) { sink(datagram, datagram.size()); }, role) {}

  // Like unprotect_datagram, but also takes the handshake's datagrams. Throws DtlsError.
  ByteView handle_datagram(ByteView datagram, std::string_view expected_fingerprint,
                           InboundBuffer& buffer) {
    if (datagram.empty() || !is_dtls(datagram)) return unprotect_datagram(datagram, buffer);
    if (const auto keys = dtls_.handle_datagram(datagram, expected_fingerprint)) set_keys(*keys);
    return {};
  }
  void handle_timeout() { dtls_.handle_timeout(); }

 private:
  DtlsEndpoint dtls_;
};

}  // namespace listcast::webrtc
