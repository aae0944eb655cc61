// The HTTP request with which a LiveKit client opens its WebSocket.
#pragma once

#include <map>
#include <stdexcept>
#include <string>

#include "livekit/reconnection.pb.h"
#include "livekit/signal.pb.h"

namespace listcast::livekit {

// Of a decompressed JoinRequest.
inline constexpr size_t kMaxJoinRequestBytes = 128 * 1024;

// The backend's JWT, and what gateways have appended to it.
struct AccessToken {
  std::string jwt;
  // A resumption record, or empty.
  std::string record;
  state::ReconnectionState state;
};

// Returns false if `bytes` is malformed, or takes far more memory when parsed, as a long list of
// empty messages does.
bool parse_bounded_message(std::string_view bytes, google::protobuf::Message& message);

// Returns the token for a new join of a client that has lost its membership.
AccessToken remove_record(const AccessToken& token);
// The result still reads as the JWT, with a longer signature.
std::string format_access_token(const AccessToken& token);
// Throws std::invalid_argument. It neither parses the JWT nor opens the record.
AccessToken parse_access_token(const std::string& text);
// Reads the query parameter `join_request`. Throws std::invalid_argument.
proto::JoinRequest parse_join_request(std::string text);
// Reads the parameters of a client with two peer connections. Throws std::invalid_argument.
proto::JoinRequest parse_join_query(const std::map<std::string, std::string>& query);

}  // namespace listcast::livekit
