#include "webrtc/srtp.h"

#include <endian.h>
#include <srtp2/srtp.h>

#include "webrtc/srtp_cipher.h"

namespace listcast::webrtc {
namespace {

static_assert(kMaxSrtpTrailerSize >= SRTP_MAX_TRAILER_LEN + 4);

constexpr size_t kReplayWindowSize = 1024;

void check_status(srtp_err_status_t status) {
  if (status == srtp_err_status_ok) return;
  throw std::runtime_error("libsrtp2 failed with status " + std::to_string(status));
}

std::shared_ptr<srtp_ctx_t> create_context(SrtpProfile profile, SrtpKey key,
                                           srtp_ssrc_type_t direction) {
  srtp_policy_t policy{.ssrc = {direction}, .key = key.data(), .window_size = kReplayWindowSize};
  const auto set_policy = profile == SrtpProfile::kAesGcm
                              ? srtp_crypto_policy_set_aes_gcm_128_16_auth
                              : srtp_crypto_policy_set_rtp_default;
  set_policy(&policy.rtp);
  set_policy(&policy.rtcp);
  srtp_t context = nullptr;
  check_status(srtp_create(&context, &policy));
  return {context, srtp_dealloc};
}

}  // namespace

void initialize_srtp() {
  // Debian's libsrtp2 derives keys with NSS, which loads its modules again for each session unless
  // one of its ciphers stays allocated.
  static const std::shared_ptr<srtp_ctx_t> kResidentContext = [] {
    check_status(srtp_init());
    check_status(replace_gcm_cipher());
    return create_context(SrtpProfile::kAesCounterSha1, {}, ssrc_any_inbound);
  }();
}

SrtpSession::SrtpSession(const SrtpKeys& keys)
    : tag_size_(keys.profile == SrtpProfile::kAesGcm ? 16 : 10) {
  initialize_srtp();
  inbound_ = create_context(keys.profile, keys.inbound, ssrc_any_inbound);
  outbound_ = create_context(keys.profile, keys.outbound, ssrc_any_outbound);
}

size_t SrtpSession::protect_packet(uint8_t* packet, size_t size) {
  const auto protect = is_rtcp({packet, size}) ? srtp_protect_rtcp : srtp_protect;
  int length = static_cast<int>(size);
  return protect(outbound_.get(), packet, &length) == srtp_err_status_ok ? length : 0;
}

size_t SrtpSession::unprotect_packet(MutableBytes packet) {
  ByteReader reader(packet);
  reader.read_bytes(is_rtcp(packet) ? 4 : 8);
  const uint32_t ssrc = be32toh(reader.read<uint32_t>());
  reader.read_bytes(tag_size_);
  if (!reader.is_valid() ||
      (inbound_ssrcs_.size() >= kMaxInboundSsrcCount && !inbound_ssrcs_.contains(ssrc))) {
    return 0;
  }
  const auto unprotect = is_rtcp(packet) ? srtp_unprotect_rtcp : srtp_unprotect;
  int length = static_cast<int>(packet.size());
  if (unprotect(inbound_.get(), packet.data(), &length) != srtp_err_status_ok) return 0;
  inbound_ssrcs_.insert(ssrc);
  return length;
}

void SrtpSession::remove_outbound_stream(uint32_t ssrc) {
  srtp_remove_stream(outbound_.get(), htobe32(ssrc));
}

void SrtpSession::remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
  if (inbound_ssrcs_.size() <= kMaxInboundSsrcCount / 2) return;
  std::erase_if(inbound_ssrcs_, [&](uint32_t ssrc) {
    return has_ended(ssrc) &&
           srtp_remove_stream(inbound_.get(), htobe32(ssrc)) == srtp_err_status_ok;
  });
}

}  // namespace listcast::webrtc
