#pragma once

#include <optional>
#include <string>
#include <vector>

#include "auth/turn_credentials.h"

namespace listcast::gateway {

struct GatewayConfig;

// What a member needs to use the gateway's TURN servers (docs/turn.md).
struct TurnAccess {
  std::vector<std::string> urls;
  auth::TurnCredentials credentials;
};

// Returns nothing if the gateway has no TURN server. The caller has verified the membership,
// for which `user` is unique.
std::optional<TurnAccess> issue_turn_access(const GatewayConfig& config, std::string_view user,
                                            WallTime now);

}  // namespace listcast::gateway
