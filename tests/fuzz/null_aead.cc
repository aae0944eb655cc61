// Replaces the cipher in the fuzz programs only, so that mutated datagrams reach the parsers and
// state machines behind authentication, as those of a member with a valid ticket would.
#include <algorithm>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {

Aead::Aead(ByteView /*key*/) {}
Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

void Aead::seal(uint64_t /*nonce*/, ByteView /*associated_data*/, MutableBytes message) const {
  std::ranges::fill(message.last(kTagSize), 0);
}

void Aead::seal_batch(uint64_t /*first_nonce*/, ByteView batch, size_t stride,
                      size_t /*header_size*/, MutableBytes output) const {
  std::memmove(output.data(), batch.data(), batch.size());
  for (size_t offset = 0; offset < batch.size(); offset += stride)
    seal(0, {}, output.subspan(offset, std::min(stride, batch.size() - offset)));
}

bool Aead::open(uint64_t /*nonce*/, ByteView /*associated_data*/, MutableBytes message) const {
  return message.size() >= kTagSize;
}

void Aead::prefetch_key() const {}

void Aead::add_to_working_set(WorkingSet& /*set*/) const {}

}  // namespace listcast::crypto
