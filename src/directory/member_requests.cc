// The part of CallRecord that applies a member's own requests: its join, leave, filter, locators
// and token refreshes.
#include <algorithm>

#include "directory/call_record.h"
#include "directory/moderation.h"
#include "directory/profile_decisions.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

using membership::Member;
using membership::RefusalReason;
using membership::RemovalReason;
using Kind = Operation::Kind;
using Status = OperationResult::Status;

// Far above the error of Operation::join_start_time.
constexpr Duration kMaxJoinStartError = 10s;

void restrict_address(Member& member, const SocketAddress& media_address) {
  if (!member.grants.can_share_address) {
    member.locators.reflexive_address.reset();
  } else if (!member.locators.reflexive_address) {
    member.locators.reflexive_address = media_address;
  }
}

// `elapsed` is the time since the latest change of `value`.
bool can_rejoin(const proto::CallValue& value, Duration elapsed, const Operation& join) {
  const proto::Departure* departure = find_departure(value, join.previous_incarnation);
  return departure != nullptr && departure->identity_hash() == join.identity_hash &&
         departure->rejoin_token_hash() == join.token_hash && permits_rejoin(*departure, elapsed);
}

}  // namespace

OperationResult CallRecord::apply_join(const Operation& operation) {
  if (find_member(get_value(), operation.requester) != nullptr) return {Status::kSaved};
  if (const proto::Departure* departure = find_departure(get_value(), operation.requester)) {
    if (!is_refusal(*departure)) return {Status::kSaved};
    return {Status::kRefusedForAllAttempts,
            static_cast<RefusalReason>(departure->refusal_reason())};
  }
  if (!can_add_departure(get_value(), get_unrecorded_age(), operation.identity_hash))
    return {Status::kRefused, RefusalReason::kOverloaded};
  // The departure keeps it from taking effect, and tells the client that it may have done so.
  if (is_join_forgotten(operation)) {
    add_own_departure(operation).set_reason(to_integer(RemovalReason::kUnknown));
    return {Status::kSaved};
  }
  if (operation.token_refusal != RefusalReason::kNone)
    return refuse_join(operation, operation.token_refusal);
  if (operation.previous_incarnation != 0 &&
      !can_rejoin(get_value(), get_unrecorded_age(), operation))
    return refuse_join(operation, RefusalReason::kExpiredToken);
  if (has_revoked_token(operation)) return refuse_join(operation, RefusalReason::kInvalidToken);

  membership::Roster& roster = get_roster();
  Member joiner = build_token_member(get_value(), operation);
  joiner.profile = select_join_profile(get_value(), roster, operation, joiner.grants);
  if (const RefusalReason reason = check_member(joiner); reason != RefusalReason::kNone)
    return refuse_join(operation, reason);
  const Member* predecessor = roster.find_identity(joiner.identity);
  if (predecessor != nullptr && has_joined_later(predecessor->id, operation))
    return refuse_join(operation, RefusalReason::kNotMember);
  const bool starts_call = !roster.is_active();
  const bool is_hidden = joiner.grants.is_hidden;
  if (!roster.has_slot_for(joiner)) {
    const auto silent = std::ranges::find_if(roster.members, [&](const Member& member) {
      return member.grants.is_hidden == is_hidden && is_silent(member, operation);
    });
    if (silent == roster.members.end()) return refuse_join(operation, RefusalReason::kCallFull);
    remove_member(silent->id, RemovalReason::kExpired);
    predecessor = roster.find_identity(joiner.identity);
  }
  begin_change();
  if (starts_call) {
    start_call();
    roster.settings.max_member_count =
        std::min<uint32_t>(operation.max_member_count, kMaxVisibleMemberCount);
  }
  if (predecessor != nullptr) remove_member(predecessor->id, RemovalReason::kReplaced);
  record_join_profile(value_, operation);
  proto::TokenTimes token = take_departed_token_times(value_, operation.identity_hash);
  merge_token_times(token, operation.token);

  value_.set_last_member_id(value_.last_member_id() + 1);
  value_.clear_scheduled_end_ms();
  Member& member = roster.members.emplace_back(std::move(joiner));
  member.id = MemberId{value_.last_member_id()};
  restrict_address(member, operation.media_address);
  proto::MemberSecret& secret = *value_.add_members();
  secret.set_member_id(value_.last_member_id());
  secret.set_incarnation(operation.requester);
  secret.set_address(membership::encode_address(operation.source_address));
  secret.set_has_home_site(std::exchange(member.locators.has_home_site, false));
  secret.set_join_version(version_);
  secret.set_join_time_us(operation.join_time_us);
  secret.set_join_start_ms(get_join_start_ms(operation));
  secret.set_clock_id(operation.clock_id);
  secret.set_join_order(operation.join_order);
  secret.set_identity_hash(operation.identity_hash);
  *secret.mutable_token() = token;
  secret.set_token_key(operation.token_key);
  secret.set_token_hash(operation.token_hash);
  secret.set_has_unique_sid(true);
  secret.set_join_ms(add_event(CallEvent::Type::kMemberJoined, &member));
  if (starts_call) value_.set_start_ms(secret.join_ms());
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::refuse_join(const Operation& operation, RefusalReason reason) {
  if (!operation.has_open_attempt) return {Status::kRefused, reason};
  add_own_departure(operation).set_refusal_reason(to_integer(reason));
  return {Status::kRefusedForAllAttempts, reason};
}

OperationResult CallRecord::apply_leave(const Operation& operation) {
  if (const proto::MemberSecret* secret = find_member(get_value(), operation.requester)) {
    remove_member(MemberId{secret->member_id()}, RemovalReason::kLeft);
    return {.status = Status::kSaved, .is_change = true};
  }
  if (find_departure(get_value(), operation.requester) != nullptr)
    return report_cancellation(operation);
  // A join without an open attempt needs no departure that keeps it from taking effect.
  if (!operation.cancels_join || operation.has_open_attempt) {
    if (!can_add_departure(get_value(), get_unrecorded_age(), operation.identity_hash))
      return {Status::kRefused, RefusalReason::kOverloaded};
    if (is_join_forgotten(operation)) {
      add_own_departure(operation).set_reason(to_integer(RemovalReason::kUnknown));
    } else {
      add_own_departure(operation).set_refusal_reason(to_integer(RefusalReason::kNotMember));
    }
  }
  // The cancelled join would have replaced this member, for example that of a crashed process.
  const Member* predecessor = get_roster().find_identity(operation.member.identity);
  if (predecessor == nullptr || has_revoked_token(operation) ||
      has_joined_later(predecessor->id, operation)) {
    return report_cancellation(operation);
  }
  remove_member(predecessor->id, RemovalReason::kReplaced);
  return {.status = Status::kSaved, .is_change = true};
}

// Without a valid token, a leave stops its own join and leaves the identity's earlier member.
OperationResult CallRecord::report_cancellation(const Operation& operation) const {
  const proto::Departure* departure = find_departure(get_value(), operation.requester);
  const auto is_predecessor = [&](const proto::MemberSecret& member) {
    return member.identity_hash() == operation.identity_hash &&
           !has_joined_later(MemberId{member.member_id()}, operation);
  };
  if (operation.token_refusal != RefusalReason::kNone && departure != nullptr &&
      is_refusal(*departure) && std::ranges::any_of(get_value().members(), is_predecessor)) {
    return {Status::kRefusedForAllAttempts, operation.token_refusal};
  }
  return {Status::kSaved};
}

OperationResult CallRecord::apply_member_update(const Operation& operation) {
  const proto::MemberSecret* secret = find_member(get_value(), operation.requester);
  // The answer tells a former member of its removal.
  if (secret == nullptr) return {Status::kSaved};
  Member* member = get_roster().find_member(MemberId{secret->member_id()});
  if (member == nullptr) return {Status::kSaved};

  const Member& update = operation.member;
  if (operation.kind == Kind::kSetFilter) {
    if (update.filter_version <= member->filter_version) return {Status::kSaved};
    Member updated = *member;
    updated.filter = update.filter;
    updated.filter_version = update.filter_version;
    // The member applies its filter itself, and retries until the roster has space.
    if (check_member(updated) != RefusalReason::kNone)
      return {Status::kRefused, RefusalReason::kOverloaded};
    *member = std::move(updated);
  } else if (operation.kind == Kind::kSetLocators) {
    const bool is_moved = secret->address() != membership::encode_address(operation.source_address);
    if (update.locators.version < member->locators.version ||
        (update.locators.version == member->locators.version && !is_moved))
      return {Status::kSaved};
    member->locators = update.locators;
    edit_member(operation.requester)
        .set_has_home_site(std::exchange(member->locators.has_home_site, false));
  } else {
    Member refreshed = build_token_member(get_value(), operation);
    // Only a repeated refresh, which cannot be refused, gets here without a slot.
    if (!get_roster().has_slot_for(refreshed))
      refreshed.grants.is_hidden = member->grants.is_hidden;
    member->grants = refreshed.grants;
  }
  proto::MemberSecret& changed = edit_member(operation.requester);
  restrict_address(*member, operation.media_address);
  changed.set_address(membership::encode_address(operation.source_address));
  merge_token_times(*changed.mutable_token(), operation.token);
  if (operation.kind == Kind::kSetGrants) {
    changed.set_token_key(operation.token_key);
    changed.set_token_hash(operation.token_hash);
    changed.set_token_key_sequence(operation.token_sequence);
  }
  changed.set_token_sequence(std::max(changed.token_sequence(), operation.token_sequence));
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::apply_refresh(const Operation& operation) {
  const proto::MemberSecret* secret = find_member(get_value(), operation.requester);
  const uint32_t sequence = operation.token_sequence;
  if (secret == nullptr) {
    const proto::Departure* departure = find_departure(get_value(), operation.requester);
    // Without a member's departure, the answer has no member id and so confirms nothing.
    const bool may_be_saved = departure != nullptr && departure->member_id() != 0
                                  ? sequence <= departure->token_sequence()
                                  : operation.has_open_attempt;
    if (may_be_saved) return {Status::kSaved};
    return {Status::kRefusedForAllAttempts, RefusalReason::kNotMember};
  }
  if (sequence == secret->token_sequence()) return {Status::kSaved};
  const Member* member = get_roster().find_member(MemberId{secret->member_id()});
  RefusalReason reason = operation.token_refusal;
  if (reason == RefusalReason::kNone &&
      (member == nullptr || member->identity != operation.member.identity ||
       has_revoked_token(operation) || sequence == secret->refused_token_sequence())) {
    reason = RefusalReason::kInvalidToken;
  }
  if (reason == RefusalReason::kNone) reason = check_member({.grants = operation.member.grants});
  if (reason == RefusalReason::kNone) {
    if (sequence < secret->token_sequence()) return {Status::kSaved};
    if (get_roster().has_slot_for(build_token_member(get_value(), operation)))
      return apply_member_update(operation);
    reason = RefusalReason::kCallFull;
  }
  if (!operation.has_open_attempt) return {Status::kRefused, reason};
  if (sequence > secret->refused_token_sequence())
    edit_member(operation.requester).set_refused_token_sequence(sequence);
  return {Status::kRefusedForAllAttempts, reason};
}

OperationResult CallRecord::apply_repeated_refresh(const Operation& operation) {
  const proto::MemberSecret* secret = find_member(get_value(), operation.requester);
  if (secret == nullptr) return {Status::kSaved};
  const auto get_order = [](const proto::TokenTimes& times) {
    return std::pair(times.issue_ms(), times.expiry_ms());
  };
  // A session that has resumed the membership does not know the sequence.
  const bool is_lost = operation.token_sequence != 0
                           ? operation.token_sequence > secret->token_sequence()
                           : get_order(operation.token) > get_order(secret->token());
  Member* member = get_roster().find_member(MemberId{secret->member_id()});
  if (!is_lost || member == nullptr) return {Status::kSaved};
  if (operation.token_refusal == RefusalReason::kNone &&
      member->identity == operation.member.identity && !has_revoked_token(operation)) {
    Operation refresh = operation;
    refresh.token_sequence = std::max(operation.token_sequence, secret->token_sequence());
    return apply_member_update(refresh);
  }
  begin_change();
  member->grants.can_publish &= operation.member.grants.can_publish;
  member->grants.can_subscribe &= operation.member.grants.can_subscribe;
  member->grants.can_share_address &= operation.member.grants.can_share_address;
  member->grants.publish_sources &= operation.member.grants.publish_sources;
  member->grants.can_update_profile &= operation.member.grants.can_update_profile;
  if (member->grants.can_publish_data() && !operation.member.grants.can_publish_data())
    member->grants.data_override = false;
  restrict_address(*member, operation.media_address);
  return {.status = Status::kSaved, .is_change = true};
}

proto::Departure& CallRecord::add_own_departure(const Operation& operation) {
  begin_change();
  return add_departure(value_, operation.requester, operation.identity_hash, version_);
}

bool CallRecord::is_join_forgotten(const Operation& operation) const {
  return operation.first_attempt_time <=
         now_ - get_history_duration(get_value()) - get_unrecorded_age();
}

int64_t CallRecord::get_join_start_ms(const Operation& operation) const {
  return (clock_.now - (now_ - operation.join_start_time)).time_since_epoch() / 1ms;
}

// A join, or the leave that cancels it, can be overtaken by the rejoin that followed it, and must
// not remove that one.
bool CallRecord::has_joined_later(MemberId id, const Operation& operation) const {
  const auto& members = get_value().members();
  const auto member = std::ranges::find(members, to_integer(id), &proto::MemberSecret::member_id);
  if (member == members.end()) return false;
  const uint64_t requester_id = operation.join_order >> 32;
  if (requester_id != 0 && member->join_order() >> 32 == requester_id)
    return member->join_order() > operation.join_order;
  const bool is_leave = operation.kind == Kind::kLeave;
  const bool has_started_later =
      (member->join_start_ms() != 0 ? member->join_start_ms() : member->join_ms()) >
      std::min<int64_t>(get_join_start_ms(operation),
                        operation.earliest_join_start_time.time_since_epoch() / 1ms);
  // Of two hosts' prompt joins, the one saved last wins, whatever the replicas' wall clocks read.
  if (member->clock_id() != operation.clock_id)
    return has_started_later &&
           (is_leave || now_ > operation.join_start_time + membership::kOutcomeTimeout);
  if (member->join_time_us() < operation.join_time_us) return false;
  // Join, leave and join can share one clock reading.
  if (member->join_time_us() == operation.join_time_us) return is_leave;
  // A machine that was restored with its clock reads an earlier time than at the member's join.
  const uint64_t lead_us = static_cast<uint64_t>(member->join_time_us()) - operation.join_time_us;
  const Duration max_lead = now_ - operation.join_start_time + kMaxJoinStartError;
  return has_started_later || std::cmp_less(lead_us, to_microseconds(max_lead)) ||
         member->join_time_us() <= operation.send_time_us;
}

bool CallRecord::has_revoked_token(const Operation& operation) const {
  return is_token_revoked(get_value(), operation.revocations, operation.member.identity,
                          operation.token, min_issue_time_ms_, clock_);
}

}  // namespace listcast::directory
