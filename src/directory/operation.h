// A request to read or change one call, and its result.
#pragma once

#include <functional>

#include "directory/call_update.h"
#include "directory/shard.h"
#include "membership/request_result.h"
#include "membership/roster.h"

namespace listcast::directory {

// A proposer may apply an operation to a value that already reflects it, so every kind is
// idempotent unless is_backend_change holds.
struct Operation {
  enum class Kind : uint8_t {
    kRead,
    // Saved, possibly without a commit, if this replica's register is at least as new as those of a
    // majority. It causes no write.
    kCompare,
    // A read that always commits under a new ballot.
    kRewrite,
    kJoin,
    kLeave,
    kSetFilter,
    kSetLocators,
    kSetGrants,
    kKick,
    kEnd,
    kExpire,
    // Removes the members whose latest token has `token_key`.
    kRetireTokenKey,
    // Adds the `revocations` to an archive register.
    kStoreRevocations,
    // Erases the `revocations` from a call, because archive registers have them.
    kEraseRevocations,
    // Adds the hash `blob` to a register of the ledger.
    kAppendToLedger,
    // The ledger has the `revocations`.
    kMarkRevocations,
    // Fills an overflow register with the `events` of another value.
    kStoreEvents,
    // Erases the events up to `event_version`.
    kEraseEvents,
    // The `incarnations` have been heard since a restore. See MemberSecret::restored_presence_ms.
    kConfirmMembers,
    // A member's own `update->member.profile`.
    kUpdateProfile,
    // The backend's `update`. Creating an active call updates it.
    kUpdateMember,
    kUpdateCall,
    kCreateCall,
    // Sets a blob register to `blob` if it holds `expected_blob`. No blob is written twice.
    kReplaceBlob,
  };

  Kind kind{};
  // The requesting member's incarnation, or 0.
  uint64_t requester = 0;
  // The low bits of the requester's hash_identity, by which it is limited. 0 for the backend and
  // the node itself.
  uint32_t identity_hash = 0;
  // Set with `member.identity` by a client's request.
  proto::TokenTimes token;
  // See auth::TokenClaims.
  Duration issue_time_error{};
  // Whether the ledger revokes the token if it has a kick of its identity.
  bool needs_ledger = false;
  // If not 0, `revocations` is from a ledger with this digest, which a quorum has yet to confirm.
  uint64_t ledger_digest = 0;
  // See MemberSecret.
  uint32_t token_key = 0;
  uint32_t token_hash = 0;
  // For a token that needs it: the contents of the identity's archive register, as read after the
  // call's archive had `archive_version`.
  std::vector<proto::Revocation> revocations;
  uint64_t archive_version = 0;
  // The fields that the kind sets or, for kKick, kUpdateMember and a kLeave that cancels a join,
  // the identity.
  membership::Member member;
  SocketAddress source_address;
  // The same with the port of the member's own socket, which differs in a shared session.
  SocketAddress media_address;
  // kSetGrants.
  uint32_t token_sequence = 0;
  // kSetGrants: see membership::proto::Request. With a `token_refusal` it only withdraws grants.
  bool repeats_refresh = false;
  // kJoin and kSetGrants: a refusal must also bind the attempts that other replicas may hold.
  bool has_open_attempt = false;
  // kLeave: it cancels a join, for which `has_open_attempt` is set.
  bool cancels_join = false;
  // With `has_open_attempt`: why the token is unacceptable. An earlier attempt may have been saved
  // while it was not, and otherwise the operation makes sure that none ever is.
  membership::RefusalReason token_refusal = membership::RefusalReason::kNone;
  // kJoin: see auth::read_max_member_count.
  uint32_t max_member_count = 0;
  // kJoin: the token has expired, and is acceptable only as that of this former member, or 0.
  uint64_t previous_incarnation = 0;
  // When the join began and when the request was sent, on the client's monotonic clock.
  int64_t join_time_us = 0;
  int64_t send_time_us = 0;
  uint64_t clock_id = 0;
  uint64_t join_order = 0;
  // On this replica's clock: about when the join began, and a time before which none of its
  // attempts can have taken effect.
  TimePoint join_start_time;
  TimePoint first_attempt_time = kNever;
  // `join_start_time` without the wall clock's later forward steps.
  WallTime earliest_join_start_time = WallTime::max();
  // kExpire removes those of `silent_members` in instance `call_id` that no voter has heard of for
  // `silence`. A kJoin of a full call removes one of them.
  uint64_t call_id = 0;
  std::vector<uint32_t> silent_members;
  Duration silence{};
  std::vector<uint64_t> incarnations;
  ValuePointer events;
  uint64_t event_version = 0;
  // kRewrite: a version that a member holds. A value below it gets a higher one, because the member
  // would ignore it. Only a restore of all replicas loses a version.
  uint64_t held_version = 0;
  uint32_t profile_sequence = 0;
  // Shared, because few operations have one. That of a kJoin has its predecessor's profile.
  std::shared_ptr<const RoomUpdate> update;
  std::string expected_blob;
  std::string blob;

  bool presents_token() const { return requester != 0 && token_key != 0; }
  bool is_backend_change() const {
    return kind == Kind::kKick || kind == Kind::kEnd || kind == Kind::kUpdateMember ||
           kind == Kind::kUpdateCall || kind == Kind::kCreateCall;
  }
};

struct OperationResult {
  enum class Status : uint8_t {
    kSaved,
    // This operation has not taken effect and never will.
    kRefused,
    // The same holds for every other attempt of the join.
    kRefusedForAllAttempts,
    kUnknown,
  };

  Status status{};
  membership::RefusalReason reason = membership::RefusalReason::kNone;
  // Whether the operation changed the call.
  bool is_change = false;
  // The state after the operation. Set unless the operation timed out or was not admitted.
  CommitPointer commit;
  // See AdminResult.
  bool has_whole_second_token = false;
  Duration token_backdating{};
  // kRefused: a voter had another Operation::ledger_digest.
  bool is_ledger_disputed = false;
};

using ResultCallback = std::function<void(const OperationResult&)>;

}  // namespace listcast::directory
