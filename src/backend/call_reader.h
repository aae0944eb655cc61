// Reads many calls of any shards. Each read is linearizable. A list needs a Paxos round only for
// the calls on whose version no majority agrees, and for ends whose commit a replica lacks.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "backend/call_request.h"

namespace listcast::backend {

inline constexpr size_t kMaxPageSize = 50'000;

struct PageRange {
  std::string after_name;
  size_t limit = 0;
};

// Reads the parameters `after` and `limit`. Throws http::HttpError 400.
PageRange read_page_range(const http::HttpRequest& request, size_t max_limit);

struct CallPage {
  // The active calls, in order of name.
  std::vector<membership::Roster> calls;
  // Where the next page starts. Absent on the last one.
  std::optional<std::string> next_after;
  // Set if calls may be missing, because a shard had no majority.
  std::optional<http::HttpError> error;
};

using NameFilter = std::function<bool(std::string_view name)>;

// Lists up to `limit` (at most kMaxPageSize) of the calls with names above `after_name`. With a
// `filter`, it lists all those names, and reads only the calls that match.
CallPage list_calls(const DirectoryAdmin& directory, const std::string& after_name, size_t limit,
                    const NameFilter& filter = nullptr);

// Returns the roster of each name, or nothing if no replica could read it. One that is not active
// means that there is no such call.
std::vector<std::optional<membership::Roster>> read_calls(const DirectoryAdmin& directory,
                                                          std::span<const std::string> names);

}  // namespace listcast::backend
