// Internal to src/http.
#pragma once

#include "http/connection.h"
#include "http/url.h"
#include "http/websocket.h"

namespace listcast::http {

// Of the opening and of the closing. A peer that has stalled keeps its socket no longer.
inline constexpr std::chrono::milliseconds kMaxWebSocketHandshakeTimeout{10'000};

// Answers the upgrade `request`, and serves the connection until it is closed or has been silent
// for `idle_timeout` despite a ping. It then releases `stream`.
void start_websocket_session(const std::shared_ptr<Connection>& connection, HttpRequest request,
                             WebSocketHandler handler, std::chrono::milliseconds idle_timeout);

// The same for the client end. `handle_error` runs instead of `handler` if the upgrade fails.
void request_websocket_session(std::shared_ptr<Stream> stream, const Url& url,
                               WebSocketHandler handler,
                               std::function<void(const std::string&)> handle_error,
                               std::chrono::milliseconds idle_timeout);

}  // namespace listcast::http
