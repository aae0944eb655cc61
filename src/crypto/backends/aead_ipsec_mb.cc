#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <stdexcept>

#include "crypto/aead.h"

namespace listcast::crypto {
namespace {

// Returns the table of the fastest functions that this processor supports. The direct GCM
// functions keep no state in it, so threads share it.
const IMB_MGR& get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    if (created == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(created, nullptr);
    if (const int error = imb_get_errno(created); error != 0) {
      throw std::runtime_error(std::string("init_mb_mgr_auto: ") + imb_get_strerror(error));
    }
    return created;
  }();
  return *manager;
}

}  // namespace

struct Aead::State {
  gcm_key_data expanded_key;

  ~State() { sodium_memzero(&expanded_key, sizeof(expanded_key)); }
};

Aead::Aead(const Key& key) : state_(std::make_unique<State>()) {
  IMB_AES256_GCM_PRE(&get_manager(), key.data(), &state_->expanded_key);
}

Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

void Aead::prefetch_key() const {
  prefetch_memory(state_.get(), sizeof(State));
}

void Aead::seal(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  const size_t text_size = message.size() - kTagSize;
  gcm_context_data context;
  IMB_AES256_GCM_ENC(&get_manager(), &state_->expanded_key, &context, message.data(),
                     message.data(), text_size, encode_nonce(nonce).data(), associated_data.data(),
                     associated_data.size(), &message[text_size], kTagSize);
}

bool Aead::open(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  if (message.size() < kTagSize) return false;
  const size_t text_size = message.size() - kTagSize;
  gcm_context_data context;
  std::array<uint8_t, kTagSize> tag{};
  IMB_AES256_GCM_DEC(&get_manager(), &state_->expanded_key, &context, message.data(),
                     message.data(), text_size, encode_nonce(nonce).data(), associated_data.data(),
                     associated_data.size(), tag.data(), kTagSize);
  return crypto_verify_16(tag.data(), &message[text_size]) == 0;
}

}  // namespace listcast::crypto
