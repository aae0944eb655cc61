#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "auth/token.h"
#include "cli/command.h"

namespace listcast::cli {

// Throws a CommandError unless `value` can be a call name or an identity.
inline void check_name(std::string_view argument, const std::string& value) {
  if (auth::is_valid_name(value)) return;
  throw CommandError(
      ExitCode::kInvalidInput,
      fmt::format("{}: expected 1 to {} bytes of UTF-8 without control characters, found {:?}",
                  argument, auth::kMaxNameSize, value));
}

}  // namespace listcast::cli
