#include "directory/profile_decisions.h"

#include <algorithm>
#include <functional>

#include "directory/moderation.h"
#include "directory/revocation.h"
#include "membership/messages.pb.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// Bounds a member's entry. The last of this many stands for every other attribute too.
constexpr int kMaxAttributeHashCount = 12;

// Returns end() if `decisions` has no entry of `identity`.
template <typename Decisions>
auto find_decision(Decisions& decisions, const std::string& identity) {
  if (decisions.empty()) return decisions.end();
  return std::ranges::find(decisions, hash_identity(identity),
                           &proto::ProfileDecision::identity_hash);
}

// Returns attribute_hashes_size() if `decision` does not cover `key`.
int find_attribute(const proto::ProfileDecision& decision, const std::string& key) {
  const auto& hashes = decision.attribute_hashes();
  const auto entry = std::ranges::find(hashes, static_cast<uint32_t>(hash_identity(key)));
  return std::min<int>(entry - hashes.begin(), kMaxAttributeHashCount - 1);
}

int64_t get_attribute_time(const proto::ProfileDecision& decision, const std::string& key) {
  const int index = find_attribute(decision, key);
  return index < decision.attribute_times_ms_size() ? decision.attribute_times_ms(index) : 0;
}

ProfileUpdate select_fields(const proto::ProfileDecision& decision, const Profile& profile) {
  ProfileUpdate fields;
  if (decision.name_time_ms() != 0) fields.name = profile.name;
  if (decision.metadata_time_ms() != 0) fields.metadata = profile.metadata;
  for (const auto& attribute : profile.attributes) {
    if (get_attribute_time(decision, attribute.first) != 0) fields.attributes.insert(attribute);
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
  decision.clear_departed_fields();
  if (update.name) decision.set_name_time_ms(std::max(decision.name_time_ms(), decision_ms));
  if (update.metadata)
    decision.set_metadata_time_ms(std::max(decision.metadata_time_ms(), decision_ms));
  for (const auto& [key, text] : update.attributes) {
    const int index = find_attribute(decision, key);
    if (index == decision.attribute_hashes_size()) {
      decision.add_attribute_hashes(static_cast<uint32_t>(hash_identity(key)));
      decision.add_attribute_times_ms(0);
    }
    decision.set_attribute_times_ms(index,
                                    std::max(decision.attribute_times_ms(index), decision_ms));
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
  if (entry == value.profile_decisions().end()) return profile;
  const membership::Member* predecessor = roster.find_identity(join.member.identity);
  std::optional<ProfileUpdate> fields = predecessor != nullptr
                                            ? select_fields(*entry, predecessor->profile)
                                            : decode_departed_fields(*entry);
  if (!fields) return profile;
  const auto overrides_token = [&](int64_t decision_ms) {
    return decision_ms != 0 && compare_token(join, decision_ms) != TokenOrder::kLater;
  };
  const auto is_overridden = [&](const auto& attribute) {
    return overrides_token(get_attribute_time(*entry, attribute.first));
  };
  if (!overrides_token(entry->name_time_ms())) fields->name.reset();
  if (!overrides_token(entry->metadata_time_ms())) fields->metadata.reset();
  std::erase_if(fields->attributes, std::not_fn(is_overridden));
  std::erase_if(profile.attributes, is_overridden);
  auth::apply_update(*fields, profile);
  return profile;
}

void record_join_profile(proto::CallValue& value, const Operation& join) {
  auto& decisions = *value.mutable_profile_decisions();
  const auto entry = find_decision(decisions, join.member.identity);
  // After a later token, the entry still keeps earlier ones from restoring their fields.
  if (entry != decisions.end()) entry->clear_departed_fields();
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
