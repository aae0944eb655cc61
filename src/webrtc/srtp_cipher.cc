#include "webrtc/srtp_cipher.h"

#include <algorithm>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

// The library's own cipher, which it exports without a declaration.
extern "C" const srtp_cipher_type_t srtp_aes_gcm_128;

namespace listcast::webrtc {
namespace {

struct GcmCipher {
  srtp_cipher_t base{};
  std::unique_ptr<crypto::AeadBackend> backend;
  crypto::AeadBackend::Nonce nonce{};
  Bytes associated_data;
  // Of the last encryption.
  std::array<uint8_t, crypto::kTagSize> tag{};
};

GcmCipher& get_cipher(void* state) {
  return *static_cast<GcmCipher*>(state);
}

const srtp_cipher_type_t& get_cipher_type();

srtp_err_status_t allocate_cipher(srtp_cipher_t** result, int key_size, int tag_size) {
  // Only the test vectors have shorter tags.
  if (tag_size != crypto::kTagSize) return srtp_aes_gcm_128.alloc(result, key_size, tag_size);
  auto* cipher = new GcmCipher;
  cipher->base = {&get_cipher_type(), cipher, key_size, SRTP_AES_GCM_128};
  *result = &cipher->base;
  return srtp_err_status_ok;
}

srtp_err_status_t free_cipher(srtp_cipher_t* cipher) {
  delete &get_cipher(cipher->state);
  return srtp_err_status_ok;
}

srtp_err_status_t set_key(void* state, const uint8_t* key) {
  get_cipher(state).backend = crypto::create_fastest_backend({key, SRTP_AES_128_KEY_LEN});
  return srtp_err_status_ok;
}

// Starts a packet. The library's signature has no const.
// NOLINTNEXTLINE(readability-non-const-parameter)
srtp_err_status_t set_nonce(void* state, uint8_t* nonce, srtp_cipher_direction_t /*direction*/) {
  GcmCipher& cipher = get_cipher(state);
  std::copy_n(nonce, cipher.nonce.size(), cipher.nonce.begin());
  cipher.associated_data.clear();
  return srtp_err_status_ok;
}

srtp_err_status_t append_associated_data(void* state, const uint8_t* data, uint32_t size) {
  Bytes& associated_data = get_cipher(state).associated_data;
  associated_data.insert(associated_data.end(), data, data + size);
  return srtp_err_status_ok;
}

// As with the library's own cipher, `buffer` has room for the tag.
// NOLINTNEXTLINE(readability-non-const-parameter)
srtp_err_status_t encrypt_payload(void* state, uint8_t* buffer, unsigned* size) {
  GcmCipher& cipher = get_cipher(state);
  const MutableBytes message(buffer, *size + crypto::kTagSize);
  cipher.backend->seal(cipher.nonce, cipher.associated_data, message);
  std::ranges::copy(message.last(crypto::kTagSize), cipher.tag.begin());
  return srtp_err_status_ok;
}

srtp_err_status_t copy_tag(void* state, uint8_t* tag, uint32_t* size) {
  std::ranges::copy(get_cipher(state).tag, tag);
  *size = crypto::kTagSize;
  return srtp_err_status_ok;
}

// `size` includes the tag before the call, and excludes it afterwards.
srtp_err_status_t decrypt_payload(void* state, uint8_t* buffer, unsigned* size) {
  const GcmCipher& cipher = get_cipher(state);
  if (*size < crypto::kTagSize ||
      !cipher.backend->open(cipher.nonce, cipher.associated_data, {buffer, *size})) {
    return srtp_err_status_auth_fail;
  }
  *size -= crypto::kTagSize;
  return srtp_err_status_ok;
}

const srtp_cipher_type_t& get_cipher_type() {
  static const srtp_cipher_type_t type{.alloc = allocate_cipher,
                                       .dealloc = free_cipher,
                                       .init = set_key,
                                       .set_aad = append_associated_data,
                                       .encrypt = encrypt_payload,
                                       .decrypt = decrypt_payload,
                                       .set_iv = set_nonce,
                                       .get_tag = copy_tag,
                                       .description = "AES-128-GCM of Listcast",
                                       .test_data = srtp_aes_gcm_128.test_data,
                                       .id = SRTP_AES_GCM_128};
  return type;
}

}  // namespace

srtp_err_status_t replace_gcm_cipher() {
  return srtp_replace_cipher_type(&get_cipher_type(), SRTP_AES_GCM_128);
}

}  // namespace listcast::webrtc
