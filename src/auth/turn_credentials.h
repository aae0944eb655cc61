// Short-lived credentials for coturn's `use-auth-secret` (docs/turn.md).
#pragma once

#include <string>
#include <string_view>

#include "base/time.h"

namespace listcast::auth {

// A gateway renews them every 30 s, and a browser reconnects within a minute. An allocation
// outlasts its credentials.
inline constexpr Duration kTurnCredentialLifetime = 10min;

struct TurnCredentials {
  std::string username;
  std::string password;
};

std::string derive_turn_secret(std::string_view gateway_key);

// coturn limits the allocations of each `user`.
TurnCredentials issue_turn_credentials(std::string_view gateway_key, std::string_view user,
                                       WallTime now);

}  // namespace listcast::auth
