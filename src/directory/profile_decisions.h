// The fields of a profile that the backend has set outlast a membership too, and replace those of
// every token but a later one. Their values are in the roster while the identity is a member.
#pragma once

#include "directory/operation.h"

namespace listcast::directory {

void record_profile_update(proto::CallValue& value, const std::string& identity,
                           const ProfileUpdate& update, int64_t decision_ms);
// Stores the values of those fields before `member` leaves the roster.
void record_departed_profile(proto::CallValue& value, const membership::Member& member);

// Returns the profile with which the identity of `join` joins `roster` with `grants`.
Profile select_join_profile(const proto::CallValue& value, const membership::Roster& roster,
                            const Operation& join, const Grants& grants);
// Follows the removal of the identity's previous member.
void record_join_profile(proto::CallValue& value, const Operation& join);

// The entries of former members use the space that `roster` leaves of kMaxVariableRosterSize.
// Erases those that exceed it, in the order of their departures.
void erase_excess_profiles(proto::CallValue& value, const membership::Roster& roster);

}  // namespace listcast::directory
