#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/random.h"

namespace listcast::crypto {

// An X25519 key pair.
struct KeyPair {
  Key secret{};
  Key public_key{};

  static KeyPair from_secret(const Key& secret);
  static KeyPair generate(Random& random) { return from_secret(random.generate_key()); }
};

// Returns X25519(secret, public_key), or nothing if `public_key` has low order.
std::optional<Key> compute_shared_secret(const Key& secret, const Key& public_key);

// Returns HMAC-SHA-256(key, first || second).
Key compute_hmac(const Key& key, ByteView first, ByteView second = {});

// Returns an independent key for each `purpose` and `context`. No purpose is a prefix of another.
inline Key derive_key(const Key& key, std::string_view purpose, ByteView context) {
  return compute_hmac(key, as_bytes(purpose), context);
}

}  // namespace listcast::crypto
