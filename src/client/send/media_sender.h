#pragma once

#include "base/working_set.h"
#include "client/common/event_queue.h"
#include "client/common/local_stream.h"
#include "client/common/track_catalog.h"
#include "client/paths/router.h"
#include "client/rate/rate_controller.h"
#include "client/send/rate_meter.h"
#include "client/send/send_history.h"

namespace listcast::client {

// Numbers the packets of the local tracks and chooses each frame's receivers. A receiver is added
// or removed between frames only, and is told which sequence numbers it was not sent.
class MediaSender {
 public:
  // A video frame that answers no keyframe request.
  struct Slide {
    TimePoint start_time = TimePoint::min();
    // Since the previous one.
    Duration interval{};
    size_t size = 0;
  };

  // Whether a source has been asked to stop a track that nobody needs, and has done so. A stopped
  // track keeps its announced rate, by which receivers decide to accept it again.
  enum class Suspension : uint8_t { kNone, kRequested, kStopped, kResuming };

  struct Track {
    // 0 while the id is not in use.
    uint32_t generation = 0;
    // Lower sequence numbers belong to earlier tracks with this id.
    uint64_t first_sequence = 0;
    uint64_t next_sequence = 0;
    bool is_frame_open = false;
    bool is_keyframe = false;
    // The first packet of the newest keyframe.
    std::optional<uint64_t> keyframe_sequence;
    // Its bytes on the wire so far, for one copy.
    size_t keyframe_size = 0;
    // The peers that the uplink allocation selects, and those that get the current frame.
    PeerMask selected = 0;
    PeerMask listed = 0;
    // Peers that are listed again only with a keyframe.
    PeerMask awaiting_keyframe = 0;
    // Peers that are known to have a path and to accept the track.
    PeerMask interested = 0;
    // The other layers of the simulcast group.
    TrackMask sibling_tracks = 0;
    // Per slot, the last range for which the peer was not listed.
    std::array<SequenceRange, kMaxPeerCount> skipped_ranges{};
    // Packets from this sequence number on carry no skip notice.
    uint64_t notice_end_sequence = 0;

    SendHistory history;
    RateMeter meter;
    Suspension suspension = Suspension::kNone;
    TimePoint last_send_time = TimePoint::min();
    // The same without requested keyframes, which show no change of the source.
    TimePoint last_change_time = TimePoint::min();
    // When the source last sent more than an isolated or requested frame.
    TimePoint motion_time = TimePoint::min();
    Slide last_slide;
    bool is_frame_requested = false;
    // When a layer of its source last ended the source's inactivity.
    TimePoint activation_time = TimePoint::min();
    TimePoint pause_end_time;
    // The value of `next_sequence` at the last pause of a video, or 0.
    uint64_t pause_sequence = 0;
    TimePoint probe_time = TimePoint::min();
    bool needs_keyframe = false;
    // Whether the source has yet to answer a request.
    bool is_keyframe_requested = false;
    // Of the keyframes without a request.
    TimePoint periodic_keyframe_time;
    Duration keyframe_interval{};
    TimePoint keyframe_request_time = TimePoint::min();
  };

  MediaSender(const TrackCatalog& catalog, const PeerTable& peers, const Router& router,
              RateController& rate_controller, EventQueue& events, ClientStatistics& statistics,
              bool sends_probes)
      : catalog_(catalog),
        peers_(peers),
        router_(router),
        rate_controller_(rate_controller),
        events_(events),
        statistics_(statistics),
        sends_probes_(sends_probes) {}

  // Call it before anything else.
  void set_first_sequence(uint64_t sequence) { first_sequence_ = sequence; }
  // The application submitted packets of `tracks` before this membership, so their keyframes are
  // gone.
  void set_started_tracks(TrackMask tracks) { started_tracks_ = tracks; }
  void set_publish_permission(bool can_publish) { can_publish_ = can_publish; }
  // Later frames depend on the refused packet.
  void handle_refused_packet(TimePoint now, uint8_t track_id) { request_keyframe(now, track_id); }
  // What the application was told to send, with headers.
  void set_target_rate(double bits_per_second) { target_rate_ = bits_per_second; }
  // Follows the catalog and advances the rate meters. The other methods see tracks after this.
  void update_tracks(TimePoint now);
  const Track& get_track(uint8_t track_id) const { return tracks_[track_id]; }
  // Whether the track is published and has carried a packet lately.
  bool is_active(TimePoint now, uint8_t track_id) const;
  // Whether the track was active when its source, with all layers, became inactive.
  bool is_paused(TimePoint now, uint8_t track_id) const;
  // Whether its source has lately sent only isolated or requested frames.
  bool is_static_video(TimePoint now, uint8_t track_id) const;
  // The rate that receivers budget for the track, or 0 if it is not measured yet.
  uint32_t get_announced_kbps(TimePoint now, uint8_t track_id) const;
  // See ClientCore::is_track_needed and ClientCore::set_track_suspended.
  bool is_needed(uint8_t track_id) const;
  void set_suspended(uint8_t track_id, bool is_suspended);
  std::vector<LocalStream> list_local_streams(TimePoint now) const;
  // Makes a track active ahead of its first packet, so that it gets receivers. The other layers of
  // a paused source resume with it.
  void activate_track(TimePoint now, uint8_t track_id);

  // `selected` is a subset of `candidates`, the subscribed and reachable peers. Other peers are
  // removed at once. Candidates that are not selected resume only with a keyframe.
  void select_receivers(uint8_t track_id, PeerMask selected, PeerMask candidates);
  // Lets `peers` resume without a keyframe: a changed route must not prolong their delivery gap.
  void resume_immediately(PeerMask peers);
  void remove_receiver(size_t slot);

  uint64_t send_packet(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags,
                       Duration held_time = {});
  // Sends what the application submitted before the first path existed.
  void handle_first_path(TimePoint now);
  // Resends the packets of `kind` that were first sent at `since` or later.
  void replay_history(TimePoint now, TrackKind kind, TimePoint since, PeerMask receivers,
                      bool is_first_transmission = false);
  // A relay may have lost what `receivers` were sent from `since` on. A static video has too little
  // traffic to pay for its replay or to reveal the loss, so it gets a keyframe request.
  void refresh_static_video(TimePoint now, TimePoint since, PeerMask receivers);
  // Video that was sent as one copy for the relay would cost one per receiver on direct sessions.
  void discard_video(size_t slot);
  void handle_repair_request(TimePoint now, const Peer& peer, const RepairMessage& request);
  // See OutageLossCounter.
  // The uplink has dropped a packet of `header`. Tells its receivers not to wait for it.
  void handle_dropped_packet(TimePoint now, const wire::MediaHeader& header, PeerMask receivers);

  // Reports the keyframe requests that are due. Returns whether a Track::pause_sequence has
  // changed.
  bool handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }
  void add_to_working_set(WorkingSet& set) const { set.add_elements(tracks_); }

 private:
  void mark_resumption_point(TimePoint now, Peer& peer);
  void request_keyframe(TimePoint now, uint8_t track_id);
  // For requests that are repeated: one for direct `peers` alone waits for the uplink's budget.
  void request_keyframe_within_budget(TimePoint now, uint8_t track_id, PeerMask peers);
  bool detect_pause(TimePoint now, uint8_t track_id);
  static bool is_periodic_keyframe_due(TimePoint now, const Track& track);
  // Whether `peer` was sent a keyframe from `sequence` on that repair can still complete.
  static bool has_recent_keyframe(TimePoint now, Track& track, PeerMask peer, uint64_t sequence);
  void update_interest(TimePoint now, uint8_t track_id);
  // Returns the peers that may still know the previous track with this id.
  PeerMask find_outdated_peers(uint8_t track_id) const;
  // A keyframe request waits until both hold.
  // Whether it has active video, and sends none of it.
  bool withholds_video(TimePoint now) const;
  bool can_send_track(uint8_t track_id) const;
  bool has_room_for_keyframe(TimePoint now, const Track& track) const;
  bool is_video_track(uint8_t track_id) const;
  TimePoint get_pause_time(TimePoint now, uint8_t track_id) const;
  void begin_frame(TimePoint now, uint8_t track_id, bool is_keyframe);
  static void set_listed(Track& track, PeerMask listed);
  ByteView encode_header(const Track& track, const PacketHeader& header,
                         PacketHeaderBuffer& buffer) const;

  const TrackCatalog& catalog_;
  const PeerTable& peers_;
  const Router& router_;
  RateController& rate_controller_;
  EventQueue& events_;
  ClientStatistics& statistics_;
  const bool sends_probes_;
  TrackMask started_tracks_ = 0;
  bool can_publish_ = false;
  uint64_t first_sequence_ = 0;
  std::vector<Track> tracks_;  // Indexed by track id
  // When the newest keyframe of any track was queued.
  double target_rate_ = std::numeric_limits<double>::infinity();
  TimePoint keyframe_time_ = TimePoint::min();
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
