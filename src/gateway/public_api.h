#pragma once

#include "gateway/gateway_config.h"
#include "http/server.h"

namespace listcast::gateway {

// Thread-safe.
using ConfigSource = std::function<std::shared_ptr<const GatewayConfig>()>;

// Adds the meeting page, /v1/gateways, /twirp and, with `issues_tokens`, /v1/tokens. /twirp
// blocks the server's threads, so the routes that browsers need run on its event loop.
void add_public_routes(http::Server& server, const ConfigSource& get_config, bool issues_tokens);

}  // namespace listcast::gateway
