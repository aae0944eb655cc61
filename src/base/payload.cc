#include "base/payload.h"

#include <new>

namespace listcast {
namespace {

// Blocks are pooled in multiples of kSizeStep up to kSizeStep * kSizeClassCount bytes.
constexpr size_t kSizeStep = 256;
constexpr size_t kSizeClassCount = 10;
// Bounds the memory that a burst leaves in the pool.
constexpr size_t kMaxPooledBlockCount = 1024;

// Trivially destructible, so it stays usable while other thread-local objects are destroyed.
struct FreeList {
  void* head;
  size_t count;

  void* pop() {
    void* block = head;
    head = *static_cast<void**>(block);
    --count;
    return block;
  }
};

thread_local constinit std::array<FreeList, kSizeClassCount> free_lists{};
thread_local constinit size_t pool_limit = kMaxPooledBlockCount;

// Frees the pool when its thread exits.
struct PoolCleanup {
  ~PoolCleanup() {
    pool_limit = 0;
    for (FreeList& list : free_lists) {
      while (list.count > 0) ::operator delete(list.pop());
    }
  }
};

}  // namespace

Payload::Payload(ByteView first, ByteView second)
    : Payload(allocate(first.size() + second.size())) {
  ByteWriter writer(get_mutable_bytes());
  writer.write_bytes(first);
  writer.write_bytes(second);
}

Payload Payload::allocate(size_t size) {
  const size_t size_class = (sizeof(Block) + size - 1) / kSizeStep;
  void* memory = size_class < kSizeClassCount && free_lists[size_class].count > 0
                     ? free_lists[size_class].pop()
                     : ::operator new((size_class + 1) * kSizeStep);
  // A block that was kept for repair has left the cache by the time it is reused.
  if (size_class < kSizeClassCount)
    prefetch_memory(free_lists[size_class].head, free_lists[size_class].count > 0 ? size : 0);
  Payload payload;
  payload.block_ = new (memory) Block{1, static_cast<uint32_t>(size)};
  return payload;
}

void Payload::release_block(Block* block) {
  const size_t size_class = (sizeof(Block) + block->size - 1) / kSizeStep;
  if (size_class >= kSizeClassCount || free_lists[size_class].count >= pool_limit) {
    ::operator delete(block);
    return;
  }
  FreeList& list = free_lists[size_class];
  if (list.count == 0) thread_local const PoolCleanup cleanup;
  list.head = new (block) void*(list.head);
  ++list.count;
}

}  // namespace listcast
