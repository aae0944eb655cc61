#pragma once

#include <memory>
#include <set>

#include "base/bytes.h"

struct srtp_ctx_t_;

namespace listcast::webrtc {

// The master key and salt of AEAD_AES_128_GCM (RFC 7714).
inline constexpr size_t kSrtpKeySize = 16;
inline constexpr size_t kSrtpSaltSize = 12;
using SrtpKey = std::array<uint8_t, kSrtpKeySize + kSrtpSaltSize>;

struct SrtpKeys {
  SrtpKey inbound{};
  SrtpKey outbound{};
};

// The space that protect_packet needs after a packet.
inline constexpr size_t kMaxSrtpTrailerSize = 148;

// RFC 5761.
inline bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 2 && datagram[1] >= 192 && datagram[1] < 224;
}

// Encrypts and decrypts the RTP and RTCP packets of one connection, in place.
class SrtpSession {
 public:
  // Each SSRC that the peer uses costs memory until the session ends.
  static constexpr size_t kMaxInboundSsrcCount = 512;

  explicit SrtpSession(const SrtpKeys& keys);

  // Both return the new size, or 0 for a packet that is malformed, forged or repeated.
  size_t protect_packet(uint8_t* packet, size_t size);
  size_t unprotect_packet(MutableBytes packet);
  // `ssrc` must not be used again.
  void remove_outbound_stream(uint32_t ssrc);

 private:
  std::shared_ptr<srtp_ctx_t_> inbound_;
  std::shared_ptr<srtp_ctx_t_> outbound_;
  std::set<uint32_t> inbound_ssrcs_;
};

}  // namespace listcast::webrtc
