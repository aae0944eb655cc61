#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "cluster/address_allocator.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"

namespace listcast::cluster {

struct SiteSpec {
  std::string name;
  std::string region;
  uint32_t relay_count = 2;
  uint32_t directory_count = 0;
  uint32_t gateway_count = 0;
};

struct ClusterSpec {
  std::string name = "listcast";
  std::vector<SiteSpec> sites;
  uint32_t monitor_count = 0;
  RelayConfig relay;
  // `replica_count` is lowered to the largest of 1, 3 and 5 that the directory nodes allow.
  DirectoryConfig directory;
};

struct GeneratedCluster {
  ClusterConfig config;
  ClusterKeys keys;
};

// Names relays "<site>-relay-<n>" and directory nodes "<site>-directory-<n>", with n from 0 in each
// site, and monitors "monitor-<n>". Ids count from 1 in site order. Throws ConfigError.
GeneratedCluster generate_cluster(const ClusterSpec& spec, const AddressAllocator& allocate_address,
                                  Random& random);

// Adds fresh keys to a `config` that has all its nodes, and validates it. Throws ConfigError.
GeneratedCluster complete_cluster(ClusterConfig config, Random& random);

uint32_t find_max_replica_count(size_t directory_count);

// Returns one fresh key in every list.
ClusterKeys generate_keys(Random& random);

}  // namespace listcast::cluster
