#pragma once

#include <optional>

#include "http/tls_options.h"
#include "node/node_options.h"

namespace listcast::gateway {

inline constexpr size_t kDefaultConnectionCountPerThread = 400;

struct GatewayOptions {
  node::NodeOptions node;
  std::optional<http::TlsOptions> tls;
  // Of the media threads. The default is the number of CPUs that the process may use.
  std::optional<size_t> thread_count;
  // Of active and standby connections together. The default depends on the threads.
  std::optional<size_t> max_connection_count;
  // Of the SDK clients whose UDP is blocked.
  size_t max_tunnel_count = 200;
  // Gives a token to anybody who asks, which is allowed only on loopback.
  bool issues_tokens = false;
  // Of servers that `listcast turn` runs.
  std::vector<std::string> turn_urls;
};

// Runs until SIGINT, or until a drain has ended. Throws cluster::ConfigError, or
// std::runtime_error if an address or a TLS file cannot be used.
void run_gateway(const GatewayOptions& options);

}  // namespace listcast::gateway
