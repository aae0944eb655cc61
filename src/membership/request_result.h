// The outcome of a request to the directory.
#pragma once

#include <string>

#include "membership/roster.h"

namespace listcast::membership {

// Identifies a request within one DirectoryClient. Never 0.
using RequestId = uint64_t;

enum class Operation : uint8_t {
  kJoin,
  kLeave,
  kSetSourceFilter,
  kReadMembership,
  kRepeatJoin,
  kRefreshToken,
  kUpdateProfile,
};

enum class Outcome : uint8_t {
  // A majority of replicas holds the change; for a read, the roster is current. Final.
  kSaved,
  // The request has not taken effect and never will. Final.
  kRefused,
  // No answer within 3 s. The client keeps retrying, and reports a final outcome later.
  kUnknown,
  // The membership is over, and nobody knows whether the request took effect before that. Final.
  kUnconfirmed,
};

enum class RefusalReason : uint8_t {
  kNone,
  kInvalidToken,
  kExpiredToken,
  kCallFull,
  // No replica answered, or none that answered can reach a majority.
  kNoMajority,
  kOverloaded,
  kInvalidRequest,
  // The member has left or has been removed.
  kNotMember,
  kPermissionDenied,
  // A profile or the call's roster would exceed its limit.
  kTooLarge,
  // The request needs room state, which a replica of release 0.5.0 would drop.
  kOutdatedReplica,
};

// Return snake_case names, such as "call_full".
const char* to_string(Operation operation);
const char* to_string(Outcome outcome);
const char* to_string(RefusalReason reason);

// Returns the sentence with which the directory explains `reason`.
std::string describe_refusal(RefusalReason reason);

struct RequestResult {
  RequestId request_id = 0;
  Operation operation{};
  Outcome outcome{};
  RefusalReason reason = RefusalReason::kNone;
  // For a refusal, a sentence that names the cause.
  std::string message;
  // For kSaved, the version of a roster that reflects the request.
  RosterVersion version = 0;
};

}  // namespace listcast::membership
