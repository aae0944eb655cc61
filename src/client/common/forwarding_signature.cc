#include "client/common/forwarding_signature.h"

#include <sodium.h>

namespace listcast::client {
namespace {

Bytes encode_signed_content(const wire::MediaHeader& header, ByteView payload) {
  Bytes content(4 + sizeof(header.sequence) + payload.size());
  ByteWriter writer(content);
  writer.write(header.media_class);
  writer.write(header.track);
  writer.write(header.is_keyframe);
  writer.write(header.is_end_of_frame);
  writer.write(header.sequence);
  writer.write_bytes(payload);
  return content;
}

}  // namespace

ForwardingSigner::ForwardingSigner(const Key& seed) {
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Payload ForwardingSigner::sign_payload(const wire::MediaHeader& header, ByteView payload) const {
  const Bytes content = encode_signed_content(header, payload);
  std::array<uint8_t, crypto_sign_BYTES> signature{};
  crypto_sign_detached(signature.data(), nullptr, content.data(), content.size(),
                       secret_key_.data());
  return Payload(payload, signature);
}

std::optional<ByteView> verify_forwarded_payload(ByteView public_key,
                                                 const wire::MediaRecord& record) {
  if (public_key.size() != sizeof(Key) || record.payload.size() <= crypto_sign_BYTES) {
    return std::nullopt;
  }
  const ByteView payload = record.payload.first(record.payload.size() - crypto_sign_BYTES);
  const Bytes content = encode_signed_content(record.header, payload);
  const int result = crypto_sign_verify_detached(record.payload.last(crypto_sign_BYTES).data(),
                                                 content.data(), content.size(), public_key.data());
  return result == 0 ? std::optional(payload) : std::nullopt;
}

}  // namespace listcast::client
