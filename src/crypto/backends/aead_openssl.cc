#include <openssl/evp.h>

#include <stdexcept>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {
namespace {

class OpensslBackend final : public AeadBackend {
 public:
  explicit OpensslBackend(ByteView key) {
    const EVP_CIPHER* cipher = key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm();
    if (!context_ || !EVP_EncryptInit_ex(context_.get(), cipher, nullptr, key.data(), nullptr)) {
      throw std::runtime_error("OpenSSL cannot initialize AES-GCM");
    }
  }

  void seal_copy(const Nonce& nonce, ByteView associated_data, const uint8_t* plaintext,
                 MutableBytes message) const override {
    if (!transform(true, nonce, associated_data, plaintext, message) || !finish() ||
        !exchange_tag(EVP_CTRL_GCM_GET_TAG, message)) {
      throw std::runtime_error("OpenSSL cannot encrypt with AES-GCM");
    }
  }

  bool open(const Nonce& nonce, ByteView associated_data, MutableBytes message) const override {
    return transform(false, nonce, associated_data, message.data(), message) &&
           exchange_tag(EVP_CTRL_GCM_SET_TAG, message) && finish();
  }

 private:
  // Encrypts or decrypts `input` into `message`, without its tag.
  bool transform(bool encrypts, const Nonce& nonce, ByteView associated_data, const uint8_t* input,
                 MutableBytes message) const {
    int size = 0;
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypts) &&
           EVP_CipherUpdate(context_.get(), nullptr, &size, associated_data.data(),
                            static_cast<int>(associated_data.size())) &&
           EVP_CipherUpdate(context_.get(), message.data(), &size, input,
                            static_cast<int>(message.size() - kTagSize));
  }

  bool finish() const {
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
  }

  bool exchange_tag(int operation, MutableBytes message) const {
    return EVP_CIPHER_CTX_ctrl(context_.get(), operation, kTagSize, message.last(kTagSize).data());
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<AeadBackend> create_openssl_backend(ByteView key) {
  return std::make_unique<OpensslBackend>(key);
}

}  // namespace listcast::crypto
