#pragma once

#include <string>
#include <string_view>

#include "cluster/address_allocator.h"
#include "cluster/cluster_config.h"

// Changes to a cluster file. Each throws ConfigError; validate or save the result afterwards.
namespace listcast::cluster {

// Returns the id that add_relay would give a relay. The caller adds that relay.
RelayId allocate_relay_id(ClusterConfig& config);

// A relay gets a name that no removed relay had, and such an id until the ids wrap.
RelayNode& add_relay(ClusterConfig& config, const std::string& site,
                     const AddressAllocator& allocate_address);
// The other nodes get the lowest unused name index.
DirectoryNode& add_directory(ClusterConfig& config, const std::string& site,
                             const AddressAllocator& allocate_address);
// An `http_port` of 0 leaves that port to the allocator.
GatewayNode& add_gateway(ClusterConfig& config, const std::string& site,
                         const AddressAllocator& allocate_address, uint16_t http_port = 0);
MonitorNode& add_monitor(ClusterConfig& config, const AddressAllocator& allocate_address);

// Gives `node` new addresses. Its id, and thus its shards, stay the same.
void move_directory(DirectoryNode& node, const AddressAllocator& allocate_address);

// Raises `revision` to at least the relay's id.
void remove_relay(ClusterConfig& config, std::string_view name);
// Both start a new directory generation. They throw ConfigError if a shard could lose saved
// changes.
void remove_directory(ClusterConfig& config, const std::string& name);
void set_replica_count(ClusterConfig& config, uint32_t replica_count);
// Removes the site, its relays and its gateways. Refuses a site that has a directory node.
void remove_site(ClusterConfig& config, std::string_view name);

}  // namespace listcast::cluster
