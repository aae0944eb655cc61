// The DTLS-SRTP handshake (RFC 5764).
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>

#include "webrtc/dtls_records.h"
#include "webrtc/srtp.h"

namespace listcast::webrtc {

// RFC 7983. `datagram` is not empty.
inline bool is_dtls(ByteView datagram) {
  return datagram[0] >= 20 && datagram[0] < 64;
}

// A fresh self-signed certificate, which any number of connections share.
class DtlsContext {
 public:
  DtlsContext();

  // In the format of Offer::fingerprint.
  const std::string& get_fingerprint() const { return fingerprint_; }
  SSL_CTX* get_native_context() const { return context_.get(); }

 private:
  std::shared_ptr<SSL_CTX> context_;
  std::string fingerprint_;
};

class DtlsError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A gateway is the server.
enum class DtlsRole : uint8_t { kServer, kClient };

class DtlsEndpoint {
 public:
  using Sink = std::function<void(ByteView datagram)>;

  DtlsEndpoint(const DtlsContext& context, Sink sink, DtlsRole role);
  DtlsEndpoint(const DtlsEndpoint&) = delete;
  DtlsEndpoint& operator=(const DtlsEndpoint&) = delete;

  // Returns the keys if `datagram` completes the handshake. Throws DtlsError if the handshake
  // fails, or the peer's certificate does not have `expected_fingerprint`.
  std::optional<SrtpKeys> handle_datagram(ByteView datagram, std::string_view expected_fingerprint);
  // Sends a client's first flight, or repeats the last one if its timer, which runs on the real
  // clock, has expired.
  void handle_timeout();
  // The handshake is complete. Returns nothing unless its cipher is that of DtlsRecordLayer.
  std::optional<RecordKeys> export_record_keys() const;

 private:
  Sink sink_;
  std::shared_ptr<SSL> connection_;
  bool is_complete_ = false;
};

}  // namespace listcast::webrtc
