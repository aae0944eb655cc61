#pragma once

#include "gateway/signaling_events.h"
#include "webrtc/peer_connection.h"

namespace listcast::gateway {

// The other members' tracks that a browser can play, with each simulcast group as one source.
class RemoteTracks {
 public:
  struct Track {
    TrackInfo info;
    const rtp::Codec* codec = nullptr;
    webrtc::SourceId source;
  };

  void handle_track_event(TrackEvent event, const TrackInfo& info);
  // Returns null for a track that is unknown or has another codec.
  const Track* find_track(uint32_t member_id, uint8_t track_id) const;
  // Returns one track for each source of the member. It is muted if all of its layers are.
  std::vector<TrackInfo> list_sources(uint32_t member_id) const;
  // Returns their track ids.
  std::vector<uint8_t> list_unmuted_layers(webrtc::SourceId source) const;
  std::vector<SourceDescription> describe_sources(uint32_t member_id) const;

 private:
  std::map<webrtc::SourceId, Track> tracks_;  // By the track's own ids
};

}  // namespace listcast::gateway
