#pragma once

#include "gateway/cluster_probe.h"
#include "gateway/gateway_telemetry.h"
#include "gateway/heartbeat_schedule.h"
#include "gateway/local_call.h"
#include "gateway/media_connection.h"
#include "gateway/signaling_session.h"
#include "gateway/uplink_limiter.h"

namespace listcast::gateway {

// One browser's signaling, with its media connection and, unless it is a standby, its client.
// Sans-I/O. browser_session_requests.cc handles the requests, and browser_session.cc the rest.
class BrowserSession final : MediaConnection::Handler,
                             CallMember::Handler,
                             ConnectionTable::Connection,
                             SignalingSession::Owner {
 public:
  // The WebSocket has opened at `open_time`. `handle_finished` runs once the session is closed and
  // has no leave left to save, and must not destroy it.
  BrowserSession(TimePoint open_time, CoreResources& resources,
                 std::unique_ptr<SignalingSession> signaling,
                 std::function<void()> handle_finished);
  ~BrowserSession() override;

  void handle_message(TimePoint now, std::string_view message);
  // The browser has closed the WebSocket. A membership stays, so that the browser can resume it.
  void handle_close(TimePoint now);
  void apply_config(TimePoint now);
  void expedite_heartbeat() {
    heartbeat_time_ = tick_time_ = {};
    timer_.wake();
  }
  void set_tick_phase(TickPhase phase) { tick_phase_ = phase; }
  // Asks a member to move, and closes any other connection. A new one first shows whether it is a
  // failover: until it stops, this gateway may be the only near one that works.
  void send_drain_notice(TimePoint now);
  // Whether send_drain_notice has yet to be called on this open connection.
  bool needs_drain_notice() const { return !has_drain_notice_ && state_ != State::kClosed; }
  // Adds this session to the counts and the reservations of `state`.
  void add_to_admission_state(TimePoint now, Admission::State& state) const;

  bool is_member() const {
    return client_ && client_->core.get_state() == MembershipState::kJoined && !has_handed_over();
  }
  // Requires is_member.
  BrowserSample take_sample(TimePoint now);
  // Returns when it last had an authentic datagram, or the clock's epoch.
  TimePoint get_datagram_time();
  bool is_standby() const { return state_ == State::kStandby; }

 private:
  static constexpr double kMessagesPerSecond = 100;

  // A join waits for the browser in kUnconfirmed, for admission in kQueued, and
  // for the directory in kJoining.
  enum class State : uint8_t {
    kNew,
    kProbing,
    // Of an expired record.
    kReadingRemoval,
    kUnconfirmed,
    kQueued,
    kJoining,
    kStandby,
    kActive,
    kLeaving,
    kClosed
  };

  void dispatch_message(std::string_view message);
  void dispatch_deferred_messages();
  void dispatch_data_messages();
  void dispatch_requests();
  void dispatch_request(const Request& request);
  void refuse_request(const SignalingError& error, std::string_view request_type);
  void handle_request(const JoinRequest& request);
  void handle_request(const JoinConfirmationRequest& request);
  void handle_request(const CancelJoinRequest& request);
  void handle_request(const ProbeRequest& request);
  void handle_request(const StandbyRequest& request);
  void handle_request(const ResumeRequest& request);
  void handle_request(const RebuildRequest& request);
  void handle_request(const HandoverRequest& request);
  void handle_request(const OfferMessage& message);
  void handle_request(const AnswerAppliedRequest& request);
  void handle_request(const StateRequest& request);
  void handle_request(const HeartbeatRequest& request);
  void handle_request(const DataRequest& request);
  void handle_request(const ProfileRequest& request);
  void handle_request(const LeaveRequest& request);
  void create_client(const std::string& token, uint64_t join_order = 0,
                     std::optional<membership::Predecessor> predecessor = {});
  void finish_probe(ProbeResultEvent result);
  void finish_rebuild();
  void start_probe(const ResumptionRecord& record, bool reads_roster);
  void refuse_expired_record();
  // Returns whether the browser has been sent to the call's gateway.
  bool try_redirect_join(const JoinRequest& request);
  void check_join_delay();
  void start_join();
  void resume_membership(const ResumeRequest& request, bool is_leave);

  // All throw SignalingError.
  void require_state(std::initializer_list<State> states) const;
  ResumptionRecord read_record(const std::string& text, WallTime min_expiry) const;
  // Checks the load for a new connection of `request_class`, which is absent for a leave.
  ResumptionRecord admit_record(const std::string& text, bool is_standby,
                                std::optional<RequestClass> request_class, uint16_t attempt = 0);
  std::optional<Admission::Refusal> check_load(const ConnectionTable::Key& key,
                                               RequestClass request_class) const;

  void run_guarded(TimePoint now, absl::FunctionRef<void()> function) override;
  bool accepts_offers() const override { return is_authorized(); }
  void handle_answer(TimePoint now, const AnswerEvent& answer) override;
  void handle_connected(TimePoint now, const ConnectedEvent& event) override;
  void handle_transport_data(const TransportDataEvent& event) override { send_event(event); }
  client::ClientCore* find_core() override { return client_ ? &client_->core : nullptr; }
  MediaConnection& get_media_connection(ConnectionRole role) override {
    return role == ConnectionRole::kMain ? media_ : uplink_;
  }
  WallTime get_wall_time() const override { return resources_.host.get_wall_time(); }
  void update_record() override;
  bool handle_media(TimePoint now, const std::string& mid, size_t layer, ByteView payload,
                    PacketFlags flags) override;
  void handle_keyframe_request(TimePoint now, webrtc::SourceId track) override;
  void handle_layer_change(TimePoint now) override;
  void handle_undecodable_video(webrtc::SourceId source, const std::string& cause) override;
  void handle_rotation(webrtc::SourceId source, int degrees) override;
  void send_event(const Event& event) override;
  void send_error(const SignalingError& error, std::string_view request_type,
                  bool is_fatal) override;
  bool is_backlogged() const override;
  void handle_media_output(TimePoint now, TimePoint deadline) override {
    timer_.advance_deadline(now, deadline);
  }
  void handle_joined() override;
  void handle_left() override;
  void handle_state(const std::string& state) override;
  void send_record(const std::string& state) override;
  void handle_replacement(TimePoint now, bool is_same_incarnation) override;

  // A leave can end the state kJoining, and proves nothing.
  bool is_authorized() const { return state_ == State::kStandby || state_ == State::kActive; }
  bool has_handed_over() const { return client_ && client_->core.has_handed_over(); }
  void set_state(State state);
  GatewaysEvent describe_gateways() const;
  std::optional<TurnAccess> issue_turn_access() const;
  HeartbeatEvent create_heartbeat() const;
  void close_session();

  TimePoint handle_timeout(TimePoint now);
  // Does what no packet waits for.
  void handle_tick();
  void update_working_set();
  void check_timeouts();
  void send_drain_error();
  void release_client();
  void destroy_client();

  CoreResources& resources_;
  const std::unique_ptr<SignalingSession> signaling_;
  const std::function<void()> handle_finished_;
  TimerQueue::Timer timer_;
  // The time of the call in progress.
  TimePoint now_;
  TimePoint tick_time_;
  TickPhase tick_phase_;
  State state_ = State::kNew;
  // Of the join, verified or not, or of the resumption.
  std::string call_name_;
  // Of a standby whose browser uses a gateway of another site.
  Admission::RemoteSite remote_site_;
  // When the state became kNew or kClosed.
  TimePoint state_time_;
  // When the WebSocket opened, or else when the latest ConfirmJoinEvent was sent.
  TimePoint challenge_time_;
  Duration max_join_delay_{};
  // Of the browser's newest record.
  WallTime record_expiry_;
  // Whether the browser has a record of this session's membership.
  bool has_record_ = false;
  // Of the browser's last signaling message.
  TimePoint message_time_;
  TimePoint heartbeat_time_;
  TimePoint working_set_time_;
  HeartbeatSchedule heartbeat_schedule_{MediaConnection::kHeartbeatInterval};
  TokenBucket message_budget_;
  UplinkLimiter uplink_limiter_;
  // Of the messages before the proof of a membership.
  size_t unauthorized_bytes_ = 0;
  // What has followed a join, unread until the directory has accepted its token.
  std::vector<std::string> deferred_messages_;
  // What waits for message_budget_ or for the roster, and its total cost.
  std::list<std::string> data_messages_;
  double data_message_cost_ = 0;
  // Until then, data messages wait for the roster that the browser has.
  TimePoint roster_deadline_;
  // Until then, a join waits while its refusal is transient.
  TimePoint admission_deadline_;
  LoadReservation reservation_;
  bool has_drain_notice_ = false;
  // Whether run_guarded has caught an exception.
  bool has_failed_ = false;
  MediaConnection media_;
  // Null unless the signaling has an uplink connection.
  const std::unique_ptr<MediaConnection> second_connection_;
  // The connection on which the browser publishes.
  MediaConnection& uplink_ = second_connection_ ? *second_connection_ : media_;
  std::unique_ptr<MemberClient> client_;
  std::unique_ptr<ClusterProbe> probe_;
  // It waits for `probe_`.
  std::unique_ptr<RebuildRequest> rebuild_;
  // Until when the rebuild waits for a leave that was pending when its probe started.
  TimePoint leave_deadline_;
};

}  // namespace listcast::gateway
