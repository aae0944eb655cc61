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
// Adds the chunk to a donor's staged `content`. `find_value` returns a call's value of a ballot if
// that is in memory already, or null.
void stage_copy_chunk(ShardContent& content, const proto::CopyChunk& chunk,
                      const std::function<ValuePointer(const std::string&, Ballot)>& find_value);

}  // namespace listcast::directory
