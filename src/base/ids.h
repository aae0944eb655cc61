#pragma once

#include <cstddef>
#include <cstdint>

namespace listcast {

// One instance of a call. A reused call name gets a new identifier.
enum class CallId : uint64_t {};
// One incarnation of a member. Never reused within a call instance.
enum class MemberId : uint32_t {};
// The `id` of a relay in the cluster file, 1 to kMaxRelayId.
enum class RelayId : uint16_t {};
// One sequence space of a sender.
enum class TrackId : uint8_t {};

inline constexpr RelayId kNoRelay{0};
inline constexpr uint16_t kMaxRelayId = 4095;
inline constexpr size_t kMaxVisibleMemberCount = 12;
inline constexpr size_t kMaxHiddenMemberCount = 4;
inline constexpr size_t kMaxCallSize = kMaxVisibleMemberCount + kMaxHiddenMemberCount;

// Returns the integer behind an identifier or enumerator.
template <typename Enum>
constexpr auto to_integer(Enum value) {
  return static_cast<__underlying_type(Enum)>(value);
}

}  // namespace listcast
