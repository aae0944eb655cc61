// Maps members and track labels to LiveKit's identifiers and sources. Every node derives the same.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "livekit/models.pb.h"

namespace listcast::livekit {

struct TrackKey {
  uint32_t member_id = 0;
  std::string label;
  // Absent if the label names no source.
  std::optional<bool> is_video;
};

std::string format_room_sid(uint64_t call_id);
// With a `call_id` of 0 it returns the form of release 0.6.0, which repeats in every room. A client
// or a webhook's receiver that has learned a member's sid from that release keeps it.
std::string format_participant_sid(uint64_t call_id, uint32_t member_id);
// Whether `sid` is either form of that member's.
bool is_participant_sid(std::string_view sid, uint64_t call_id, uint32_t member_id);
// The result is a token of SDP, whatever the bytes of `label`.
std::string format_track_sid(uint32_t member_id, std::string_view label, bool is_video);
// Returns nothing unless `sid` is a result of format_track_sid.
std::optional<TrackKey> parse_track_sid(const std::string& sid);

// Returns an empty label for an unknown source.
std::string_view get_source_label(proto::TrackSource source);
// Further tracks of one source have a suffix, as in "camera:2".
proto::TrackSource get_label_source(std::string_view label);

}  // namespace listcast::livekit
