#pragma once

#include "gateway/admission.h"
#include "gateway/call_member.h"
#include "gateway/cluster_probe.h"
#include "gateway/connection_table.h"
#include "gateway/dtls_server.h"
#include "gateway/gateway_config.h"
#include "gateway/gateway_telemetry.h"
#include "gateway/ice_server.h"
#include "http/websocket.h"

namespace listcast::gateway {

class BrowserSession;

// What all sessions of a gateway share.
struct SessionContext {
  SessionContext(io::EventLoop& event_loop, std::shared_ptr<const GatewayConfig> initial_config,
                 size_t max_connection_count);

  io::EventLoop& loop;
  std::shared_ptr<const GatewayConfig> config;
  SystemRandom random;
  ConnectionTable connections;
  // The closed sessions that undo a join for longer than a moment.
  std::set<const BrowserSession*> cancelling_sessions;
  webrtc::Counters counters;
  Admission admission;
  VideoScheduler video;
  // The longest wait of a datagram in a socket, since the last telemetry sample.
  Duration max_read_delay{};
  uint64_t resumption_count = 0;
  std::map<std::string_view, uint64_t> error_counts;  // By code
  const webrtc::DtlsContext dtls;
  HandshakeWorker handshakes;
  IceServer ice;
};

// One browser's WebSocket, with its peer connection and, unless it is a standby, its client.
class BrowserSession final : webrtc::PeerConnection::Handler,
                             CallMember::Handler,
                             ConnectionTable::Connection {
 public:
  BrowserSession(SessionContext& context, std::shared_ptr<http::WebSocket> websocket,
                 TimePoint open_time);
  ~BrowserSession() override;

  void handle_message(std::string_view text);
  // Closes the WebSocket. A membership stays, so that the browser can resume it.
  void close_session();
  void send_error(const SignalingError& error, std::string_view request_type,
                  bool is_fatal) override;
  void apply_config();
  // Asks a member to move, and closes any other connection.
  void send_drain_notice();
  // Whether send_drain_notice has yet to be called on this open connection.
  bool needs_drain_notice() const { return !has_drain_notice_ && state_ != State::kClosed; }
  // Adds this session to the counts and the reservations of `state`.
  void add_to_admission_state(TimePoint now, Admission::State& state) const;

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }
  bool is_member() const {
    return client_ && client_->core.get_state() == MembershipState::kJoined;
  }
  // Requires is_member.
  BrowserSample take_sample(TimePoint now);
  bool is_standby() const { return state_ == State::kStandby; }
  // Whether it is closed and has no leave left to save.
  bool is_finished() const { return state_ == State::kClosed && !client_; }

 private:
  // A join waits for the browser in kUnconfirmed, for admission in kQueued, and
  // for the directory in kJoining.
  enum class State : uint8_t {
    kNew,
    kProbing,
    kUnconfirmed,
    kQueued,
    kJoining,
    kStandby,
    kActive,
    kLeaving,
    kClosed
  };

  struct Client {
    Client(BrowserSession& session, const std::string& token, uint64_t join_order = 0);
    ~Client() { loop.remove_reader(socket.get_descriptor()); }

    io::EventLoop& loop;
    io::UdpSocket socket;
    client::ClientCore core;
    CallMember member;
    uint32_t overflow_count = 0;
  };

  void dispatch_message(TimePoint now, std::string_view text);
  void dispatch_deferred_messages(TimePoint now);
  void create_joining_client(const JoinRequest& request);
  void check_join_delay(TimePoint now);
  void start_join(TimePoint now);
  void poll_probe(TimePoint now);
  // Runs `job` on the worker, after the earlier offers. It returns what answers the offer.
  void post_negotiation_job(HandshakeWorker::Job job);
  void apply_offer(const OfferRequest& request);
  void handle_dtls_result(const DtlsServer::Result& result);
  void resume_membership(TimePoint now, const ResumeRequest& request, bool is_leave);
  void handle_request(TimePoint now, const JoinRequest& request);
  void handle_request(TimePoint now, const JoinConfirmationRequest& request);
  void handle_request(TimePoint now, const CancelJoinRequest& request);
  void handle_request(TimePoint now, const ProbeRequest& request);
  void handle_request(TimePoint now, const StandbyRequest& request);
  void handle_request(TimePoint now, const ResumeRequest& request);
  void handle_request(TimePoint now, const OfferMessage& message);
  void handle_request(TimePoint now, const AnswerAppliedRequest& request);
  void handle_request(TimePoint now, const StateRequest& request);
  void handle_request(TimePoint /*now*/, const HeartbeatRequest& /*request*/) {}
  void handle_request(TimePoint now, const LeaveRequest& request);

  bool handle_media(TimePoint now, const std::string& mid, size_t layer, ByteView payload,
                    PacketFlags flags) override;
  void handle_keyframe_request(TimePoint now, webrtc::SourceId track) override;
  void handle_layer_change(TimePoint now) override;
  void send_message(const nlohmann::json& message) override;
  bool is_backlogged() const override;
  void handle_video_output() override { next_deadline_ = {}; }
  void handle_joined() override;
  void handle_left() override;
  void handle_state(const std::string& state) override;
  void handle_replacement(bool is_same_incarnation) override;

  // All throw SignalingError.
  void require_state(std::initializer_list<State> states) const;
  ResumptionRecord read_record(const std::string& text, WallTime min_expiry) const;
  // Checks the load for a new connection of `request_class`, which is absent for a leave.
  ResumptionRecord admit_record(const std::string& text, bool is_standby,
                                std::optional<RequestClass> request_class);
  std::optional<Admission::Refusal> check_load(const ConnectionTable::Key& key,
                                               RequestClass request_class) const;

  // Makes handle_timeout follow `function`, whose failure ends only this session.
  void run_guarded(const auto& function);
  bool handle_browser_datagram(TimePoint arrival_time, ByteView datagram);
  void read_client_socket();
  void send_gateways(nlohmann::json gateways);
  void send_record(const std::string& state);
  void send_heartbeats(TimePoint now);
  void check_timeouts(TimePoint now);
  void release_client(TimePoint now);

  SessionContext& context_;
  const std::shared_ptr<http::WebSocket> websocket_;
  State state_ = State::kNew;
  // When the state became kNew or kClosed.
  TimePoint state_time_;
  // When the WebSocket opened, or else when the latest `confirm_join` was sent.
  TimePoint challenge_time_;
  Duration max_join_delay_;
  // Of the browser's newest record.
  WallTime record_expiry_;
  // Whether the browser has a record of this session's membership.
  bool has_record_ = false;
  // Of the browser's last signaling message.
  TimePoint message_time_;
  TimePoint heartbeat_time_;
  TimePoint keepalive_time_;
  // Whether a datagram has left since keepalive_time_ was set.
  bool has_sent_datagram_ = false;
  TimePoint next_deadline_;
  TokenBucket message_budget_;
  // Of the messages before the proof of a membership.
  size_t unauthorized_bytes_ = 0;
  // What has followed a join, unread until the directory has accepted its token.
  std::vector<std::string> deferred_messages_;
  // Until then, a join waits while its refusal is transient.
  TimePoint admission_deadline_;
  LoadReservation reservation_;
  bool has_drain_notice_ = false;
  // The offers and confirmations that the worker has yet to return.
  size_t pending_negotiation_count_ = 0;
  HandshakeWorker::Strand strand_{context_.handshakes};
  DtlsServer dtls_;
  IceServer::Session ice_;
  webrtc::PeerConnection connection_;
  LocalTracks local_tracks_{connection_};
  std::unique_ptr<Client> client_;
  std::unique_ptr<ClusterProbe> probe_;
};

}  // namespace listcast::gateway
