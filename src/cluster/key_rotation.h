#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"

// The three stages of a key rotation. Holders that are one stage apart still accept each other, so
// every holder must have loaded one stage before the next starts. Each function throws ConfigError
// if it is out of order, and keeps the public keys of `config` in step with `keys`.
namespace listcast::cluster {

// Appends a fresh key to each list in `list_names`: accepted, not yet used.
void add_new_keys(ClusterConfig& config, ClusterKeys& keys,
                  const std::vector<std::string>& list_names, Random& random);
// Starts to use the new keys. The old ones stay accepted.
void promote_new_keys(ClusterConfig& config, ClusterKeys& keys);
// Removes the old keys.
void retire_old_keys(ClusterConfig& config, ClusterKeys& keys);

}  // namespace listcast::cluster
