#include <intel-ipsec-mb.h>
#include <sodium.h>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {
namespace {

// Returns the table of the fastest functions that this processor supports, or null if it supports
// none. The direct GCM functions keep no state in it, so threads share it.
const IMB_MGR* find_manager() {
  static const IMB_MGR* const manager = []() -> IMB_MGR* {
    IMB_MGR* created = alloc_mb_mgr(0);
    if (created == nullptr) return nullptr;
    if ((created->features & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE) {
      init_mb_mgr_auto(created, nullptr);
      if (imb_get_errno(created) == 0) return created;
    }
    free_mb_mgr(created);
    return nullptr;
  }();
  return manager;
}

class IpsecMbBackend final : public AeadBackend {
 public:
  IpsecMbBackend(const IMB_MGR& manager, ByteView key)
      : encrypt_(key.size() == 16 ? manager.gcm128_enc : manager.gcm256_enc),
        decrypt_(key.size() == 16 ? manager.gcm128_dec : manager.gcm256_dec) {
    (key.size() == 16 ? manager.gcm128_pre : manager.gcm256_pre)(key.data(), &expanded_key_);
  }
  ~IpsecMbBackend() override { sodium_memzero(&expanded_key_, sizeof(expanded_key_)); }

  void seal_copy(const Nonce& nonce, ByteView associated_data, const uint8_t* plaintext,
                 MutableBytes message) const override {
    transform(encrypt_, nonce, associated_data, plaintext, message, message.last(kTagSize).data());
  }

  bool open(const Nonce& nonce, ByteView associated_data, MutableBytes message) const override {
    std::array<uint8_t, kTagSize> tag{};
    transform(decrypt_, nonce, associated_data, message.data(), message, tag.data());
    return crypto_verify_16(tag.data(), message.last(kTagSize).data()) == 0;
  }

 private:
  void transform(aes_gcm_enc_dec_t function, const Nonce& nonce, ByteView associated_data,
                 const uint8_t* input, MutableBytes message, uint8_t* tag) const {
    gcm_context_data context;
    function(&expanded_key_, &context, message.data(), input, message.size() - kTagSize,
             nonce.data(), associated_data.data(), associated_data.size(), tag, kTagSize);
  }

  aes_gcm_enc_dec_t encrypt_;
  aes_gcm_enc_dec_t decrypt_;
  alignas(64) gcm_key_data expanded_key_{};
};

static_assert(sizeof(IpsecMbBackend) >= kIpsecMbBackendSize);

}  // namespace

std::unique_ptr<AeadBackend> create_ipsec_mb_backend(ByteView key) {
  const IMB_MGR* manager = find_manager();
  return manager != nullptr ? std::make_unique<IpsecMbBackend>(*manager, key) : nullptr;
}

}  // namespace listcast::crypto
