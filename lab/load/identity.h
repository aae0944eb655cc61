// The identity under which a participant joins a call: "p" followed by its index.
#pragma once

#include <charconv>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace listcast::lab {

inline constexpr uint32_t kUnknownParticipant = std::numeric_limits<uint32_t>::max();

inline std::string format_identity(uint32_t participant) {
  return 'p' + std::to_string(participant);
}

// Returns kUnknownParticipant for any other text.
inline uint32_t parse_identity(std::string_view identity) {
  if (!identity.starts_with('p')) return kUnknownParticipant;
  uint32_t participant = kUnknownParticipant;
  const char* end = identity.data() + identity.size();
  return std::from_chars(identity.data() + 1, end, participant).ptr == end ? participant
                                                                           : kUnknownParticipant;
}

}  // namespace listcast::lab
