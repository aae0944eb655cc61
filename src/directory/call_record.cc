#include "directory/call_record.h"

#include <algorithm>

#include "directory/call_events.h"
#include "directory/moderation.h"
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
// Limits the member ids that one recovery skips to a thousandth of their range.
constexpr Duration kMaxLostDuration = 5 * 24h;

void restrict_address(Member& member, const SocketAddress& source_address) {
  if (!member.grants.can_share_address) {
    member.locators.reflexive_address.reset();
  } else if (!member.locators.reflexive_address) {
    member.locators.reflexive_address = source_address;
  }
}

}  // namespace

const proto::MemberSecret* find_member(const proto::CallValue& value, uint64_t incarnation) {
  const auto entry =
      std::ranges::find(value.members(), incarnation, &proto::MemberSecret::incarnation);
  return entry == value.members().end() ? nullptr : &*entry;
}

uint32_t get_token_key(const proto::MemberSecret& member) {
  return member.token_key_sequence() == member.token_sequence() ? member.token_key() : 0;
}

CallRecord::CallRecord(const std::string& call_name, Base base, uint64_t version,
                       bool records_events, TimePoint now, const RevocationClock& clock,
                       Random& random)
    : call_name_(call_name),
      base_(base.value ? std::move(base.value) : std::make_shared<proto::CallValue>()),
      base_age_(base.age),
      may_be_restored_(base.may_be_restored),
      min_issue_time_ms_(base.min_issue_time_ms),
      accepts_room_state_(base.accepts_room_state || base_->has_room_state()),
      version_(version),
      records_events_(records_events),
      now_(now),
      clock_(clock),
      random_(random) {
  // Even a read of an unused name commits a versioned tombstone.
  if (base_->version() != 0) return;
  begin_change();
  value_.set_history_ms(std::min<int64_t>(base_age_ / 1ms, UINT32_MAX));
}

OperationResult CallRecord::apply_operation(const Operation& operation) {
  const bool had_members = get_value().members_size() > 0;
  // A roster that this release cannot decode must not be taken for an empty one and overwritten.
  if (had_members && operation.kind != Kind::kRead && operation.kind != Kind::kRewrite &&
      operation.kind != Kind::kEraseEvents && get_roster().members.empty()) {
    return {Status::kRefused, RefusalReason::kNoMajority};
  }
  if (const int64_t end_ms = get_value().scheduled_end_ms();
      end_ms != 0 && WallTime(1ms * end_ms) <= clock_.now) {
    begin_change();
    last_reason_ = RemovalReason::kExpired;
    end_call();
  }
  OperationResult result = dispatch_operation(operation);
  if (!had_members || !get_value().members().empty()) return result;
  const membership::CallSettings& settings = get_roster().settings;
  if (settings.is_created() && operation.kind != Kind::kEnd) {
    schedule_end(settings.departure_timeout_s);
  } else {
    end_call();
  }
  return result;
}

bool CallRecord::restore_call(int64_t backup_time_ms, bool keeps_members) {
  if (!get_roster().is_active()) return false;
  // A 0 would mean that the member is confirmed.
  const int64_t presence_ms = std::max({backup_time_ms, base_->change_ms(), int64_t{1}});
  begin_change();
  // Each member that the backup has or lacks may have had two events that it lacks.
  const uint32_t lost_member_count = value_.last_member_id() - base_->last_member_id();
  value_.set_last_event_sequence(value_.last_event_sequence() +
                                 2 * (lost_member_count + kMaxCallSize));
  value_.set_last_restored_member_id(base_->last_member_id());
  for (proto::MemberSecret& member : *value_.mutable_members()) {
    if (member.restored_presence_ms() == 0) member.set_restored_presence_ms(presence_ms);
  }
  if (!keeps_members) apply_operation({.kind = Kind::kEnd});
  return true;
}

OperationResult CallRecord::dispatch_operation(const Operation& operation) {
  // The archive has changed since it was read for this token. The client repeats its request.
  if (const uint64_t archive_version = find_archive_version(get_value(), operation.token);
      operation.presents_token() && archive_version != 0 &&
      archive_version != operation.archive_version &&
      (operation.kind == Kind::kSetGrants ||
       find_member(get_value(), operation.requester) == nullptr) &&
      find_departure(get_value(), operation.requester) == nullptr) {
    return {Status::kRefused, RefusalReason::kOverloaded};
  }
  switch (operation.kind) {
    case Kind::kStoreEvents:
      // What an earlier attempt stored has all the events that were not safe elsewhere.
      if (!get_value().events().empty()) break;
      begin_change();
      *value_.mutable_events() = operation.events->events();
      break;
    case Kind::kEraseEvents:
      erased_version_ = std::max(erased_version_, operation.event_version);
      break;
    case Kind::kConfirmMembers:
      std::ranges::copy(operation.incarnations, std::back_inserter(confirmed_incarnations_));
      break;
    case Kind::kStoreRevocations:
      begin_change();
      for (const proto::Revocation& revocation : operation.revocations)
        add_revocation(value_, revocation);
      break;
    case Kind::kEraseRevocations:
      begin_change();
      erase_archived_revocations(value_, operation.revocations, version_);
      break;
    case Kind::kReplaceBlob:
      if (get_value().blob() != operation.expected_blob) break;
      begin_change();
      value_.set_blob(operation.blob);
      break;
    case Kind::kRead:
    case Kind::kCompare:
      break;
    case Kind::kRewrite:
      if (base_->version() < operation.held_version && operation.held_version < version_)
        begin_change();
      // This stores their ages. Daily restarts would otherwise keep an ended call for good.
      if (!is_active(*base_) && !base_->revocations().empty() &&
          base_age_ >= membership::kPurgeInterval)
        begin_change();
      break;
    case Kind::kJoin:
      return apply_join(operation);
    case Kind::kLeave:
      return apply_leave(operation);
    case Kind::kSetFilter:
    case Kind::kSetLocators:
      return apply_member_update(operation);
    case Kind::kSetGrants:
      return operation.repeats_refresh ? apply_repeated_refresh(operation)
                                       : apply_refresh(operation);
    case Kind::kKick:
    case Kind::kEnd:
    case Kind::kExpire:
    case Kind::kRetireTokenKey:
      return apply_removal(operation);
    case Kind::kUpdateProfile:
      return apply_profile_update(operation);
    case Kind::kUpdateMember:
    case Kind::kUpdateCall:
    case Kind::kCreateCall:
      return apply_backend_update(operation);
  }
  return {Status::kSaved};
}

ValuePointer CallRecord::build_value() {
  if (!is_changed_ && erased_version_ == 0 && confirmed_incarnations_.empty()) return base_;
  if (!is_changed_) value_ = *base_;
  erase_events(value_, erased_version_);
  for (proto::MemberSecret& member : *value_.mutable_members()) {
    if (std::ranges::count(confirmed_incarnations_, member.incarnation()) > 0)
      member.clear_restored_presence_ms();
  }
  if (!is_changed_) return parse_value(value_.SerializeAsString());
  erase_expired_revocations(value_, clock_);
  erase_old_departures(value_);
  membership::Roster& roster = get_roster();
  roster.call_name = call_name_;
  roster.call_id = CallId{value_.call_id()};
  roster.version = version_;
  roster.start_time_s = roster.is_active() ? value_.start_ms() / 1000 : 0;
  for (const proto::MemberSecret& secret : value_.members()) {
    if (Member* member = roster.find_member(MemberId{secret.member_id()}))
      member->join_time_s = secret.join_ms() / 1000;
  }
  value_.set_has_room_state(roster.settings != membership::CallSettings{} ||
                            !value_.moderations().empty() || !value_.blob().empty() ||
                            std::ranges::any_of(roster.members, has_room_state));
  value_.set_roster(encode_roster(roster));
  value_.set_version(version_);
  value_.set_change_ms(clock_.now.time_since_epoch() / 1ms);
  return parse_value(value_.SerializeAsString());
}

membership::Roster& CallRecord::get_roster() {
  if (!roster_) roster_ = membership::decode_roster(base_->roster()).value_or(membership::Roster{});
  return *roster_;
}

void CallRecord::begin_change() {
  if (std::exchange(is_changed_, true)) return;
  value_ = *base_;
  age_departures(value_, base_age_);
  age_revocations(value_, base_age_);
  get_roster().removals.clear();
  if (may_be_restored_) skip_lost_ids();
}

void CallRecord::skip_lost_ids() {
  const int64_t age_ms = clock_.now.time_since_epoch() / 1ms - value_.last_event_ms();
  const Duration lost_duration = 1ms * std::clamp<int64_t>(age_ms, 0, kMaxLostDuration / 1ms);
  value_.set_last_member_id(value_.last_member_id() + get_max_join_count(lost_duration));
  value_.set_event_id_suffix(static_cast<uint32_t>(random_()) | 1);
}

proto::MemberSecret& CallRecord::edit_member(uint64_t incarnation) {
  begin_change();
  return *std::ranges::find(*value_.mutable_members(), incarnation,
                            &proto::MemberSecret::incarnation);
}

OperationResult CallRecord::apply_join(const Operation& operation) {
  if (find_member(get_value(), operation.requester) != nullptr) return {Status::kSaved};
  if (const proto::Departure* departure = find_departure(get_value(), operation.requester)) {
    if (!is_refusal(*departure)) return {Status::kSaved};
    return {Status::kRefusedForAllAttempts,
            static_cast<RefusalReason>(departure->refusal_reason())};
  }
  if (!can_add_departure(get_value(), get_unrecorded_age(), operation.identity_hash))
    return {Status::kRefused, RefusalReason::kOverloaded};
  // A join that is removed at once is the one outcome that holds whether or not it took effect.
  if (is_join_forgotten(operation)) {
    add_own_departure(operation).set_reason(to_integer(RemovalReason::kUnknown));
    return {Status::kSaved};
  }
  if (operation.token_refusal != RefusalReason::kNone)
    return refuse_join(operation, operation.token_refusal);
  if (has_revoked_token(operation)) return refuse_join(operation, RefusalReason::kInvalidToken);

  membership::Roster& roster = get_roster();
  Member joiner = operation.member;
  apply_moderation(get_value(), operation.token, joiner);
  if (const RefusalReason reason = check_member(joiner); reason != RefusalReason::kNone)
    return refuse_join(operation, reason);
  const Member* predecessor = roster.find_identity(joiner.identity);
  if (predecessor != nullptr && has_joined_later(predecessor->id, operation))
    return refuse_join(operation, RefusalReason::kNotMember);
  const bool starts_call = !roster.is_active();
  const bool is_hidden = joiner.grants.is_hidden;
  if ((predecessor == nullptr || predecessor->grants.is_hidden != is_hidden) &&
      !roster.has_free_slot(is_hidden)) {
    const auto silent = std::ranges::find_if(roster.members, [&](const Member& member) {
      return member.grants.is_hidden == is_hidden && is_silent(member, operation);
    });
    if (silent == roster.members.end()) return refuse_join(operation, RefusalReason::kCallFull);
    remove_member(silent->id, RemovalReason::kExpired, 0);
    predecessor = roster.find_identity(joiner.identity);
  }
  begin_change();
  if (starts_call) start_call();
  if (predecessor != nullptr) remove_member(predecessor->id, RemovalReason::kReplaced, 0);
  proto::TokenTimes token = take_departed_token_times(value_, operation.identity_hash);
  merge_token_times(token, operation.token);

  value_.set_last_member_id(value_.last_member_id() + 1);
  value_.clear_scheduled_end_ms();
  Member& member = roster.members.emplace_back(std::move(joiner));
  member.id = MemberId{value_.last_member_id()};
  restrict_address(member, operation.source_address);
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
    remove_member(MemberId{secret->member_id()}, RemovalReason::kLeft, 0);
    return {.status = Status::kSaved, .is_change = true};
  }
  if (find_departure(get_value(), operation.requester) != nullptr) return {Status::kSaved};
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
    return {Status::kSaved};
  }
  remove_member(predecessor->id, RemovalReason::kReplaced, 0);
  return {.status = Status::kSaved, .is_change = true};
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
    Member refreshed = update;
    apply_moderation(get_value(), operation.token, refreshed);
    // The member keeps the kind of slot that it has joined with.
    refreshed.grants.is_hidden = member->grants.is_hidden;
    member->grants = refreshed.grants;
  }
  proto::MemberSecret& changed = edit_member(operation.requester);
  restrict_address(*member, operation.source_address);
  changed.set_address(membership::encode_address(operation.source_address));
  merge_token_times(*changed.mutable_token(), operation.token);
  if (operation.kind == Kind::kSetGrants) {
    changed.set_token_key(operation.token_key);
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
    const bool may_be_saved =
        departure != nullptr
            ? sequence <= departure->token_sequence()
            : operation.has_open_attempt && operation.token_refusal == RefusalReason::kNone;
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
    return apply_member_update(operation);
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
  restrict_address(*member, operation.source_address);
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::apply_removal(const Operation& operation) {
  if (operation.requester != 0 && (std::ranges::count(get_value().departures(), operation.requester,
                                                      &proto::Departure::request_nonce) > 0 ||
                                   has_update_nonce(operation))) {
    return {Status::kSaved};
  }
  const auto is_selected = [&](const Member& member) {
    if (operation.kind == Kind::kKick) return member.identity == operation.member.identity;
    if (operation.kind == Kind::kRetireTokenKey) {
      return std::ranges::any_of(get_value().members(), [&](const proto::MemberSecret& secret) {
        return MemberId{secret.member_id()} == member.id &&
               get_token_key(secret) == operation.token_key;
      });
    }
    return operation.kind == Kind::kEnd || is_silent(member, operation);
  };
  std::vector<MemberId> selected;
  for (const Member& member : get_roster().members) {
    if (is_selected(member)) selected.push_back(member.id);
  }
  if (selected.empty()) {
    if (operation.kind == Kind::kKick) return kick_non_member(operation);
    if (operation.kind != Kind::kEnd || !is_active(get_value()))
      return {Status::kRefused, RefusalReason::kNotMember};
    begin_change();
    last_reason_ = RemovalReason::kCallEnded;
    end_call();
    add_update_nonce(operation);
    return {.status = Status::kSaved, .is_change = true};
  }
  const RemovalReason reason = operation.kind == Kind::kKick  ? RemovalReason::kKicked
                               : operation.kind == Kind::kEnd ? RemovalReason::kCallEnded
                                                              : RemovalReason::kExpired;
  OperationResult result{.status = Status::kSaved, .is_change = true};
  if (operation.kind == Kind::kKick) {
    begin_change();
    for (const proto::MemberSecret& secret : value_.members()) {
      if (MemberId{secret.member_id()} != selected.front()) continue;
      revoke_tokens(value_, hash_identity(operation.member.identity), secret.token(), clock_);
      const int64_t issue_ms = secret.token().issue_ms();
      result.has_whole_second_token = issue_ms != 0 && issue_ms % 1000 == 0;
    }
  }
  for (const MemberId id : selected) remove_member(id, reason, operation.requester);
  return result;
}

// A member could otherwise escape its kick by leaving, and join again with the same token.
OperationResult CallRecord::kick_non_member(const Operation& operation) {
  const uint64_t identity_hash = hash_identity(operation.member.identity);
  if (!has_revocation_space(get_value(), identity_hash))
    return {Status::kRefused, RefusalReason::kOverloaded};
  begin_change();
  revoke_tokens(value_, identity_hash,
                take_departed_token_times(value_, static_cast<uint32_t>(identity_hash)), clock_);
  return {.status = Status::kRefused, .reason = RefusalReason::kNotMember, .is_change = true};
}

void CallRecord::start_call() {
  // Former members may not see the new instance's roster.
  for (proto::Departure& departure : *value_.mutable_departures())
    departure.set_is_of_ended_call(true);
  value_.set_call_id(random_());
  value_.set_last_member_id(0);
  value_.set_last_event_sequence(0);
  value_.set_last_event_ms(0);
  value_.set_event_id_suffix(0);
  value_.clear_earliest_start_ms();
  value_.clear_last_restored_member_id();
  get_roster().removals.clear();
}

void CallRecord::end_call() {
  add_event(CallEvent::Type::kCallEnded, nullptr, value_.start_ms(), value_.earliest_start_ms());
  get_roster().settings = {};
  value_.clear_scheduled_end_ms();
  value_.clear_moderations();
}

void CallRecord::remove_member(MemberId id, RemovalReason reason, uint64_t request_nonce) {
  begin_change();
  membership::Roster& roster = get_roster();
  auto& secrets = *value_.mutable_members();
  const auto secret = std::ranges::find(secrets, to_integer(id), &proto::MemberSecret::member_id);
  last_reason_ = reason;
  if (secret != secrets.end()) {
    earliest_end_ms_ = reason == RemovalReason::kLeft ? 0 : secret->restored_presence_ms();
    add_event(CallEvent::Type::kMemberLeft, roster.find_member(id), secret->join_ms(),
              secret->earliest_join_ms());
  }
  std::erase_if(roster.members, [&](const Member& member) { return member.id == id; });
  if (roster.removals.size() < kMaxCallSize) roster.removals.push_back({id, reason});
  if (secret == secrets.end()) return;
  proto::Departure& departure =
      add_departure(value_, secret->incarnation(), secret->identity_hash(), version_);
  departure.set_token_sequence(secret->token_sequence());
  if (reason != RemovalReason::kKicked && exceeds_default_revocation(secret->token(), clock_))
    *departure.mutable_token() = secret->token();
  departure.set_member_id(to_integer(id));
  departure.set_reason(to_integer(reason));
  departure.set_request_nonce(request_nonce);
  if (reason != RemovalReason::kLeft) {
    departure.mutable_removed_member()->set_incarnation(secret->incarnation());
    departure.mutable_removed_member()->set_address(secret->address());
  }
  secrets.erase(secret);
}

int64_t CallRecord::add_event(CallEvent::Type type, const Member* member, int64_t start_ms,
                              int64_t earliest_start_ms) {
  // Also an event that is not recorded takes a sequence number, so that the receiver sees the gap.
  proto::CallEvent event;
  stamp_event(value_, clock_.now, event);
  event.set_type(to_integer(type));
  event.set_version(version_);
  event.set_start_ms(start_ms);
  event.set_earliest_start_ms(earliest_start_ms);
  if (type == CallEvent::Type::kMemberLeft || type == CallEvent::Type::kCallEnded) {
    event.set_reason(to_integer(last_reason_));
    const bool is_restored =
        value_.has_last_restored_member_id() &&
        (member == nullptr || to_integer(member->id) <= value_.last_restored_member_id());
    event.set_earliest_end_ms(is_restored && earliest_end_ms_ == 0 ? event.time_ms()
                                                                   : earliest_end_ms_);
  }
  if (member != nullptr) {
    event.set_member_id(to_integer(member->id));
    event.set_identity(member->identity);
    event.set_display_name(member->profile.name);
  }
  if (records_events_) *value_.add_events() = std::move(event);
  return value_.last_event_ms();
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
  if (precedes_restore(operation.token, min_issue_time_ms_, clock_)) return true;
  if (get_value().revocations().empty()) return false;
  const uint64_t identity_hash = hash_identity(operation.member.identity);
  const auto applies = [&](const proto::Revocation& revocation) {
    return revokes_token(revocation, identity_hash, operation.token);
  };
  return std::ranges::any_of(get_value().revocations(), applies) ||
         std::ranges::any_of(operation.revocations, applies);
}

bool CallRecord::is_silent(const Member& member, const Operation& operation) const {
  return operation.call_id == get_value().call_id() &&
         std::ranges::count(operation.silent_members, to_integer(member.id)) > 0;
}

}  // namespace listcast::directory
