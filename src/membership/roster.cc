#include "membership/roster.h"

#include <algorithm>

namespace listcast::membership {

bool SourceFilter::accepts_sender(std::string_view identity) const {
  const bool is_listed = std::ranges::find(identities, identity) != identities.end();
  return is_listed == (mode == Mode::kInclude);
}

void SourceFilter::set_sender_accepted(std::string_view identity, bool is_accepted) {
  std::erase(identities, identity);
  if (is_accepted == (mode == Mode::kInclude)) identities.emplace_back(identity);
}

bool SourceFilter::is_valid() const {
  size_t total_size = 0;
  for (const std::string& identity : identities) total_size += identity.size();
  return identities.size() <= kMaxIdentityCount && total_size <= kMaxTotalSize &&
         std::ranges::all_of(identities, auth::is_valid_name);
}

bool can_subscribe(const Member& receiver, const Member& sender) {
  return receiver.id != sender.id && sender.grants.can_publish && !sender.grants.is_hidden &&
         receiver.grants.can_subscribe;
}

bool is_subscribed(const Member& receiver, const Member& sender) {
  return can_subscribe(receiver, sender) && receiver.filter.accepts_sender(sender.identity);
}

const char* to_string(RemovalReason reason) {
  constexpr std::array kNames = {"left", "kicked", "call_ended", "replaced", "expired", "unknown"};
  return kNames.at(to_integer(reason));
}

bool Roster::has_slot_for(const Member& member) const {
  const bool is_hidden = member.grants.is_hidden;
  const Member* previous = find_identity(member.identity);
  if (previous != nullptr && previous->grants.is_hidden == is_hidden) return true;
  const size_t count = std::ranges::count(
      members, is_hidden, [](const Member& other) { return other.grants.is_hidden; });
  if (is_hidden) return count < kMaxHiddenMemberCount;
  return count < kMaxVisibleMemberCount &&
         (settings.max_member_count == 0 || count < settings.max_member_count);
}

Member* Roster::find_member(MemberId id) {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

const Member* Roster::find_member(MemberId id) const {
  const auto member = std::ranges::find(members, id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

const Member* Roster::find_identity(std::string_view identity) const {
  const auto member = std::ranges::find(members, identity, &Member::identity);
  return member == members.end() ? nullptr : &*member;
}

}  // namespace listcast::membership
