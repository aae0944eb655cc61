#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "monitor/cluster_access.h"

namespace listcast::monitor {

struct ListedCall {
  std::string name;
  std::string call_id;
  uint64_t version = 0;
  size_t member_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ListedCall, name, call_id, version, member_count)

struct CallPage {
  std::vector<ListedCall> calls;
  // The next page's `after_name`. Empty on the last page.
  std::string next_after;
  // Shards of which no majority answered, so that the page may lack calls or list ended ones.
  size_t incomplete_shard_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CallPage, calls, next_after, incomplete_shard_count)

// Returns up to `limit` calls that have members, in order of name, from after `after_name`. A page
// before the last can be shorter. `limit` is at least 1.
CallPage list_calls(const ClusterAccess& access, const std::string& after_name, size_t limit);

}  // namespace listcast::monitor
