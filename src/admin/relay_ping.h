// Shows that a relay runs although its admin port does not answer.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/admin_client.h"
#include "base/socket_address.h"

namespace listcast::admin {

// Returns whether a relay answers at its UDP `address` within half a second.
bool ping_relay(const SocketAddress& address);

// The same from the relay of `witness`. Also returns false if that does not answer.
bool request_ping(const AdminClient& witness, const SocketAddress& address);

inline constexpr const char* kPingPath = "/v1/ping";
HttpResponse answer_ping_request(const HttpRequest& request);

}  // namespace listcast::admin
