// The part of CallRecord that changes room state: profiles, mutes, the backend's grants, and the
// call's settings.
#include <algorithm>

#include "directory/call_record.h"
#include "directory/moderation.h"
#include "directory/profile_decisions.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

using membership::Member;
using membership::RefusalReason;
using membership::Roster;
using Kind = Operation::Kind;
using Status = OperationResult::Status;

}  // namespace

bool has_room_state(const Member& member) {
  const Grants& grants = member.grants;
  return grants != Grants{grants.can_publish, grants.can_subscribe, grants.can_share_address} ||
         member.profile != Profile{} || member.muted_sources != 0;
}

RefusalReason CallRecord::check_member(const Member& member) {
  if (has_room_state(member) && !accepts_room_state_) return RefusalReason::kOutdatedReplica;
  if (member.profile == Profile{} && member.filter.identities.empty()) return RefusalReason::kNone;
  Roster roster = get_roster();
  std::erase_if(roster.members,
                [&](const Member& other) { return other.identity == member.identity; });
  roster.members.push_back(member);
  const bool fits = auth::is_valid_profile(member.profile) &&
                    compute_variable_size(roster) <= membership::kMaxVariableRosterSize;
  return fits ? RefusalReason::kNone : RefusalReason::kTooLarge;
}

OperationResult CallRecord::apply_profile_update(const Operation& operation) {
  const proto::MemberSecret* secret = find_member(get_value(), operation.requester);
  // The answer tells a former member of its removal.
  if (secret == nullptr) return {Status::kSaved};
  Member* member = get_roster().find_member(MemberId{secret->member_id()});
  if (member == nullptr) return {Status::kSaved};
  if (operation.profile_sequence > secret->profile_sequence()) {
    Member updated = *member;
    auth::apply_update(operation.update->member.profile, updated.profile);
    const RefusalReason reason = member->grants.can_update_profile
                                     ? check_member(updated)
                                     : RefusalReason::kPermissionDenied;
    // A refusal is saved too, so that it binds the attempts at other replicas.
    proto::MemberSecret& changed = edit_member(operation.requester);
    changed.set_profile_sequence(operation.profile_sequence);
    changed.set_profile_refusal(to_integer(reason));
    if (reason != RefusalReason::kNone) return {Status::kRefusedForAllAttempts, reason};
    *member = std::move(updated);
    return {.status = Status::kSaved, .is_change = true};
  }
  if (secret->profile_refusal() == 0) return {Status::kSaved};
  return {Status::kRefusedForAllAttempts, static_cast<RefusalReason>(secret->profile_refusal())};
}

OperationResult CallRecord::apply_backend_update(const Operation& operation) {
  if (!accepts_room_state_) return {Status::kRefused, RefusalReason::kOutdatedReplica};
  const RefusalReason reason =
      operation.kind == Kind::kUpdateMember ? update_member(operation) : update_call(operation);
  if (reason != RefusalReason::kNone) return {Status::kRefused, reason};
  return {.status = Status::kSaved, .is_change = true};
}

RefusalReason CallRecord::update_member(const Operation& operation) {
  const Member* member = get_roster().find_identity(operation.member.identity);
  if (member == nullptr) return unmute_non_member(operation);
  const MemberUpdate& update = operation.update->member;
  Member updated = *member;
  apply_update(update.grants, updated.grants);
  auth::apply_update(update.profile, updated.profile);
  updated.muted_sources = (updated.muted_sources & ~update.unmuted_sources) | update.muted_sources;
  if (!get_roster().has_slot_for(updated)) return RefusalReason::kCallFull;
  if (const RefusalReason reason = check_member(updated); reason != RefusalReason::kNone)
    return reason;
  const auto& secrets = get_value().members();
  const auto secret =
      std::ranges::find(secrets, to_integer(updated.id), &proto::MemberSecret::member_id);
  if (secret == secrets.end()) return RefusalReason::kNotMember;
  const int64_t decision_ms = compute_decision_time(*secret, clock_.now);
  proto::Moderation moderation = read_moderation(get_value(), updated.identity);
  if (update.grants != GrantsUpdate{})
    record_grants(moderation, updated, update.grants, decision_ms, secret->token_hash());
  if ((update.muted_sources | update.unmuted_sources) != 0)
    record_mutes(moderation, updated.muted_sources);
  if (!has_moderation_space(get_value(), moderation)) return RefusalReason::kTooLarge;
  begin_change();
  store_moderation(value_, std::move(moderation));
  if (update.profile != ProfileUpdate{})
    record_profile_update(value_, updated.identity, update.profile, decision_ms);
  *get_roster().find_member(member->id) = std::move(updated);
  return RefusalReason::kNone;
}

RefusalReason CallRecord::unmute_non_member(const Operation& operation) {
  const MemberUpdate& update = operation.update->member;
  proto::Moderation moderation = read_moderation(get_value(), operation.member.identity);
  if (update != MemberUpdate{.unmuted_sources = update.unmuted_sources} ||
      (moderation.muted_sources() & update.unmuted_sources) == 0) {
    return RefusalReason::kNotMember;
  }
  record_mutes(moderation, moderation.muted_sources() & ~update.unmuted_sources);
  begin_change();
  store_moderation(value_, std::move(moderation));
  return RefusalReason::kNone;
}

RefusalReason CallRecord::update_call(const Operation& operation) {
  const CallUpdate& update = operation.update->call;
  const bool is_creation = operation.kind == Kind::kCreateCall;
  const bool was_active = get_roster().is_active();
  if (!was_active && !is_creation) return RefusalReason::kNotMember;
  Roster updated = get_roster();
  membership::CallSettings& settings = updated.settings;
  settings.metadata = update.metadata.value_or(settings.metadata);
  settings.max_member_count = update.max_member_count.value_or(settings.max_member_count);
  if (settings.metadata.size() > membership::CallSettings::kMaxMetadataSize ||
      compute_variable_size(updated) > membership::kMaxVariableRosterSize) {
    return RefusalReason::kTooLarge;
  }
  if (is_creation) {
    const auto select_timeout = [](uint32_t requested, uint32_t current, uint32_t fallback) {
      return requested != 0 ? requested : current != 0 ? current : fallback;
    };
    settings.empty_timeout_s = select_timeout(update.empty_timeout_s, settings.empty_timeout_s,
                                              CallUpdate::kDefaultEmptyTimeoutSeconds);
    settings.departure_timeout_s =
        select_timeout(update.departure_timeout_s, settings.departure_timeout_s,
                       CallUpdate::kDefaultDepartureTimeoutSeconds);
  }
  begin_change();
  if (!was_active) {
    start_call();
    value_.set_start_ms(add_event(CallEvent::Type::kCallCreated, nullptr));
  }
  get_roster().settings = settings;
  if (is_creation && updated.members.empty()) schedule_end(settings.empty_timeout_s);
  return RefusalReason::kNone;
}

void CallRecord::schedule_end(uint32_t timeout_s) {
  value_.set_scheduled_end_ms((clock_.now + 1s * timeout_s).time_since_epoch() / 1ms);
  value_.set_remaining_timeout_ms(1s * timeout_s / 1ms);
}

}  // namespace listcast::directory
