#include "lab/browser/room.h"

#include <utility>

namespace listcast::browser {

using nlohmann::json;

bool Room::update_members(const json& message) {
  const uint64_t version = message.at("roster_version");
  if (version < roster_version) return false;
  roster_version = version;
  const std::vector<RemoteMember> known_members = std::exchange(members, {});
  for (const json& description : message.at("participants")) {
    RemoteMember& member =
        members.emplace_back(RemoteMember{description.at("member_id"), description.at("identity")});
    const auto known = std::ranges::find(known_members, member.member_id, &RemoteMember::member_id);
    if (known != known_members.end() && description.value("has_outdated_tracks", false)) {
      member.tracks = known->tracks;
      continue;
    }
    for (const json& track : description.at("tracks")) {
      member.tracks.push_back(
          {member.member_id, track.at("track_id"),
           track.at("kind") == "video" ? TrackKind::kVideo : TrackKind::kAudio});
    }
  }
  return true;
}

std::vector<RemoteTrack> Room::list_subscribed_tracks() const {
  std::vector<RemoteTrack> tracks;
  for (const RemoteMember& member : members) {
    if (excluded_identities.contains(member.identity)) continue;
    tracks.insert(tracks.end(), member.tracks.begin(), member.tracks.end());
  }
  return tracks;
}

json Room::describe_state() const {
  json member_states = json::array();
  for (const RemoteMember& member : members) {
    member_states.push_back({{"member_id", member.member_id}, {"received_sequence", 0}});
  }
  return {{"type", "state"},
          {"excluded_identities", excluded_identities},
          {"members", std::move(member_states)},
          {"roster_version", roster_version}};
}

}  // namespace listcast::browser
