#include "directory/former_members.h"

#include <algorithm>

#include "membership/roster_codec.h"

namespace listcast::directory {

void FormerMembers::add_departed_members(const proto::CallValue& previous,
                                         const proto::CallValue& next) {
  const auto has_left = [&](uint32_t id) {
    return next.call_id() != previous.call_id() ||
           std::ranges::count(next.members(), id, &proto::MemberSecret::member_id) == 0;
  };
  if (std::ranges::none_of(previous.members(), has_left, &proto::MemberSecret::member_id)) return;
  std::optional<membership::Roster> roster = membership::decode_roster(previous.roster());
  if (!roster) return;
  for (membership::Member& member : roster->members) {
    if (!has_left(to_integer(member.id))) continue;
    const MemberKey key(roster->call_id, member.id);
    if (identities_.insert_or_assign(key, std::move(member.identity)).second) {
      insertion_order_.push_back(key);
      call_names_.try_emplace(roster->call_id, roster->call_name);
    }
    if (insertion_order_.size() > kCapacity) {
      const CallId call = insertion_order_.front().first;
      identities_.erase(insertion_order_.front());
      insertion_order_.pop_front();
      const auto remaining = identities_.lower_bound({call, MemberId{}});
      if (remaining == identities_.end() || remaining->first.first != call) call_names_.erase(call);
    }
  }
}

const std::string* FormerMembers::find_call_name(CallId call) const {
  const auto entry = call_names_.find(call);
  return entry == call_names_.end() ? nullptr : &entry->second;
}

std::map<MemberId, std::string> FormerMembers::list_identities(CallId call) const {
  std::map<MemberId, std::string> identities;
  for (auto entry = identities_.lower_bound({call, MemberId{}});
       entry != identities_.end() && entry->first.first == call; ++entry) {
    identities.emplace(entry->first.second, entry->second);
  }
  return identities;
}

}  // namespace listcast::directory
