#include "gateway/remote_tracks.h"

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

std::vector<TrackInfo> RemoteTracks::list_sources(uint32_t member_id) const {
  std::set<webrtc::SourceId> unmuted_sources;
  for (const auto& [id, track] : tracks_) {
    if (id.member_id == member_id && !track.info.is_muted) unmuted_sources.insert(track.source);
  }
  std::vector<TrackInfo> sources;
  for (const auto& [id, track] : tracks_) {
    if (id.member_id != member_id || track.source != id) continue;
    sources.emplace_back(track.info).is_muted = !unmuted_sources.contains(id);
  }
  return sources;
}

std::vector<uint8_t> RemoteTracks::list_unmuted_layers(webrtc::SourceId source) const {
  std::vector<uint8_t> track_ids;
  for (const auto& [id, track] : tracks_) {
    if (track.source == source && !track.info.is_muted) track_ids.push_back(id.track_id);
  }
  return track_ids;
}

std::vector<SourceDescription> RemoteTracks::describe_sources(uint32_t member_id) const {
  std::vector<SourceDescription> sources;
  for (const TrackInfo& info : list_sources(member_id)) {
    const auto is_layer = [&](const auto& entry) {
      return entry.second.source == webrtc::SourceId{member_id, info.track_id};
    };
    sources.push_back({info.track_id, info.config.kind, info.config.codec, info.config.label,
                       info.is_muted,
                       static_cast<size_t>(std::ranges::count_if(tracks_, is_layer))});
  }
  return sources;
}

}  // namespace listcast::gateway
