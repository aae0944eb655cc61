#include "gateway/turn_access.h"

#include "gateway/gateway_config.h"

namespace listcast::gateway {

std::optional<TurnAccess> issue_turn_access(const GatewayConfig& config, std::string_view user,
                                            WallTime now) {
  if (config.turn_urls.empty()) return std::nullopt;
  return TurnAccess{config.turn_urls,
                    auth::issue_turn_credentials(config.keys.gateway.front(), user, now)};
}

}  // namespace listcast::gateway
