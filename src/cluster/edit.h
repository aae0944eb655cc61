#pragma once

#include <string>
#include <string_view>

#include "cluster/address_allocator.h"
#include "cluster/cluster_config.h"

// Changes to a cluster file. Each throws ConfigError; validate or save the result afterwards.
namespace listcast::cluster {

// Each gives the node the lowest unused name index and an id above those in use.
RelayNode& add_relay(ClusterConfig& config, const std::string& site,
                     const AddressAllocator& allocate_address);
DirectoryNode& add_directory(ClusterConfig& config, const std::string& site,
                             const AddressAllocator& allocate_address);
// An `http_port` of 0 leaves that port to the allocator.
GatewayNode& add_gateway(ClusterConfig& config, const std::string& site,
                         const AddressAllocator& allocate_address, uint16_t http_port = 0);
MonitorNode& add_monitor(ClusterConfig& config, const AddressAllocator& allocate_address);

// Gives `node` new addresses. Its id, and thus its shards, stay the same.
void move_directory(DirectoryNode& node, const AddressAllocator& allocate_address);

void remove_relay(ClusterConfig& config, std::string_view name);
// Removes the site, its relays and its gateways. Refuses a site that has a directory node.
// Both start a new directory generation. They throw ConfigError if a shard could lose saved
// changes.
void remove_directory(ClusterConfig& config, const std::string& name);
void set_replica_count(ClusterConfig& config, uint32_t replica_count);
void remove_site(ClusterConfig& config, std::string_view name);

}  // namespace listcast::cluster
