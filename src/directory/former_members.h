#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/ids.h"
#include "directory/call_value.h"

namespace listcast::directory {

// The identities of the members that have most recently left this node's calls, for the monitors'
// histories. They are in memory only, because a call's value has no room for them.
class FormerMembers {
 public:
  static constexpr size_t kCapacity = 16'384;

  // Adds the members of `previous` that `next`, which replaces it, does not have.
  void add_departed_members(const proto::CallValue& previous, const proto::CallValue& next);
  std::map<MemberId, std::string> list_identities(CallId call) const;
  // Returns null unless `call` has a former member.
  const std::string* find_call_name(CallId call) const;

 private:
  using MemberKey = std::pair<CallId, MemberId>;

  std::map<MemberKey, std::string> identities_;
  std::map<CallId, std::string> call_names_;
  std::deque<MemberKey> insertion_order_;
};

}  // namespace listcast::directory
