// What a LiveKit token's `roomConfig` sets for a call that its join starts.
#pragma once

#include <cstdint>
#include <string_view>

namespace listcast::auth {

// Returns `maxParticipants`, or 0 for no limit. parse_token must accept `token`.
uint32_t read_max_member_count(std::string_view token);

}  // namespace listcast::auth
