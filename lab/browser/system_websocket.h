#pragma once

#include "http/async_client.h"
#include "lab/browser/network.h"

namespace listcast::browser {

// Opens a real connection to a gateway's signaling route. `notify_owner` runs on the thread of
// `client` after each new event.
std::unique_ptr<WebSocket> open_system_websocket(
    http::AsyncClient& client, const std::string& gateway_url,
    std::function<void()> notify_owner = [] {});

}  // namespace listcast::browser
