#include "directory/call_record.h"

#include <algorithm>

#include "base/assert.h"
#include "directory/call_events.h"
#include "directory/kick_ledger.h"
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

// Limits the member ids that one recovery skips to a thousandth of their range.
constexpr Duration kMaxLostDuration = 5 * 24h;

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
  if (get_value().scheduled_end_ms() != 0 &&
      get_time_until_end(get_value(), get_unrecorded_age(), clock_.now) <= 0s) {
    begin_change();
    last_reason_ = RemovalReason::kExpired;
    end_call();
  }
  if (!is_active(get_value()) && has_decisions(get_value()) &&
      !retains_decisions(get_value(), get_unrecorded_age())) {
    begin_change();
    erase_decisions(value_);
  }
  OperationResult result = dispatch_operation(operation);
  if (operation.kind == Kind::kEnd && result.is_change) {
    erase_decisions(value_);
    for (proto::Departure& departure : *value_.mutable_departures()) revoke_rejoin(departure);
  }
  if (!had_members || !get_value().members().empty()) return result;
  const membership::CallSettings& settings = get_roster().settings;
  if (settings.is_created() && operation.kind != Kind::kEnd) {
    schedule_end(settings.departure_timeout_s);
  } else {
    end_call();
  }
  return result;
}

uint64_t CallRecord::find_applied_round(uint64_t node_name_hash) const {
  const auto& rounds = base_->applied_rounds();
  const auto round =
      std::ranges::find(rounds, node_name_hash, &proto::AppliedRound::node_name_hash);
  return round != rounds.end() ? round->ballot_counter() : 0;
}

void CallRecord::set_applied_round(uint64_t node_name_hash) {
  LISTCAST_ASSERT(is_changed_);
  auto& rounds = *value_.mutable_applied_rounds();
  const auto entry =
      std::ranges::find(rounds, node_name_hash, &proto::AppliedRound::node_name_hash);
  proto::AppliedRound& round = entry != rounds.end() ? *entry : *rounds.Add();
  round.set_node_name_hash(node_name_hash);
  round.set_ballot_counter(version_);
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
    case Kind::kAppendToLedger:
      if (has_ledger_hash(get_value(), operation.blob)) break;
      if (!has_ledger_space(get_value())) return {Status::kRefused, RefusalReason::kTooLarge};
      begin_change();
      value_.mutable_blob()->append(operation.blob);
      break;
    case Kind::kMarkRevocations:
      begin_change();
      mark_revocations(value_, operation.revocations, clock_);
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
  erase_excess_profiles(value_, roster);
  roster.call_name = call_name_;
  roster.call_id = CallId{value_.call_id()};
  roster.version = version_;
  roster.start_time_s = roster.is_active() ? value_.start_ms() / 1000 : 0;
  for (const proto::MemberSecret& secret : value_.members()) {
    if (Member* member = roster.find_member(MemberId{secret.member_id()}))
      member->join_time_s = secret.join_ms() / 1000;
  }
  value_.set_has_room_state(roster.settings != membership::CallSettings{} ||
                            has_decisions(value_) || !value_.blob().empty() ||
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
  value_.set_remaining_timeout_ms(
      value_.remaining_timeout_ms() -
      std::min<uint64_t>(value_.remaining_timeout_ms(), base_age_ / 1ms));
  // A removed member may get only a later roster or its proof, and needs the reason.
  std::erase_if(get_roster().removals, [&](const membership::Removal& removal) {
    return std::ranges::none_of(value_.departures(), [&](const proto::Departure& departure) {
      return MemberId{departure.removed_member().member_id()} == removal.member &&
             !departure.is_of_ended_call();
    });
  });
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

OperationResult CallRecord::apply_removal(const Operation& operation) {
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
    if (operation.kind == Kind::kEnd) return end_call_without_members();
    return {Status::kRefused, RefusalReason::kNotMember};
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
      result.token_backdating =
          auth::estimate_backdating(1ms * (secret.token().expiry_ms() - issue_ms));
    }
  }
  for (const MemberId id : selected) remove_member(id, reason);
  return result;
}

OperationResult CallRecord::end_call_without_members() {
  if (!is_active(get_value())) {
    // apply_operation erases the decisions and revokes the rejoins that have outlasted the call.
    const bool is_change =
        has_decisions(get_value()) ||
        std::ranges::any_of(get_value().departures(), [&](const proto::Departure& departure) {
          return permits_rejoin(departure, get_unrecorded_age());
        });
    if (is_change) begin_change();
    return {Status::kRefused, RefusalReason::kNotMember, is_change};
  }
  begin_change();
  last_reason_ = RemovalReason::kCallEnded;
  end_call();
  return {.status = Status::kSaved, .is_change = true};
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
  for (proto::Departure& departure : *value_.mutable_departures()) {
    if (departure.has_removed_member() && !departure.is_of_ended_call())
      departure.mutable_removed_member()->set_ended_call_id(value_.call_id());
    departure.set_is_of_ended_call(true);
  }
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
  if (!retains_decisions(value_, 0s)) erase_decisions(value_);
}

void CallRecord::remove_member(MemberId id, RemovalReason reason) {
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
  const Member* member = roster.find_member(id);
  const membership::Locators locators = member ? member->locators : membership::Locators{};
  if (member != nullptr) record_departed_profile(value_, *member);
  std::erase_if(roster.members, [&](const Member& other) { return other.id == id; });
  if (roster.removals.size() >= kMaxCallSize) roster.removals.erase(roster.removals.begin());
  roster.removals.push_back({id, reason});
  if (secret == secrets.end()) return;
  proto::Departure& departure =
      add_departure(value_, secret->incarnation(), secret->identity_hash(), version_);
  departure.set_token_sequence(secret->token_sequence());
  if (secret->profile_refusal() == 0) departure.set_profile_sequence(secret->profile_sequence());
  if (reason != RemovalReason::kKicked && exceeds_default_revocation(secret->token(), clock_))
    *departure.mutable_token() = secret->token();
  departure.set_member_id(to_integer(id));
  departure.set_reason(to_integer(reason));
  if (membership::allows_rejoin(reason)) departure.set_rejoin_token_hash(secret->token_hash());
  if (reason != RemovalReason::kLeft) {
    proto::MemberSecret& removed = *departure.mutable_removed_member();
    removed.set_member_id(secret->member_id());
    removed.set_incarnation(secret->incarnation());
    removed.set_address(secret->address());
    for (const RelayId relay : locators.relays) removed.add_relays(to_integer(relay));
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
    event.set_member_kind(to_integer(member->kind));
    event.set_has_unique_sid(std::ranges::any_of(value_.members(), [&](const auto& secret) {
      return MemberId{secret.member_id()} == member->id && secret.has_unique_sid();
    }));
  }
  if (records_events_) *value_.add_events() = std::move(event);
  return value_.last_event_ms();
}

bool CallRecord::is_silent(const Member& member, const Operation& operation) const {
  return operation.call_id == get_value().call_id() &&
         std::ranges::count(operation.silent_members, to_integer(member.id)) > 0;
}

}  // namespace listcast::directory
