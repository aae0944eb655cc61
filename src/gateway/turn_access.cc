#include "gateway/turn_access.h"

#include <fmt/format.h>

#include "gateway/gateway_config.h"

namespace listcast::gateway {

std::optional<TurnAccess> issue_turn_access(const GatewayConfig& config, uint64_t call_id,
                                            uint32_t member_id, WallTime now) {
  if (config.turn_urls.empty()) return std::nullopt;
  const std::string user = fmt::format("{:016x}-{}", call_id, member_id);
  return TurnAccess{config.turn_urls,
                    auth::issue_turn_credentials(config.keys.gateway.front(), user, now)};
}

}  // namespace listcast::gateway
