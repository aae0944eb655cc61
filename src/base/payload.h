#pragma once

#include <utility>

#include "base/bytes.h"

namespace listcast {

// An immutable, reference-counted byte buffer, so that one copy of a packet waits in several
// sessions' queues. Buffers are recycled through a per-thread pool. All handles to one buffer are
// used by one thread at a time.
class Payload {
 public:
  Payload() = default;
  // Holds `first` followed by `second`.
  explicit Payload(ByteView first, ByteView second = {});

  // Holds `size` uninitialized bytes, to be filled through get_mutable_bytes before it is shared.
  static Payload allocate(size_t size);

  Payload(const Payload& other) : block_(other.block_) {
    if (block_ != nullptr) ++block_->reference_count;
  }
  Payload(Payload&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  Payload& operator=(Payload other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~Payload() {
    if (block_ != nullptr && --block_->reference_count == 0) release_block(block_);
  }

  explicit operator bool() const { return block_ != nullptr; }

  ByteView get_bytes() const {
    if (block_ == nullptr) return {};
    return {reinterpret_cast<const uint8_t*>(block_ + 1), block_->size};
  }

  // Starts loading the buffer, which holds `size` bytes, into the cache.
  void prefetch_bytes(size_t size) const {
    if (block_ != nullptr) prefetch_memory(block_, sizeof(Block) + size);
  }

  MutableBytes get_mutable_bytes() {
    return {reinterpret_cast<uint8_t*>(block_ + 1), block_->size};
  }

 private:
  // The bytes follow the block in memory.
  struct Block {
    uint32_t reference_count;
    uint32_t size;
  };

  static void release_block(Block* block);

  Block* block_ = nullptr;
};

}  // namespace listcast
