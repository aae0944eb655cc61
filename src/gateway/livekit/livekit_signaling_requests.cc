// What a LiveKitSignaling does with the requests of its client.
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/media_connection.h"

namespace listcast::gateway {
namespace {

// An SDK sends a few requests per track when it reconnects.
constexpr size_t kMaxDeferredRequestCount = 256;

}  // namespace

void LiveKitSignaling::handle_message(TimePoint now, std::string_view message,
                                      bool /*is_authorized*/, std::string& /*type*/) {
  now_ = now;
  if (state_ == State::kClosing) return;
  if (message.empty()) return handle_receipt();
  lk::SignalRequest request;
  if (!livekit::parse_bounded_message(message, request))
    throw SignalingError("invalid_message", "a message is not a SignalRequest in binary protobuf");
  if (request.has_ping_req()) {
    lk::Pong pong;
    pong.set_last_ping_timestamp(request.ping_req().timestamp());
    pong.set_timestamp(get_owner().get_wall_time().time_since_epoch() / 1ms);
    return send_response(&lk::SignalResponse::mutable_pong_resp, std::move(pong));
  }
  if (request.has_ping()) {
    lk::SignalResponse response;
    response.set_pong(get_owner().get_wall_time().time_since_epoch() / 1ms);
    return get_websocket().send_binary(response.SerializeAsString());
  }
  // A gateway is ICE-lite, and needs neither candidates nor a track's later features.
  if (request.message_case() == lk::SignalRequest::MESSAGE_NOT_SET) return;
  if (state_ == State::kAwaitingSyncState &&
      (!needs_transport_secret() || request.has_sync_state() || request.has_leave())) {
    if (needs_transport_secret()) read_transport_secret(request.sync_state());
    resume_membership();
  }
  if (request.has_leave()) return handle_leave();
  if (state_ == State::kJoined) return handle_request(request);
  deferred_size_ += message.size();
  if (deferred_requests_.size() == kMaxDeferredRequestCount ||
      deferred_size_ > 2 * kMaxMessageBytes) {
    throw SignalingError("invalid_message",
                         "too many requests precede the end of the reconnection");
  }
  deferred_requests_.push_back(std::move(request));
}

void LiveKitSignaling::handle_request(const lk::SignalRequest& request) {
  if (state_ != State::kJoined || find_roster() == nullptr) return;
  lk::RequestResponse refusal;
  switch (request.message_case()) {
    case lk::SignalRequest::kOffer:
      if (has_two_connections_ || !awaits_sync_state_) return handle_offer(request.offer());
      early_offer_ = request.offer();
      return;
    case lk::SignalRequest::kAnswer:
      return handle_answer(request.answer());
    case lk::SignalRequest::kUpdateMetadata:
      return handle_metadata(request.update_metadata());
    case lk::SignalRequest::kAddTrack:
      handle_add_track(request.add_track());
      break;
    case lk::SignalRequest::kSyncState:
      handle_sync_state(request.sync_state());
      break;
    case lk::SignalRequest::kMute:
      publications_.set_muted(request.mute().sid(), request.mute().muted());
      mute_requested_sids_.erase(request.mute().sid());
      break;
    case lk::SignalRequest::kSubscription:
      subscriptions_.apply_subscription(request.subscription());
      break;
    case lk::SignalRequest::kTrackSetting:
      subscriptions_.apply_settings(request.track_setting());
      submit_state();
      return;
    case lk::SignalRequest::kSubscriptionPermission:
      handle_permission(request.subscription_permission());
      break;
    case lk::SignalRequest::kPublishDataTrackRequest:
      *refusal.mutable_publish_data_track() = request.publish_data_track_request();
      return refuse_request(refusal, lk::RequestResponse::NOT_ALLOWED,
                            "this server does not support data tracks");
    default:
      refusal.set_request_id(request.store_data_blob_request().request_id() |
                             request.get_data_blob_request().request_id());
      return refuse_request(refusal, lk::RequestResponse::UNSUPPORTED_TYPE,
                            "this server does not support data blobs");
  }
  report_changes();
}

void LiveKitSignaling::handle_add_track(const lk::AddTrackRequest& request) {
  lk::RequestResponse refusal;
  *refusal.mutable_add_track() = request;
  std::string sid;
  try {
    const LiveKitPublications::Track& track = publications_.add_track(now_, member_id_, request);
    lk::TrackPublishedResponse response;
    mute_requested_sids_.erase(sid = track.info.sid());
    response.set_cid(track.cid);
    client::ClientCore& core = *get_owner().find_core();
    if (!track.is_allowed_by(core.find_grants(member_id_).value_or(Grants{}))) {
      publications_.remove_track(sid);
      return refuse_request(refusal, lk::RequestResponse::NOT_ALLOWED,
                            "the token does not allow publishing this source");
    }
    std::optional<Publications> publications = publications_.bind_late_tracks();
    *response.mutable_track() = track.info;
    send_response(&lk::SignalResponse::mutable_track_published, std::move(response));
    if (publications) apply_publications(std::move(*publications));
  } catch (const SignalingError& error) {
    publications_.remove_track(sid);
    refuse_request(refusal,
                   error.get_code() == "too_many_tracks" ? lk::RequestResponse::LIMIT_EXCEEDED
                                                         : lk::RequestResponse::UNSUPPORTED_TYPE,
                   error.what());
  }
}

void LiveKitSignaling::apply_publications(Publications publications) {
  LocalTracks& tracks =
      get_owner().get_media_connection(ConnectionRole::kUplink).get_local_tracks();
  tracks.set_publications(std::move(publications));
  tracks.update_tracks(now_, *get_owner().find_core());
  report_started_tracks();
}

void LiveKitSignaling::handle_metadata(const lk::UpdateParticipantMetadata& request) {
  ProfileUpdate update{.attributes = {request.attributes().begin(), request.attributes().end()}};
  if (!request.name().empty()) update.name = request.name();
  if (!request.metadata().empty()) update.metadata = request.metadata();
  metadata_request_ids_[get_owner().find_core()->update_profile(now_, update)] =
      request.request_id();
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

void LiveKitSignaling::handle_permission(const lk::SubscriptionPermission& request) {
  const bool was_restricted =
      !token_.state.has_restricts_subscribers() || token_.state.restricts_subscribers();
  token_.state.set_restricts_subscribers(!request.all_participants());
  if (was_restricted || !request.all_participants()) refresh_token();
  if (request.all_participants()) return;
  refuse_request({}, lk::RequestResponse::UNSUPPORTED_TYPE,
                 "this server does not support subscription permissions, so nobody receives the "
                 "tracks until all participants are allowed");
}

void LiveKitSignaling::refuse_request(lk::RequestResponse response,
                                      lk::RequestResponse::Reason reason,
                                      const std::string& message) {
  response.set_reason(reason);
  response.set_message(message);
  send_response(&lk::SignalResponse::mutable_request_response, std::move(response));
}

}  // namespace listcast::gateway
