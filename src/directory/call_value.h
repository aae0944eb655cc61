#pragma once

#include <memory>
#include <string_view>

#include "base/time.h"
#include "directory/replication.pb.h"

namespace listcast::directory {

// Values are immutable, so registers, rounds and commits share them.
using ValuePointer = std::shared_ptr<const proto::CallValue>;

// Returns null if `bytes` is empty or malformed.
ValuePointer parse_value(std::string_view bytes);

// See membership::Roster::is_active.
inline bool is_active(const proto::CallValue& value) {
  return value.members_size() > 0 || value.scheduled_end_ms() != 0;
}

// `value` has a scheduled end, and its latest change was at least `age` ago. A step of the wall
// clock can only delay that end.
inline Duration get_time_until_end(const proto::CallValue& value, Duration age, WallTime now) {
  return std::max<Duration>(WallTime(1ms * value.scheduled_end_ms()) - now,
                            1ms * static_cast<int64_t>(value.remaining_timeout_ms()) - age);
}

}  // namespace listcast::directory
