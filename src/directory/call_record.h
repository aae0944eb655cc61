#pragma once

#include "base/random.h"
#include "directory/departures.h"
#include "directory/operation.h"
#include "directory/replica.h"
#include "directory/revocation.h"

namespace listcast::directory {

// Returns null if `value` has no such entry.
const proto::MemberSecret* find_member(const proto::CallValue& value, uint64_t incarnation);
// Returns the fingerprint of the key that signed the latest token of `member`, or 0 if a release
// before 0.5.0 saved that token.
uint32_t get_token_key(const proto::MemberSecret& member);

// Whether `member` has state that release 0.5.0 does not know.
bool has_room_state(const membership::Member& member);

// Applies operations to a copy of one call's value.
class CallRecord {
 public:
  struct Base {
    // Null for an unused name.
    ValuePointer value;
    // A lower bound of the time since the value's latest change. For an unused name, of the time
    // since the latest change of a value that was purged.
    Duration age{};
    // See Shard::restore_counter.
    bool may_be_restored = false;
    // See Shard.
    int64_t min_issue_time_ms = 0;
    // Whether an operation may add room state. See CallValue.has_room_state.
    bool accepts_room_state = true;
  };

  // A change gets `version`, which is above the base's.
  CallRecord(const std::string& call_name, Base base, uint64_t version, bool records_events,
             TimePoint now, const RevocationClock& clock, Random& random);

  // Leaves OperationResult::commit unset.
  OperationResult apply_operation(const Operation& operation);
  // Returns the ballot counter of the node's AppliedRound in the base, or 0.
  uint64_t find_applied_round(uint64_t node_name_hash) const;
  // Makes this version that round. It follows a change.
  void set_applied_round(uint64_t node_name_hash);
  // For the base of an active call, from a backup that was current at `backup_time_ms` or at its
  // latest change. Returns false if its roster cannot be decoded.
  bool restore_call(int64_t backup_time_ms, bool keeps_members);
  // Returns the new value, or the base if nothing changed.
  ValuePointer build_value();

 private:
  const proto::CallValue& get_value() const { return is_changed_ ? value_ : *base_; }
  membership::Roster& get_roster();
  // Must precede any change to value_ or roster_.
  void begin_change();
  // Keeps new members and events from getting the ids of those that a restore has lost.
  void skip_lost_ids();
  // `incarnation` is a member.
  proto::MemberSecret& edit_member(uint64_t incarnation);

  OperationResult dispatch_operation(const Operation& operation);
  OperationResult apply_join(const Operation& operation);
  OperationResult refuse_join(const Operation& operation, membership::RefusalReason reason);
  OperationResult apply_leave(const Operation& operation);
  OperationResult report_cancellation(const Operation& operation) const;
  OperationResult apply_member_update(const Operation& operation);
  OperationResult apply_refresh(const Operation& operation);
  OperationResult apply_repeated_refresh(const Operation& operation);
  OperationResult apply_removal(const Operation& operation);
  OperationResult end_call_without_members();
  OperationResult kick_non_member(const Operation& operation);

  OperationResult apply_profile_update(const Operation& operation);
  OperationResult apply_backend_update(const Operation& operation);
  // All three change nothing unless they return kNone.
  membership::RefusalReason update_member(const Operation& operation);
  membership::RefusalReason unmute_non_member(const Operation& operation);
  membership::RefusalReason update_call(const Operation& operation);
  // Returns why the roster cannot have `member` in place of the one with its identity, or kNone.
  membership::RefusalReason check_member(const membership::Member& member);

  // All three follow begin_change.
  void start_call();
  void schedule_end(uint32_t timeout_s);
  void end_call();
  void remove_member(MemberId id, membership::RemovalReason reason);
  // Returns the time of the event. `member` is null for the end of the call, which has the reason
  // and the end times of the latest removal. See proto::CallEvent for the start times.
  int64_t add_event(CallEvent::Type type, const membership::Member* member, int64_t start_ms = 0,
                    int64_t earliest_start_ms = 0);
  proto::Departure& add_own_departure(const Operation& operation);
  // Returns the time that the ages in get_value() lack.
  Duration get_unrecorded_age() const { return is_changed_ ? Duration{} : base_age_; }
  // Whether an attempt of the join may have left a departure that is erased by now.
  bool is_join_forgotten(const Operation& operation) const;
  int64_t get_join_start_ms(const Operation& operation) const;
  bool has_joined_later(MemberId id, const Operation& operation) const;
  bool has_revoked_token(const Operation& operation) const;
  bool is_silent(const membership::Member& member, const Operation& operation) const;

  const std::string& call_name_;
  const ValuePointer base_;
  const Duration base_age_;
  const bool may_be_restored_;
  const int64_t min_issue_time_ms_;
  const bool accepts_room_state_;
  const uint64_t version_;
  const bool records_events_;
  const TimePoint now_;
  const RevocationClock clock_;
  Random& random_;
  bool is_changed_ = false;
  // The events up to this version are erased.
  uint64_t erased_version_ = 0;
  // Like the erasure of events, their confirmation changes no version.
  std::vector<uint64_t> confirmed_incarnations_;
  // Of the latest removal.
  membership::RemovalReason last_reason_{};
  int64_t earliest_end_ms_ = 0;
  proto::CallValue value_;
  // Decoded on first use.
  std::optional<membership::Roster> roster_;
};

}  // namespace listcast::directory
