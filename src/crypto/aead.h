#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/working_set.h"

namespace listcast::crypto {

inline constexpr size_t kTagSize = 16;

class AeadBackend;

// AES-GCM with the nonce layout of the Noise specification. The caller never seals twice with
// one `nonce`.
class Aead {
 public:
  // `key` has 16 or 32 bytes.
  explicit Aead(ByteView key);
  Aead(Aead&&) noexcept;
  Aead& operator=(Aead&&) noexcept;
  ~Aead();

  // Encrypts `message` in place. Its last kTagSize bytes receive the tag.
  void seal(uint64_t nonce, ByteView associated_data, MutableBytes message) const;

  // `batch` has consecutive messages of `stride` bytes, of which the last may be shorter. Each
  // starts with `header_size` bytes of associated data, and they have consecutive nonces. Writes
  // them, encrypted, to `output`, which is `batch` itself or does not overlap it.
  void seal_batch(uint64_t first_nonce, ByteView batch, size_t stride, size_t header_size,
                  MutableBytes output) const;

  // Decrypts `message`, which ends with the tag, in place. If that fails, it returns false and
  // leaves `message` unspecified.
  [[nodiscard]] bool open(uint64_t nonce, ByteView associated_data, MutableBytes message) const;

  // Starts loading the key schedule, which is out of the cache when there are many keys.
  void prefetch_key() const;
  void add_to_working_set(WorkingSet& set) const;

 private:
  std::unique_ptr<AeadBackend> backend_;
};

}  // namespace listcast::crypto
