#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/working_set.h"
#include "rtp/packet.h"

namespace listcast::webrtc {

using rtp::is_rtcp;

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

// How often the sequence numbers of RTP streams have wrapped around, by SSRC. It omits zeros.
using RolloverCounts = std::map<uint32_t, uint32_t>;

// The space that protect_packet needs after a packet.
inline constexpr size_t kMaxSrtpTrailerSize = 20;

// Loads libsrtp2, which otherwise delays the first session of kAesCounterSha1. Idempotent.
void initialize_srtp();

class SrtpBackend;

// Encrypts and decrypts the RTP and RTCP packets of one connection, in place.
class SrtpSession {
 public:
  // Each SSRC that the peer uses costs memory until it is removed.
  static constexpr size_t kMaxInboundSsrcCount = 1024;

  explicit SrtpSession(const SrtpKeys& keys);
  ~SrtpSession();

  // What protect_packet adds.
  size_t get_trailer_size(bool is_rtcp) const {
    return tag_size_ + (is_rtcp ? sizeof(uint32_t) : 0);
  }

  // Both return the new size, or 0 for a packet that is malformed, forged or repeated.
  size_t protect_packet(uint8_t* packet, size_t size);
  size_t unprotect_packet(MutableBytes packet);
  // For a session that another endpoint continues. Both require the profile kAesGcm.
  RolloverCounts list_rollover_counts() const;
  void set_rollover_counts(RolloverCounts counts);
  void add_to_working_set(WorkingSet& set) const;
  // `ssrc` must not be used again.
  void remove_outbound_stream(uint32_t ssrc);
  // Makes room for new SSRCs. A removed one loses its replay protection, so this does nothing while
  // at most half of the limit is used.
  void remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended);

 private:
  std::unique_ptr<SrtpBackend> backend_;
  size_t tag_size_;
  boost::container::flat_set<uint32_t> inbound_ssrcs_;
};

}  // namespace listcast::webrtc
