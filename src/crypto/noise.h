#pragma once

#include <optional>

#include "crypto/aead.h"
#include "crypto/keys.h"

namespace listcast::crypto {

enum class NoisePattern : uint8_t {
  kNNpsk0,  // -> psk, e    <- e, ee
  kNK,      // -> e, es     <- e, ee
};

// What a handshake message adds to its payload: an ephemeral key and a tag.
inline constexpr size_t kNoiseMessageOverhead = sizeof(Key) + kTagSize;

struct TransportKeys {
  Key initiator_to_responder{};
  Key responder_to_initiator{};
};

// A two-message handshake of the Noise Protocol Framework, revision 34, with 25519_AESGCM_SHA256.
// A failed read leaves the object unusable, so a caller that may retry reads into a copy.
class NoiseHandshake {
 public:
  // `key` is the pre-shared key, or with kNK the responder's public key.
  static NoiseHandshake create_initiator(NoisePattern pattern, ByteView prologue, const Key& key);
  // `key` is the pre-shared key, or with kNK the responder's private key.
  static NoiseHandshake create_responder(NoisePattern pattern, ByteView prologue, const Key& key);

  // The write functions return nothing if the peer's public key has low order. The read functions
  // return the payload, or nothing if the message is not authentic.
  std::optional<Bytes> write_request(Random& random, ByteView payload);
  std::optional<Bytes> read_request(ByteView message);
  std::optional<Bytes> write_response(Random& random, ByteView payload);
  std::optional<Bytes> read_response(ByteView message);

  // Valid after the response.
  TransportKeys split_keys() const;

 private:
  NoiseHandshake(NoisePattern pattern, ByteView prologue, const Key& key, const Key& public_key);

  void mix_hash(ByteView data);
  void mix_key(ByteView input);
  void mix_pre_shared_key();
  void mix_ephemeral(const Key& public_key);
  bool mix_shared_secret(const Key& secret, const Key& public_key);
  Key generate_ephemeral(Random& random);
  bool read_ephemeral(ByteView message);
  Bytes seal_message(const Key& ephemeral_public_key, ByteView payload);
  std::optional<Bytes> open_message(ByteView message);

  NoisePattern pattern_;
  Key key_;
  Key hash_{};
  Key chaining_key_{};
  Key cipher_key_{};
  Key ephemeral_secret_{};
  Key remote_ephemeral_{};
};

}  // namespace listcast::crypto
