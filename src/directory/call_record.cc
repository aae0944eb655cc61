#include "directory/call_record.h"

#include <algorithm>

#include "directory/call_events.h"
#include "directory/fair_share.h"
#include "directory/revocation.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

using membership::Member;
using membership::RefusalReason;
using membership::RemovalReason;
using Kind = Operation::Kind;
using Status = OperationResult::Status;

// These outlast the retention time, so that a member that was offline learns why it was removed.
constexpr int kRetainedDepartureCount = 4;
// Revocations count as departures. With 12 more for the members, the value still fits one link
// record.
constexpr size_t kMaxDepartureCount = 180;
// So do this many bytes of events. The event of a leave is smaller than the member that it removes.
constexpr size_t kDepartureSize = 32;
// One identity gets at most 36 departures, and twelve that compete get 11 each.
constexpr size_t kDepartureReserveFactor = 4;

// A join, or the leave that cancels it, can be overtaken by the rejoin that followed it, and must
// not remove that one.
bool has_joined_later(const proto::CallValue& value, MemberId id, const Operation& operation) {
  const auto member =
      std::ranges::find(value.members(), to_integer(id), &proto::MemberSecret::member_id);
  if (member == value.members().end()) return false;
  // Two hosts' joins are concurrent, so the one saved last wins. A leave can be retried for
  // minutes.
  if (member->clock_id() != operation.clock_id) {
    return operation.kind == Kind::kLeave && member->join_version() > operation.join_start_version;
  }
  if (member->join_time_us() < operation.join_time_us) return false;
  // Join, leave and join can share one clock reading.
  if (member->join_time_us() == operation.join_time_us) return operation.kind == Kind::kLeave;
  // No request is delayed for longer, so a larger lead means a machine restored with its clock.
  const uint64_t lead_us = static_cast<uint64_t>(member->join_time_us()) - operation.send_time_us;
  return member->join_time_us() <= operation.send_time_us ||
         std::cmp_less(lead_us, to_microseconds(membership::kDepartureRetention));
}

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

const proto::Departure* find_departure(const proto::CallValue& value, uint64_t incarnation) {
  const auto entry =
      std::ranges::find(value.departures(), incarnation, &proto::Departure::incarnation);
  return entry == value.departures().end() ? nullptr : &*entry;
}

CallRecord::CallRecord(const std::string& call_name, ValuePointer base, uint64_t version,
                       uint64_t obsolete_version, bool records_events, WallTime now, Random& random)
    : call_name_(call_name),
      base_(base ? std::move(base) : std::make_shared<proto::CallValue>()),
      version_(version),
      obsolete_version_(obsolete_version),
      records_events_(records_events),
      now_(now),
      random_(random) {
  // Even a read of an unused name commits a versioned tombstone.
  if (base_->version() == 0) begin_change();
}

OperationResult CallRecord::apply_operation(const Operation& operation) {
  const bool had_members = get_value().members_size() > 0;
  OperationResult result = dispatch_operation(operation);
  if (had_members && get_value().members().empty())
    add_event(CallEvent::Type::kCallEnded, nullptr, value_.start_ms());
  return result;
}

OperationResult CallRecord::dispatch_operation(const Operation& operation) {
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
    case Kind::kRead:
    case Kind::kRewrite:
      break;
    case Kind::kJoin:
    case Kind::kResolveJoin:
      return apply_join(operation);
    case Kind::kLeave:
      return apply_leave(operation);
    case Kind::kSetFilter:
    case Kind::kSetLocators:
    case Kind::kSetGrants:
      return apply_member_update(operation);
    case Kind::kKick:
    case Kind::kEnd:
    case Kind::kExpire:
      return apply_removal(operation);
  }
  return {Status::kSaved};
}

ValuePointer CallRecord::build_value() {
  if (!is_changed_ && erased_version_ == 0) return base_;
  if (!is_changed_) value_ = *base_;
  erase_events(value_, erased_version_);
  if (!is_changed_) return parse_value(value_.SerializeAsString());
  auto& departures = *value_.mutable_departures();
  const auto retained = departures.end() - std::min(departures.size(), kRetainedDepartureCount);
  departures.erase(std::remove_if(departures.begin(), retained,
                                  [&](const auto& departure) { return is_obsolete(departure); }),
                   retained);
  erase_expired_revocations(value_, now_);
  membership::Roster& roster = get_roster();
  roster.call_name = call_name_;
  roster.call_id = CallId{value_.call_id()};
  roster.version = version_;
  value_.set_roster(encode_roster(roster));
  value_.set_version(version_);
  return parse_value(value_.SerializeAsString());
}

membership::Roster& CallRecord::get_roster() {
  if (!roster_) roster_ = membership::decode_roster(base_->roster()).value_or(membership::Roster{});
  return *roster_;
}

void CallRecord::begin_change() {
  if (std::exchange(is_changed_, true)) return;
  value_ = *base_;
  get_roster().removals.clear();
}

OperationResult CallRecord::apply_join(const Operation& operation) {
  if (find_member(get_value(), operation.requester) != nullptr) return {Status::kSaved};
  if (const proto::Departure* departure = find_departure(get_value(), operation.requester)) {
    if (departure->member_id() != 0) return {Status::kSaved};
    return {Status::kRefusedForAllAttempts,
            static_cast<RefusalReason>(departure->refusal_reason())};
  }
  if (!can_add_departure(operation.identity_hash))
    return {Status::kRefused, RefusalReason::kOverloaded};
  if (operation.kind == Kind::kResolveJoin)
    return refuse_join(operation, RefusalReason::kExpiredToken);
  if (has_revoked_token(operation)) return refuse_join(operation, RefusalReason::kInvalidToken);

  membership::Roster& roster = get_roster();
  const Member* predecessor = roster.find_identity(operation.member.identity);
  if (predecessor == nullptr && roster.members.size() >= kMaxCallSize) {
    const auto silent = std::ranges::find_if(
        roster.members, [&](const Member& member) { return is_silent(member, operation); });
    if (silent == roster.members.end()) return refuse_join(operation, RefusalReason::kCallFull);
    remove_member(silent->id, RemovalReason::kExpired, 0);
  }
  if (predecessor != nullptr && has_joined_later(get_value(), predecessor->id, operation)) {
    return refuse_join(operation, RefusalReason::kNotMember);
  }
  begin_change();
  const bool starts_call = roster.members.empty();
  if (starts_call) {
    // Former members may not see the new instance's roster.
    for (proto::Departure& departure : *value_.mutable_departures())
      departure.set_is_of_ended_call(true);
    value_.set_call_id(random_());
    value_.set_last_member_id(0);
    value_.set_last_event_sequence(0);
    roster.removals.clear();
  }
  proto::TokenTimes token = operation.token;
  for (const proto::MemberSecret& secret : value_.members()) {
    if (secret.identity_hash() == operation.identity_hash) merge_token_times(token, secret.token());
  }
  if (predecessor != nullptr) remove_member(predecessor->id, RemovalReason::kReplaced, 0);

  value_.set_last_member_id(value_.last_member_id() + 1);
  Member& member = roster.members.emplace_back(operation.member);
  member.id = MemberId{value_.last_member_id()};
  restrict_address(member, operation.source_address);
  proto::MemberSecret& secret = *value_.add_members();
  secret.set_member_id(value_.last_member_id());
  secret.set_incarnation(operation.requester);
  secret.set_address(membership::encode_address(operation.source_address));
  secret.set_join_version(version_);
  secret.set_join_time_us(operation.join_time_us);
  secret.set_clock_id(operation.clock_id);
  secret.set_identity_hash(operation.identity_hash);
  *secret.mutable_token() = token;
  secret.set_join_ms(add_event(CallEvent::Type::kMemberJoined, &member, 0));
  if (starts_call) value_.set_start_ms(secret.join_ms());
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::refuse_join(const Operation& operation, RefusalReason reason) {
  if (!operation.has_open_attempt) return {Status::kRefused, reason};
  add_departure(operation.requester, operation.identity_hash)
      .set_refusal_reason(to_integer(reason));
  return {Status::kRefusedForAllAttempts, reason};
}

OperationResult CallRecord::apply_leave(const Operation& operation) {
  if (const proto::MemberSecret* secret = find_member(get_value(), operation.requester)) {
    remove_member(MemberId{secret->member_id()}, RemovalReason::kLeft, 0);
    return {.status = Status::kSaved, .is_change = true};
  }
  if (find_departure(get_value(), operation.requester) != nullptr) return {Status::kSaved};
  if (!can_add_departure(operation.identity_hash))
    return {Status::kRefused, RefusalReason::kOverloaded};
  add_departure(operation.requester, operation.identity_hash)
      .set_refusal_reason(to_integer(RefusalReason::kNotMember));
  // The cancelled join would have replaced this member, for example that of a crashed process.
  const Member* predecessor = get_roster().find_identity(operation.member.identity);
  if (predecessor == nullptr || has_revoked_token(operation) ||
      has_joined_later(get_value(), predecessor->id, operation)) {
    return {Status::kSaved};
  }
  remove_member(predecessor->id, RemovalReason::kReplaced, 0);
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::apply_member_update(const Operation& operation) {
  const proto::MemberSecret* secret = find_member(get_value(), operation.requester);
  // The answer tells a former member of its removal.
  if (secret == nullptr) return {Status::kSaved};
  std::vector<Member>& members = get_roster().members;
  const auto member = std::ranges::find(members, MemberId{secret->member_id()}, &Member::id);
  if (member == members.end()) return {Status::kSaved};

  const Member& update = operation.member;
  if (operation.kind == Kind::kSetFilter) {
    if (update.filter_version <= member->filter_version) return {Status::kSaved};
    member->filter = update.filter;
    member->filter_version = update.filter_version;
  } else if (operation.kind == Kind::kSetLocators) {
    const bool is_moved = secret->address() != membership::encode_address(operation.source_address);
    if (update.locators.version < member->locators.version ||
        (update.locators.version == member->locators.version && !is_moved))
      return {Status::kSaved};
    member->locators = update.locators;
  } else {
    if (update.identity != member->identity || has_revoked_token(operation))
      return {Status::kRefused, RefusalReason::kInvalidToken};
    if (operation.token_sequence <= secret->token_sequence()) return {Status::kSaved};
    member->grants = update.grants;
  }
  begin_change();
  restrict_address(*member, operation.source_address);
  proto::MemberSecret& changed = *std::ranges::find(*value_.mutable_members(), operation.requester,
                                                    &proto::MemberSecret::incarnation);
  changed.set_address(membership::encode_address(operation.source_address));
  merge_token_times(*changed.mutable_token(), operation.token);
  changed.set_token_sequence(std::max(changed.token_sequence(), operation.token_sequence));
  return {.status = Status::kSaved, .is_change = true};
}

OperationResult CallRecord::apply_removal(const Operation& operation) {
  if (operation.kind != Kind::kExpire &&
      std::ranges::count(get_value().departures(), operation.requester,
                         &proto::Departure::request_nonce) > 0) {
    return {Status::kSaved};
  }
  const auto is_selected = [&](const Member& member) {
    if (operation.kind == Kind::kKick) return member.identity == operation.member.identity;
    return operation.kind == Kind::kEnd || is_silent(member, operation);
  };
  std::vector<MemberId> selected;
  for (const Member& member : get_roster().members) {
    if (is_selected(member)) selected.push_back(member.id);
  }
  if (selected.empty()) return {Status::kRefused, RefusalReason::kNotMember};
  const RemovalReason reason = operation.kind == Kind::kKick  ? RemovalReason::kKicked
                               : operation.kind == Kind::kEnd ? RemovalReason::kCallEnded
                                                              : RemovalReason::kExpired;
  if (operation.kind == Kind::kKick) {
    begin_change();
    for (const proto::MemberSecret& secret : value_.members()) {
      if (MemberId{secret.member_id()} != selected.front()) continue;
      revoke_tokens(value_, hash_identity(operation.member.identity), secret.token(), now_);
    }
  }
  for (const MemberId id : selected) remove_member(id, reason, operation.requester);
  return {.status = Status::kSaved, .is_change = true};
}

void CallRecord::remove_member(MemberId id, RemovalReason reason, uint64_t request_nonce) {
  begin_change();
  membership::Roster& roster = get_roster();
  auto& secrets = *value_.mutable_members();
  const auto secret = std::ranges::find(secrets, to_integer(id), &proto::MemberSecret::member_id);
  last_reason_ = reason;
  if (secret != secrets.end())
    add_event(CallEvent::Type::kMemberLeft, roster.find_member(id), secret->join_ms());
  std::erase_if(roster.members, [&](const Member& member) { return member.id == id; });
  if (roster.removals.size() < kMaxCallSize) roster.removals.push_back({id, reason});
  if (secret == secrets.end()) return;
  proto::Departure& departure = add_departure(secret->incarnation(), secret->identity_hash());
  departure.set_member_id(to_integer(id));
  departure.set_reason(to_integer(reason));
  departure.set_request_nonce(request_nonce);
  if (reason != RemovalReason::kLeft) {
    departure.mutable_removed_member()->set_incarnation(secret->incarnation());
    departure.mutable_removed_member()->set_address(secret->address());
  }
  secrets.erase(secret);
}

int64_t CallRecord::add_event(CallEvent::Type type, const Member* member, int64_t start_ms) {
  // Also an event that is not recorded takes a sequence number, so that the receiver sees the gap.
  proto::CallEvent event;
  stamp_event(value_, now_, event);
  event.set_type(to_integer(type));
  event.set_version(version_);
  event.set_start_ms(start_ms);
  if (type != CallEvent::Type::kMemberJoined) event.set_reason(to_integer(last_reason_));
  if (member != nullptr) {
    event.set_member_id(to_integer(member->id));
    event.set_identity(member->identity);
  }
  if (records_events_) *value_.add_events() = std::move(event);
  return value_.last_event_ms();
}

proto::Departure& CallRecord::add_departure(uint64_t incarnation, uint32_t identity_hash) {
  begin_change();
  // Only the latest removals keep an address, which bounds the value's size.
  if (const int index = value_.departures_size() - int{kMaxCallSize}; index >= 0)
    value_.mutable_departures(index)->clear_removed_member();
  proto::Departure& departure = *value_.add_departures();
  departure.set_incarnation(incarnation);
  departure.set_version(version_);
  departure.set_identity_hash(identity_hash);
  return departure;
}

bool CallRecord::is_obsolete(const proto::Departure& departure) const {
  return departure.version() <= obsolete_version_;
}

bool CallRecord::can_add_departure(uint32_t identity_hash) const {
  size_t own_count = 0;
  size_t total_count =
      get_value().revocations_size() + get_events_size(get_value()) / kDepartureSize;
  for (const proto::Departure& departure : get_value().departures()) {
    if (is_obsolete(departure)) continue;
    ++total_count;
    own_count += departure.identity_hash() == identity_hash ? 1 : 0;
  }
  return is_within_fair_share(own_count, total_count, kMaxDepartureCount, kDepartureReserveFactor);
}

bool CallRecord::has_revoked_token(const Operation& operation) const {
  return get_value().revocations_size() > 0 &&
         is_token_revoked(get_value(), hash_identity(operation.member.identity), operation.token);
}

bool CallRecord::is_silent(const Member& member, const Operation& operation) const {
  return operation.call_id == get_value().call_id() &&
         std::ranges::count(operation.silent_members, to_integer(member.id)) > 0;
}

}  // namespace listcast::directory
