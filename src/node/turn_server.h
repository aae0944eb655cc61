// Runs Debian's coturn so that it relays only to the cluster's gateways (docs/turn.md).
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "http/tls_options.h"

namespace listcast::node {

struct TurnOptions {
  std::filesystem::path program = "/usr/bin/turnserver";
  SocketAddress listen_address;
  std::optional<http::TlsOptions> tls;
  // For coturn's database, which holds the secrets.
  std::filesystem::path runtime_directory;
  // Both are called every few seconds, and throw std::runtime_error for an invalid file.
  std::function<cluster::ClusterConfig()> load_config;
  std::function<cluster::ClusterKeys()> load_keys;
};

bool is_turn_server_listening(const SocketAddress& address);

// Runs until SIGINT or SIGTERM. Throws std::runtime_error if coturn cannot start, or exits.
void run_turn_server(const TurnOptions& options);

}  // namespace listcast::node
