#include "lab/browser/gateway_connection.h"

namespace listcast::browser {
namespace {

using nlohmann::json;

// For this long, a change of the receivers waits for the pending answer.
constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kShortJoinTimeout = 1s;
// Above the SSRC of the feedback.
constexpr uint32_t kMinSsrc = 2;
// Indexed by is_video.
constexpr std::array<const char*, 2> kLabels{"microphone", "camera"};

json create_failure(const char* code) {
  return {{"type", "error"}, {"code", code}, {"fatal", true}};
}

}  // namespace

GatewayConnection::GatewayConnection(Page& page, const Room& room, const TimePoint& tick_time,
                                     MediaListener& listener, const Candidates& candidates,
                                     json first_message)
    : page_(page),
      room_(room),
      tick_time_(tick_time),
      listener_(listener),
      first_message_(std::move(first_message)),
      race_(tick_time, page.network, candidates),
      port_(page.network.open_udp_port()),
      url(candidates.urls.at(0)),
      media(*port_, *this, page.random, kMinSsrc + page.random.draw_below(INT32_MAX)),
      liveness(tick_time) {}

void GatewayConnection::activate_connection(json request) {
  if (!send_message(request)) first_message_ = std::move(request);
  is_active_ = true;
  liveness.message_time = tick_time_;
  synchronize_room();
}

bool GatewayConnection::send_message(const json& message) {
  if (is_open_) websocket_->send_text(message.dump());
  return is_open_;
}

void GatewayConnection::synchronize_room() {
  if (!is_open_) return;
  if (is_active_ && applied_state_version_ == state_version_) send_state();
  if (negotiation_ != Negotiation::kPending) send_offer();
}

std::optional<json> GatewayConnection::take_message() {
  if (has_dtls_failed_) return create_failure("media_unreachable");
  if (!websocket_) {
    std::optional<SocketRace::Attempt> attempt = race_.poll_result(tick_time_);
    if (!attempt) return {};
    url = attempt->url;
    if (!attempt->socket) return create_failure("unreachable");
    adopt_socket(std::move(*attempt));
    return json{{"type", "open"}};
  }
  const std::optional<WebSocketEvent> event = websocket_->take_event();
  if (!event) return {};
  if (event->kind == WebSocketEvent::Kind::kClose) {
    is_open_ = false;
    return create_failure("unreachable");
  }
  json message = json::parse(event->text);
  apply_message(message);
  return message;
}

Duration GatewayConnection::get_join_timeout() const {
  return has_short_timeout ? std::min(kShortJoinTimeout + open_duration_, kConnectionTimeout)
                           : kConnectionTimeout;
}

void GatewayConnection::adopt_socket(SocketRace::Attempt attempt) {
  websocket_ = std::move(attempt.socket);
  open_duration_ = tick_time_ - attempt.start_time;
  liveness.message_time = tick_time_;
  is_open_ = true;
  if (first_message_.at("type") == "join") {
    first_message_["timeout_ms"] = (get_join_timeout() - kMaxTickDuration) / 1ms;
    first_message_["page_id"] = page_.id;
    first_message_["join_count"] = ++page_.join_count;
    open_join = first_message_;
  }
  has_sent_request = send_message(first_message_);
  synchronize_room();
}

void GatewayConnection::apply_message(json& message) {
  liveness.message_time = tick_time_;
  const std::string type = message.at("type");
  if (type == "heartbeat") {
    liveness.add_health_report(tick_time_, message.value("health", ""));
    if (is_active_)
      liveness.add_heartbeat(tick_time_, message.at("silence_ms").get<int64_t>() * 1ms);
  } else if (type == "resumption" || type == "redirect") {
    open_join = nullptr;
  } else if (type == "error") {
    if (message.at("fatal")) open_join = nullptr;
    if (message.contains("retry_after_ms"))
      retry_delay = message["retry_after_ms"].get<int64_t>() * 1ms;
    if (message["request"] == "offer" || message["request"] == "state") message["fatal"] = true;
  } else if (type == "joined") {
    is_joined = true;
  } else if (type == "confirm_join") {
    send_message({{"type", "join_confirmation"}});
  } else if (type == "state_applied") {
    applied_state_version_ = message.at("version");
    if (applied_state_version_ == state_version_) applied_filter_version_ = sent_filter_version_;
    synchronize_room();
  } else if (type == "answer") {
    media.apply_answer(message.at("sdp"));
    negotiation_ = Negotiation::kStable;
    has_answer_ = true;
    send_message({{"type", "answer_applied"}});
    synchronize_room();
  }
}

void GatewayConnection::handle_datagram(TimePoint now, TimePoint arrival_time,
                                        const SocketAddress& source, ByteView datagram) {
  try {
    media.handle_datagram(now, arrival_time, source, datagram);
  } catch (const webrtc::DtlsError&) {
    has_dtls_failed_ = true;
  }
  if (liveness.is_established || !media.is_connected()) return;
  liveness.is_established = true;
  liveness.media_time = tick_time_;
}

void GatewayConnection::handle_packet(const ReceivedPacket& packet) {
  for (size_t index = 0; index < section_tracks_.size() && is_active_; ++index) {
    const std::optional<RemoteTrack>& track = section_tracks_[index];
    if (!track || PeerConnection::get_receive_mid(index) != packet.mid) continue;
    if (predecessor_ != nullptr) predecessor_->stop_receiver(*track);
    ReceivedPacket attributed_packet = packet;
    attributed_packet.sender_member_id = track->member_id;
    return listener_.handle_packet(attributed_packet);
  }
}

void GatewayConnection::handle_tick() {
  const auto [has_received, has_sent, has_sent_media] = media.take_activity();
  liveness.add_sample(tick_time_, has_received, has_sent, has_sent_media);
  if (negotiation_ == Negotiation::kPending && tick_time_ - offer_time_ >= kAnswerTimeout) {
    stop_unused_receivers();
  }
}

void GatewayConnection::send_state() {
  json state = room_.describe_state();
  if (state == sent_state_ && sent_filter_version_ == room_.filter_version) return;
  sent_state_ = state;
  sent_filter_version_ = room_.filter_version;
  state["version"] = ++state_version_;
  send_message(state);
}

void GatewayConnection::stop_unused_receivers() {
  const std::vector<RemoteTrack> tracks = room_.list_subscribed_tracks();
  for (const std::optional<RemoteTrack>& track : section_tracks_) {
    if (track && track->member_id != 0 && std::ranges::count(tracks, *track) == 0)
      stop_receiver(*track);
  }
}

void GatewayConnection::stop_receiver(const RemoteTrack& track) {
  const auto section = std::ranges::find(section_tracks_, track);
  if (section == section_tracks_.end()) return;
  section->reset();
  media.stop_receiver(PeerConnection::get_receive_mid(section - section_tracks_.begin()));
}

void GatewayConnection::send_offer() {
  stop_unused_receivers();
  // The page keeps one silent subscription of each kind, to member 0.
  std::vector<RemoteTrack> tracks{{0, 0, TrackKind::kAudio}, {0, 1, TrackKind::kVideo}};
  std::ranges::copy(room_.list_subscribed_tracks(), std::back_inserter(tracks));
  json subscriptions = json::array();
  for (const RemoteTrack& track : tracks) {
    size_t index = std::ranges::find(section_tracks_, track) - section_tracks_.begin();
    for (size_t free = 0; index == section_tracks_.size() && free < index; ++free) {
      if (!section_tracks_[free] && section_kinds_[free] == track.kind) index = free;
    }
    if (index == section_tracks_.size()) {
      section_kinds_.push_back(track.kind);
      section_tracks_.emplace_back();
    }
    // A late answer may have restarted the receiver of the section's previous track.
    // Only another answer starts it again, also if the section gets the same track.
    if (!section_tracks_[index]) {
      media.stop_receiver(PeerConnection::get_receive_mid(index));
      offered_subscriptions_ = nullptr;
    }
    section_tracks_[index] = track;
    subscriptions.push_back({{"mid", PeerConnection::get_receive_mid(index)},
                             {"member_id", track.member_id},
                             {"track_id", track.track_id}});
  }
  if (subscriptions == offered_subscriptions_) return;
  offered_subscriptions_ = subscriptions;
  negotiation_ = Negotiation::kPending;
  offer_time_ = tick_time_;
  json publications = json::array();
  for (const bool is_video : {false, true}) {
    if (!room_.is_published[is_video]) continue;
    publications.push_back(
        {{"mid", PeerConnection::kSendMids[is_video]}, {"label", kLabels[is_video]}});
  }
  send_message({{"type", "offer"},
                {"sdp", media.create_offer(section_kinds_)},
                {"publications", std::move(publications)},
                {"subscriptions", std::move(subscriptions)}});
}

}  // namespace listcast::browser
