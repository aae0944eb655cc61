// Video that another member forwards is signed, so that the forwarder can drop but not forge it.
#pragma once

#include <optional>

#include "base/payload.h"
#include "wire/records.h"

namespace listcast::client {

class ForwardingSigner {
 public:
  explicit ForwardingSigner(const Key& seed);

  const Key& get_public_key() const { return public_key_; }
  // Returns `payload`, followed by a signature of it and of the end-to-end fields of `header`.
  Payload sign_payload(const wire::MediaHeader& header, ByteView payload) const;

 private:
  Key public_key_{};
  std::array<uint8_t, 64> secret_key_{};
};

// Returns the payload of `record` without its signature, or nothing if that is invalid.
std::optional<ByteView> verify_forwarded_payload(ByteView public_key,
                                                 const wire::MediaRecord& record);

}  // namespace listcast::client
