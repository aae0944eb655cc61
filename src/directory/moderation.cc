#include "directory/moderation.h"

#include <algorithm>

#include "directory/departures.h"
#include "directory/revocation.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// With the largest roster, the value still fits one link record. A mute takes 21 bytes, and a mute
// with grants 50.
constexpr size_t kMaxModerationSize = 4096;
// A Unix time after the issue of any token.
constexpr int64_t kMaxIssueMs = int64_t{1} << 48;
constexpr uint32_t kAllGrantFields = 0x3f;

// Calls `visitor(bit, field of update, field of grants)`. See GrantsDecision.fields.
template <typename Update, typename Visitor>
void visit_grant_fields(Update& update, const Grants& grants, Visitor visitor) {
  visitor(1U, update.can_publish, grants.can_publish);
  visitor(2U, update.can_subscribe, grants.can_subscribe);
  visitor(4U, update.publish_sources, grants.publish_sources);
  visitor(8U, update.can_publish_data, grants.data_override);
  visitor(16U, update.can_update_profile, grants.can_update_profile);
  visitor(32U, update.is_hidden, grants.is_hidden);
}

uint32_t encode_grant_fields(const GrantsUpdate& update) {
  uint32_t fields = 0;
  visit_grant_fields(update, {}, [&](uint32_t bit, const auto& field, const auto&) {
    if (field) fields |= bit;
  });
  return fields;
}

GrantsUpdate select_grants(const proto::Moderation& entry, uint32_t fields) {
  GrantsUpdate update;
  visit_grant_fields(update, membership::decode_grants(entry.grants()).value_or(Grants{}),
                     [&](uint32_t bit, auto& field, const auto& value) {
                       if ((fields & bit) != 0) field = value;
                     });
  return update;
}

// Leaves in `update` no more than `token` allows. Neither value of `is_hidden` is the more
// restrictive one, so the backend's stays.
void restrict_update(GrantsUpdate& update, const Grants& token) {
  const auto restrict_field = [](auto& field, auto limit) {
    if (field) *field &= limit;
  };
  restrict_field(update.can_publish, token.can_publish);
  restrict_field(update.can_subscribe, token.can_subscribe);
  restrict_field(update.publish_sources, token.publish_sources);
  restrict_field(update.can_publish_data, token.can_publish_data());
  restrict_field(update.can_update_profile, token.can_update_profile);
}

// Includes the entry's tag and length.
size_t get_stored_size(const proto::Moderation& entry) {
  return entry.muted_sources() == 0 && entry.grants_issue_ms() == 0 ? 0 : entry.ByteSizeLong() + 3;
}

bool has_identity_decisions(const proto::CallValue& value, uint32_t identity_hash) {
  const auto has_same_identity = [&](const auto& entry) {
    return static_cast<uint32_t>(entry.identity_hash()) == identity_hash;
  };
  return std::ranges::any_of(value.moderations(), has_same_identity) ||
         std::ranges::any_of(value.profile_decisions(), has_same_identity);
}

}  // namespace

TokenOrder compare_token(const Operation& operation, int64_t decision_ms) {
  const int64_t issue_ms = operation.token.issue_ms();
  if (issue_ms > decision_ms) return TokenOrder::kLater;
  return issue_ms != 0 && issue_ms + operation.issue_time_error / 1ms <= decision_ms
             ? TokenOrder::kEarlier
             : TokenOrder::kUnknown;
}

int64_t compute_decision_time(const proto::MemberSecret& secret, WallTime now) {
  return std::max<int64_t>(secret.token().issue_ms(), now.time_since_epoch() / 1ms);
}

void apply_update(const GrantsUpdate& update, Grants& grants) {
  // A change of `can_publish` changes the default of the data grant too.
  if (update.can_publish_data) grants.data_override = update.can_publish_data;
  grants.can_publish = update.can_publish.value_or(grants.can_publish);
  grants.can_subscribe = update.can_subscribe.value_or(grants.can_subscribe);
  grants.publish_sources = update.publish_sources.value_or(grants.publish_sources);
  grants.can_update_profile = update.can_update_profile.value_or(grants.can_update_profile);
  grants.is_hidden = update.is_hidden.value_or(grants.is_hidden);
}

proto::Moderation read_moderation(const proto::CallValue& value, const std::string& identity) {
  proto::Moderation entry;
  entry.set_identity_hash(hash_identity(identity));
  const auto stored = std::ranges::find(value.moderations(), entry.identity_hash(),
                                        &proto::Moderation::identity_hash);
  if (stored != value.moderations().end()) entry = *stored;
  auto& decisions = *entry.mutable_decisions();
  // Release 0.6.0 has written the grants last, and did not store which of them the backend set.
  if (entry.grants_issue_ms() != (decisions.empty() ? 0 : decisions.rbegin()->time_ms())) {
    decisions.Clear();
    proto::GrantsDecision& decision = *decisions.Add();
    decision.set_fields(kAllGrantFields);
    decision.set_time_ms(entry.grants_issue_ms());
  }
  return entry;
}

void record_grants(proto::Moderation& entry, const membership::Member& member,
                   const GrantsUpdate& update, int64_t decision_ms, uint32_t token_hash) {
  const uint32_t fields = encode_grant_fields(update);
  Grants grants = member.grants;
  for (proto::GrantsDecision& earlier : std::exchange(*entry.mutable_decisions(), {})) {
    earlier.set_fields(earlier.fields() & ~fields);
    if (earlier.fields() == 0) continue;
    apply_update(select_grants(entry, earlier.fields()), grants);
    *entry.add_decisions() = earlier;
  }
  entry.set_grants(membership::encode_grants(grants));
  entry.set_grants_issue_ms(std::max(entry.grants_issue_ms(), decision_ms));
  proto::GrantsDecision& decision = *entry.add_decisions();
  decision.set_fields(fields);
  decision.set_time_ms(entry.grants_issue_ms());
  decision.set_token_hash(token_hash);
}

void record_mutes(proto::Moderation& entry, SourceMask muted_sources) {
  entry.set_muted_sources(muted_sources);
  entry.set_mute_issue_ms(muted_sources != 0 ? kMaxIssueMs : 0);
}

bool has_moderation_space(const proto::CallValue& value, const proto::Moderation& entry) {
  size_t other_size = 0;
  size_t replaced_size = 0;
  for (const proto::Moderation& stored : value.moderations()) {
    (stored.identity_hash() == entry.identity_hash() ? replaced_size : other_size) +=
        get_stored_size(stored);
  }
  const size_t size = get_stored_size(entry);
  return size <= replaced_size || other_size + size <= kMaxModerationSize;
}

void store_moderation(proto::CallValue& value, proto::Moderation entry) {
  for (proto::Moderation& stored : std::exchange(*value.mutable_moderations(), {})) {
    if (stored.identity_hash() != entry.identity_hash() && get_stored_size(stored) != 0)
      *value.add_moderations() = std::move(stored);
  }
  if (get_stored_size(entry) != 0) *value.add_moderations() = std::move(entry);
}

membership::Member build_token_member(const proto::CallValue& value, const Operation& operation) {
  membership::Member member = operation.member;
  if (value.moderations().empty()) return member;
  const proto::Moderation entry = read_moderation(value, member.identity);
  member.muted_sources = entry.muted_sources();
  bool was_presented = false;
  for (const proto::GrantsDecision& decision : entry.decisions()) {
    was_presented |= decision.token_hash() == operation.token_hash;
    const TokenOrder order =
        was_presented ? TokenOrder::kEarlier : compare_token(operation, decision.time_ms());
    if (order == TokenOrder::kLater) continue;
    GrantsUpdate update = select_grants(entry, decision.fields());
    if (order == TokenOrder::kUnknown) restrict_update(update, operation.member.grants);
    apply_update(update, member.grants);
  }
  return member;
}

bool retains_decisions(const proto::CallValue& value, Duration elapsed) {
  const auto& departures = value.departures();
  const auto last = std::find_if(departures.rbegin(), departures.rend(),
                                 [](const auto& departure) { return departure.member_id() != 0; });
  if (last == departures.rend() || 1ms * last->age_ms() + elapsed >= membership::kPurgeInterval)
    return false;
  return has_identity_decisions(value, last->identity_hash());
}

bool has_decisions(const proto::CallValue& value) {
  return !value.moderations().empty() || !value.profile_decisions().empty();
}

void erase_decisions(proto::CallValue& value) {
  for (proto::Departure& departure : *value.mutable_departures()) {
    if (has_identity_decisions(value, departure.identity_hash())) revoke_rejoin(departure);
  }
  value.clear_moderations();
  value.clear_profile_decisions();
}

}  // namespace listcast::directory
