// Describes rosters in LiveKit's data model.
#pragma once

#include "livekit/models.pb.h"
#include "membership/roster.h"

namespace listcast::livekit {

proto::Room describe_room(const membership::Roster& roster);
// Leaves the tracks and the version unset.
proto::ParticipantInfo describe_participant(const membership::Member& member);
proto::DisconnectReason describe_removal(membership::RemovalReason reason);

// Returns all sources for an empty list, as LiveKit does.
SourceMask read_publish_sources(const proto::ParticipantPermission& permission);

}  // namespace listcast::livekit
