// What a LiveKitSignaling tells its client. livekit_signaling_requests.cc has the other direction.
#include "gateway/livekit/livekit_signaling.h"

#include <fmt/format.h>

#include "gateway/livekit/subscriber_offer.h"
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
constexpr Duration kAnswerApplicationDelay = 50ms;
// Swift's SDK sends nothing until an offer has repaired its peer connection. By this time, the end
// of an abandoned WebSocket has been read.
constexpr Duration kMaxSyncStateDelay = 300ms;
// An idle client is silent for up to 6 s, so it gets SCTP heartbeats.
constexpr Duration kMinProbedSilence = 1500ms;
constexpr Duration kPathCheckInterval = 250ms;
constexpr Duration kPathTimeout = 4s;
// Of the other members, after a resumption.
constexpr Duration kTrackConfirmationTimeout = 3s;
// The first with LeaveRequest.action.
constexpr int kLeaveActionProtocolVersion = 13;
// Three layers with their retransmissions, of each track.
constexpr int kMaxStreamNameCount = 2 * kMaxTracksPerMember;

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
                                   bool has_two_connections, const std::optional<TurnAccess>& turn)
    : SignalingSession(std::move(websocket)),
      token_(std::move(token)),
      join_request_(std::move(join_request)),
      has_two_connections_(has_two_connections),
      subscriptions_(join_request_.connection_settings().auto_subscribe()) {
  token_.state.set_use_count(token_.state.use_count() + 1);
  if (!join_request_.reconnect()) {
    token_.state.set_connection_index(token_.state.connection_index() + !token_.record.empty());
    // A client discards its queues with its peer connection.
    const bool may_lose_messages =
        !token_.record.empty() || token_.state.data().may_lose_messages();
    token_.state.clear_data();
    token_.state.mutable_data()->set_may_lose_messages(may_lose_messages);
    token_.state.clear_stream_names();
    token_.state.clear_transports();
    token_.state.clear_sections();
    token_.record.empty() ? add_request(JoinRequest{token_.jwt, kJoinTimeout})
                          : resume_membership();
  } else if (token_.record.empty() || token_.state.data().has_gap_blocks() ||
             token_.state.transports().size() < list_roles().size()) {
    end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  } else {
    state_ = State::kAwaitingSyncState;
    is_continuing_ = awaits_sync_state_ = true;
    view_.mark_resumed({token_.state.track_hashes().begin(), token_.state.track_hashes().end()});
    lk::ReconnectResponse response;
    *response.mutable_server_info() = describe_server("");
    // The client repeats all later packets that it still has. Receivers drop repetitions.
    response.set_last_message_seq(std::max<uint32_t>(
        token_.state.data().completed_sequence(), needs_nonzero_sequence(join_request_.client_info())));
    if (turn) *response.add_ice_servers() = describe_turn_server(*turn);
    send_response(&lk::SignalResponse::mutable_reconnect, std::move(response));
    send_token(token_);
  }
}

const membership::Roster* LiveKitSignaling::find_roster() const {
  const client::ClientCore* core = get_owner().find_core();
  return core != nullptr ? core->find_directory_roster() : nullptr;
}

std::vector<ConnectionRole> LiveKitSignaling::list_roles() const {
  if (has_two_connections_) return {ConnectionRole::kMain, ConnectionRole::kUplink};
  return {ConnectionRole::kMain};
}

bool LiveKitSignaling::continue_transports() {
  return std::ranges::all_of(list_roles(), [&](ConnectionRole role) {
    const livekit::state::Transport& saved = (*token_.state.mutable_transports())[to_integer(role)];
    return get_owner().get_media_connection(role).continue_transport(
        {saved.sealed_keys(),
         saved.record_sequence(),
         static_cast<uint16_t>(saved.transport_sequence()),
         {saved.rollover_counts().begin(), saved.rollover_counts().end()}});
  });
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
  if (state_ == State::kAwaitingSyncState && has_two_connections_) {
    resumption_time_ = std::min(resumption_time_, now + kMaxSyncStateDelay);
    if (now >= resumption_time_) resume_membership();
  }
  if (state_ != State::kJoined || find_roster() == nullptr) return;
  if (now >= start_time_ + kMaxSyncStateDelay) handle_early_offer();
  if (now >= migration_time_ || has_failed_path()) request_resumption();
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
  if (get_owner().get_media_connection(ConnectionRole::kMain).is_handover_outdated())
    refresh_token();
}

// An SDK notices that only when ICE fails, which can take 30 s.
bool LiveKitSignaling::has_failed_path() {
  if (now_ < path_check_time_) return false;
  path_check_time_ = now_ + kPathCheckInterval;
  return std::ranges::any_of(list_roles(), [&](ConnectionRole role) {
    const Duration silence =
        now_ - get_owner().get_media_connection(role).get_ice_session().get_receive_time();
    return silence >= kMinProbedSilence && data_->send_heartbeat(role) && silence >= kPathTimeout;
  });
}

void LiveKitSignaling::request_resumption() {
  migration_time_ = path_check_time_ = kNever;
  data_->stop_acknowledgements();
  refresh_token();
  // Android's SDK, and any older one, resumes only when its WebSocket closes.
  const lk::ClientInfo& client = join_request_.client_info();
  if (client.sdk() == lk::ClientInfo::ANDROID ||
      (has_two_connections_ && client.protocol() < kLeaveActionProtocolVersion)) {
    return close_session();
  }
  // Media continues until the client has closed this WebSocket.
  send_leave_request(lk::LeaveRequest::RESUME, lk::MIGRATION);
}

void LiveKitSignaling::handle_timeout(TimePoint now) {
  now_ = now;
  data_->handle_timeout(now);
}

TimePoint LiveKitSignaling::get_next_deadline() const {
  return data_ && state_ == State::kJoined ? data_->get_next_deadline() : kNever;
}

void LiveKitSignaling::record_stream_names() {
  const auto names = get_owner()
                         .get_media_connection(ConnectionRole::kUplink)
                         .get_peer_connection()
                         .list_simulcast_streams();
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
  data_.emplace(*get_owner().find_core(),
                LiveKitDataBridge::Options{
                    .connection_index = token_.state.connection_index(),
                    .state = token_.state.data(),
                    .is_resumed = join_request_.reconnect(),
                    .has_uplink_connection = has_two_connections_,
                    .needs_first_packet =
                        has_two_connections_ || needs_nonzero_sequence(join_request_.client_info()),
                    .session_id = static_cast<uint64_t>(
                        get_owner().get_wall_time().time_since_epoch() / 1us),
                    .send_packet = send_packet,
                    .save_state = [this] { refresh_token(); }});
  if (!join_request_.reconnect()) return;
  if (!continue_transports()) return end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
  refresh_token();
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
  start_time_ = now_;
  if (!join_request_.reconnect()) {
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

void LiveKitSignaling::report_changes() {
  const membership::Roster* roster = find_roster();
  if (state_ != State::kJoined || roster == nullptr) return;
  if (const membership::Member* member = roster->find_member(MemberId{member_id_}))
    enforce_moderation(*member);
  lk::ParticipantUpdate update = view_.take_changes(*roster, member_id_, describe_own_tracks());
  if (view_.take_track_change()) refresh_token();
  if (!update.participants().empty())
    send_response(&lk::SignalResponse::mutable_update, std::move(update));
  lk::RoomUpdate room_update;
  *room_update.mutable_room() = livekit::describe_room(*roster);
  if (std::exchange(reported_room_, room_update.room().SerializeAsString()) != reported_room_)
    send_response(&lk::SignalResponse::mutable_room_update, std::move(room_update));
  subscriptions_.set_tracks(view_.get_tracks());
  if (auto requirement =
          pending_offer_ || awaits_sync_state_ ? std::nullopt : subscriptions_.take_requirement())
    request_sections(std::move(*requirement));
  submit_state();
}

void LiveKitSignaling::request_sections(lk::MediaSectionsRequirement requirement) {
  if (!has_two_connections_) {
    return send_response(&lk::SignalResponse::mutable_media_sections_requirement,
                         std::move(requirement));
  }
  for (uint32_t index = 0; index < requirement.num_audios() + requirement.num_videos(); ++index)
    token_.state.add_sections()->set_is_video(index >= requirement.num_audios());
  create_offer();
}

void LiveKitSignaling::create_offer() {
  std::vector<bool> are_videos;
  for (const livekit::state::Section& section : token_.state.sections())
    are_videos.push_back(section.is_video());
  pending_offer_.emplace();
  const auto parse = [are_videos] {
    return OfferRequest{.offer = create_subscriber_offer(are_videos),
                        .options = {.accepts_data_channels = true, .is_local_offer = true}};
  };
  add_request(OfferMessage{parse, [this](TimePoint /*now*/, OfferRequest& request) {
                             subscriptions_.complete_offer(request);
                           }});
}

void LiveKitSignaling::send_offer(const AnswerEvent& event) {
  pending_offer_ =
      OfferRequest{.subscriptions = event.offer.subscriptions, .options = event.offer.options};
  const auto& sids = subscriptions_.get_assigned_sids();
  for (int index = 0; index < token_.state.sections_size(); ++index) {
    const auto sid = sids.find(std::to_string(index + 1));
    token_.state.mutable_sections(index)->set_track_sid(sid != sids.end() ? sid->second : "");
  }
  // The next gateway's offer has to repeat all sections.
  refresh_token();
  lk::SessionDescription offer;
  offer.set_type("offer");
  offer.set_sdp(event.sdp);
  offer.set_id(++local_offer_id_);
  offer.mutable_mid_to_track_id()->insert(sids.begin(), sids.end());
  send_response(&lk::SignalResponse::mutable_offer, std::move(offer));
}

// The gateway and the receivers enforce these anyway. The client only learns of them here.
void LiveKitSignaling::enforce_moderation(const membership::Member& member) {
  const auto request_mute = [&](const LiveKitPublications::Track& track, bool is_muted) {
    lk::MuteTrackRequest request;
    request.set_sid(track.info.sid());
    request.set_muted(is_muted);
    send_response(&lk::SignalResponse::mutable_mute, std::move(request));
  };
  // Only the user may unmute a track, but rtc-node has neither a user nor a call for that.
  const SourceMask unmuted_sources = join_request_.client_info().sdk() == lk::ClientInfo::NODE
                                         ? token_.state.muted_sources() & ~member.muted_sources
                                         : 0;
  if (!awaits_sync_state_) token_.state.set_muted_sources(member.muted_sources);
  for (const LiveKitPublications::Track& track : std::list(publications_.list_tracks())) {
    if ((unmuted_sources & track.get_source_mask()) != 0) request_mute(track, false);
    if (!track.is_allowed_by(member.grants)) {
      publications_.remove_track(track.info.sid());
      lk::TrackUnpublishedResponse response;
      response.set_track_sid(track.info.sid());
      send_response(&lk::SignalResponse::mutable_track_unpublished, std::move(response));
    } else if ((member.muted_sources & track.get_source_mask()) == 0 || track.info.muted()) {
      mute_requested_sids_.erase(track.info.sid());
    } else if (track.is_started && mute_requested_sids_.insert(track.info.sid()).second) {
      request_mute(track, true);
    }
  }
}

void LiveKitSignaling::submit_state() {
  // Until the client has described its tracks again, what the core has inherited holds.
  if (awaits_sync_state_) return;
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
  if (event.offer.options.is_local_offer) return send_offer(event);
  if (has_two_connections_ && event.role == ConnectionRole::kMain) {
    pending_offer_.reset();
    add_request(AnswerAppliedRequest{});
    return report_changes();
  }
  lk::SessionDescription answer;
  answer.set_type("answer");
  answer.set_sdp(event.sdp);
  answer.set_id(offer_id_);
  const auto& sids = subscriptions_.get_assigned_sids();
  if (!has_two_connections_) answer.mutable_mid_to_track_id()->insert(sids.begin(), sids.end());
  send_response(&lk::SignalResponse::mutable_answer, std::move(answer));
  // No packet leaves before ICE, which follows the first answer.
  if (!has_two_connections_)
    answer_confirmation_time_ = has_answered_ ? now_ + kAnswerApplicationDelay : now_;
  has_answered_ = true;
  report_started_tracks();
  report_changes();
}

void LiveKitSignaling::report_started_tracks() {
  for (const std::string& sid : publications_.take_started_sids()) {
    lk::TrackSubscribed notice;
    notice.set_track_sid(sid);
    send_response(&lk::SignalResponse::mutable_track_subscribed, std::move(notice));
  }
}

void LiveKitSignaling::handle_content(const ResumptionEvent& event) {
  token_.record = event.record;
  token_.state.clear_use_count();
  refresh_token();
}

void LiveKitSignaling::refresh_token() {
  const bool has_response =
      state_ == State::kJoined || (state_ == State::kJoining && join_request_.reconnect());
  if (!has_response || token_.record.empty()) return;
  *token_.state.mutable_data() = data_->describe_state();
  *token_.state.mutable_track_hashes() = {view_.get_track_hashes().begin(),
                                          view_.get_track_hashes().end()};
  for (const ConnectionRole role : list_roles()) {
    const auto handover = get_owner().get_media_connection(role).export_transport();
    if (!handover) continue;
    livekit::state::Transport& saved = (*token_.state.mutable_transports())[to_integer(role)];
    saved.set_sealed_keys(handover->sealed_keys);
    saved.set_record_sequence(handover->record_sequence);
    saved.set_transport_sequence(handover->transport_sequence);
    *saved.mutable_rollover_counts() = {handover->rollover_counts.begin(),
                                        handover->rollover_counts.end()};
  }
  send_token(token_);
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
  if (code != "draining") return;
  migration_time_ = now_ + kMigrationDelay;
  if (data_) data_->prepare_migration();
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
  send_token(livekit::remove_record(token_));
  end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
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

void LiveKitSignaling::handle_content(const ConnectedEvent& event) {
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
