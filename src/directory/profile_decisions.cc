#include "directory/profile_decisions.h"

#include <algorithm>

#include "directory/moderation.h"
#include "directory/revocation.h"
#include "membership/messages.pb.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// Bounds a member's entry. With this many, it covers every attribute.
constexpr int kMaxAttributeHashCount = 16;

// Returns end() if `decisions` has no entry of `identity`.
template <typename Decisions>
auto find_decision(Decisions& decisions, const std::string& identity) {
  if (decisions.empty()) return decisions.end();
  return std::ranges::find(decisions, hash_identity(identity),
                           &proto::ProfileDecision::identity_hash);
}

bool covers_attribute(const proto::ProfileDecision& decision, const std::string& key) {
  return decision.attribute_hashes_size() == kMaxAttributeHashCount ||
         std::ranges::count(decision.attribute_hashes(),
                            static_cast<uint32_t>(hash_identity(key))) > 0;
}

ProfileUpdate select_fields(const proto::ProfileDecision& decision, const Profile& profile) {
  ProfileUpdate fields;
  if (decision.covers_name()) fields.name = profile.name;
  if (decision.covers_metadata()) fields.metadata = profile.metadata;
  for (const auto& attribute : profile.attributes) {
    if (covers_attribute(decision, attribute.first)) fields.attributes.insert(attribute);
  }
  return fields;
}

std::optional<ProfileUpdate> decode_departed_fields(const proto::ProfileDecision& decision) {
  membership::proto::Profile message;
  if (!decision.has_departed_fields() || !message.ParseFromString(decision.departed_fields()))
    return std::nullopt;
  return membership::decode_profile_update(message);
}

}  // namespace

void record_profile_update(proto::CallValue& value, const std::string& identity,
                           const ProfileUpdate& update, int64_t decision_ms) {
  auto& decisions = *value.mutable_profile_decisions();
  const auto entry = find_decision(decisions, identity);
  proto::ProfileDecision& decision = entry != decisions.end() ? *entry : *decisions.Add();
  decision.set_identity_hash(hash_identity(identity));
  decision.set_time_ms(std::max(decision.time_ms(), decision_ms));
  decision.clear_departed_fields();
  if (update.name) decision.set_covers_name(true);
  if (update.metadata) decision.set_covers_metadata(true);
  for (const auto& [key, text] : update.attributes) {
    if (!covers_attribute(decision, key))
      decision.add_attribute_hashes(static_cast<uint32_t>(hash_identity(key)));
  }
}

void record_departed_profile(proto::CallValue& value, const membership::Member& member) {
  auto& decisions = *value.mutable_profile_decisions();
  const auto entry = find_decision(decisions, member.identity);
  if (entry == decisions.end()) return;
  membership::proto::Profile message;
  membership::encode_profile_update(select_fields(*entry, member.profile), message);
  entry->set_departed_fields(message.SerializeAsString());
  std::rotate(entry, std::next(entry), decisions.end());
}

Profile select_join_profile(const proto::CallValue& value, const membership::Roster& roster,
                            const Operation& join, const Grants& grants) {
  Profile profile = join.member.profile;
  if (join.update && grants.can_update_profile) {
    profile = {};
    auth::apply_update(join.update->member.profile, profile);
  }
  const auto entry = find_decision(value.profile_decisions(), join.member.identity);
  if (entry == value.profile_decisions().end() ||
      compare_token(join, entry->time_ms()) == TokenOrder::kLater) {
    return profile;
  }
  const membership::Member* predecessor = roster.find_identity(join.member.identity);
  const std::optional<ProfileUpdate> fields = predecessor != nullptr
                                                  ? select_fields(*entry, predecessor->profile)
                                                  : decode_departed_fields(*entry);
  if (!fields) return profile;
  std::erase_if(profile.attributes,
                [&](const auto& attribute) { return covers_attribute(*entry, attribute.first); });
  auth::apply_update(*fields, profile);
  return profile;
}

void record_join_profile(proto::CallValue& value, const Operation& join) {
  auto& decisions = *value.mutable_profile_decisions();
  const auto entry = find_decision(decisions, join.member.identity);
  if (entry == decisions.end()) return;
  if (entry->has_departed_fields() && compare_token(join, entry->time_ms()) != TokenOrder::kLater) {
    entry->clear_departed_fields();
  } else {
    decisions.erase(entry);
  }
}

void erase_excess_profiles(proto::CallValue& value, const membership::Roster& roster) {
  auto& decisions = *value.mutable_profile_decisions();
  if (decisions.empty()) return;
  size_t size = compute_variable_size(roster);
  for (int index = decisions.size() - 1; index >= 0; --index) {
    const auto identity_hash = static_cast<uint32_t>(decisions[index].identity_hash());
    if (std::ranges::count(value.members(), identity_hash, &proto::MemberSecret::identity_hash) > 0)
      continue;
    // With the entry's tag and length.
    size += decisions[index].ByteSizeLong() + 4;
    if (size > membership::kMaxVariableRosterSize) decisions.DeleteSubrange(index, 1);
  }
}

}  // namespace listcast::directory
