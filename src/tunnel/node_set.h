#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/cluster_config.h"
#include "link/types.h"

namespace listcast::tunnel {

// The client ports of a cluster's relays and directory nodes: all that a tunnel reaches.
class NodeSet {
 public:
  explicit NodeSet(const cluster::ClusterConfig& config) {
    for (const auto& relay : config.relays)
      channels_[relay.client_address.advertised] = link::Channel::kMedia;
    for (const auto& node : config.directories)
      channels_[node.client_address.advertised] = link::Channel::kDirectory;
  }

  // Returns the channel that the node at `address` serves, or nothing if there is no such node.
  std::optional<link::Channel> find_channel(const SocketAddress& address) const {
    const auto entry = channels_.find(address);
    return entry != channels_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  absl::flat_hash_map<SocketAddress, link::Channel> channels_;
};

}  // namespace listcast::tunnel
