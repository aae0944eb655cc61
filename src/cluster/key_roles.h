#pragma once

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

// A holder of a keys file. Each needs only some of the lists.
enum class KeyRole { kRelay, kDirectory, kMonitor, kBackend, kGateway };

// Throws ConfigError if a list that `role` needs is empty.
void require_keys(const ClusterKeys& keys, KeyRole role);
// Returns the lists that `role` needs.
ClusterKeys select_keys(const ClusterKeys& keys, KeyRole role);

// Starts every generated admin token, and its gateway key. Release 0.5.0 sends a token without it
// in clear text to any server that accepts no signatures.
inline constexpr std::string_view kSignOnlyTokenPrefix = "lcs_";

// Gateways face the internet, so they hold a one-way function of the admin token. It seals
// resumption records, and is the bearer token of the gateways' API and of no other node's.
std::string derive_gateway_key(std::string_view admin_token);
// Returns the keys that derive from `keys.admin`, or without those `keys.gateway`.
std::vector<std::string> list_gateway_keys(const ClusterKeys& keys);

// Opens the directory nodes' API to a peer whose admin token they have retired. A holder of
// `directory_link_key` can already read and change every call.
std::string derive_peer_token(const SecretKey& directory_link_key);
std::vector<std::string> list_peer_tokens(const ClusterKeys& keys);
// Returns the admin tokens and the peer tokens.
std::vector<std::string> list_directory_tokens(const ClusterKeys& keys);

DirectoryPublicKey derive_public_key(const DirectoryKey& key);
// Throws ConfigError if directory nodes with `keys` could not serve clients with `config`.
void check_directory_keys(const ClusterConfig& config, const ClusterKeys& keys);

}  // namespace listcast::cluster
