#pragma once

#include "gateway/livekit/publications.h"
#include "livekit/reconnection.pb.h"

namespace listcast::gateway {

// The remote tracks that a LiveKit client wants, and the sections of its offers that receive them.
class LiveKitSubscriptions {
 public:
  struct Track {
    webrtc::SourceId source;
    lk::TrackInfo info;
    std::string participant_sid;
  };

  struct VideoSettings {
    bool is_disabled = false;
    lk::VideoQuality quality = lk::HIGH;
    // Of the element that shows the video, or 0.
    uint32_t height = 0;

    bool operator==(const VideoSettings&) const = default;
  };

  explicit LiveKitSubscriptions(bool subscribes_by_default)
      : subscribes_by_default_(subscribes_by_default) {}

  // Replaces the tracks that the client has been told of.
  void set_tracks(std::map<std::string, Track> tracks);
  void apply_subscription(const lk::UpdateSubscription& request);
  void apply_settings(const lk::UpdateTrackSettings& request);
  // Continues what an earlier gateway has answered.
  void restore_subscriptions(const lk::SyncState& state, bool lists_disabled_tracks);
  void restore_sections(const webrtc::Offer& answer);
  // The next offer assigns no other track than `sid` to the section, or none if `sid` is empty.
  void restore_section(const std::string& mid, const std::string& sid);

  // For what not every SDK repeats.
  void save_state(livekit::state::ReconnectionState& state);
  void restore_state(const livekit::state::ReconnectionState& state);
  bool has_unsaved_settings() const { return has_unsaved_settings_; }

  // Assigns the free sections of `request`, and sets its subscriptions.
  void complete_offer(OfferRequest& request);
  // Returns what asks the client for an offer, if one is needed and has not been asked for.
  std::optional<lk::MediaSectionsRequirement> take_requirement();
  // By mid.
  const std::map<std::string, std::string>& get_assigned_sids() const { return assigned_sids_; }
  // One state covers all videos of a member.
  MemberState describe_video_demand(uint32_t member_id) const;
  std::set<webrtc::SourceId> list_disabled_sources() const;

 private:
  // For audio, and for video.
  using SectionCounts = std::array<size_t, 2>;

  struct Settings {
    std::optional<bool> is_subscribed;
    VideoSettings video;
  };

  // Returns null at the limit of unknown tracks.
  Settings* find_or_add_settings(const std::string& sid);
  bool is_subscribed(const std::string& sid) const;

  const bool subscribes_by_default_;
  std::map<std::string, Track> tracks_;       // By sid
  std::map<std::string, Settings> settings_;  // By sid
  std::map<std::string, std::string> assigned_sids_;
  // Those whose track has ended or been unsubscribed since the last offer. The client binds a track
  // again only if an answer in between lacks it.
  std::set<std::string> released_mids_;
  // What the last offer's subscriptions were.
  std::map<webrtc::SourceId, std::string> answered_mids_;
  // The receiving sections that the client has, or has been asked for. Absent before its offer.
  std::optional<SectionCounts> section_counts_;
  bool awaits_offer_ = false;
  bool has_unsaved_settings_ = false;
};

}  // namespace listcast::gateway
