#pragma once

#include <memory>

#include "base/bytes.h"

namespace listcast::crypto {

inline constexpr size_t kTagSize = 16;

// AES-256-GCM with the nonce layout of the Noise specification. The caller never seals twice with
// one `nonce`.
class Aead {
 public:
  explicit Aead(const Key& key);
  Aead(Aead&&) noexcept;
  Aead& operator=(Aead&&) noexcept;
  ~Aead();

  // Encrypts `message` in place. Its last kTagSize bytes receive the tag.
  void seal(uint64_t nonce, ByteView associated_data, MutableBytes message) const;

  // Decrypts `message`, which ends with the tag, in place. If that fails, it returns false and
  // leaves `message` unspecified.
  [[nodiscard]] bool open(uint64_t nonce, ByteView associated_data, MutableBytes message) const;

  // Starts loading the key schedule, which is out of the cache when there are many keys.
  void prefetch_key() const;

 private:
  struct State;

  static std::array<uint8_t, 12> encode_nonce(uint64_t nonce) {
    std::array<uint8_t, 12> bytes{};
    const uint64_t big_endian = __builtin_bswap64(nonce);
    std::memcpy(&bytes[4], &big_endian, sizeof(big_endian));
    return bytes;
  }

  std::unique_ptr<State> state_;
};

}  // namespace listcast::crypto
