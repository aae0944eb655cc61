#pragma once

#include <memory>
#include <string_view>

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

}  // namespace listcast::directory
