// Seals a client's state, so that a browser can carry it to another gateway but not read or alter
// it.
#pragma once

#include <optional>

#include "base/random.h"
#include "cluster/cluster_keys.h"

namespace listcast::gateway {

inline constexpr Duration kRecordLifetime = 1h;

// The key derives from the first admin token, so it rotates with that. `keys` has one.
std::string seal_record(const cluster::ClusterKeys& keys, WallTime now, std::string_view state,
                        Random& random);
// Returns nothing if `record` is damaged, has expired, or was sealed with none of `keys`.
std::optional<std::string> open_record(const cluster::ClusterKeys& keys, WallTime now,
                                       const std::string& record);

}  // namespace listcast::gateway
