// The start and the end of a LiveKitSignaling's session, and its timers.
#include "gateway/livekit/livekit_signaling.h"

#include <fmt/format.h>

#include "gateway/media_connection.h"
#include "gateway/resumption_record.h"
#include "livekit/descriptions.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

// SDKs enable features by these. Protocol 19 lets a client reuse the sections of ended tracks.
constexpr const char* kServerVersion = "1.9.0";
constexpr int kProtocolVersion = 19;
// Some SDKs count only a pong as a sign of life, so the timeout exceeds the interval.
constexpr int kPingIntervalSeconds = 1;
constexpr int kPingTimeoutSeconds = 2;
// Of a join that has waited inside the gateway. SDKs wait this long for the JoinResponse.
constexpr Duration kJoinTimeout = 5s;
// Swift's SDK sends nothing until an offer has repaired its peer connection. By this time, the end
// of an abandoned WebSocket has been read.
constexpr Duration kMaxSyncStateDelay = 300ms;
// For messages that the client can no longer repeat. It ends within a drain's default timeout.
constexpr Duration kMaxMigrationPostponement = 3s;
// From a client's leave or close until its rebuilt connection has resumed the membership.
constexpr Duration kRebuildTimeout = 5s;
// A client closes its peer connections this soon after its WebSocket, unless it resumes.
constexpr Duration kCloseNoticeTimeout = 500ms;
// Of the other members, after a resumption.
constexpr Duration kTrackConfirmationTimeout = 3s;

// Unless a ReconnectResponse confirms a packet, these never send those that they have held back.
// The gateway therefore makes them spend their first number on a reply.
bool needs_nonzero_sequence(const lk::ClientInfo& client) {
  return client.sdk() == lk::ClientInfo::JS || client.sdk() == lk::ClientInfo::FLUTTER ||
         client.sdk() == lk::ClientInfo::REACT_NATIVE || client.sdk() == lk::ClientInfo::UNITY_WEB;
}

lk::ServerInfo describe_server(const std::string& gateway_name) {
  lk::ServerInfo info;
  info.set_version(kServerVersion);
  info.set_protocol(kProtocolVersion);
  info.set_node_id(gateway_name);
  return info;
}

lk::ICEServer describe_turn_server(const TurnAccess& access) {
  lk::ICEServer server;
  server.mutable_urls()->Assign(access.urls.begin(), access.urls.end());
  server.set_username(access.credentials.username);
  server.set_credential(access.credentials.password);
  return server;
}

}  // namespace

LiveKitSignaling::LiveKitSignaling(std::shared_ptr<http::WebSocket> websocket,
                                   livekit::AccessToken token, lk::JoinRequest join_request,
                                   bool has_two_connections, const std::optional<TurnAccess>& turn,
                                   bool is_forwarded)
    : SignalingSession(std::move(websocket)),
      token_(std::move(token)),
      join_request_(std::move(join_request)),
      has_two_connections_(has_two_connections),
      subscriptions_(join_request_.connection_settings().auto_subscribe()) {
  token_.state.set_use_count(token_.state.use_count() + 1);
  if (!join_request_.reconnect()) {
    token_.state.set_connection_index(token_.state.connection_index() +
                                      token_.state.data().restart_count() + !token_.record.empty());
    // A client discards its queues with its peer connection.
    const bool may_lose_messages =
        !token_.record.empty() || token_.state.data().may_lose_messages();
    token_.state.clear_data();
    token_.state.mutable_data()->set_may_lose_messages(may_lose_messages);
    token_.state.clear_stream_names();
    token_.state.clear_transports();
    token_.state.clear_sections();
    token_.state.clear_track_settings();
    token_.state.clear_released_mids();
    token_.state.set_restricts_subscribers(token_.state.restricts_subscribers());
    const JoinRequest join{.token = token_.jwt,
                           .timeout = kJoinTimeout,
                           .is_retried = is_forwarded,
                           .previous_record = token_.record};
    // A client waits 15 s for a connection whose membership turns out to have ended.
    token_.record.empty() || token_.state.has_ended_membership()
        ? add_request(join)
        : add_request(RebuildRequest{create_resume_request(), join});
  } else if (token_.record.empty() || token_.state.has_ended_membership() ||
             token_.state.data().has_gap_blocks() ||
             token_.state.transports().size() < list_roles().size()) {
    end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  } else {
    state_ = State::kAwaitingSyncState;
    is_continuing_ = awaits_sync_state_ = accepts_sync_state_ = true;
    subscriptions_.restore_state(token_.state);
    view_.set_call_id(token_.state.call_id());
    view_.mark_resumed({token_.state.roster_version(),
                        {token_.state.track_hashes().begin(), token_.state.track_hashes().end()},
                        {token_.state.identities().begin(), token_.state.identities().end()}});
    lk::ReconnectResponse response;
    *response.mutable_server_info() = describe_server("");
    // The client repeats all later packets that it still has. Receivers drop repetitions.
    response.set_last_message_seq(
        std::max<uint32_t>(token_.state.data().completed_sequence(),
                           needs_nonzero_sequence(join_request_.client_info())));
    if (turn) *response.add_ice_servers() = describe_turn_server(*turn);
    send_response(&lk::SignalResponse::mutable_reconnect, std::move(response));
    send_token(token_);
  }
}

const membership::Roster* LiveKitSignaling::find_roster() const {
  const client::ClientCore* core = get_owner().find_core();
  return core != nullptr ? core->find_directory_roster() : nullptr;
}

void LiveKitSignaling::handle_event(TimePoint now, const Event& event) {
  now_ = now;
  std::visit([&](const auto& content) { handle_content(content); }, event);
}

void LiveKitSignaling::handle_tick(TimePoint now) {
  now_ = now;
  if (state_ == State::kAwaitingSyncState && has_two_connections_ && !needs_transport_secret()) {
    resumption_time_ = std::min(resumption_time_, now + kMaxSyncStateDelay);
    if (now >= resumption_time_) resume_membership();
  }
  if (state_ != State::kJoined || find_roster() == nullptr) return;
  if (now >= start_time_ + kMaxSyncStateDelay) handle_early_offer();
  const bool is_migration_due =
      now >= migration_time_ &&
      (!data_->is_completing_message(now) || now - migration_time_ >= kMaxMigrationPostponement);
  if (is_migration_due || has_failed_path()) request_resumption();
  if (now >= start_time_ + kTrackConfirmationTimeout && view_.stop_awaiting_tracks())
    report_changes();
  // No sender can resume with what it has sent before this session.
  if (now >= start_time_ + kRecordLifetime) get_owner().find_core()->refuse_repeated_data(false);
  if (now >= answer_confirmation_time_) {
    answer_confirmation_time_ = kNever;
    add_request(AnswerAppliedRequest{});
  }
  if (data_->has_failed()) return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  if (has_answered_) record_stream_names();
  if (subscriptions_.has_unsaved_settings() ||
      get_owner().get_media_connection(ConnectionRole::kMain).is_handover_outdated())
    refresh_token();
}

void LiveKitSignaling::handle_timeout(TimePoint now) {
  now_ = now;
  data_->handle_timeout(now);
}

TimePoint LiveKitSignaling::get_next_deadline() const {
  return data_ && state_ == State::kJoined ? data_->get_next_deadline() : kNever;
}

void LiveKitSignaling::handle_content(const JoinedEvent& event) {
  gateway_name_ = event.gateways.gateway;
  turn_ = event.turn;
  member_id_ = event.member_id;
  if (!join_request_.reconnect()) token_.state.set_call_id(event.call_id);
  view_.set_call_id(token_.state.call_id());
  // An SDK that does not number its packets cannot recognize a repeated one either.
  const bool drops_repetitions =
      !has_two_connections_ || token_.state.data().has_numbered_packets();
  const bool has_rebuilt = !join_request_.reconnect() && token_.state.data().may_lose_messages();
  if (has_rebuilt || (join_request_.reconnect() && !drops_repetitions))
    get_owner().find_core()->refuse_repeated_data();
  // RPCs are older than the form with one connection.
  if (!has_two_connections_) token_.state.mutable_data()->set_answers_requests(true);
  const auto send_packet = [this](ConnectionRole role, ByteView packet) {
    get_owner().get_media_connection(role).send_data(packet);
  };
  data_.emplace(
      *get_owner().find_core(),
      LiveKitDataBridge::Options{
          .connection_index = token_.state.connection_index(),
          .state = token_.state.data(),
          .is_resumed = join_request_.reconnect(),
          .has_uplink_connection = has_two_connections_,
          .needs_first_packet =
              has_two_connections_ || needs_nonzero_sequence(join_request_.client_info()),
          .session_id = static_cast<uint64_t>(get_owner().get_wall_time().time_since_epoch() / 1us),
          .call_id = token_.state.call_id(),
          .send_packet = send_packet,
          .save_state = [this] { refresh_token(); },
          .confirm_text = std::bind_front(&LiveKitSignaling::confirm_text, this),
          .awaits_announcement = std::bind_front(&LiveKitSignaling::awaits_announcement, this)});
  if (!join_request_.reconnect()) {
    // This SDK's first offer is in a URL, like its tokens, so its session id is no secret. It
    // always sends its SyncState before it negotiates.
    if (join_request_.client_info().sdk() == lk::ClientInfo::JS)
      transport_secret_ =
          get_owner().get_media_connection(ConnectionRole::kMain).get_ice_session().get_password();
    return;
  }
  if (!continue_transports()) return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  refresh_token();
}

void LiveKitSignaling::start_session(const membership::Roster& roster) {
  state_ = State::kJoined;
  start_time_ = now_;
  if (!join_request_.reconnect()) {
    lk::JoinResponse response;
    *response.mutable_room() = livekit::describe_room(roster);
    const std::string own_sid = livekit::format_participant_sid(token_.state.call_id(), member_id_);
    const lk::ParticipantUpdate update =
        view_.take_changes(roster, member_id_, describe_own_tracks());
    for (const lk::ParticipantInfo& info : update.participants())
      *(info.sid() == own_sid ? response.mutable_participant()
                              : response.add_other_participants()) = info;
    response.mutable_room()->set_num_publishers(view_.count_publishers());
    reported_room_ = response.room().SerializeAsString();
    response.set_server_version(kServerVersion);
    *response.mutable_server_info() = describe_server(gateway_name_);
    response.set_ping_interval(kPingIntervalSeconds);
    response.set_ping_timeout(kPingTimeoutSeconds);
    response.set_fast_publish(true);
    if (turn_) *response.add_ice_servers() = describe_turn_server(*turn_);
    response.set_subscriber_primary(has_two_connections_);
    for (const rtp::Codec& codec : rtp::kCodecs)
      response.add_enabled_publish_codecs()->set_mime(format_mime_type(codec.kind, codec.name));
    send_response(&lk::SignalResponse::mutable_join, std::move(response));
    refresh_token();
    for (const lk::AddTrackRequest& request : join_request_.add_track_requests())
      handle_add_track(request);
    if (join_request_.has_publisher_offer()) handle_offer(join_request_.publisher_offer());
  }
  if (has_two_connections_) {
    for (int index = 0; index < token_.state.sections_size(); ++index) {
      subscriptions_.restore_section(std::to_string(index + 1),
                                     token_.state.sections(index).track_sid());
    }
    create_offer();
  }
  join_request_.clear_add_track_requests();
  join_request_.clear_publisher_offer();
  for (const lk::SignalRequest& request : std::exchange(deferred_requests_, {}))
    handle_request(request);
}

void LiveKitSignaling::handle_content(const ErrorEvent& event) {
  if (state_ == State::kClosing) return;
  const std::string_view code = event.code;
  get_websocket().set_close_reason(fmt::format("{}: {}", code, event.message));
  // Any other first message than a JoinResponse would hide the reason.
  if (state_ == State::kJoining && !join_request_.reconnect()) return close_session();
  if (code == "removed") return handle_removal();
  if (code == "replaced") return end_session(lk::LeaveRequest::DISCONNECT, lk::DUPLICATE_IDENTITY);
  if (code == "invalid_record") {
    send_token(livekit::remove_record(token_));
    return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  }
  if (code == "invalid_message" || code == "invalid_sdp" || code == "too_many_tracks") {
    refuse_request({}, lk::RequestResponse::UNCLASSIFIED_ERROR, event.message);
    return end_session(lk::LeaveRequest::DISCONNECT, lk::STATE_MISMATCH);
  }
  if (code == "dtls_failed") return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  // A member that is alone is isolated in any directory outage, at any gateway.
  if (code == "isolated" && view_.list_participants().empty()) return;
  // The client then resumes, with its own backoff.
  if (event.is_fatal || code == "isolated") return close_session();
  if (code != "draining") return;
  migration_time_ = now_ + kMigrationDelay;
  if (data_) data_->prepare_migration();
}

void LiveKitSignaling::handle_removal() {
  const membership::RemovalReason reason = get_owner().find_core()->get_removal_reason();
  if (!membership::allows_rejoin(reason)) {
    return end_session(lk::LeaveRequest::DISCONNECT, reason == membership::RemovalReason::kCallEnded
                                                         ? lk::ROOM_DELETED
                                                         : lk::PARTICIPANT_REMOVED);
  }
  token_.state.set_has_ended_membership(true);
  send_token(token_);
  end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
}

// An SDK sends the same request before it rebuilds a connection that has failed.
void LiveKitSignaling::handle_leave() {
  has_pending_leave_ =
      has_connected_ ? is_resumption_requested_ || is_reported_lost_ : !is_first_connection_;
  if (has_pending_leave_) return close_session();
  state_ = State::kClosing;
  add_request(LeaveRequest{.awaits_data = true});
}

SignalingSession::ReleasePolicy LiveKitSignaling::get_release_policy() const {
  if (has_pending_leave_ || (is_first_connection_ && !has_connected_) ||
      get_owner().get_media_connection(ConnectionRole::kMain).has_peer_closed()) {
    return {kRebuildTimeout, /*is_leave=*/true};
  }
  return {state_ == State::kJoined ? kCloseNoticeTimeout : 0s};
}

void LiveKitSignaling::send_leave_request(lk::LeaveRequest::Action action,
                                          lk::DisconnectReason reason) {
  lk::LeaveRequest request;
  request.set_action(action);
  request.set_can_reconnect(action == lk::LeaveRequest::RECONNECT);
  request.set_reason(reason);
  send_response(&lk::SignalResponse::mutable_leave, std::move(request));
}

void LiveKitSignaling::end_session(lk::LeaveRequest::Action action, lk::DisconnectReason reason) {
  send_leave_request(action, reason);
  if (reason == lk::STATE_MISMATCH && action == lk::LeaveRequest::DISCONNECT)
    add_request(LeaveRequest{});
  close_session();
}

void LiveKitSignaling::close_session() {
  state_ = State::kClosing;
  get_websocket().close();
}

void LiveKitSignaling::handle_content(const ConnectedEvent& event) {
  has_connected_ |= event.role == ConnectionRole::kMain;
  // With the keys, and the numbers that the connection uses from now on.
  refresh_token();
  data_->start_association(now_, event.role);
}

void LiveKitSignaling::handle_content(const TransportDataEvent& event) {
  if (state_ == State::kJoined) data_->handle_packet(now_, event.role, event.packet);
}

void LiveKitSignaling::handle_content(const DataEvent& event) {
  if (data_) data_->deliver_message(now_, event.message);
}

void LiveKitSignaling::handle_content(const DataResultEvent& event) {
  if (state_ == State::kJoined) data_->handle_result(now_, event.result);
}

}  // namespace listcast::gateway
