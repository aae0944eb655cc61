#pragma once

#include <optional>

#include "http/tls_options.h"
#include "node/node_options.h"

namespace listcast::gateway {

struct GatewayOptions {
  node::NodeOptions node;
  std::optional<http::TlsOptions> tls;
  // Of active and standby connections together.
  size_t max_connection_count = 400;
  // Of the SDK clients whose UDP is blocked.
  size_t max_tunnel_count = 200;
  // Gives a token to anybody who asks, which is allowed only on loopback.
  bool issues_tokens = false;
};

// Runs until SIGINT, or until a drain has ended. Throws cluster::ConfigError, or
// std::runtime_error if an address or a TLS file cannot be used.
void run_gateway(const GatewayOptions& options);

}  // namespace listcast::gateway
