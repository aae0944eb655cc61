#pragma once

#include "gateway/signaling_dispatcher.h"
#include "http/server.h"

namespace listcast::gateway {

// Adds the routes of WHIP (docs/whip.md). `dispatcher` outlives the server's threads.
void add_whip_routes(http::Server& server, SignalingDispatcher& dispatcher,
                     ConfigSource get_config);

}  // namespace listcast::gateway
