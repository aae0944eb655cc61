#include "directory/moderation.h"

#include <algorithm>

#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// Beyond it, the entry of the former member that was moderated first is erased.
constexpr int kMaxModerationCount = 4 * kMaxCallSize;

proto::Moderation& edit_moderation(proto::CallValue& value, const std::string& identity) {
  auto& entries = *value.mutable_moderations();
  const uint64_t identity_hash = hash_identity(identity);
  const auto entry = std::ranges::find(entries, identity_hash, &proto::Moderation::identity_hash);
  if (entry != entries.end()) return *entry;
  if (entries.size() >= kMaxModerationCount) {
    entries.erase(std::ranges::find_if(entries, [&](const proto::Moderation& other) {
      return std::ranges::count(value.members(), static_cast<uint32_t>(other.identity_hash()),
                                &proto::MemberSecret::identity_hash) == 0;
    }));
  }
  proto::Moderation& added = *entries.Add();
  added.set_identity_hash(identity_hash);
  return added;
}

int64_t get_last_issue_ms(const proto::TokenTimes& presented, WallTime now) {
  return std::max<int64_t>(presented.issue_ms(), now.time_since_epoch() / 1ms);
}

}  // namespace

void record_grants(proto::CallValue& value, const membership::Member& member,
                   const proto::TokenTimes& presented, WallTime now) {
  proto::Moderation& entry = edit_moderation(value, member.identity);
  entry.set_grants(membership::encode_grants(member.grants));
  entry.set_grants_issue_ms(std::max(entry.grants_issue_ms(), get_last_issue_ms(presented, now)));
}

void record_mutes(proto::CallValue& value, const membership::Member& member,
                  const proto::TokenTimes& presented, WallTime now) {
  proto::Moderation& entry = edit_moderation(value, member.identity);
  entry.set_muted_sources(member.muted_sources);
  entry.set_mute_issue_ms(std::max(entry.mute_issue_ms(), get_last_issue_ms(presented, now)));
}

void apply_moderation(const proto::CallValue& value, const proto::TokenTimes& token,
                      membership::Member& member) {
  if (value.moderations().empty()) return;
  const auto entry = std::ranges::find(value.moderations(), hash_identity(member.identity),
                                       &proto::Moderation::identity_hash);
  if (entry == value.moderations().end()) return;
  if (entry->grants_issue_ms() != 0 && token.issue_ms() <= entry->grants_issue_ms())
    member.grants = membership::decode_grants(entry->grants()).value_or(member.grants);
  if (token.issue_ms() <= entry->mute_issue_ms()) member.muted_sources = entry->muted_sources();
}

}  // namespace listcast::directory
