// Describes rosters in LiveKit's data model.
#pragma once

#include "livekit/models.pb.h"
#include "membership/roster.h"

namespace listcast::livekit {

proto::Room describe_room(const membership::Roster& roster);
// Leaves the tracks and the version unset.
// See format_participant_sid for `call_id`.
proto::ParticipantInfo describe_participant(uint64_t call_id, const membership::Member& member);
proto::DisconnectReason describe_removal(membership::RemovalReason reason);

// Returns all sources for an empty list, as LiveKit does.
SourceMask read_publish_sources(const proto::ParticipantPermission& permission);

}  // namespace listcast::livekit
