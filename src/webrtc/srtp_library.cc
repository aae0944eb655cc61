// SRTP with libsrtp2.
#include <endian.h>
#include <srtp2/srtp.h>

#include "webrtc/srtp_backend.h"

namespace listcast::webrtc {
namespace {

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

class LibraryBackend final : public SrtpBackend {
 public:
  explicit LibraryBackend(const SrtpKeys& keys)
      : inbound_(create_context(keys.profile, keys.inbound, ssrc_any_inbound)),
        outbound_(create_context(keys.profile, keys.outbound, ssrc_any_outbound)) {}

  size_t protect_packet(uint8_t* packet, size_t size) override {
    return transform_packet(is_rtcp({packet, size}) ? srtp_protect_rtcp : srtp_protect, *outbound_,
                            packet, size);
  }

  size_t unprotect_packet(MutableBytes packet) override {
    return transform_packet(is_rtcp(packet) ? srtp_unprotect_rtcp : srtp_unprotect, *inbound_,
                            packet.data(), packet.size());
  }

  void remove_outbound_stream(uint32_t ssrc) override {
    srtp_remove_stream(outbound_.get(), htobe32(ssrc));
  }

  void remove_inbound_stream(uint32_t ssrc) override {
    srtp_remove_stream(inbound_.get(), htobe32(ssrc));
  }

 private:
  // The library needs an aligned packet with more room than a batch has.
  size_t transform_packet(decltype(&srtp_protect) transform, srtp_ctx_t& context, uint8_t* packet,
                          size_t size) {
    buffer_.assign(packet, packet + size);
    buffer_.resize(size + SRTP_MAX_TRAILER_LEN + sizeof(uint32_t));
    int length = static_cast<int>(size);
    if (transform(&context, buffer_.data(), &length) != srtp_err_status_ok) return 0;
    std::copy_n(buffer_.begin(), length, packet);
    return length;
  }

  std::shared_ptr<srtp_ctx_t> inbound_;
  std::shared_ptr<srtp_ctx_t> outbound_;
  Bytes buffer_;
};

}  // namespace

void initialize_srtp() {
  // Debian's libsrtp2 derives keys with NSS, which loads its modules again for each session unless
  // one of its ciphers stays allocated.
  static const std::shared_ptr<srtp_ctx_t> kResidentContext = [] {
    check_status(srtp_init());
    return create_context(SrtpProfile::kAesCounterSha1, {}, ssrc_any_inbound);
  }();
}

std::unique_ptr<SrtpBackend> create_libsrtp_backend(const SrtpKeys& keys) {
  initialize_srtp();
  return std::make_unique<LibraryBackend>(keys);
}

}  // namespace listcast::webrtc
