#include "livekit/descriptions.h"

#include <algorithm>

#include "livekit/identifiers.h"

namespace listcast::livekit {
namespace {

// Indexed by TrackSource.
constexpr std::array kSources = {proto::MICROPHONE, proto::CAMERA, proto::SCREEN_SHARE,
                                 proto::SCREEN_SHARE_AUDIO};

void describe_grants(const Grants& grants, proto::ParticipantPermission& permission) {
  permission.set_can_publish(grants.can_publish && grants.publish_sources != 0);
  permission.set_can_subscribe(grants.can_subscribe);
  permission.set_can_publish_data(grants.can_publish_data());
  permission.set_can_update_metadata(grants.can_update_profile);
  permission.set_hidden(grants.is_hidden);
  if (grants.publish_sources == kAllSources) return;
  for (size_t index = 0; index < kSources.size(); ++index) {
    if ((grants.publish_sources & to_mask(static_cast<TrackSource>(index))) != 0)
      permission.add_can_publish_sources(kSources[index]);
  }
}

}  // namespace

proto::Room describe_room(const membership::Roster& roster) {
  const membership::CallSettings& settings = roster.settings;
  proto::Room room;
  room.set_sid(format_room_sid(to_integer(roster.call_id)));
  room.set_name(roster.call_name);
  room.set_metadata(settings.metadata);
  room.set_empty_timeout(settings.empty_timeout_s);
  room.set_departure_timeout(settings.departure_timeout_s);
  room.set_max_participants(settings.max_member_count != 0 ? settings.max_member_count
                                                           : kMaxVisibleMemberCount);
  room.set_creation_time(roster.start_time_s);
  room.set_creation_time_ms(int64_t{1000} * roster.start_time_s);
  room.set_num_participants(std::ranges::count_if(
      roster.members, [](const membership::Member& member) { return !member.grants.is_hidden; }));
  return room;
}

proto::ParticipantInfo describe_participant(uint64_t call_id, const membership::Member& member) {
  proto::ParticipantInfo participant;
  participant.set_sid(format_participant_sid(call_id, to_integer(member.id)));
  participant.set_kind(static_cast<proto::ParticipantInfo::Kind>(member.kind));
  participant.set_identity(member.identity);
  participant.set_state(proto::ParticipantInfo::ACTIVE);
  participant.set_name(member.profile.name);
  participant.set_metadata(member.profile.metadata);
  participant.mutable_attributes()->insert(member.profile.attributes.begin(),
                                           member.profile.attributes.end());
  participant.set_joined_at(member.join_time_s);
  participant.set_joined_at_ms(int64_t{1000} * member.join_time_s);
  describe_grants(member.grants, *participant.mutable_permission());
  return participant;
}

proto::DisconnectReason describe_removal(membership::RemovalReason reason) {
  switch (reason) {
    case membership::RemovalReason::kLeft:
      return proto::CLIENT_INITIATED;
    case membership::RemovalReason::kKicked:
      return proto::PARTICIPANT_REMOVED;
    case membership::RemovalReason::kCallEnded:
      return proto::ROOM_DELETED;
    case membership::RemovalReason::kReplaced:
      return proto::DUPLICATE_IDENTITY;
    default:
      return proto::UNKNOWN_REASON;
  }
}

SourceMask read_publish_sources(const proto::ParticipantPermission& permission) {
  if (permission.can_publish_sources().empty()) return kAllSources;
  SourceMask sources = 0;
  for (size_t index = 0; index < kSources.size(); ++index) {
    if (std::ranges::count(permission.can_publish_sources(), kSources[index]) > 0)
      sources |= to_mask(static_cast<TrackSource>(index));
  }
  return sources;
}

}  // namespace listcast::livekit
