// How a LiveKitSignaling moves its client: refreshed tokens, and continued transports.
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/media_connection.h"

namespace listcast::gateway {
namespace {

// An idle client is silent for up to 6 s, so it gets SCTP heartbeats.
constexpr Duration kMinProbedSilence = 1500ms;
constexpr Duration kPathCheckInterval = 250ms;
constexpr Duration kPathTimeout = 4s;
// That of an IceServer::Session's own password.
constexpr size_t kTransportSecretSize = 32;
// Of a 64-bit number.
constexpr size_t kMaxSessionIdSize = 20;
// The first with LeaveRequest.action.
constexpr int kLeaveActionProtocolVersion = 13;
// Three layers with their retransmissions, of each track.
constexpr int kMaxStreamNameCount = 2 * kMaxTracksPerMember;

}  // namespace

ResumeRequest LiveKitSignaling::create_resume_request() const {
  return {token_.record, static_cast<uint16_t>(token_.state.use_count())};
}

void LiveKitSignaling::resume_membership() {
  state_ = State::kJoining;
  add_request(create_resume_request());
}

std::vector<ConnectionRole> LiveKitSignaling::list_roles() const {
  if (has_two_connections_) return {ConnectionRole::kMain, ConnectionRole::kUplink};
  return {ConnectionRole::kMain};
}

bool LiveKitSignaling::needs_transport_secret() const {
  return std::ranges::any_of(token_.state.transports(),
                             [](const auto& entry) { return entry.second.has_secret(); });
}

void LiveKitSignaling::read_transport_secret(const lk::SyncState& state) {
  const std::string_view sdp = (has_two_connections_ ? state.offer() : state.answer()).sdp();
  const size_t end = sdp.find_first_of("\r\n", sdp.find("a=ice-pwd:"));
  if (end != std::string_view::npos && end >= kTransportSecretSize)
    transport_secret_ = sdp.substr(end - kTransportSecretSize, kTransportSecretSize);
}

bool LiveKitSignaling::continue_transports() {
  return std::ranges::all_of(list_roles(), [&](ConnectionRole role) {
    const livekit::state::Transport& saved = (*token_.state.mutable_transports())[to_integer(role)];
    return get_owner().get_media_connection(role).continue_transport(
        {saved.sealed_keys(),
         saved.record_sequence(),
         static_cast<uint16_t>(saved.transport_sequence()),
         {saved.rollover_counts().begin(), saved.rollover_counts().end()},
         saved.sealed_parameters()},
        transport_secret_);
  });
}

// A peer connection draws its session id at random, and keeps it (RFC 8829, section 5.2).
bool LiveKitSignaling::read_session_id(ConnectionRole role, std::string_view sdp) {
  std::string& id = session_ids_.at(has_two_connections_ ? to_integer(role) : 0);
  if (!id.empty()) return true;
  const std::string_view origin = sdp.substr(std::min(sdp.find("\no="), sdp.size()));
  const size_t start = origin.find(' ') + 1;
  id = origin.substr(
      start, std::min(origin.find_first_not_of("0123456789", start) - start, kMaxSessionIdSize));
  MediaConnection& connection = get_owner().get_media_connection(role);
  if (!connection.is_transport_locked()) return true;
  if (!connection.unlock_transport(id)) {
    end_session(lk::LeaveRequest::RECONNECT, lk::STATE_MISMATCH);
    return false;
  }
  refresh_token();
  return true;
}

void LiveKitSignaling::handle_sync_state(const lk::SyncState& state) {
  if (!std::exchange(accepts_sync_state_, false)) return;
  awaits_sync_state_ = false;
  if (!has_two_connections_ && is_continuing_) previous_answer_ = state.answer().sdp();
  publications_.restore_tracks(now_, state);
  if (!token_.state.has_restricts_subscribers()) infer_restriction();
  if (auto publications = publications_.bind_late_tracks())
    apply_publications(std::move(*publications));
  // This gateway starts with all layers, and the earlier one may have paused some.
  for (const LiveKitPublications::Track& track : publications_.list_tracks())
    send_layer_demand(track.label, {true});
  // Swift's SDK and Rust's list no disabled tracks.
  subscriptions_.restore_subscriptions(state, /*lists_disabled_tracks=*/
                                       join_request_.client_info().sdk() == lk::ClientInfo::JS ||
                                           !state.track_sids_disabled().empty());
  data_->restore_channels(state);
  handle_early_offer();
}

// The record of such a client has only muted tracks, although the client has not muted them all.
void LiveKitSignaling::infer_restriction() {
  const std::vector<TrackInfo> inherited = get_owner().find_core()->list_local_tracks();
  const auto is_withheld = [&](const LiveKitPublications::Track& track) {
    return !track.info.muted() && std::ranges::any_of(inherited, [&](const TrackInfo& info) {
      return info.config.label == track.label;
    });
  };
  token_.state.set_restricts_subscribers(
      std::ranges::all_of(inherited, &TrackInfo::is_muted) &&
      std::ranges::any_of(publications_.list_tracks(), is_withheld));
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
  is_resumption_requested_ = true;
  data_->stop_acknowledgements(now_);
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

void LiveKitSignaling::handle_content(const ResumptionEvent& event) {
  token_.record = event.record;
  token_.state.clear_use_count();
  token_.state.clear_has_ended_membership();
  refresh_token();
}

void LiveKitSignaling::refresh_token() {
  const bool has_response =
      state_ == State::kJoined || (state_ == State::kJoining && join_request_.reconnect());
  if (!has_response || token_.record.empty()) return;
  *token_.state.mutable_data() = data_->describe_state();
  subscriptions_.save_state(token_.state);
  const auto& [roster_version, track_hashes, identities] = view_.get_knowledge();
  *token_.state.mutable_identities() = {identities.begin(), identities.end()};
  token_.state.set_roster_version(roster_version);
  *token_.state.mutable_track_hashes() = {track_hashes.begin(), track_hashes.end()};
  for (const ConnectionRole role : list_roles()) {
    const bool has_secret = !transport_secret_.empty();
    const std::string& session_id = session_ids_.at(to_integer(role));
    const auto handover = get_owner().get_media_connection(role).export_transport(
        has_secret ? transport_secret_ : session_id);
    if (!handover) continue;
    livekit::state::Transport& saved = (*token_.state.mutable_transports())[to_integer(role)];
    saved.set_sealed_keys(handover->sealed_keys);
    saved.set_has_secret(has_secret);
    saved.set_sealed_parameters(has_secret || session_id.empty() ? ""
                                                                 : handover->sealed_parameters);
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

}  // namespace listcast::gateway
