// What a LiveKitSignaling tells its client. livekit_signaling_requests.cc has the other direction.
#include "gateway/livekit/livekit_signaling.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "gateway/media_connection.h"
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
constexpr Duration kAnswerApplicationDelay = 50ms;
constexpr Duration kDtlsRestartTimeout = 8s;
// Lets a load balancer see a drain first. Some SDKs rebuild everything after one refused attempt.
constexpr Duration kMigrationDelay = 1s;
// Three layers with their retransmissions, of each track.
constexpr int kMaxStreamNameCount = 2 * kMaxTracksPerMember;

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
                                   const std::optional<TurnAccess>& turn)
    : SignalingSession(std::move(websocket)),
      token_(std::move(token)),
      join_request_(std::move(join_request)),
      subscriptions_(join_request_.connection_settings().auto_subscribe()) {
  token_.state.set_use_count(token_.state.use_count() + 1);
  if (!join_request_.reconnect()) {
    token_.state.set_connection_index(token_.state.connection_index() + !token_.record.empty());
    token_.state.clear_has_sent_data();
    token_.state.clear_stream_names();
    token_.record.empty() ? add_request(JoinRequest{token_.jwt, kJoinTimeout})
                          : resume_membership();
  } else if (token_.record.empty()) {
    end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  } else {
    state_ = State::kAwaitingSyncState;
    is_continuing_ = true;
    view_.mark_resumed();
    lk::ReconnectResponse response;
    *response.mutable_server_info() = describe_server("");
    // With 0, livekit-client would discard what it has held back. Receivers drop repetitions.
    response.set_last_message_seq(1);
    if (turn) *response.add_ice_servers() = describe_turn_server(*turn);
    send_response(&lk::SignalResponse::mutable_reconnect, std::move(response));
    refresh_token();
  }
}

const membership::Roster* LiveKitSignaling::find_roster() const {
  const client::ClientCore* core = get_owner().find_core();
  return core != nullptr ? core->find_directory_roster() : nullptr;
}

bool LiveKitSignaling::can_restart_dtls() const {
  return !absl::StartsWithIgnoreCase(join_request_.client_info().browser(), "firefox");
}

void LiveKitSignaling::resume_membership() {
  state_ = State::kJoining;
  add_request(ResumeRequest{token_.record, static_cast<uint16_t>(token_.state.use_count())});
}

void LiveKitSignaling::handle_event(TimePoint now, const Event& event) {
  now_ = now;
  std::visit([&](const auto& content) { handle_content(content); }, event);
}

void LiveKitSignaling::handle_tick(TimePoint now) {
  now_ = now;
  if (state_ != State::kJoined || find_roster() == nullptr) return;
  // A client would otherwise count as reconnected, with keys that this gateway lacks.
  if (now >= handshake_deadline_)
    return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  if (now >= migration_time_) {
    // The leave that precedes a new peer connection must not be saved.
    if (!can_restart_dtls()) return end_session(lk::LeaveRequest::RECONNECT, lk::MIGRATION);
    // Media continues until the client has closed this WebSocket.
    migration_time_ = kNever;
    send_leave_request(lk::LeaveRequest::RESUME, lk::MIGRATION);
  }
  if (now >= answer_confirmation_time_) {
    answer_confirmation_time_ = kNever;
    add_request(AnswerAppliedRequest{});
  }
  data_->handle_tick(now);
  if (data_->has_failed()) return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  if (has_answered_) record_stream_names();
}

void LiveKitSignaling::record_stream_names() {
  const auto names =
      get_owner().get_media_connection().get_peer_connection().list_simulcast_streams();
  if (names == stream_names_) return;
  stream_names_ = names;
  token_.state.clear_stream_names();
  for (const webrtc::SimulcastStream& name : names) {
    if (token_.state.stream_names_size() == kMaxStreamNameCount) break;
    livekit::state::StreamName& entry = *token_.state.add_stream_names();
    entry.set_ssrc(name.ssrc);
    entry.set_mid(name.mid);
    entry.set_rid(name.rid);
  }
  refresh_token();
}

void LiveKitSignaling::handle_content(const JoinedEvent& event) {
  gateway_name_ = event.gateways.gateway;
  turn_ = event.turn;
  member_id_ = event.member_id;
  if (!join_request_.reconnect()) get_owner().find_core()->refuse_repeated_data();
  data_.emplace(*get_owner().find_core(), token_.state.connection_index(), [this](ByteView packet) {
    get_owner().get_media_connection().send_data(now_, packet);
  });
}

void LiveKitSignaling::handle_content(const ParticipantsEvent& event) {
  view_.set_participants(event);
  std::erase_if(received_sequences_, [&](const auto& entry) {
    return std::ranges::count(event.participants, entry.first,
                              &ParticipantDescription::member_id) == 0;
  });
  if (state_ == State::kJoining) start_session(*find_roster());
  report_changes();
}

void LiveKitSignaling::start_session(const membership::Roster& roster) {
  state_ = State::kJoined;
  if (join_request_.reconnect()) {
    if (token_.state.has_sent_data()) data_->report_interruption(now_);
  } else {
    lk::JoinResponse response;
    *response.mutable_room() = livekit::describe_room(roster);
    reported_room_ = response.room().SerializeAsString();
    const std::string own_sid = livekit::format_participant_sid(member_id_);
    const lk::ParticipantUpdate update =
        view_.take_changes(roster, member_id_, describe_own_tracks());
    for (const lk::ParticipantInfo& info : update.participants())
      *(info.sid() == own_sid ? response.mutable_participant()
                              : response.add_other_participants()) = info;
    response.set_server_version(kServerVersion);
    *response.mutable_server_info() = describe_server(gateway_name_);
    response.set_ping_interval(kPingIntervalSeconds);
    response.set_ping_timeout(kPingTimeoutSeconds);
    response.set_fast_publish(true);
    if (turn_) *response.add_ice_servers() = describe_turn_server(*turn_);
    if (!can_restart_dtls())
      response.mutable_client_configuration()->set_resume_connection(lk::DISABLED);
    for (const rtp::Codec& codec : rtp::kCodecs)
      response.add_enabled_publish_codecs()->set_mime(format_mime_type(codec.kind, codec.name));
    send_response(&lk::SignalResponse::mutable_join, std::move(response));
    refresh_token();
    for (const lk::AddTrackRequest& request : join_request_.add_track_requests())
      handle_add_track(request);
    if (join_request_.has_publisher_offer()) handle_offer(join_request_.publisher_offer());
  }
  join_request_.clear_add_track_requests();
  join_request_.clear_publisher_offer();
  for (const lk::SignalRequest& request : std::exchange(deferred_requests_, {}))
    handle_request(request);
}

void LiveKitSignaling::report_changes() {
  const membership::Roster* roster = find_roster();
  if (state_ != State::kJoined || roster == nullptr) return;
  if (const membership::Member* member = roster->find_member(MemberId{member_id_}))
    enforce_moderation(*member);
  lk::ParticipantUpdate update = view_.take_changes(*roster, member_id_, describe_own_tracks());
  if (!update.participants().empty())
    send_response(&lk::SignalResponse::mutable_update, std::move(update));
  lk::RoomUpdate room_update;
  *room_update.mutable_room() = livekit::describe_room(*roster);
  if (std::exchange(reported_room_, room_update.room().SerializeAsString()) != reported_room_)
    send_response(&lk::SignalResponse::mutable_room_update, std::move(room_update));
  subscriptions_.set_tracks(view_.get_tracks());
  if (std::optional<lk::MediaSectionsRequirement> requirement = subscriptions_.take_requirement())
    send_response(&lk::SignalResponse::mutable_media_sections_requirement, std::move(*requirement));
  submit_state();
}

// The gateway and the receivers enforce these anyway. The client only learns of them here.
void LiveKitSignaling::enforce_moderation(const membership::Member& member) {
  for (const LiveKitPublications::Track& track : std::list(publications_.list_tracks())) {
    if (!track.is_allowed_by(member.grants)) {
      publications_.remove_track(track.info.sid());
      lk::TrackUnpublishedResponse response;
      response.set_track_sid(track.info.sid());
      send_response(&lk::SignalResponse::mutable_track_unpublished, std::move(response));
    } else if ((member.muted_sources & track.get_source_mask()) == 0 || track.info.muted()) {
      mute_requested_sids_.erase(track.info.sid());
    } else if (track.is_started && mute_requested_sids_.insert(track.info.sid()).second) {
      // Only the user may unmute a track, so the end of a mute causes no request.
      lk::MuteTrackRequest request;
      request.set_sid(track.info.sid());
      request.set_muted(true);
      send_response(&lk::SignalResponse::mutable_mute, std::move(request));
    }
  }
}

void LiveKitSignaling::submit_state() {
  // Until the client has described its tracks again, what the core has inherited holds.
  if (is_continuing_ && publications_.list_tracks().empty()) return;
  StateRequest state{.roster_version = find_roster()->version};
  for (const LiveKitPublications::Track& track : publications_.list_tracks()) {
    if (track.info.muted() || restricts_subscribers_) state.muted_labels.insert(track.label);
  }
  for (const ParticipantDescription& participant : view_.list_participants()) {
    state.members[participant.member_id] = {
        subscriptions_.get_video_preference(participant.member_id),
        received_sequences_[participant.member_id]};
  }
  state.details = encode_details(describe_own_tracks());
  add_request(std::move(state));
}

lk::ParticipantInfo LiveKitSignaling::describe_own_tracks() const {
  lk::ParticipantInfo info;
  info.set_client_protocol(join_request_.client_info().client_protocol());
  for (const LiveKitPublications::Track& track : publications_.list_tracks())
    *info.add_tracks() = track.info;
  return info;
}

void LiveKitSignaling::handle_content(const AnswerEvent& event) {
  lk::SessionDescription answer;
  answer.set_type("answer");
  answer.set_sdp(event.sdp);
  answer.set_id(offer_id_);
  const auto& sids = subscriptions_.get_assigned_sids();
  answer.mutable_mid_to_track_id()->insert(sids.begin(), sids.end());
  send_response(&lk::SignalResponse::mutable_answer, std::move(answer));
  if (event.offer.dtls) handshake_deadline_ = now_ + kDtlsRestartTimeout;
  // No packet leaves before DTLS, which follows the first answer.
  answer_confirmation_time_ =
      std::exchange(has_answered_, true) ? now_ + kAnswerApplicationDelay : now_;
  for (const std::string& sid : publications_.take_started_sids()) {
    lk::TrackSubscribed notice;
    notice.set_track_sid(sid);
    send_response(&lk::SignalResponse::mutable_track_subscribed, std::move(notice));
  }
  report_changes();
}

void LiveKitSignaling::handle_content(const ResumptionEvent& event) {
  token_.record = event.record;
  token_.state.clear_use_count();
  refresh_token();
}

void LiveKitSignaling::refresh_token() {
  const bool has_response = state_ == State::kJoined || state_ == State::kAwaitingSyncState;
  if (has_response && !token_.record.empty()) send_token(token_);
}

void LiveKitSignaling::send_token(const livekit::AccessToken& token) {
  lk::SignalResponse response;
  response.set_refresh_token(livekit::format_access_token(token));
  get_websocket().send_binary(response.SerializeAsString());
}

void LiveKitSignaling::handle_content(const ErrorEvent& event) {
  if (state_ == State::kClosing) return;
  const std::string_view code = event.code;
  get_websocket().set_close_reason(fmt::format("{}: {}", code, event.message));
  // Any other first message than a JoinResponse would hide the reason.
  if (state_ == State::kJoining && !join_request_.reconnect()) return close_session();
  if (code == "removed") return handle_removal();
  if (code == "replaced") return end_session(lk::LeaveRequest::DISCONNECT, lk::DUPLICATE_IDENTITY);
  if (code == "invalid_record") return request_new_join();
  if (code == "invalid_message" || code == "invalid_sdp" || code == "too_many_tracks") {
    refuse_request({}, lk::RequestResponse::UNCLASSIFIED_ERROR, event.message);
    return end_session(lk::LeaveRequest::DISCONNECT, lk::STATE_MISMATCH);
  }
  if (code == "dtls_failed") return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  // A member that is alone is isolated in any directory outage, at any gateway.
  if (code == "isolated" && view_.list_participants().empty()) return;
  // The client then resumes, with its own backoff.
  if (event.is_fatal || code == "isolated") return close_session();
  if (code == "draining") migration_time_ = now_ + kMigrationDelay;
}

void LiveKitSignaling::handle_removal() {
  switch (get_owner().find_core()->get_removal_reason()) {
    // An SDK leaves before it rebuilds its connection, and then still presents the record.
    case membership::RemovalReason::kLeft:
    case membership::RemovalReason::kExpired:
      return request_new_join();
    case membership::RemovalReason::kCallEnded:
      return end_session(lk::LeaveRequest::DISCONNECT, lk::ROOM_DELETED);
    default:
      return end_session(lk::LeaveRequest::DISCONNECT, lk::PARTICIPANT_REMOVED);
  }
}

// The directory refuses the backend's token if a kick has revoked it.
void LiveKitSignaling::request_new_join() {
  send_token({token_.jwt});
  end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
}

void LiveKitSignaling::send_leave_request(lk::LeaveRequest::Action action,
                                          lk::DisconnectReason reason) {
  lk::LeaveRequest request;
  request.set_action(action);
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

void LiveKitSignaling::handle_content(const SpeakersEvent& event) {
  lk::SpeakersChanged changes = view_.take_speaker_changes(event);
  if (state_ == State::kJoined && !changes.speakers().empty())
    send_response(&lk::SignalResponse::mutable_speakers_changed, std::move(changes));
}

void LiveKitSignaling::handle_content(const QualityEvent& event) {
  if (state_ == State::kJoined)
    send_response(&lk::SignalResponse::mutable_connection_quality, describe_quality(event));
}

void LiveKitSignaling::handle_content(const LayerDemandEvent& event) {
  for (const PublicationDemand& demand : event.publications)
    send_layer_demand(livekit::format_track_sid(member_id_, demand.label), demand.needed_layers);
}

void LiveKitSignaling::send_layer_demand(const std::string& sid,
                                         const std::vector<bool>& needed_layers) {
  const auto& tracks = publications_.list_tracks();
  const auto track =
      std::ranges::find(tracks, sid, [](const auto& entry) { return entry.info.sid(); });
  if (track == tracks.end() || track->info.type() != lk::VIDEO || needed_layers.empty()) return;
  lk::SubscribedQualityUpdate update;
  update.set_track_sid(sid);
  // SDKs differ in the quality that they give to the highest of fewer than three layers.
  for (const lk::VideoQuality quality : {lk::LOW, lk::MEDIUM, lk::HIGH}) {
    lk::SubscribedQuality& entry = *update.add_subscribed_qualities();
    entry.set_quality(quality);
    entry.set_enabled(needed_layers[std::min<size_t>(quality, needed_layers.size() - 1)]);
  }
  lk::SubscribedCodec& codec = *update.add_subscribed_codecs();
  const std::string& mime_type = track->info.mime_type();
  codec.set_codec(mime_type.substr(mime_type.find('/') + 1));
  *codec.mutable_qualities() = update.subscribed_qualities();
  send_response(&lk::SignalResponse::mutable_subscribed_quality_update, std::move(update));
}

void LiveKitSignaling::handle_content(const MessagesEvent& event) {
  for (const IncomingMessage& message : event.messages) {
    data_->deliver_text(now_, get_owner().get_wall_time(), message);
    received_sequences_[message.member_id] = message.sequence;
  }
  submit_state();
}

void LiveKitSignaling::handle_content(const RequestResultEvent& event) {
  const RequestResult& result = event.result;
  const auto entry = metadata_request_ids_.extract(result.request_id);
  if (!entry) return;
  lk::RequestResponse response;
  response.set_request_id(entry.mapped());
  response.set_message(result.message);
  if (result.outcome == RequestOutcome::kSaved) {
    // The participant's update precedes the response.
    report_changes();
  } else if (result.error == ErrorCode::kPermissionDenied) {
    response.set_reason(lk::RequestResponse::NOT_ALLOWED);
  } else if (result.outcome == RequestOutcome::kRefused &&
             result.error != ErrorCode::kDirectoryUnavailable) {
    response.set_reason(lk::RequestResponse::LIMIT_EXCEEDED);
  } else {
    response.set_reason(lk::RequestResponse::UNCLASSIFIED_ERROR);
  }
  send_response(&lk::SignalResponse::mutable_request_response, std::move(response));
}

void LiveKitSignaling::handle_content(const ConnectedEvent& /*event*/) {
  handshake_deadline_ = kNever;
  data_->start_association(now_);
}

void LiveKitSignaling::handle_content(const TransportDataEvent& event) {
  data_->handle_packet(now_, event.packet);
  if (!data_->has_sent_reliable_data() || token_.state.has_sent_data()) return;
  token_.state.set_has_sent_data(true);
  refresh_token();
}

void LiveKitSignaling::handle_content(const DataEvent& event) {
  if (data_) data_->deliver_message(now_, event.message);
}

void LiveKitSignaling::handle_content(const DataResultEvent& event) {
  data_->handle_result(now_, event.result);
}

}  // namespace listcast::gateway
