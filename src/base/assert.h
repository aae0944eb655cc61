#pragma once

namespace listcast {

// Writes `condition` and its source location to standard error, and aborts the process.
[[noreturn]] void fail_assertion(const char* condition, const char* file, int line);

}  // namespace listcast

// Checks an internal invariant in every build type. No network or file input may falsify it.
#define LISTCAST_ASSERT(condition) \
  ((condition) ? static_cast<void>(0) : ::listcast::fail_assertion(#condition, __FILE__, __LINE__))
