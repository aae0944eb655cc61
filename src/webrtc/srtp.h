#pragma once

#include <functional>
#include <memory>
#include <set>

#include "base/bytes.h"

struct srtp_ctx_t_;

namespace listcast::webrtc {

// AEAD_AES_128_GCM (RFC 7714), and the AES128_CM_HMAC_SHA1_80 that RFC 8827 requires.
enum class SrtpProfile : uint8_t { kAesGcm, kAesCounterSha1 };

inline constexpr size_t kSrtpKeySize = 16;

constexpr size_t get_salt_size(SrtpProfile profile) {
  return profile == SrtpProfile::kAesGcm ? 12 : 14;
}

// The master key, then the salt.
using SrtpKey = std::array<uint8_t, kSrtpKeySize + get_salt_size(SrtpProfile::kAesCounterSha1)>;

struct SrtpKeys {
  SrtpProfile profile = SrtpProfile::kAesGcm;
  SrtpKey inbound{};
  SrtpKey outbound{};
};

// The space that protect_packet needs after a packet.
inline constexpr size_t kMaxSrtpTrailerSize = 148;

// RFC 5761.
inline bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 2 && datagram[1] >= 192 && datagram[1] < 224;
}

// Loads and tests the ciphers, which otherwise delays the first session. Idempotent.
void initialize_srtp();

// Encrypts and decrypts the RTP and RTCP packets of one connection, in place.
class SrtpSession {
 public:
  // Each SSRC that the peer uses costs memory until it is removed.
  static constexpr size_t kMaxInboundSsrcCount = 1024;

  explicit SrtpSession(const SrtpKeys& keys);

  // Both return the new size, or 0 for a packet that is malformed, forged or repeated.
  size_t protect_packet(uint8_t* packet, size_t size);
  size_t unprotect_packet(MutableBytes packet);
  // `ssrc` must not be used again.
  void remove_outbound_stream(uint32_t ssrc);
  // Makes room for new SSRCs. A removed one loses its replay protection, so this does nothing while
  // at most half of the limit is used.
  void remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended);

 private:
  std::shared_ptr<srtp_ctx_t_> inbound_;
  std::shared_ptr<srtp_ctx_t_> outbound_;
  size_t tag_size_;
  std::set<uint32_t> inbound_ssrcs_;
};

}  // namespace listcast::webrtc
