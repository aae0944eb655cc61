// What a LiveKitSignaling tells its client about the call, and the gateway about its client.
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/media_connection.h"
#include "livekit/descriptions.h"

namespace listcast::gateway {
namespace {

lk::ParticipantUpdate take_departures(lk::ParticipantUpdate& update) {
  lk::ParticipantUpdate departures;
  for (lk::ParticipantInfo& info : std::exchange(*update.mutable_participants(), {})) {
    *(info.state() == lk::ParticipantInfo::DISCONNECTED ? departures : update).add_participants() =
        std::move(info);
  }
  return departures;
}

}  // namespace

void LiveKitSignaling::handle_content(const ParticipantsEvent& event) {
  view_.set_participants(event);
  std::erase_if(received_sequences_, [&](const auto& entry) {
    return std::ranges::count(event.participants, entry.first,
                              &ParticipantDescription::member_id) == 0;
  });
  if (state_ == State::kJoining) start_session(*find_roster());
  report_changes();
  // A new member is no recipient of what the client repeats at its next gateway.
  if (state_ == State::kJoined) data_->handle_timeout(now_);
}

void LiveKitSignaling::report_changes() {
  const membership::Roster* roster = find_roster();
  if (state_ != State::kJoined || roster == nullptr) return;
  const bool is_current = view_.is_current(*roster);
  if (const membership::Member* member = roster->find_member(MemberId{member_id_});
      member != nullptr && is_current) {
    enforce_moderation(*member);
  }
  lk::ParticipantUpdate update = view_.take_changes(*roster, member_id_, describe_own_tracks());
  subscriptions_.set_tracks(view_.get_tracks());
  // The token lists every member that the client may know, whichever message is the last to arrive.
  if (lk::ParticipantUpdate departures = take_departures(update);
      !departures.participants().empty())
    send_response(&lk::SignalResponse::mutable_update, std::move(departures));
  // A rebuilt connection starts from the record's roster.
  if (view_.take_knowledge_change()) get_owner().update_record();
  if (!update.participants().empty())
    send_response(&lk::SignalResponse::mutable_update, std::move(update));
  announcements_.set_participants(view_.list_participants());
  lk::RoomUpdate room_update;
  *room_update.mutable_room() = livekit::describe_room(*roster);
  room_update.mutable_room()->set_num_publishers(view_.count_publishers());
  if (is_current &&
      std::exchange(reported_room_, room_update.room().SerializeAsString()) != reported_room_)
    send_response(&lk::SignalResponse::mutable_room_update, std::move(room_update));
  if (auto requirement =
          pending_offer_ || awaits_sync_state_ ? std::nullopt : subscriptions_.take_requirement())
    request_sections(std::move(*requirement));
  submit_state();
}

void LiveKitSignaling::handle_receipt() {
  announcements_.handle_receipt();
  if (state_ == State::kJoined && find_roster() != nullptr) data_->handle_timeout(now_);
}

bool LiveKitSignaling::awaits_announcement(uint32_t member_id) const {
  return member_id != member_id_ && !announcements_.has_read_announcement(member_id) &&
         std::ranges::count(get_owner().find_core()->get_roster().members, member_id,
                            &MemberInfo::member_id) > 0;
}

// The gateway and the receivers enforce these anyway. The client only learns of them here.
void LiveKitSignaling::enforce_moderation(const membership::Member& member) {
  const auto request_mute = [&](const LiveKitPublications::Track& track, bool is_muted) {
    lk::MuteTrackRequest request;
    request.set_sid(track.info.sid());
    request.set_muted(is_muted);
    send_response(&lk::SignalResponse::mutable_mute, std::move(request));
  };
  const SourceMask lifted_sources = token_.state.muted_sources() & ~member.muted_sources;
  if (!awaits_sync_state_) token_.state.set_muted_sources(member.muted_sources);
  const lk::ClientInfo::SDK sdk = join_request_.client_info().sdk();
  // Only this SDK is known to answer a request, which then mutes its track also after a lift.
  const bool awaits_answers = sdk == lk::ClientInfo::JS;
  for (const LiveKitPublications::Track& track : std::list(publications_.list_tracks())) {
    if ((lifted_sources & track.get_source_mask()) != 0) {
      // Only the user may unmute a track, but rtc-node has neither a user nor a call for that.
      if (sdk == lk::ClientInfo::NODE) request_mute(track, false);
      // The SDK ignores a request that overtakes the end of its publication.
      if (awaits_answers && mute_requested_sids_.contains(track.info.sid()))
        request_mute(track, true);
    }
    if (!track.is_allowed_by(member.grants)) {
      publications_.remove_track(track.info.sid());
      lk::TrackUnpublishedResponse response;
      response.set_track_sid(track.info.sid());
      send_response(&lk::SignalResponse::mutable_track_unpublished, std::move(response));
    } else if ((member.muted_sources & track.get_source_mask()) == 0 || track.info.muted()) {
      if (track.info.muted() || !awaits_answers) mute_requested_sids_.erase(track.info.sid());
    } else if (track.is_started && mute_requested_sids_.insert(track.info.sid()).second) {
      request_mute(track, true);
    }
  }
}

void LiveKitSignaling::submit_state() {
  get_owner()
      .get_media_connection(ConnectionRole::kMain)
      .get_peer_connection()
      .set_disabled_sources(subscriptions_.list_disabled_sources());
  // Until the client has described a track again, what the core has inherited holds.
  if (awaits_sync_state_ && publications_.list_tracks().empty()) return;
  StateRequest state{.roster_version = find_roster()->version};
  for (const LiveKitPublications::Track& track : publications_.list_tracks()) {
    if (track.info.muted() || token_.state.restricts_subscribers() ||
        mute_requested_sids_.contains(track.info.sid()))
      state.muted_labels.insert(track.label);
  }
  for (const ParticipantDescription& participant : view_.list_participants()) {
    const uint32_t id = participant.member_id;
    state.members[id] = subscriptions_.describe_video_demand(id);
    state.members[id].received_sequence = received_sequences_[id];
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

void LiveKitSignaling::handle_content(const SpeakersEvent& event) {
  lk::SpeakersChanged changes = view_.take_speaker_changes(event);
  if (state_ == State::kJoined && !changes.speakers().empty())
    send_response(&lk::SignalResponse::mutable_speakers_changed, std::move(changes));
}

void LiveKitSignaling::handle_content(const QualityEvent& event) {
  is_reported_lost_ = event.members.size() > 1 && event.members.front().quality == Quality::kLost;
  if (state_ == State::kJoined)
    send_response(&lk::SignalResponse::mutable_connection_quality,
                  describe_quality(token_.state.call_id(), event));
}

void LiveKitSignaling::handle_content(const LayerDemandEvent& event) {
  for (const PublicationDemand& demand : event.publications)
    send_layer_demand(demand.label, demand.needed_layers);
}

void LiveKitSignaling::send_layer_demand(const std::string& label,
                                         const std::vector<bool>& needed_layers) {
  const auto& tracks = publications_.list_tracks();
  const auto track = std::ranges::find(tracks, label, &LiveKitPublications::Track::label);
  if (track == tracks.end() || track->info.type() != lk::VIDEO || needed_layers.empty()) return;
  lk::SubscribedQualityUpdate update;
  update.set_track_sid(track->info.sid());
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
  for (const IncomingMessage& message : event.messages)
    data_->deliver_text(now_, get_owner().get_wall_time(), message);
}

void LiveKitSignaling::confirm_text(uint32_t member_id, uint32_t sequence) {
  received_sequences_[member_id] = sequence;
  if (state_ == State::kJoined && find_roster() != nullptr) submit_state();
}

}  // namespace listcast::gateway
