#include "membership/request_result.h"

#include <fmt/format.h>

namespace listcast::membership {

const char* to_string(Operation operation) {
  constexpr std::array kNames = {
      "join",        "leave",         "set_source_filter", "read_membership",
      "repeat_join", "refresh_token", "update_profile"};
  return kNames.at(to_integer(operation));
}

const char* to_string(Outcome outcome) {
  constexpr std::array kNames = {"saved", "refused", "unknown", "unconfirmed"};
  return kNames.at(to_integer(outcome));
}

const char* to_string(RefusalReason reason) {
  constexpr std::array kNames = {"none",
                                 "invalid_token",
                                 "expired_token",
                                 "call_full",
                                 "no_majority",
                                 "overloaded",
                                 "invalid_request",
                                 "not_member",
                                 "permission_denied",
                                 "too_large",
                                 "outdated_replica"};
  return kNames.at(to_integer(reason));
}

std::string describe_refusal(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::kCallFull:
      return fmt::format(
          "the call is full: it can have {} members, unless its limit is lower, and {} hidden ones",
          kMaxVisibleMemberCount, kMaxHiddenMemberCount);
    case RefusalReason::kExpiredToken:
      return "token expired before the request was saved";
    case RefusalReason::kInvalidToken:
      return "token is revoked, because it has no 'iat' claim (or LiveKit's 'nbf') after the kick "
             "of its identity, a restore or the start of a new directory; or it names another "
             "identity, "
             "or is not signed with a token key of the cluster";
    case RefusalReason::kNotMember:
      return "a later join of the same identity, a leave or a removal came first";
    case RefusalReason::kOverloaded:
      return "the directory is overloaded, or this identity makes too many requests";
    case RefusalReason::kPermissionDenied:
      return "the member lacks the grant to update its profile";
    case RefusalReason::kTooLarge:
      return fmt::format(
          "a member's profile can have {} bytes, a call's metadata {}, and all profiles, source "
          "filters and metadata of a call {}; a call has space for the mutes and grants of 80 to "
          "195 identities",
          kMaxProfileBytes, CallSettings::kMaxMetadataSize, kMaxVariableRosterSize);
    case RefusalReason::kOutdatedReplica:
      return "profiles, hidden members, moderation and call settings need release 0.6.0 on every "
             "directory replica of the call";
    default:
      return "no majority of the call's directory replicas is reachable";
  }
}

}  // namespace listcast::membership
