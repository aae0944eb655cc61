#pragma once

#include "gateway/browser_exchange.h"
#include "gateway/local_tracks.h"
#include "gateway/quality_meter.h"
#include "gateway/reachability_monitor.h"
#include "gateway/remote_tracks.h"
#include "gateway/source_packet_cache.h"
#include "gateway/speaker_detector.h"
#include "gateway/video_scheduler.h"

namespace listcast::gateway {

// A browser's membership: connects a client core to the browser's peer connection, makes the core
// converge to the browser's desired state, and describes the call in signaling events. Sans-I/O.
class CallMember final : private Listener {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void send_event(const Event& event) = 0;
    // Whether the browser is behind in reading. Reports then wait, and only the newest is sent.
    virtual bool is_backlogged() const = 0;
    // The connection has been given a packet, and is due at `deadline`.
    virtual void handle_media_output(TimePoint now, TimePoint deadline) = 0;
    virtual void handle_joined() = 0;
    // The leave is saved.
    virtual void handle_left() = 0;
    // `state` is a new result of ClientCore::export_state.
    virtual void handle_state(const std::string& state) = 0;
    // The same, but the record's expiry stays.
    virtual void send_record(const std::string& state) = 0;
    // After a fatal error, the browser is no member.
    virtual void send_error(const SignalingError& error, std::string_view request_type,
                            bool is_fatal) = 0;
  };

  // All references outlive the member. `token` is the core's. `video_receiver` calls deliver_video
  // and deliver_gap.
  CallMember(client::ClientCore& core, std::string token, webrtc::PeerConnection& connection,
             LocalTracks& local_tracks, VideoScheduler& scheduler,
             VideoScheduler::Receiver& video_receiver, SourcePacketCache& source_packets,
             Handler& handler)
      : core_(core),
        connection_(connection),
        local_tracks_(local_tracks),
        source_packets_(source_packets),
        handler_(handler),
        video_(scheduler, video_receiver),
        token_(std::move(token)) {}

  // See client::PacketSink.
  void handle_packet(TimePoint now, const PacketView& view, const Payload& storage);
  void deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed);
  void deliver_gap(const Gap& gap);
  // Returns whether the track has accepted `payload`. See ClientCore::send for `held_time`.
  bool send_media(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags,
                  Duration held_time = {});
  // Throws SignalingError.
  void apply_state(TimePoint now, const StateRequest& state);
  // Tells the other browsers whether this one is still heard.
  void set_disconnected(bool is_disconnected) { exchange_.set_disconnected(is_disconnected); }
  // Tells the other browsers at once, and asks the directory, which may take long.
  // See LeaveRequest for `awaits_data`.
  void leave_call(TimePoint now, bool awaits_data);
  // Whether the leave waits for data messages.
  bool is_leave_postponed() const { return leave_deadline_.has_value(); }
  // Calls Handler::handle_state no earlier than `time`.
  void postpone_record(TimePoint time) { first_record_time_ = time; }
  void set_tick_phase(TickPhase phase) { tick_phase_ = phase; }

  // Whether the core knows every member that the browser does. A resumed one may not yet.
  bool has_current_roster() const {
    return !desired_state_ || core_.get_roster().version >= desired_state_->roster_version;
  }

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  void add_to_working_set(WorkingSet& set) const;

 private:
  void on_request_completed(const RequestResult& result) override;
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;
  void on_data_result(const DataResult& result) override {
    handler_.send_event(DataResultEvent{result});
  }

  void dispatch_events();
  void continue_leave();
  void deliver_data(const client::ReceivedData& message);

  // Returns the sources that the browser has to mute, by the current roster.
  SourceMask get_blocked_sources() const;
  void update_unseen_mutes();
  void converge_token(const StateRequest& state);
  void converge_source_filter();
  void converge_video_preferences();
  void exchange_browser_data();
  void update_downlink_limit();
  void request_idle_keyframes();
  // Returns the unmuted sources of `member` that the browser may receive, and wants.
  std::vector<TrackInfo> list_expected_sources(const MemberInfo& member) const;

  // Sends `event` unless it equals the previous one of its type.
  template <typename Report>
  void send_if_changed(Report event);
  void report_changes();
  void report_participants();
  uint32_t get_highest_member_id() const;
  void report_record();
  void report_quality();
  void report_reachability();
  void report_token_result(const RequestResult& result);
  auth::Grants get_grants(uint32_t member_id) const;

  client::ClientCore& core_;
  webrtc::PeerConnection& connection_;
  LocalTracks& local_tracks_;
  SourcePacketCache& source_packets_;
  Handler& handler_;
  VideoScheduler::Registration video_;
  // The time of the call in progress, for the listener's methods.
  TimePoint now_;
  // 0 before the join is saved.
  uint32_t member_id_ = 0;
  bool is_joined_ = false;
  bool is_leaving_ = false;
  // Of a postponed leave.
  std::optional<TimePoint> leave_deadline_;
  RemoteTracks remote_tracks_;
  SpeakerDetector speaker_detector_;
  QualityMeter quality_meter_;
  BrowserExchange exchange_{core_};
  ReachabilityMonitor reachability_{core_};
  std::optional<double> downlink_limit_;

  // Absent until the browser has sent one. Until then, what the core has inherited holds.
  std::optional<StateRequest> desired_state_;
  // The last one that was given to the core, unless the browser has withdrawn it.
  std::string token_;
  uint32_t token_version_ = 0;
  std::map<RequestId, uint32_t> pending_token_versions_;
  std::optional<RequestId> filter_request_;
  // Those that the core has, by identity.
  std::map<std::string, VideoPreference> video_preferences_;
  // The scheduler's limit that they include.
  size_t layer_count_ = VideoScheduler::kLayerCount;

  // Sources that were blocked in a roster that the browser may not have applied. They stay muted,
  // and are reported as blocked, until it has applied the roster with this version.
  SourceMask unseen_mutes_ = 0;
  uint64_t mute_version_ = 0;

  bool has_changes_ = false;
  // Whether the last ParticipantsEvent had a member with `has_outdated_tracks`.
  bool has_outdated_tracks_ = false;
  ReachabilityMonitor::Status reported_reachability_ = ReachabilityMonitor::Status::kUnknown;
  TimePoint change_report_time_;
  TickPhase tick_phase_;
  TimePoint report_time_;
  TimePoint quality_report_time_;
  TimePoint record_time_;
  TimePoint first_record_time_;
  // The highest in the latest record.
  uint32_t recorded_member_id_ = UINT32_MAX;
  TimePoint record_renewal_time_;
  std::tuple<std::optional<StateAppliedEvent>, std::optional<GrantsEvent>,
             std::optional<ParticipantsEvent>, std::optional<SpeakersEvent>,
             std::optional<ReceiptsEvent>>
      reported_events_;
  std::string reported_state_;
};

}  // namespace listcast::gateway
