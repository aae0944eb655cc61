#pragma once

#include "gateway/livekit/announcement_tracker.h"
#include "gateway/livekit/call_view.h"
#include "gateway/livekit/data_bridge.h"
#include "gateway/signaling_session.h"
#include "livekit/connect_request.h"

namespace listcast::gateway {

// LiveKit's client protocol (docs/livekit.md). A client either makes all offers on one peer
// connection, or publishes on one and answers the gateway's offers on another.
//
// A client that reconnects keeps its peer connections, and every gateway treats it alike: the
// token has the record and the keys, and the SyncState has the tracks.
class LiveKitSignaling final : public SignalingSession {
 public:
  // A SyncState has an offer and an answer, with about 4 kB for each remote video.
  static constexpr size_t kMaxMessageBytes = 2 * http::kMaxWebSocketMessageBytes;
  // Lets a load balancer see a drain first. Some SDKs rebuild everything after one refused attempt.
  static constexpr Duration kMigrationDelay = 1s;

  // `turn` is for a client that reconnects. A gateway that has forwarded a join tries another next.
  LiveKitSignaling(std::shared_ptr<http::WebSocket> websocket, livekit::AccessToken token,
                   lk::JoinRequest join_request, bool has_two_connections = false,
                   const std::optional<TurnAccess>& turn = {}, bool is_forwarded = false);

  void handle_message(TimePoint now, std::string_view message, bool is_authorized,
                      std::string& type) override;
  bool has_uplink_connection() const override { return has_two_connections_; }
  void handle_event(TimePoint now, const Event& event) override;
  void handle_tick(TimePoint now) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_deadline() const override;
  ReleasePolicy get_release_policy() const override;

 private:
  enum class State : uint8_t {
    // The client has been told to reconnect here. Its answer proves that it has not given up.
    kAwaitingSyncState,
    // Until the first ParticipantsEvent.
    kJoining,
    kJoined,
    // The client has been told to leave or to move.
    kClosing
  };

  void handle_request(const lk::SignalRequest& request);
  void handle_sync_state(const lk::SyncState& state);
  void handle_offer(const lk::SessionDescription& offer);
  void handle_early_offer();
  void handle_answer(const lk::SessionDescription& answer);
  void handle_add_track(const lk::AddTrackRequest& request);
  // For tracks that have followed their offer.
  void apply_publications(Publications publications);
  void handle_metadata(const lk::UpdateParticipantMetadata& request);
  void handle_permission(const lk::SubscriptionPermission& request);
  void handle_leave();
  void handle_receipt();
  ResumeRequest create_resume_request() const;
  void resume_membership();

  void handle_content(const JoinedEvent& event);
  void handle_content(const ParticipantsEvent& event);
  void handle_content(const AnswerEvent& event);
  void handle_content(const ResumptionEvent& event);
  void handle_content(const ErrorEvent& event);
  void handle_content(const SpeakersEvent& event);
  void handle_content(const QualityEvent& event);
  void handle_content(const LayerDemandEvent& event);
  void handle_content(const MessagesEvent& event);
  void handle_content(const RequestResultEvent& event);
  void handle_content(const ConnectedEvent& event);
  void handle_content(const TransportDataEvent& event);
  void handle_content(const DataEvent& event);
  void handle_content(const DataResultEvent& event);
  void handle_content(const auto& /*event*/) {}

  const membership::Roster* find_roster() const;
  std::vector<ConnectionRole> list_roles() const;
  // Whether the token's keys need the secret of a SyncState.
  bool needs_transport_secret() const;
  void read_transport_secret(const lk::SyncState& state);
  bool continue_transports();
  // Takes the client's description of a connection. Returns false if that has ended the session.
  bool read_session_id(ConnectionRole role, std::string_view sdp);
  // Also probes a silent path.
  bool has_failed_path();
  void request_resumption();
  // Adds sections to the client's next offer, or to the gateway's.
  void request_sections(lk::MediaSectionsRequirement requirement);
  void create_offer();
  void send_offer(const AnswerEvent& event);
  void report_started_tracks();
  void start_session(const membership::Roster& roster);
  // Tells the client and the gateway what has changed.
  void report_changes();
  void enforce_moderation(const membership::Member& member);
  void submit_state();
  // Whether the member is visible, and the client may not have read its announcement.
  bool awaits_announcement(uint32_t member_id) const;
  void confirm_text(uint32_t member_id, uint32_t sequence);
  lk::ParticipantInfo describe_own_tracks() const;
  void send_layer_demand(const std::string& label, const std::vector<bool>& needed_layers);
  void refresh_token();
  void send_token(const livekit::AccessToken& token);
  void record_stream_names();
  // For a token that does not say whether the client restricts its subscribers.
  void infer_restriction();
  void handle_removal();
  void refuse_request(lk::RequestResponse response, lk::RequestResponse::Reason reason,
                      const std::string& message);
  void send_leave_request(lk::LeaveRequest::Action action, lk::DisconnectReason reason);
  void end_session(lk::LeaveRequest::Action action, lk::DisconnectReason reason);
  void close_session();
  // Sends `content` as the field of a SignalResponse that `get_field` returns.
  template <typename Content>
  void send_response(Content* (lk::SignalResponse::*get_field)(), Content content) {
    lk::SignalResponse response;
    *(response.*get_field)() = std::move(content);
    get_websocket().send_binary(response.SerializeAsString());
  }

  livekit::AccessToken token_;
  lk::JoinRequest join_request_;
  const bool has_two_connections_;
  // Whether the client has had no record when it connected.
  const bool is_first_connection_ = token_.record.empty();
  State state_ = State::kJoining;
  // The time of the call in progress.
  TimePoint now_;
  // Of the state kJoined.
  TimePoint start_time_;
  std::string gateway_name_;
  std::optional<TurnAccess> turn_;
  uint32_t member_id_ = 0;
  // What has arrived in the state kJoining.
  std::vector<lk::SignalRequest> deferred_requests_;
  size_t deferred_size_ = 0;
  // From a reconnection until the client's next offer, and until its SyncState.
  bool is_continuing_ = false;
  bool awaits_sync_state_ = false;
  // Unlike that, an offer does not end this.
  bool accepts_sync_state_ = false;
  // When the state kAwaitingSyncState ends without a request.
  TimePoint resumption_time_ = kNever;
  // The latest that has overtaken the SyncState, with which Flutter's SDK sends it concurrently.
  std::optional<lk::SessionDescription> early_offer_;
  // See state::Transport. Empty if the keys need none.
  std::string transport_secret_;
  // Of the client's descriptions, by ConnectionRole. They are the secret of all other clients.
  std::array<std::string, 2> session_ids_;
  // The earlier gateway's, until that offer.
  std::string previous_answer_;
  // Those that the token has.
  std::vector<webrtc::SimulcastStream> stream_names_;
  // Of the offer that the next AnswerEvent answers.
  uint32_t offer_id_ = 0;
  // When the client has presumably applied the last answer. It does not say.
  TimePoint answer_confirmation_time_ = kNever;
  // When a drain asks the client to move.
  TimePoint migration_time_ = kNever;
  TimePoint path_check_time_;
  // From create_offer until the client's answer is applied. It is empty until the offer is sent.
  std::optional<OfferRequest> pending_offer_;
  uint32_t local_offer_id_ = 0;
  bool has_answered_ = false;
  // Whether the main connection has worked at this gateway.
  bool has_connected_ = false;
  bool is_resumption_requested_ = false;
  // Whether the client's last connection quality was LOST.
  bool is_reported_lost_ = false;
  // The client has sent a LeaveRequest, which a rebuilt connection may follow.
  bool has_pending_leave_ = false;
  // The tracks that the client has been asked to mute, and has not mentioned since.
  std::set<std::string> mute_requested_sids_;
  std::string reported_room_;
  // The client's ids, by the core's.
  std::map<RequestId, uint32_t> metadata_request_ids_;
  // Of each member's chat.
  std::map<uint32_t, uint32_t> received_sequences_;
  LiveKitCallView view_;
  LiveKitAnnouncementTracker announcements_{get_websocket()};
  LiveKitPublications publications_;
  LiveKitSubscriptions subscriptions_;
  // Present from the JoinedEvent on.
  std::optional<LiveKitDataBridge> data_;
};

}  // namespace listcast::gateway
