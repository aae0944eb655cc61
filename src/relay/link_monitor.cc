// The life cycle of a link's state, and its periodic samples.
#include "relay/link_monitor.h"

#include <algorithm>

namespace listcast::relay {
namespace {

// A relay's keepalives have a fixed rate, so their interval grows with its link count.
constexpr int kKeepalivesPerSecond = 16;
constexpr Duration kMaxIdleInterval = 10s;
// So do its probes, whatever fails. One that is answered late costs about twelve datagrams.
constexpr double kProbesPerSecond = 4;
constexpr double kProbeBurstsPerLink = 3;
constexpr double kMinProbeBurstSize = 100;
// A link that fails this soon after delivering media was in use.
constexpr Duration kRecentMediaDuration = 1s;
// Exceeds the extra delay of a detour. Receivers wait for it only once it has begun to deliver.
constexpr Duration kHoldDownDuration = 500ms;

// A probe has two datagrams, so this gives the packet rate of one audio stream. All probed links
// share it.
constexpr Duration kLossProbeInterval = 40ms;
// Below what the probes alone cause beside a link's audio, if all large datagrams are lost.
constexpr double kMinProbedLossRatio = 0.02;

Duration get_idle_interval(const RouteTable& routes) {
  return std::clamp<Duration>(1000ms * routes.get_links().size() / kKeepalivesPerSecond,
                              kMinIdleInterval, kMaxIdleInterval);
}

double get_probe_burst_size(const RouteTable& routes) {
  return std::max(kMinProbeBurstSize, kProbeBurstsPerLink * routes.get_links().size());
}

}  // namespace

LinkMonitor::LinkMonitor(RelayId self, const RelayConfig& config, link::Endpoint& endpoint,
                         RouteTable& routes, telemetry::RelayTelemetry& telemetry)
    : self_(self),
      config_(config),
      endpoint_(endpoint),
      routes_(routes),
      telemetry_(telemetry),
      probe_budget_(kProbesPerSecond, get_probe_burst_size(routes)) {}

void LinkMonitor::handle_reload(TimePoint now) {
  probe_budget_.set_rate(now, kProbesPerSecond, get_probe_burst_size(routes_));
  handle_link_change(now);
}

void LinkMonitor::add_connecting_session(TimePoint now, link::Session& session) {
  peers_[session.get_tag()].session = &session;
  session.set_idle_interval(now, get_idle_interval(routes_));
}

link::Session* LinkMonitor::remove_session(RelayId neighbor) {
  peers_[to_integer(neighbor)].session_address = {};
  return std::exchange(peers_[to_integer(neighbor)].session, nullptr);
}

void LinkMonitor::handle_established(TimePoint now, link::Session& session) {
  const RelayId neighbor = get_neighbor(session);
  Peer& peer = peers_[to_integer(neighbor)];
  peer = {.session = &session, .idle_interval = get_idle_interval(routes_)};
  peer.session_address = session.get_peer_address();
  set_idle_interval(now, session, peer.idle_interval);
  LinkState& link = routes_.modify_link(neighbor);
  link.advertised_relays.clear();
  link.congested_relays.clear();
  link.is_suspect = link.is_slow = false;
  link.rtt = session.get_statistics().smoothed_rtt;
  set_responsive(now, neighbor, true);
}

void LinkMonitor::handle_closed(TimePoint now, RelayId neighbor) {
  peers_[to_integer(neighbor)].session = nullptr;
  set_responsive(now, neighbor, false);
}

bool LinkMonitor::has_recent_media(TimePoint now, RelayId neighbor) const {
  const Peer& peer = peers_[to_integer(neighbor)];
  return (peer.session != nullptr && peer.session->has_recent_media(now)) ||
         now - kRecentMediaDuration < peer.media_receive_time;
}

SocketAddress LinkMonitor::get_peer_address(RelayId neighbor) const {
  return config_.topology->find_relay(neighbor)->peer_address.advertised;
}

// The links to one site probably share their bottleneck, and an idle one does not notice it.
bool LinkMonitor::has_spare_capacity(TimePoint now, RelayId neighbor) const {
  const topology::Topology& topology = *config_.topology;
  return std::ranges::all_of(routes_.get_links(), [&](const LinkState& link) {
    return !link.is_responsive ||
           topology.find_site(link.neighbor) != topology.find_site(neighbor) ||
           find_session(link.neighbor)->has_spare_capacity(now);
  });
}

// Keepalives are too few and too small to show whether an avoided link still loses datagrams, and
// so is the audio of a link whose video is shed after loss. These probes have no deadline, so a
// relay without media sends few.
void LinkMonitor::send_loss_probe(TimePoint now) {
  if (now < loss_probe_time_) return;
  loss_probe_time_ = now + kLossProbeInterval;
  const std::vector<LinkState>& links = routes_.get_links();
  for (size_t count = 0; count < links.size(); ++count) {
    const LinkState& link = links[++loss_probe_index_ % links.size()];
    if (!link.is_responsive) continue;
    link::Session& session = get_session(link.neighbor);
    const bool is_losing_media = session.carries_media(now) &&
                                 session.get_health(now).outbound_loss_ratio > kMinProbedLossRatio;
    if ((!link.is_lossy && !is_losing_media) || !has_spare_capacity(now, link.neighbor)) continue;
    session.send_padding(now);
    return session.send_feedback(now);
  }
  loss_probe_time_ = now + telemetry::kSampleInterval;
}

void LinkMonitor::sample_link(TimePoint now, const LinkState& link,
                              const link::SessionStatistics& statistics) {
  // By then every neighbor of a dead relay has noticed, even over an idle link, and said so.
  const Duration settle_time = 2 * get_idle_interval(routes_) + 2s;
  Peer& peer = peers_[to_integer(link.neighbor)];
  telemetry_.sample_link(now, telemetry::Hop::for_relay(link.neighbor), statistics,
                         link.is_responsive, get_peer_address(link.neighbor), /*is_idle=*/false,
                         get_peer_deadline(peer.session));
  send_outage_notice(now, link);
  update_congestion(now, link.neighbor);
  if (link.is_held_down && now >= peer.failure_time + kHoldDownDuration) {
    routes_.modify_link(link.neighbor).is_held_down = false;
  }
  if (link.has_just_failed && now >= peer.failure_time + settle_time) {
    routes_.modify_link(link.neighbor).has_just_failed = false;
  }
  // Routes follow only large changes of the round-trip time, because each move reorders packets.
  if (link.is_responsive && abs(statistics.smoothed_rtt - link.rtt) > 20ms + link.rtt / 4) {
    routes_.modify_link(link.neighbor).rtt = statistics.smoothed_rtt;
  }
  if (const bool is_lossy = telemetry_.is_link_lossy(link.neighbor); is_lossy != link.is_lossy) {
    routes_.modify_link(link.neighbor).is_lossy = is_lossy;
    handle_link_change(now);
  }
}

}  // namespace listcast::relay
