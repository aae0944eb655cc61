#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/random.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"

namespace listcast::cluster {

enum class NodeKind { kRelay, kDirectory, kMonitor };
enum class PortKind { kClient, kPeer, kAdmin };

struct SiteSpec {
  std::string name;
  std::string region;
  uint32_t relay_count = 2;
  uint32_t directory_count = 0;
};

struct ClusterSpec {
  std::string name = "listcast";
  std::vector<SiteSpec> sites;
  uint32_t monitor_count = 0;
  RelayConfig relay;
  // `replica_count` is lowered to the largest of 1, 3 and 5 that the directory nodes allow.
  DirectoryConfig directory;
};

// One address that the generated cluster needs.
struct AddressRequest {
  NodeKind node_kind{};
  std::string node_name;
  // Empty for a monitor.
  std::string site;
  // Counts the nodes of all kinds, from 0.
  size_t node_index = 0;
  PortKind port_kind{};
  // The number of consecutive ports: the worker count for a relay's UDP addresses, otherwise 1.
  uint32_t port_count = 1;
};

using AddressAllocator = std::function<NodeAddress(const AddressRequest&)>;

// Gives node n the host `first_host` + n and the ports `first_port` (client), + 100 (peer) and
// + 200 (admin). Suits simulated networks and 127.0.0.0/8.
AddressAllocator make_host_per_node_allocator(uint32_t first_host, uint16_t first_port = 7000);
// Gives every node `host`, with ports that the kernel reports as free.
AddressAllocator make_free_port_allocator(const SocketAddress& host);

struct GeneratedCluster {
  ClusterConfig config;
  ClusterKeys keys;
};

// Names relays "<site>-relay-<n>" and directory nodes "<site>-directory-<n>", with n from 0 in each
// site, and monitors "monitor-<n>". Ids count from 1 in site order. Throws ConfigError.
GeneratedCluster generate_cluster(const ClusterSpec& spec, const AddressAllocator& allocate_address,
                                  Random& random);

// Returns one fresh key in every list.
ClusterKeys generate_keys(Random& random);

}  // namespace listcast::cluster
