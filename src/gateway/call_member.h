#pragma once

#include "gateway/local_tracks.h"
#include "gateway/quality_meter.h"
#include "gateway/remote_tracks.h"
#include "gateway/speaker_detector.h"

namespace listcast::gateway {

// A browser's membership: connects a client core to the browser's peer connection, and describes
// the call in signaling messages. Sans-I/O.
class CallMember final : private Listener {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void send_message(const nlohmann::json& message) = 0;
    virtual void handle_joined() = 0;
    // `state` is a new result of ClientCore::export_state.
    virtual void handle_state(const std::string& state) = 0;
    // After a fatal error, the browser is no member.
    virtual void send_error(const SignalingError& error, std::string_view request_type,
                            bool is_fatal) = 0;
  };

  // All arguments outlive the member.
  CallMember(client::ClientCore& core, webrtc::PeerConnection& connection,
             const LocalTracks& local_tracks, Handler& handler)
      : core_(core), connection_(connection), local_tracks_(local_tracks), handler_(handler) {}

  // `datagram` is for the core.
  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram);
  void send_media(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags);
  // Reports any change of the core's state with the next handle_timeout.
  void expedite_report() { report_time_ = {}; }
  // Calls Handler::handle_state no earlier than `time`.
  void postpone_record(TimePoint time) { first_record_time_ = time; }

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return std::min(report_time_, core_.get_next_deadline()); }

 private:
  void on_request_completed(const RequestResult& result) override;
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;

  void report_changes();
  void update_downlink_limit();

  client::ClientCore& core_;
  webrtc::PeerConnection& connection_;
  const LocalTracks& local_tracks_;
  Handler& handler_;
  // The time of the call in progress, for the listener's methods.
  TimePoint now_;
  // 0 before the join is saved.
  uint32_t member_id_ = 0;
  bool is_joined_ = false;
  RemoteTracks remote_tracks_;
  SpeakerDetector speaker_detector_;
  QualityMeter quality_meter_;
  std::optional<double> downlink_limit_;

  TimePoint report_time_;
  TimePoint quality_report_time_;
  TimePoint first_record_time_;
  TimePoint state_report_time_;
  bool have_participants_changed_ = false;
  std::vector<uint32_t> reported_speakers_;
  std::string reported_state_;
};

}  // namespace listcast::gateway
