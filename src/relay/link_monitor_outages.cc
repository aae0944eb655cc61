// How the two ends of a failed link learn which of its directions is dead. A session cannot show
// that: it falls silent in both, and then expires.
#include <utility>

#include "relay/link_monitor.h"

namespace listcast::relay {

// The keepalive bounds the pauses of a neighbor that hears datagrams, but no request among them.
// The exchanges of a working link are more frequent, so it costs nothing there.
void LinkMonitor::set_idle_interval(TimePoint now, link::Session& session, Duration interval) {
  session.set_idle_interval(now, interval);
  session.set_keepalive_interval(now, interval + kMinIdleInterval);
}

TimePoint LinkMonitor::get_peer_deadline(const link::Session* session) {
  if (session == nullptr) return TimePoint::min();
  return session->get_last_receive_time() + telemetry::kSampleInterval +
         (session->receives_frequently() ? 0ns : session->get_keepalive_interval());
}

void LinkMonitor::send_outage_notice(TimePoint now, const LinkState& link) {
  OutageNotices& notices = peers_[to_integer(link.neighbor)].outage_notices;
  if (link.is_responsive) {
    notices = {};
    return;
  }
  notices.start_time = std::min(notices.start_time, now);
  if (now < notices.send_time) return;
  const Duration interval = telemetry::get_outage_notice_interval(now - notices.start_time);
  notices.send_time = now + interval - telemetry::kSampleInterval / 2;
  notices.answer_count = std::exchange(notices.is_answered, false) ? notices.answer_count + 1 : 0;
  const SocketAddress address = get_peer_address(link.neighbor);
  endpoint_.send_outage_notice(address, /*is_answer=*/false);
  if (const SocketAddress& session_address = peers_[to_integer(link.neighbor)].session_address;
      session_address.port != 0 && session_address != address) {
    endpoint_.send_outage_notice(session_address, /*is_answer=*/false);
  }
}

void LinkMonitor::handle_outage_notice(TimePoint now, const SocketAddress& source, bool is_answer) {
  for (const LinkState& link : routes_.get_links()) {
    Peer& peer = peers_[to_integer(link.neighbor)];
    if (get_peer_address(link.neighbor) != source && peer.session_address != source) continue;
    OutageNotices& notices = peer.outage_notices;
    if (is_answer) {
      notices.is_answered = true;
      continue;
    }
    if (!link.is_responsive) endpoint_.send_outage_notice(source, /*is_answer=*/true);
    // If notices pass both ways, as between relays with different keys, they clear no direction.
    if (notices.answer_count < link::kAttemptCount)
      telemetry_.note_unheard_link(now, link.neighbor);
  }
}

}  // namespace listcast::relay
