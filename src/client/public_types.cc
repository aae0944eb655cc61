#include "client/public_types.h"

namespace listcast::client {

ErrorCode to_error_code(membership::RefusalReason reason) {
  using enum membership::RefusalReason;
  switch (reason) {
    case kNone:
      return ErrorCode::kOk;
    case kInvalidToken:
      return ErrorCode::kInvalidToken;
    case kExpiredToken:
      return ErrorCode::kTokenExpired;
    case kCallFull:
      return ErrorCode::kCallFull;
    case kNoMajority:
    case kOverloaded:
    case kOutdatedReplica:
      return ErrorCode::kDirectoryUnavailable;
    case kNotMember:
      return ErrorCode::kNotJoined;
    case kPermissionDenied:
      return ErrorCode::kPermissionDenied;
    case kTooLarge:
      return ErrorCode::kPayloadTooLarge;
    case kInvalidRequest:
      break;
  }
  return ErrorCode::kInvalidArgument;
}

RequestOutcome to_public_outcome(membership::Outcome outcome) {
  if (outcome == membership::Outcome::kSaved) return RequestOutcome::kSaved;
  if (outcome == membership::Outcome::kUnconfirmed) return RequestOutcome::kUnconfirmed;
  return outcome == membership::Outcome::kRefused ? RequestOutcome::kRefused
                                                  : RequestOutcome::kUnknown;
}

RemovalReason to_public_reason(membership::RemovalReason reason) {
  return reason == membership::RemovalReason::kReplaced ? RemovalReason::kReplaced
                                                        : RemovalReason::kRemoved;
}

SourceFilter to_public_filter(const membership::SourceFilter& filter) {
  const bool is_include = filter.mode == membership::SourceFilter::Mode::kInclude;
  return {is_include ? SourceFilter::Mode::kInclude : SourceFilter::Mode::kExclude,
          filter.identities};
}

membership::SourceFilter to_directory_filter(SourceFilter filter) {
  using Mode = membership::SourceFilter::Mode;
  return {filter.mode == SourceFilter::Mode::kInclude ? Mode::kInclude : Mode::kExclude,
          std::move(filter.identities)};
}

RosterInfo to_public_roster(const membership::Roster& roster, MemberId own_id) {
  RosterInfo info{to_integer(roster.call_id), roster.version, {}, roster.settings.metadata};
  for (const membership::Member& member : roster.members) {
    if (member.grants.is_hidden && member.id != own_id) continue;
    info.members.push_back({to_integer(member.id), member.identity, to_public_filter(member.filter),
                            member.grants, member.profile, member.muted_sources});
  }
  return info;
}

}  // namespace listcast::client
