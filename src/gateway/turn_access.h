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

// Returns nothing if the gateway has no TURN server. The membership was verified at `now`.
std::optional<TurnAccess> issue_turn_access(const GatewayConfig& config, uint64_t call_id,
                                            uint32_t member_id, WallTime now);

}  // namespace listcast::gateway
