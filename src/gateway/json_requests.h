// The messages from a browser in Listcast's own protocol (docs/signaling.md).
#pragma once

#include "gateway/signaling_requests.h"

namespace listcast::gateway {

// Throws SignalingError. Sets `type` first, if `text` has one.
Request parse_request(std::string_view text, std::string& type);
// The same for a connection that has proved no membership. Refuses, before it reads their content,
// the types that need one and a message of many values.
Request parse_unauthorized_request(std::string_view text, std::string& type);
// Whether `text` is a `join_confirmation` or a `leave` without a record. Takes constant time.
bool concerns_pending_join(std::string_view text);

}  // namespace listcast::gateway
