// The offers and answers of a LiveKitSignaling, in both forms of the protocol.
#include "gateway/livekit/livekit_signaling.h"
#include "gateway/livekit/subscriber_offer.h"

namespace listcast::gateway {
namespace {

constexpr Duration kAnswerApplicationDelay = 50ms;

}  // namespace

void LiveKitSignaling::handle_early_offer() {
  if (const auto offer = std::exchange(early_offer_, std::nullopt)) handle_offer(*offer);
}

void LiveKitSignaling::handle_offer(const lk::SessionDescription& offer) {
  if (!read_session_id(ConnectionRole::kUplink, offer.sdp())) return;
  const bool is_continuing = std::exchange(is_continuing_, false);
  awaits_sync_state_ = awaits_sync_state_ && has_two_connections_;
  const auto answer = std::make_shared<webrtc::Offer>();
  const auto parse = [=, sdp = offer.sdp(), previous_answer = std::exchange(previous_answer_, {})] {
    OfferRequest request{webrtc::parse_offer(sdp)};
    request.options.accepts_data_channels = true;
    if (!previous_answer.empty()) *answer = webrtc::parse_offer(previous_answer);
    return request;
  };
  const auto complete = [=, this, id = offer.id()](TimePoint now, OfferRequest& request) {
    offer_id_ = id;
    if (is_continuing) {
      subscriptions_.restore_sections(*answer);
      for (const livekit::state::StreamName& name : token_.state.stream_names())
        request.options.simulcast_streams.push_back({name.ssrc(), name.mid(), name.rid()});
    }
    publications_.complete_offer(now, request);
    if (!has_two_connections_) subscriptions_.complete_offer(request);
  };
  add_request(OfferMessage{parse, complete, ConnectionRole::kUplink});
}

void LiveKitSignaling::handle_answer(const lk::SessionDescription& answer) {
  // Otherwise it answers an offer of an earlier gateway.
  if (!pending_offer_ || !std::exchange(pending_offer_->options.is_local_offer, false)) return;
  if (!read_session_id(ConnectionRole::kMain, answer.sdp())) return;
  add_request(OfferMessage{[sdp = answer.sdp(), offered = *pending_offer_] {
    OfferRequest request = offered;
    request.offer = webrtc::parse_offer(sdp);
    for (const webrtc::MediaSection& section : request.offer.sections) {
      if (section.can_receive && !section.formats.empty()) continue;
      const auto source = std::ranges::find(request.subscriptions, section.mid,
                                            [](const auto& entry) { return entry.second; });
      if (source == request.subscriptions.end()) continue;
      request.options.media_stream_ids.erase(source->first);
      request.subscriptions.erase(source);
    }
    return request;
  }});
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

}  // namespace listcast::gateway
