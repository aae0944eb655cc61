#pragma once

#include <memory>

#include "base/bytes.h"

namespace listcast::crypto {

// One library's AES-GCM with one key. `message` ends with the tag.
class AeadBackend {
 public:
  using Nonce = std::array<uint8_t, 12>;

  virtual ~AeadBackend() = default;
  void seal(const Nonce& nonce, ByteView associated_data, MutableBytes message) const {
    seal_copy(nonce, associated_data, message.data(), message);
  }
  // Encrypts `plaintext` into `message`. It is either the start of `message`, or does not overlap.
  virtual void seal_copy(const Nonce& nonce, ByteView associated_data, const uint8_t* plaintext,
                         MutableBytes message) const = 0;
  virtual bool open(const Nonce& nonce, ByteView associated_data, MutableBytes message) const = 0;
};

// `key` has 16 or 32 bytes.
std::unique_ptr<AeadBackend> create_fastest_backend(ByteView key);
std::unique_ptr<AeadBackend> create_openssl_backend(ByteView key);
// Returns null if the processor lacks AES-NI.
std::unique_ptr<AeadBackend> create_ipsec_mb_backend(ByteView key);

// The size of that backend's object, which holds the key schedule.
inline constexpr size_t kIpsecMbBackendSize = 1088;

}  // namespace listcast::crypto
