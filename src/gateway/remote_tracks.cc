#include "gateway/remote_tracks.h"

#include <nlohmann/json.hpp>

namespace listcast::gateway {

void RemoteTracks::handle_track_event(TrackEvent event, const TrackInfo& info) {
  const rtp::Codec* codec = rtp::find_codec(info.config.codec);
  if (event == TrackEvent::kUnpublished || codec == nullptr || codec->kind != info.config.kind) {
    tracks_.erase({info.member_id, info.track_id});
  } else {
    tracks_[{info.member_id, info.track_id}] = {info, codec};
  }
  for (auto& [id, track] : tracks_) {
    if (id.member_id != info.member_id) continue;
    track.source = id;
    const uint8_t group = track.info.config.simulcast_group;
    for (const auto& [other_id, other] : tracks_) {
      if (group != 0 && other_id.member_id == id.member_id &&
          other.info.config.simulcast_group == group &&
          other.info.config.layer < tracks_.at(track.source).info.config.layer) {
        track.source = other_id;
      }
    }
  }
}

const RemoteTracks::Track* RemoteTracks::find_track(uint32_t member_id, uint8_t track_id) const {
  const auto entry = tracks_.find({member_id, track_id});
  return entry != tracks_.end() ? &entry->second : nullptr;
}

nlohmann::json RemoteTracks::describe_participants(const RosterInfo& roster,
                                                   uint32_t own_member_id) const {
  std::map<webrtc::SourceId, size_t> layer_counts;
  std::set<webrtc::SourceId> unmuted_sources;
  for (const auto& [id, track] : tracks_) {
    ++layer_counts[track.source];
    if (!track.info.is_muted) unmuted_sources.insert(track.source);
  }
  auto participants = nlohmann::json::array();
  for (const MemberInfo& member : roster.members) {
    if (member.member_id == own_member_id) continue;
    auto tracks = nlohmann::json::array();
    for (const auto& [source, layer_count] : layer_counts) {
      if (source.member_id != member.member_id) continue;
      const TrackInfo& info = tracks_.at(source).info;
      tracks.push_back({{"track_id", info.track_id},
                        {"kind", info.config.kind == TrackKind::kAudio ? "audio" : "video"},
                        {"codec", info.config.codec},
                        {"label", info.config.label},
                        {"muted", !unmuted_sources.contains(source)},
                        {"layer_count", layer_count}});
    }
    participants.push_back(
        {{"member_id", member.member_id}, {"identity", member.identity}, {"tracks", tracks}});
  }
  return participants;
}

}  // namespace listcast::gateway
