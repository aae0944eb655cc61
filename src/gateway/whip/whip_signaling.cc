#include "gateway/whip/whip_signaling.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/client_core.h"

namespace listcast::gateway {
namespace {

constexpr Duration kJoinTimeout = 5s;
// Shorter than ICE's consent, after which the membership would wait for a resumption.
constexpr Duration kSilenceTimeout = 15s;

OfferRequest read_offer(const std::string& sdp) {
  OfferRequest request{webrtc::parse_offer(sdp)};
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
  return request;
}

}  // namespace

WhipSignaling::WhipSignaling(std::shared_ptr<http::WebSocket> websocket, const std::string& token,
                             std::string offer, std::string location, http::Responder respond)
    : SignalingSession(std::move(websocket)),
      offer_(std::move(offer)),
      location_(std::move(location)),
      respond_(std::move(respond)) {
  add_request(JoinRequest{.token = token, .timeout = kJoinTimeout, .is_retried = false});
}

void WhipSignaling::handle_event(TimePoint /*now*/, const Event& event) {
  if (std::holds_alternative<JoinedEvent>(event)) {
    add_request(OfferMessage{[offer = std::move(offer_)] { return read_offer(offer); }});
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
  // The client can neither move nor offer again.
  if (!error.is_fatal && error.request_type != "offer" && error.code != "draining") return;
  respond_(http::make_json_response({{"error", error.message}, {"code", error.code}},
                                    choose_refusal_status(error.code)));
  add_request(LeaveRequest{});
}

}  // namespace listcast::gateway
