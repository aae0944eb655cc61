#include "gateway/browser_session.h"

#include <spdlog/spdlog.h>

#include "client/common/handover_duration.h"
#include "gateway/placement.h"

namespace listcast::gateway {
namespace {

constexpr Duration kFirstMessageTimeout = 10s;
// The same during a drain, which waits for the connection's end. It exceeds a round trip.
constexpr Duration kDrainMessageTimeout = 500ms;
// RFC 7675.
constexpr Duration kConsentTimeout = 30s;
// After this silence of its gateway, a browser resumes elsewhere.
constexpr Duration kResumptionTimeout = 400ms;
// A browser sends a heartbeat every second. After this silence, the others see it as disconnected.
constexpr Duration kPresenceTimeout = 2500ms;
// How long a client outlasts its WebSocket. A leave has to outlast a directory outage.
constexpr Duration kLeaveTimeout = 10min;
constexpr Duration kReleaseTimeout = 5s;
// Anybody can cause the cancellation of a join. Further ones end after kReleaseTimeout.
constexpr size_t kMaxCancellationCount = 256;
// Far below the size at which the WebSocket closes.
constexpr size_t kMaxBacklogBytes = http::kMaxWebSocketQueueBytes / 16;
constexpr double kMaxMessageBurst = 200;
// A new stream has cache misses for at most this long.
constexpr Duration kWorkingSetInterval = 1s;
// Of a join that waits for admission.
constexpr Duration kPollInterval = 1ms;

Incarnation get_incarnation(const client::ClientCore& core) {
  return {core.get_member_id().value_or(0), core.get_roster().version, core.get_roster().call_id};
}

telemetry::Hop get_member_hop(const client::ClientCore& core) {
  return telemetry::Hop::for_client(CallId{core.get_roster().call_id},
                                    MemberId{core.get_member_id().value_or(0)});
}

}  // namespace

BrowserSession::BrowserSession(TimePoint open_time, CoreResources& resources,
                               std::unique_ptr<SignalingSession> signaling,
                               std::function<void()> handle_finished)
    : resources_(resources),
      signaling_(std::move(signaling)),
      handle_finished_(std::move(handle_finished)),
      timer_(resources.timers, [this](TimePoint now) { return handle_timeout(now); }),
      state_time_(open_time),
      challenge_time_(open_time),
      message_budget_(kMessagesPerSecond, kMaxMessageBurst),
      media_(open_time, resources, *this, ConnectionRole::kMain),
      second_connection_(
          signaling_->has_uplink_connection()
              ? new MediaConnection(open_time, resources, *this, ConnectionRole::kUplink)
              : nullptr) {
  signaling_->set_owner(*this);
  timer_.wake();
}

BrowserSession::~BrowserSession() {
  resources_.connections.remove_connection(*this);
  resources_.cancelling_sessions.erase(this);
}

void BrowserSession::run_guarded(TimePoint now, absl::FunctionRef<void()> function) {
  now_ = now;
  timer_.wake();
  try {
    function();
  } catch (const std::exception& error) {
    spdlog::error("a browser session has failed: {}", error.what());
    send_error({"internal_error", "the gateway has failed to serve this connection"}, "", true);
    has_failed_ = true;
  }
}

void BrowserSession::set_state(State state) {
  state_ = state;
  tick_time_ = {};
  timer_.wake();
}

void BrowserSession::handle_close(TimePoint now) {
  if (state_ == State::kClosed) return;
  run_guarded(now, [&] {
    signaling_->handle_close(now);
    dispatch_requests();
    close_session();
  });
}

void BrowserSession::close_session() {
  if (state_ == State::kClosed) return;
  // The kernel also closes the WebSocket of a killed process, but sends no close frame.
  if (state_ == State::kActive && is_member() &&
      (client_->core.is_superseded() || signaling_->get_websocket().get_peer_close_reason())) {
    resources_.departures.push_back({get_member_hop(client_->core),
                                     media_.get_ice_session().get_address(), get_datagram_time(),
                                     now_});
  }
  set_state(State::kClosed);
  state_time_ = now_;
  resources_.connections.cancel_reservation(*this);
  deferred_messages_.clear();
  media_.close();
  uplink_.close();
  signaling_->get_websocket().close();
}

void BrowserSession::handle_replacement(TimePoint now, bool is_same_incarnation) {
  run_guarded(now, [&] {
    send_error({is_same_incarnation ? "superseded" : "replaced",
                "the same identity has opened another connection"},
               "", true);
    if (client_) client_->core.suspend(now);
  });
}

void BrowserSession::handle_answer(TimePoint now, const AnswerEvent& answer) {
  if (client_) uplink_.get_local_tracks().update_tracks(now, client_->core);
  send_event(answer);
}

void BrowserSession::handle_connected(TimePoint now, const ConnectedEvent& event) {
  send_event(event);
  reservation_.note_connection(now);
  if (state_ == State::kActive)
    get_media_connection(event.role).set_request_class(RequestClass::kResumption);
}

bool BrowserSession::handle_media(TimePoint now, const std::string& mid, size_t layer,
                                  ByteView payload, PacketFlags flags) {
  const LocalTracks& tracks = uplink_.get_local_tracks();
  const std::optional<uint8_t> track_id = tracks.find_track_id(mid, layer);
  if (!client_ || !track_id) return false;
  if (uplink_limiter_.admit_packet(now, tracks.is_video(*track_id), payload.size()))
    return client_->member.send_media(now, *track_id, payload, flags,
                                      client_->get_input_queue()->get_held_time(now));
  ++resources_.counters.rate_limit_drop_count;
  return false;
}

void BrowserSession::handle_keyframe_request(TimePoint now, webrtc::SourceId track) {
  if (client_) client_->core.request_keyframe(now, track.member_id, track.track_id);
  timer_.wake();
}

void BrowserSession::handle_layer_change(TimePoint now) {
  if (client_) uplink_.get_local_tracks().update_tracks(now, client_->core);
}

void BrowserSession::handle_undecodable_video(webrtc::SourceId source, const std::string& cause) {
  send_error({"undecodable_video", fmt::format("track {} of member {} cannot be played: {}",
                                               source.track_id, source.member_id, cause)},
             "", false);
}

void BrowserSession::handle_rotation(webrtc::SourceId source, int degrees) {
  send_event(RotationEvent{source.member_id, source.track_id, degrees});
}

void BrowserSession::send_event(const Event& event) {
  if (state_ == State::kClosed) return;
  signaling_->handle_event(now_, event);
  if (!signaling_->has_requests()) return;
  tick_time_ = {};
  timer_.wake();
}

bool BrowserSession::is_backlogged() const {
  return signaling_->get_websocket().get_queued_size() > kMaxBacklogBytes;
}

void BrowserSession::handle_left() {
  // Also after the close: a leave can outlast it.
  signaling_->handle_event(now_, LeftEvent{});
  close_session();
}

void BrowserSession::handle_joined() {
  const client::ClientCore& core = client_->core;
  if (state_ != State::kJoining && state_ != State::kActive) return;
  try {
    resources_.connections.admit_connection(
        now_, *this, {core.get_call_name(), core.get_identity()}, get_incarnation(core));
  } catch (const SignalingError& error) {
    return send_error(error, "join", true);
  }
  signaling_->get_websocket().mark_authorized();
  set_state(State::kActive);
  send_event(JoinedEvent{core.get_call_name(), core.get_identity(),
                         core.get_member_id().value_or(0), core.get_roster().call_id,
                         core.get_roster().version, describe_gateways(), issue_turn_access()});
}

std::optional<TurnAccess> BrowserSession::issue_turn_access() const {
  const client::ClientCore& core = client_->core;
  return gateway::issue_turn_access(*resources_.config, core.get_roster().call_id,
                                    core.get_member_id().value_or(0),
                                    resources_.host.get_wall_time());
}

GatewaysEvent BrowserSession::describe_gateways() const {
  const GatewayConfig& config = *resources_.config;
  const std::vector<topology::SiteIndex> standby_sites =
      rank_standby_sites(config, call_name_, resources_.near_sites.list_sites(now_, config));
  GatewaysEvent event{config.node.name, list_gateways(config, call_name_, standby_sites)};
  for (const topology::SiteIndex site : standby_sites)
    event.standby_sites.push_back(config.topology->get_config().sites[site].name);
  return event;
}

HeartbeatEvent BrowserSession::create_heartbeat() const {
  return {now_ - media_.get_ice_session().get_receive_time(), resources_.health.get_health(now_)};
}

void BrowserSession::handle_state(const std::string& state) {
  has_record_ |= state_ != State::kClosed;
  record_expiry_ = resources_.host.get_wall_time() + kRecordLifetime;
  send_record(state);
}

void BrowserSession::send_record(const std::string& state) {
  const ResumptionRecord record{record_expiry_, get_incarnation(client_->core), state};
  send_event(ResumptionEvent{
      seal_record(resources_.config->keys.gateway.front(), record, resources_.random),
      issue_turn_access()});
}

void BrowserSession::send_error(const SignalingError& error, std::string_view request_type,
                                bool is_fatal) {
  if (state_ == State::kClosed) return;
  const bool ends_join = is_fatal && state_ == State::kJoining;
  // The browser's next attempt should be in another site, or at a gateway that it does not know
  // yet.
  const bool is_full = error.get_code() == "gateway_full";
  if (ends_join || (is_full && request_type == "join")) send_event(describe_gateways());
  const bool is_join_open = ends_join && client_->core.get_state() == MembershipState::kJoining;
  const std::string_view code = is_join_open ? "outcome_unknown" : error.get_code();
  ++resources_.error_counts[code];
  ErrorEvent event{code, error.what(), std::string(request_type), is_fatal};
  event.is_by_backend = code == "removed" &&
                        (!client_ || membership::is_by_backend(client_->core.get_removal_reason()));
  if (is_full) event.retry_delay = Admission::draw_retry_delay(resources_.random);
  send_event(event);
  if (is_fatal) close_session();
}

void BrowserSession::send_drain_notice(TimePoint now) {
  has_drain_notice_ = true;
  if (has_handed_over() || state_ == State::kNew) return;
  run_guarded(now, [&] { send_drain_error(); });
}

void BrowserSession::send_drain_error() {
  send_error({"draining", "the gateway is about to stop"}, "", !is_member());
}

void BrowserSession::apply_config(TimePoint now) {
  if (!client_) return;
  run_guarded(now, [&] {
    client_->core.set_topology(now, resources_.config->topology);
    if (state_ != State::kActive) return;
    send_event(describe_gateways());
    // The key of the browser's record may be the next to be retired.
    update_record();
  });
}

void BrowserSession::update_record() {
  if (has_record_ && is_member()) send_record(client_->core.export_state());
}

TimePoint BrowserSession::get_datagram_time() {
  TimePoint time;
  for (const IceServer::Session* ice : {&media_.get_ice_session(), &uplink_.get_ice_session()}) {
    if (ice->has_route()) time = std::max(time, ice->get_receive_time());
  }
  return time;
}

BrowserSample BrowserSession::take_sample(TimePoint now) {
  const client::ClientCore& core = client_->core;
  const IceServer::Session& ice = media_.get_ice_session();
  webrtc::PeerConnection& connection = media_.get_peer_connection();
  webrtc::Downlink& downlink = connection.get_downlink();
  return {
      .member = get_member_hop(core),
      .address = ice.get_address(),
      .uplink = uplink_.get_peer_connection().get_uplink_loss(),
      .downlink = downlink.get_loss(),
      .sent_packet_count = downlink.get_sent_count(),
      .has_feedback = downlink.has_feedback(),
      .congestion_drop_count = downlink.get_drop_counts().congestion_count,
      .overload_drop_count = downlink.get_drop_counts().overload_count + client_->get_drop_count(),
      .round_trip_time = downlink.get_round_trip_time(),
      .silence = connection.is_connected() ? now - ice.get_receive_time() : 0s,
      .streams = core.list_local_streams(now)};
}

TimePoint BrowserSession::handle_timeout(TimePoint now) {
  run_guarded(now, [&] {
    if (has_failed_) return;
    if (now >= tick_time_) handle_tick();
    if (state_ != State::kClosed && now >= signaling_->get_next_deadline())
      signaling_->handle_timeout(now);
    if (client_) client_->handle_timeout(now);
    state_ == State::kClosed ? release_client() : media_.handle_timeout(now);
    if (second_connection_ && state_ != State::kClosed) uplink_.handle_timeout(now);
  });
  // Only here can the client be destroyed, and with it the LocalCall that passes on its input.
  if (has_failed_) destroy_client();
  if (state_ == State::kClosed && !client_) {
    handle_finished_();
    return kNever;
  }
  return std::min({tick_time_, client_ ? client_->member.get_next_deadline() : kNever,
                   state_ == State::kClosed
                       ? kNever
                       : std::min({media_.get_next_deadline(), uplink_.get_next_deadline(),
                                   signaling_->get_next_deadline()})});
}

void BrowserSession::handle_tick() {
  if (state_ != State::kClosed) signaling_->handle_tick(now_);
  dispatch_requests();
  check_timeouts();
  if (state_ == State::kQueued) start_join();
  if (const auto result = state_ == State::kProbing ? probe_->poll_result(now_) : std::nullopt)
    finish_probe(*result);
  if (state_ == State::kReadingRemoval && probe_->poll_result(now_)) refuse_expired_record();
  dispatch_deferred_messages();
  dispatch_data_messages();

  const TimePoint receive_time = media_.get_ice_session().get_receive_time();
  if (now_ >= heartbeat_time_) {
    constexpr Duration kInterval = MediaConnection::kHeartbeatInterval;
    heartbeat_time_ = tick_phase_.find_next_tick(now_, kInterval)
                          .value_or(get_next_tick(now_, kInterval, heartbeat_time_));
    if (client_) client_->member.set_tick_phase(tick_phase_);
    uplink_.get_peer_connection().set_tick_phase(tick_phase_);
    if (client_ && !is_backlogged()) {
      if (const HeartbeatEvent heartbeat = create_heartbeat();
          state_ != State::kActive || heartbeat_schedule_.admit_heartbeat(heartbeat))
        send_event(heartbeat);
      if (const auto demand = uplink_.get_local_tracks().update_demand(now_, client_->core))
        send_event(*demand);
    }
  }
  if (client_) {
    const TimePoint endpoint_receive_time = std::max(message_time_, receive_time);
    client_->member.set_disconnected(state_ != State::kActive ||
                                     now_ - endpoint_receive_time >= kPresenceTimeout);
    client_->core.set_endpoint_receive_time(endpoint_receive_time);
  }
  if (client_ && now_ >= working_set_time_) update_working_set();
  const bool is_polling = (state_ == State::kQueued && now_ < admission_deadline_) ||
                          (state_ == State::kProbing && rebuild_) ||
                          (state_ != State::kClosed && signaling_->has_requests());
  tick_time_ = is_polling ? now_ + kPollInterval : heartbeat_time_;
}

void BrowserSession::update_working_set() {
  working_set_time_ = tick_phase_.get_next_time(now_, kWorkingSetInterval);
  WorkingSet& set = client_->reset_working_set();
  set.add_members(*this, media_);
  set.add_members(second_connection_, probe_);
  set.add_object(*signaling_);
  media_.add_to_working_set(set);
  if (second_connection_) second_connection_->add_to_working_set(set);
}

void BrowserSession::destroy_client() {
  media_.get_ice_session().set_input_queue(nullptr);
  uplink_.get_ice_session().set_input_queue(nullptr);
  client_.reset();
}

void BrowserSession::check_timeouts() {
  const Duration silence = now_ - media_.get_ice_session().get_receive_time();
  if (state_ == State::kNew && has_drain_notice_ && now_ - state_time_ >= kDrainMessageTimeout) {
    send_drain_error();
  } else if (state_ == State::kNew && now_ - state_time_ >= kFirstMessageTimeout) {
    send_error({"timeout", fmt::format("no message within {} s", to_seconds(kFirstMessageTimeout))},
               "", true);
  } else if (state_ == State::kUnconfirmed && now_ - state_time_ >= kFirstMessageTimeout) {
    send_error({"timeout",
                fmt::format("no join_confirmation within {} s", to_seconds(kFirstMessageTimeout))},
               "join", true);
  } else if (state_ == State::kQueued && now_ - state_time_ >= kFirstMessageTimeout) {
    send_error({"gateway_full", "other joins are waiting for the gateway's last connections"},
               "join", true);
  } else if (state_ == State::kLeaving && !has_record_ &&
             now_ - state_time_ >= kFirstMessageTimeout) {
    // kMaxCancellationCount applies to closed sessions.
    send_error({"outcome_unknown", "no directory majority has answered the join's cancellation"},
               "leave", true);
  } else if (state_ == State::kStandby && resources_.host.get_wall_time() > record_expiry_) {
    send_error({"invalid_record", "the standby's record has expired"}, "", true);
  } else if (media_.get_peer_connection().is_connected() && silence >= kConsentTimeout) {
    send_error({"timeout", fmt::format("no ICE check within {} s", to_seconds(kConsentTimeout))},
               "", true);
  } else if (client_ && client_->core.is_superseded() &&
             silence >= (has_handed_over() ? client::kHandoverDuration : kResumptionTimeout)) {
    // Otherwise the two clients would take the relay attachments from each other.
    close_session();
  }
}

void BrowserSession::release_client() {
  if (!client_) return;
  client::ClientCore& core = client_->core;
  const MembershipState state = core.get_state();
  const bool is_served =
      (state == MembershipState::kJoining || state == MembershipState::kJoined) &&
      !core.is_superseded();
  const SignalingSession::ReleasePolicy policy = signaling_->get_release_policy();
  if (is_served && has_record_ && now_ < state_time_ + policy.delay) return;
  // Without a record, the browser could never use the membership.
  if (is_served && (!has_record_ || policy.is_leave)) {
    resources_.connections.mark_leaving(*this);
    core.leave(now_);
  }
  const bool is_leaving =
      core.get_state() == MembershipState::kLeaving || client_->member.is_leave_postponed();
  // After a removal, the core may still have to tell the others that the call has ended.
  const bool is_lingering = state == MembershipState::kIdle && core.get_next_deadline() != kNever;
  std::set<const BrowserSession*>& cancelling_sessions = resources_.cancelling_sessions;
  if (is_leaving && !has_record_ && cancelling_sessions.size() < kMaxCancellationCount)
    cancelling_sessions.insert(this);
  const bool is_retried = is_leaving && (has_record_ || cancelling_sessions.contains(this));
  const Duration timeout = is_retried ? kLeaveTimeout : kReleaseTimeout;
  if ((is_leaving || is_lingering) && now_ - state_time_ < timeout) return;
  core.suspend(now_);
  destroy_client();
}

}  // namespace listcast::gateway
