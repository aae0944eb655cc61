#pragma once

#include "gateway/signaling_dispatcher.h"
#include "http/server.h"

namespace listcast::gateway {

// The targets of these routes carry tokens with records, and offers.
inline constexpr std::string_view kLiveKitPathPrefix = "/rtc";

// Adds the routes to which LiveKit's SDKs connect. Both references outlive the server's threads.
void add_livekit_routes(http::Server& server, SignalingDispatcher& dispatcher,
                        const ConfigSource& get_config, const std::atomic<bool>& is_draining);

}  // namespace listcast::gateway
