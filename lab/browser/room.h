#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "listcast/types.h"

namespace listcast::browser {

struct RemoteTrack {
  uint32_t member_id = 0;
  uint8_t track_id = 0;
  TrackKind kind = TrackKind::kAudio;

  bool operator==(const RemoteTrack&) const = default;
};

struct RemoteMember {
  uint32_t member_id = 0;
  std::string identity;
  std::vector<RemoteTrack> tracks;
};

// What a page knows of its call, and what it publishes and receives, as in web/client/room.ts.
struct Room {
  // Takes a `participants` message. Returns false if its roster is outdated.
  bool update_members(const nlohmann::json& message);
  // Those of the members that are not excluded.
  std::vector<RemoteTrack> list_subscribed_tracks() const;
  // Returns a `state` message without its version.
  nlohmann::json describe_state() const;

  // Indexed by is_video.
  std::array<bool, 2> is_published{true, true};
  uint64_t roster_version = 0;
  std::vector<RemoteMember> members;
  std::set<std::string> excluded_identities;
  // Counts the changes of `excluded_identities`.
  uint64_t filter_version = 0;
};

}  // namespace listcast::browser
