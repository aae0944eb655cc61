#include "crypto/noise.h"

#include <sodium.h>

#include <algorithm>

namespace listcast::crypto {
namespace {

// Names of at most 32 bytes are the initial hash unchanged, padded with zeros.
constexpr std::string_view kNNpsk0Name = "Noise_NNpsk0_25519_AESGCM_SHA256";
constexpr std::string_view kNKName = "Noise_NK_25519_AESGCM_SHA256";
static_assert(kNNpsk0Name.size() <= sizeof(Key) && kNKName.size() <= sizeof(Key));

// The specification's HKDF function.
template <size_t kOutputCount>
std::array<Key, kOutputCount> expand_keys(const Key& chaining_key, ByteView input) {
  const Key temporary_key = compute_hmac(chaining_key, input);
  std::array<Key, kOutputCount> outputs;
  ByteView previous;
  for (uint8_t number = 1; Key & output : outputs) {
    output = compute_hmac(temporary_key, previous, {&number, 1});
    previous = output;
    ++number;
  }
  return outputs;
}

// A server answers all handshakes with the same few keys, and deriving a public key costs a third
// of a handshake.
const Key& get_cached_public_key(const Key& secret) {
  thread_local std::optional<KeyPair> cached;
  if (!cached || sodium_memcmp(cached->secret.data(), secret.data(), secret.size()) != 0) {
    cached = KeyPair::from_secret(secret);
  }
  return cached->public_key;
}

}  // namespace

NoiseHandshake NoiseHandshake::create_initiator(NoisePattern pattern, ByteView prologue,
                                                const Key& key) {
  return {pattern, prologue, key, key};
}

NoiseHandshake NoiseHandshake::create_responder(NoisePattern pattern, ByteView prologue,
                                                const Key& key) {
  return {pattern, prologue, key, pattern == NoisePattern::kNK ? get_cached_public_key(key) : key};
}

NoiseHandshake::NoiseHandshake(NoisePattern pattern, ByteView prologue, const Key& key,
                               const Key& public_key)
    : pattern_(pattern), key_(key) {
  std::ranges::copy(pattern == NoisePattern::kNK ? kNKName : kNNpsk0Name, hash_.begin());
  chaining_key_ = hash_;
  mix_hash(prologue);
  if (pattern == NoisePattern::kNK) {
    mix_hash(public_key);
  } else {
    mix_pre_shared_key();
  }
}

std::optional<Bytes> NoiseHandshake::write_request(Random& random, ByteView payload) {
  const Key public_key = generate_ephemeral(random);
  if (pattern_ == NoisePattern::kNK && !mix_shared_secret(ephemeral_secret_, key_)) return {};
  return seal_message(public_key, payload);
}

std::optional<Bytes> NoiseHandshake::read_request(ByteView message) {
  if (!read_ephemeral(message)) return {};
  if (pattern_ == NoisePattern::kNK && !mix_shared_secret(key_, remote_ephemeral_)) return {};
  return open_message(message);
}

std::optional<Bytes> NoiseHandshake::write_response(Random& random, ByteView payload) {
  const Key public_key = generate_ephemeral(random);
  if (!mix_shared_secret(ephemeral_secret_, remote_ephemeral_)) return {};
  return seal_message(public_key, payload);
}

std::optional<Bytes> NoiseHandshake::read_response(ByteView message) {
  if (!read_ephemeral(message) || !mix_shared_secret(ephemeral_secret_, remote_ephemeral_)) {
    return {};
  }
  return open_message(message);
}

TransportKeys NoiseHandshake::split_keys() const {
  const auto [first, second] = expand_keys<2>(chaining_key_, {});
  return {first, second};
}

void NoiseHandshake::mix_hash(ByteView data) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  crypto_hash_sha256_update(&state, hash_.data(), hash_.size());
  crypto_hash_sha256_update(&state, data.data(), data.size());
  crypto_hash_sha256_final(&state, hash_.data());
}

void NoiseHandshake::mix_key(ByteView input) {
  const auto keys = expand_keys<2>(chaining_key_, input);
  chaining_key_ = keys[0];
  cipher_key_ = keys[1];
}

void NoiseHandshake::mix_pre_shared_key() {
  const auto keys = expand_keys<3>(chaining_key_, key_);
  chaining_key_ = keys[0];
  mix_hash(keys[1]);
  cipher_key_ = keys[2];
}

void NoiseHandshake::mix_ephemeral(const Key& public_key) {
  mix_hash(public_key);
  if (pattern_ == NoisePattern::kNNpsk0) mix_key(public_key);
}

bool NoiseHandshake::mix_shared_secret(const Key& secret, const Key& public_key) {
  const std::optional<Key> shared = compute_shared_secret(secret, public_key);
  if (shared) mix_key(*shared);
  return shared.has_value();
}

Key NoiseHandshake::generate_ephemeral(Random& random) {
  const KeyPair pair = KeyPair::generate(random);
  ephemeral_secret_ = pair.secret;
  mix_ephemeral(pair.public_key);
  return pair.public_key;
}

bool NoiseHandshake::read_ephemeral(ByteView message) {
  if (message.size() < kNoiseMessageOverhead) return false;
  remote_ephemeral_ = ByteReader(message).read<Key>();
  mix_ephemeral(remote_ephemeral_);
  return true;
}

// Each message has a fresh cipher key, so its nonce is 0.
Bytes NoiseHandshake::seal_message(const Key& ephemeral_public_key, ByteView payload) {
  Bytes message(kNoiseMessageOverhead + payload.size());
  ByteWriter writer(message);
  writer.write(ephemeral_public_key);
  writer.write_bytes(payload);
  const MutableBytes sealed = MutableBytes(message).subspan(sizeof(Key));
  Aead(cipher_key_).seal(0, hash_, sealed);
  mix_hash(sealed);
  return message;
}

std::optional<Bytes> NoiseHandshake::open_message(ByteView message) {
  const ByteView sealed = message.subspan(sizeof(Key));
  Bytes payload(sealed.begin(), sealed.end());
  if (!Aead(cipher_key_).open(0, hash_, payload)) return std::nullopt;
  mix_hash(sealed);
  payload.resize(payload.size() - kTagSize);
  return payload;
}

}  // namespace listcast::crypto
