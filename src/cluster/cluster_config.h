#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast::cluster {

// Where others reach a port, and where its node binds it if that differs (NAT, proxy).
struct NodeAddress {
  SocketAddress advertised;
  std::optional<SocketAddress> listen;

  SocketAddress get_listen_address() const { return listen.value_or(advertised); }
  // Returns the IP address of the machine: the one that it binds, unless that is a wildcard.
  std::string get_machine_host() const {
    return (listen && !listen->is_wildcard() ? *listen : advertised).get_host();
  }
  friend bool operator==(const NodeAddress&, const NodeAddress&) = default;
};

struct RelayNode {
  std::string name;
  RelayId id{};
  std::string site;
  // The relay's share of its site's calls, relative to the other relays of the site.
  uint32_t weight = 1;
  NodeAddress client_address;
  NodeAddress peer_address;
  NodeAddress admin_address;
  // Relays and gateways with the same machine fail together. Empty for the node's host.
  std::string machine;

  std::string get_machine() const {
    return machine.empty() ? client_address.get_machine_host() : machine;
  }
  bool operator==(const RelayNode&) const = default;
};

struct DirectoryNode {
  std::string name;
  uint16_t id = 0;
  std::string site;
  NodeAddress client_address;
  NodeAddress peer_address;
  NodeAddress admin_address;

  bool operator==(const DirectoryNode&) const = default;
};

struct GatewayNode {
  std::string name;
  std::string site;
  // For WebRTC, on UDP and on TCP.
  NodeAddress media_address;
  // For signaling and the meeting page.
  NodeAddress http_address;
  NodeAddress admin_address;
  // Where browsers reach `http_address`, such as "https://host:443". Empty for "http://<address>".
  std::string url;
  // As for a relay.
  std::string machine;

  std::string get_machine() const {
    return machine.empty() ? media_address.get_machine_host() : machine;
  }
  std::string get_url() const {
    return url.empty() ? "http://" + http_address.advertised.to_string() : url;
  }
  bool operator==(const GatewayNode&) const = default;
};

struct MonitorNode {
  std::string name;
  NodeAddress admin_address;

  bool operator==(const MonitorNode&) const = default;
};

struct Site {
  std::string name;
  std::string region;

  bool operator==(const Site&) const = default;
};

inline constexpr uint32_t kMaxThreadCount = 64;

// Settings that all relays share.
struct RelayConfig {
  // A relay starts no more forwarding threads than this, nor than it has processors.
  uint32_t max_thread_count = kMaxThreadCount;
  // The longest time that relays, all together, hold a packet in order to batch it.
  Duration max_hold_time = 8ms;
  // How long a draining relay waits for its clients to move.
  Duration drain_timeout = 10s;
  bool telemetry = true;
  // Has no effect. Files of 0.2.0 state it, and keep it when they are rewritten. 0 if absent.
  uint32_t worker_count = 0;

  bool operator==(const RelayConfig&) const = default;
};

inline constexpr Duration kDefaultMaxTokenLifetime = 24h;
inline constexpr Duration kMaxTokenLifetimeLimit = 366 * 24h;

struct DirectoryConfig {
  uint32_t shard_count = 64;
  // Replicas per shard: 1, 3 or 5.
  uint32_t replica_count = 3;
  // Counts the removals of directory nodes and the changes of replica_count, so that no placement
  // equals an earlier one.
  uint32_t generation = 0;
  // The latest of those: either the count before it, or the node.
  uint32_t previous_replica_count = 0;
  std::string removed_node;
  std::string removed_node_site;
  // Longer tokens are refused, so that a revocation of this duration outlasts every earlier token.
  Duration max_token_lifetime = kDefaultMaxTokenLifetime;

  bool operator==(const DirectoryConfig&) const = default;
};

// The public halves of one DirectoryKey.
struct DirectoryPublicKey {
  uint8_t id = 0;
  Key exchange_key{};  // X25519, for the client handshake
  Key signing_key{};   // Ed25519, for rosters

  bool operator==(const DirectoryPublicKey&) const = default;
};

// The cluster file. It holds no secret, and clients read it too.
struct ClusterConfig {
  std::string name;
  std::vector<Site> sites;
  std::vector<RelayNode> relays;
  std::vector<DirectoryNode> directories;
  std::vector<MonitorNode> monitors;
  RelayConfig relay;
  DirectoryConfig directory;
  // Clients connect with the first key and accept rosters signed by any.
  std::vector<DirectoryPublicKey> directory_keys;
  std::vector<GatewayNode> gateways;
  // Raised by each edit. It orders the node lists that clients discover.
  uint32_t revision = 0;

  bool operator==(const ClusterConfig&) const = default;
};

}  // namespace listcast::cluster
