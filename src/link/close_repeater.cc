#include "link/close_repeater.h"

#include "link/endpoint.h"

namespace listcast::link {

void CloseRepeater::add_session(TimePoint now, uint32_t id, const SocketAddress& peer_address,
                                Duration rtt, TimePoint expiry_time, SendState send) {
  remove_expired_sessions(now);
  sessions_.push_back({id, peer_address, now + rtt + kMaxFeedbackInterval,
                       std::max(expiry_time, now + kMaxResultAge), std::move(send)});
}

bool CloseRepeater::handle_datagram(TimePoint now, const SocketAddress& source, ByteView datagram) {
  if (sessions_.empty() || !is_session_datagram(datagram)) return false;
  remove_expired_sessions(now);
  const uint32_t id = ByteReader(datagram).read<DataHeader>().session_id;
  const auto session = std::ranges::find(sessions_, id, &ClosedSession::id);
  if (session == sessions_.end() || session->peer_address != source) return false;
  if (now < session->repeat_time) return true;
  session->repeat_time = now + kRepetitionInterval;
  const ControlFrame frame{ControlType::kClose, 0};
  const auto packetizer = std::make_unique<Packetizer>();
  packetizer->begin(now, session->send, PathMtu::kBaseMtu, sink_, source);
  packetizer->add_frame(FrameType::kControl, as_frame_bytes(frame));
  packetizer->finish(/*has_successor=*/false);
  return true;
}

void CloseRepeater::remove_expired_sessions(TimePoint now) {
  std::erase_if(sessions_,
                [&](const ClosedSession& session) { return now >= session.expiry_time; });
}

}  // namespace listcast::link
