#include "gateway/whip/whip_signaling.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/client_core.h"
#include "gateway/local_tracks.h"

namespace listcast::gateway {
namespace {

constexpr Duration kJoinTimeout = 5s;
// Shorter than ICE's consent, after which the membership would wait for a resumption.
constexpr Duration kSilenceTimeout = 15s;

OfferRequest read_offer(const std::string& sdp) {
  OfferRequest request{webrtc::parse_offer(sdp)};
  if (!request.offer.transport_defect.empty())
    throw webrtc::SdpError(std::string(request.offer.transport_defect));
  std::set<std::string> labels;
  for (const webrtc::MediaSection& section : request.offer.sections) {
    if (!section.can_send || section.is_stopped || section.media == "application") continue;
    const rtp::Codec* codec = request.offer.get_section(section.mid).formats.front().codec;
    std::string label = codec->kind == TrackKind::kAudio ? "microphone" : "camera";
    if (!labels.insert(label).second)
      throw webrtc::SdpError(fmt::format("the offer sends more than one {} track", section.media));
    request.publications[section.mid] = {label, codec, section.get_layer_count(), labels.size()};
  }
  request.needs_close_notice = true;
  if (labels.empty()) throw webrtc::SdpError("the offer sends neither audio nor video");
  LocalTracks::check_publications(request.publications);
  return request;
}

}  // namespace

WhipSignaling::WhipSignaling(std::shared_ptr<http::WebSocket> websocket, const std::string& token,
                             std::string offer, std::string location, http::Responder respond,
                             std::shared_ptr<WhipResource> resource)
    : SignalingSession(std::move(websocket)),
      location_(std::move(location)),
      respond_(std::move(respond)),
      resource_(std::move(resource)) {
  add_request(JoinRequest{
      .token = token,
      .timeout = kJoinTimeout,
      .is_retried = false,
      .check_offer = [result = offer_, sdp = std::move(offer)] { *result = read_offer(sdp); }});
}

void WhipSignaling::handle_event(TimePoint /*now*/, const Event& event) {
  if (std::holds_alternative<JoinedEvent>(event)) {
    add_request(OfferMessage{[offer = offer_] { return std::move(*offer); }});
  } else if (std::holds_alternative<LeftEvent>(event)) {
    resource_->finish_session(WhipResource::State::kDeleted);
  } else if (const auto* answer = std::get_if<AnswerEvent>(&event)) {
    if (!respond_({.status = 201,
                   .body = answer->sdp,
                   .content_type = "application/sdp",
                   .location = location_}))
      add_request(LeaveRequest{});
  } else if (const auto* error = std::get_if<ErrorEvent>(&event)) {
    handle_error(*error);
  } else if (const auto* heartbeat = std::get_if<HeartbeatEvent>(&event)) {
    if (heartbeat->silence >= kSilenceTimeout) add_request(LeaveRequest{});
  } else if (const auto* participants = std::get_if<ParticipantsEvent>(&event)) {
    std::map<uint32_t, MemberState> members;
    for (const ParticipantDescription& participant : participants->participants) {
      members[participant.member_id] = {{.is_enabled = false},
                                        state_.members[participant.member_id].received_sequence};
    }
    state_.members = std::move(members);
    state_.roster_version = participants->roster_version;
    add_request(state_);
  } else if (const auto* chat = std::get_if<MessagesEvent>(&event)) {
    for (const IncomingMessage& message : chat->messages)
      state_.members[message.member_id].received_sequence = message.sequence;
    add_request(state_);
  } else if (const auto* data = std::get_if<DataEvent>(&event); data && data->message.is_reliable) {
    get_owner().find_core()->confirm_data(data->message.sender_id, data->message.message_id);
  }
}

void WhipSignaling::handle_error(const ErrorEvent& error) {
  if (error.code == "removed" || error.code == "replaced")
    resource_->finish_session(WhipResource::State::kDeleted);
  // The client can neither move nor offer again.
  if (!error.is_fatal && error.request_type != "offer" && error.code != "draining") return;
  respond_(http::make_json_response({{"error", error.message}, {"code", error.code}},
                                    choose_refusal_status(error.code)));
  add_request(LeaveRequest{});
}

}  // namespace listcast::gateway
