// The chunks in which recovery and catch-up copy a shard's registers between replicas.
#pragma once

#include "directory/register_store.h"

namespace listcast::directory {

// Identifies the value that the register of `call_name` has accepted.
uint64_t compute_fingerprint(const std::string& call_name, const Register& entry);

// Returns the donor's answer to `request`. `counter` is the donor's ballot counter.
proto::CopyChunk build_copy_chunk(const Shard& shard, const proto::CopyRequest& request,
                                  uint64_t counter);

// Adopts the chunk's purge floor, and its values where they are later than the shard's.
void adopt_copy_chunk(RegisterStore& store, Shard& shard, const proto::CopyChunk& chunk);
// Merges `chunk` into `content`, which shares the values that `shard` has too.
void merge_copy_chunk(ShardContent& content, Shard& shard, const proto::CopyChunk& chunk);

}  // namespace listcast::directory
