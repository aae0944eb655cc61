#pragma once

#include "base/random.h"
#include "directory/operation.h"
#include "directory/replica.h"

namespace listcast::directory {

// Both return null if `value` has no such entry.
const proto::MemberSecret* find_member(const proto::CallValue& value, uint64_t incarnation);
const proto::Departure* find_departure(const proto::CallValue& value, uint64_t incarnation);

// Applies operations to a copy of one call's value.
class CallRecord {
 public:
  // `base` is null for an unused name. A change gets `version`, which is above the base's.
  // Departures up to `obsolete_version` are older than their retention time.
  CallRecord(const std::string& call_name, ValuePointer base, uint64_t version,
             uint64_t obsolete_version, bool records_events, WallTime now, Random& random);

  // Leaves OperationResult::commit unset.
  OperationResult apply_operation(const Operation& operation);
  // Returns the new value, or the base if nothing changed.
  ValuePointer build_value();

 private:
  const proto::CallValue& get_value() const { return is_changed_ ? value_ : *base_; }
  membership::Roster& get_roster();
  // Must precede any change to value_ or roster_.
  void begin_change();

  OperationResult dispatch_operation(const Operation& operation);
  OperationResult apply_join(const Operation& operation);
  OperationResult refuse_join(const Operation& operation, membership::RefusalReason reason);
  OperationResult apply_leave(const Operation& operation);
  OperationResult apply_member_update(const Operation& operation);
  OperationResult apply_removal(const Operation& operation);

  void remove_member(MemberId id, membership::RemovalReason reason, uint64_t request_nonce);
  // Returns the time of the event. `member` is null for the end of the call.
  int64_t add_event(CallEvent::Type type, const membership::Member* member, int64_t start_ms);
  proto::Departure& add_departure(uint64_t incarnation, uint32_t identity_hash);
  bool is_obsolete(const proto::Departure& departure) const;
  bool can_add_departure(uint32_t identity_hash) const;
  bool has_revoked_token(const Operation& operation) const;
  bool is_silent(const membership::Member& member, const Operation& operation) const;

  const std::string& call_name_;
  const ValuePointer base_;
  const uint64_t version_;
  const uint64_t obsolete_version_;
  const bool records_events_;
  const WallTime now_;
  Random& random_;
  bool is_changed_ = false;
  // The events up to this version are erased.
  uint64_t erased_version_ = 0;
  membership::RemovalReason last_reason_{};
  proto::CallValue value_;
  // Decoded on first use.
  std::optional<membership::Roster> roster_;
};

}  // namespace listcast::directory
