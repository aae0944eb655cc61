#include "crypto/keys.h"

#include <sodium.h>

#include <stdexcept>

namespace listcast::crypto {
namespace {

// Selects libsodium's implementations for this processor.
void initialize_sodium() {
  static const int result = sodium_init();
  if (result < 0) throw std::runtime_error("sodium_init failed");
}

}  // namespace

KeyPair KeyPair::from_secret(const Key& secret) {
  initialize_sodium();
  KeyPair pair{.secret = secret};
  crypto_scalarmult_base(pair.public_key.data(), secret.data());
  return pair;
}

std::optional<Key> compute_shared_secret(const Key& secret, const Key& public_key) {
  initialize_sodium();
  Key shared;
  if (crypto_scalarmult(shared.data(), secret.data(), public_key.data()) != 0) return std::nullopt;
  return shared;
}

Key compute_hmac(const Key& key, ByteView first, ByteView second) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  crypto_auth_hmacsha256_update(&state, first.data(), first.size());
  crypto_auth_hmacsha256_update(&state, second.data(), second.size());
  Key digest;
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
}

}  // namespace listcast::crypto
