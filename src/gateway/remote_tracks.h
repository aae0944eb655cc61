#pragma once

#include "base/working_set.h"
#include "gateway/signaling_events.h"
#include "webrtc/peer_connection.h"

namespace listcast::gateway {

// The other members' tracks that a browser can play, with each simulcast group as one source.
class RemoteTracks {
 public:
  // What each packet needs.
  struct Track {
    uint32_t member_id = 0;
    uint8_t track_id = 0;
    uint8_t layer = 0;
    bool is_muted = false;
    bool is_microphone = false;
    webrtc::SourceId source;
    const rtp::Codec* codec = nullptr;
  };

  void handle_track_event(TrackEvent event, const TrackInfo& info);
  // Returns null for a track that is unknown or has another codec.
  const Track* find_track(uint32_t member_id, uint8_t track_id) const {
    for (const Track& track : tracks_) {
      if (track.member_id == member_id && track.track_id == track_id) return &track;
    }
    return nullptr;
  }
  // Returns one track for each source of the member. It is muted if all of its layers are.
  std::vector<TrackInfo> list_sources(uint32_t member_id) const;
  bool has_unmuted_video(uint32_t member_id) const;
  // Returns their track ids.
  std::vector<uint8_t> list_unmuted_layers(webrtc::SourceId source) const;
  std::vector<SourceDescription> describe_sources(uint32_t member_id) const;
  void add_to_working_set(WorkingSet& set) const { set.add_elements(tracks_); }

 private:
  const TrackInfo& get_info(const Track& track) const {
    return infos_.at({track.member_id, track.track_id});
  }
  webrtc::SourceId find_source(const TrackInfo& info) const;

  std::map<webrtc::SourceId, TrackInfo> infos_;  // By the track's own ids
  // In the same order.
  std::vector<Track> tracks_;
};

}  // namespace listcast::gateway
