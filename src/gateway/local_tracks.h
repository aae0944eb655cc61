#pragma once

#include "base/working_set.h"
#include "client/client_core.h"
#include "gateway/signaling_events.h"
#include "gateway/signaling_requests.h"
#include "webrtc/peer_connection.h"

namespace listcast::gateway {

// Maps a browser's publications to the tracks of its client: one track per simulcast layer.
class LocalTracks {
 public:
  struct Layer {
    std::string mid;
    size_t index = 0;
    uint8_t track_id = 0;
    bool is_video = false;
    bool is_microphone = false;
    // When a member last needed it, and whether the browser has since been asked to stop it.
    TimePoint demand_time;
    bool is_suspended = false;
    // Until then its silence follows from a suspension, and not from the browser's own limits.
    TimePoint resumption_deadline;
  };

  // Any 16 labels of this size fit kMaxTotalTrackLabelBytes.
  static constexpr size_t kMaxLabelBytes = 64;

  explicit LocalTracks(webrtc::PeerConnection& connection) : connection_(connection) {}

  // Throws SignalingError unless a client can publish them all.
  static void check_publications(const Publications& publications);

  void set_publications(Publications publications) { publications_ = std::move(publications); }
  // Returns whether they have changed. Requests a keyframe of each video that is no longer muted,
  // because a static source sends none by itself.
  bool set_muted_labels(TimePoint now, const std::set<std::string>& labels);
  // Mutes the tracks of `sources` whatever the browser's state, in place of those of the last call.
  void hold_sources(TimePoint now, SourceMask sources, client::ClientCore& core);
  // Publishes, mutes and unpublishes tracks. Those that `core` has inherited keep their ids.
  void update_tracks(TimePoint now, client::ClientCore& core);
  // Suspends the video layers that no member needs, and resumes the others. Call it about every
  // 100 ms. Returns nothing unless the demand has changed.
  std::optional<LayerDemandEvent> update_demand(TimePoint now, client::ClientCore& core);

  std::optional<uint8_t> find_track_id(const std::string& mid, size_t layer_index) const;
  bool is_video(uint8_t track_id) const;
  // The one on which the browser publishes.
  webrtc::PeerConnection& get_connection() const { return connection_; }
  // Returns null for a track without a publication.
  const Layer* find_layer(uint8_t track_id) const;
  void add_to_working_set(WorkingSet& set) const { set.add_elements(layers_); }

 private:
  void update_mute(TimePoint now, const Layer& layer, client::ClientCore& core) const;
  LayerDemandEvent describe_demand() const;

  webrtc::PeerConnection& connection_;
  // Absent before the first offer.
  std::optional<Publications> publications_;
  // Absent before the first state.
  std::optional<std::set<std::string>> muted_labels_;
  SourceMask held_sources_ = 0;
  std::vector<Layer> layers_;
  bool has_demand_changed_ = false;
};

}  // namespace listcast::gateway
