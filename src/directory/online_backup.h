// Reads a running shard without a round for each register.
#pragma once

#include <functional>

#include "directory/shard.h"

namespace listcast::directory {

// A majority of one shard's recovered replicas. Both functions throw if a replica fails.
struct MajorityReader {
  // Returns each replica's registers, read in order of name. With `includes_values`, the first
  // replica's have their values.
  std::function<std::vector<ShardContent>(bool includes_values)> list_registers;
  // Returns the committed value of each name, by a read round.
  std::function<ShardContent(const std::vector<std::string>& names)> read_registers;
};

// Returns, for each register, a saved value that is at least as new as every change that was saved
// before the call.
ShardContent read_running_shard(const MajorityReader& reader);

}  // namespace listcast::directory
