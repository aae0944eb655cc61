#include <openssl/evp.h>

#include <stdexcept>

#include "crypto/aead.h"

namespace listcast::crypto {

struct Aead::State {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};

  // Encrypts or decrypts `message` without its tag.
  bool transform(bool encrypts, ByteView nonce, ByteView associated_data,
                 MutableBytes message) const {
    int size = 0;
    return EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, nonce.data(), encrypts) &&
           EVP_CipherUpdate(context.get(), nullptr, &size, associated_data.data(),
                            static_cast<int>(associated_data.size())) &&
           EVP_CipherUpdate(context.get(), message.data(), &size, message.data(),
                            static_cast<int>(message.size() - kTagSize));
  }

  bool finish() const {
    int size = 0;
    return EVP_CipherFinal_ex(context.get(), nullptr, &size) == 1;
  }

  bool exchange_tag(int operation, MutableBytes message) const {
    return EVP_CIPHER_CTX_ctrl(context.get(), operation, kTagSize, message.last(kTagSize).data());
  }
};

Aead::Aead(const Key& key) : state_(std::make_unique<State>()) {
  if (!state_->context ||
      !EVP_EncryptInit_ex(state_->context.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr)) {
    throw std::runtime_error("OpenSSL cannot initialize AES-256-GCM");
  }
}

Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

// OpenSSL's context is opaque.
void Aead::prefetch_key() const {}

void Aead::seal(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  if (!state_->transform(true, encode_nonce(nonce), associated_data, message) ||
      !state_->finish() || !state_->exchange_tag(EVP_CTRL_GCM_GET_TAG, message)) {
    throw std::runtime_error("OpenSSL cannot encrypt with AES-256-GCM");
  }
}

bool Aead::open(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  return message.size() >= kTagSize &&
         state_->transform(false, encode_nonce(nonce), associated_data, message) &&
         state_->exchange_tag(EVP_CTRL_GCM_SET_TAG, message) && state_->finish();
}

}  // namespace listcast::crypto
