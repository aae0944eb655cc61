#include "gateway/remote_tracks.h"

namespace listcast::gateway {

void RemoteTracks::handle_track_event(TrackEvent event, const TrackInfo& info) {
  const rtp::Codec* codec = rtp::find_codec(info.config.codec);
  if (event == TrackEvent::kUnpublished || codec == nullptr || codec->kind != info.config.kind) {
    infos_.erase({info.member_id, info.track_id});
  } else {
    infos_[{info.member_id, info.track_id}] = info;
  }
  tracks_.clear();
  for (const auto& [id, track] : infos_) {
    tracks_.push_back(
        {id.member_id, id.track_id, track.config.layer, track.is_muted,
         classify_source(track.config.kind, track.config.label) == TrackSource::kMicrophone,
         find_source(track), rtp::find_codec(track.config.codec)});
  }
}

webrtc::SourceId RemoteTracks::find_source(const TrackInfo& info) const {
  const TrackInfo* lowest = &info;
  const uint8_t group = info.config.simulcast_group;
  for (const auto& [id, other] : infos_) {
    if (group != 0 && id.member_id == info.member_id && other.config.simulcast_group == group &&
        other.config.layer < lowest->config.layer) {
      lowest = &other;
    }
  }
  return {info.member_id, lowest->track_id};
}

std::vector<TrackInfo> RemoteTracks::list_sources(uint32_t member_id) const {
  std::set<webrtc::SourceId> unmuted_sources;
  for (const Track& track : tracks_) {
    if (track.member_id == member_id && !track.is_muted) unmuted_sources.insert(track.source);
  }
  std::vector<TrackInfo> sources;
  for (const Track& track : tracks_) {
    if (track.member_id != member_id || track.source.track_id != track.track_id) continue;
    sources.emplace_back(get_info(track)).is_muted = !unmuted_sources.contains(track.source);
  }
  return sources;
}

bool RemoteTracks::has_unmuted_video(uint32_t member_id) const {
  return std::ranges::any_of(tracks_, [&](const Track& track) {
    return track.member_id == member_id && !track.is_muted &&
           track.codec->kind == TrackKind::kVideo;
  });
}

std::vector<uint8_t> RemoteTracks::list_unmuted_layers(webrtc::SourceId source) const {
  std::vector<uint8_t> track_ids;
  for (const Track& track : tracks_) {
    if (track.source == source && !track.is_muted) track_ids.push_back(track.track_id);
  }
  return track_ids;
}

std::vector<SourceDescription> RemoteTracks::describe_sources(uint32_t member_id) const {
  std::vector<SourceDescription> sources;
  for (const TrackInfo& info : list_sources(member_id)) {
    const auto is_layer = [&](const Track& track) {
      return track.source == webrtc::SourceId{member_id, info.track_id};
    };
    sources.push_back({info.track_id, info.config.kind, info.config.codec, info.config.label,
                       info.is_muted,
                       static_cast<size_t>(std::ranges::count_if(tracks_, is_layer))});
  }
  return sources;
}

}  // namespace listcast::gateway
