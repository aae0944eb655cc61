#include "crypto/aead.h"

#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {
namespace {

void encode_nonce(uint64_t nonce, AeadBackend::Nonce& bytes) {
  const uint64_t big_endian = __builtin_bswap64(nonce);
  std::memset(bytes.data(), 0, 4);
  std::memcpy(&bytes[4], &big_endian, sizeof(big_endian));
}

}  // namespace

Aead::Aead(ByteView key) {
  if (key.size() != 16 && key.size() != 32) {
    throw std::invalid_argument("key has " + std::to_string(key.size()) +
                                " bytes, expected 16 or 32");
  }
  backend_ = create_fastest_backend(key);
}

Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

// A virtual call would wait for the first cache miss.
void Aead::prefetch_key() const {
  prefetch_memory(backend_.get(), kIpsecMbBackendSize);
}

void Aead::add_to_working_set(WorkingSet& set) const {
  set.add_memory(backend_.get(), kIpsecMbBackendSize);
}

void Aead::seal(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  AeadBackend::Nonce bytes;
  encode_nonce(nonce, bytes);
  backend_->seal(bytes, associated_data, message);
}

// The cipher's wide load of a nonce that was just stored would wait for all earlier stores, which
// include the previous message's output.
void Aead::seal_batch(uint64_t first_nonce, ByteView batch, size_t stride, size_t header_size,
                      MutableBytes output) const {
  std::array<AeadBackend::Nonce, 16> nonces;
  for (size_t offset = 0, index = 0; offset < batch.size(); offset += stride, ++index) {
    if (index % nonces.size() == 0) {
      for (AeadBackend::Nonce& nonce : nonces) encode_nonce(first_nonce++, nonce);
    }
    const ByteView message = batch.subspan(offset, std::min(stride, batch.size() - offset));
    const MutableBytes sealed = output.subspan(offset, message.size());
    std::memmove(sealed.data(), message.data(), header_size);
    backend_->seal_copy(nonces[index % nonces.size()], message.first(header_size),
                        &message[header_size], sealed.subspan(header_size));
  }
}

bool Aead::open(uint64_t nonce, ByteView associated_data, MutableBytes message) const {
  AeadBackend::Nonce bytes;
  encode_nonce(nonce, bytes);
  return message.size() >= kTagSize && backend_->open(bytes, associated_data, message);
}

}  // namespace listcast::crypto
