#pragma once

#include <list>

#include "gateway/signaling_requests.h"
#include "livekit/signal.pb.h"

namespace listcast::gateway {

namespace lk = livekit::proto;

// The tracks that a LiveKit client has announced, and the sections of its offers that send them.
class LiveKitPublications {
 public:
  struct Track {
    SourceMask get_source_mask() const;
    bool is_allowed_by(const Grants& grants) const;

    // The client's id, which is usually also the track id in its offer.
    std::string cid;
    std::string label;
    lk::TrackInfo info;
    // Empty until an offer sends it.
    std::string mid;
    TimePoint request_time;
    bool is_started = false;
  };

  // Throws SignalingError.
  const Track& add_track(TimePoint now, uint32_t member_id, const lk::AddTrackRequest& request);
  // Adds the tracks that an earlier gateway has accepted.
  void restore_tracks(TimePoint now, const lk::SyncState& state);
  void set_muted(const std::string& sid, bool is_muted);
  void remove_track(const std::string& sid);
  // Binds new tracks to sections, forgets those that `request` no longer sends, and sets its
  // publications.
  void complete_offer(TimePoint now, OfferRequest& request);

  // Phones send an offer and the request for its track in either order. Binds new tracks to the
  // sections of the last offer, and returns all publications if that has changed them.
  std::optional<Publications> bind_late_tracks();

  // Returns the tracks that an offer has sent for the first time.
  std::vector<std::string> take_started_sids();
  const std::list<Track>& list_tracks() const { return tracks_; }

 private:
  std::string choose_label(const lk::AddTrackRequest& request) const;
  void bind_sections(const std::vector<webrtc::MediaSection>& sections);
  void add_publication(const Track& track, const webrtc::MediaSection& section);

  std::list<Track> tracks_;
  // Of the last offer.
  TimePoint offer_time_;
  Publications publications_;
  // Those of its sections that send without a track, as they were answered.
  std::vector<webrtc::MediaSection> unannounced_sections_;
  // The track ids that it no longer sends.
  std::set<std::string> retired_ids_;
};

// Gives `section` the stereo and the DTX of `track`, and removes RED if that forbids it. A browser
// would encrypt a RED packet as one frame.
void apply_audio_options(const lk::TrackInfo& track, webrtc::MediaSection& section);
// Returns a name such as "video/vp8".
std::string format_mime_type(TrackKind kind, std::string_view codec);

}  // namespace listcast::gateway
