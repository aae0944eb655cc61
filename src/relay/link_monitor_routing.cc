// How link failures, probes and advertisements change a relay's routes.
#include <algorithm>

#include "relay/link_monitor.h"

namespace listcast::relay {
namespace {

// A failed media link is advertised as a suspect for this long.
constexpr Duration kSuspicionDuration = 500ms;
// A suspect causes over a hundred probes in a large cluster, so a flapping link is reported once.
constexpr Duration kFlapInterval = 5s;
// The probes that a suspect causes end within this time.
constexpr Duration kProbeDuration = 1s;
// Lets the nearest neighbors answer a probe. Waiting for the farthest would add up to 500 ms to
// the outage of an isolated relay's clients, and a false alarm only moves them for a while.
constexpr Duration kIsolationDelay = 50ms;
// An active link that works in both directions echoes two frames within this time. A single echo
// may answer a keepalive from before the failure.
constexpr Duration kMaxEchoAge = 185ms;
// A relay that loses more media links than this at once is itself failing.
constexpr size_t kMaxSuspectCount = 8;
// A link is slow from this much queue delay in its round trip, until that has halved.
constexpr Duration kSlowQueueDelay = 60ms;
constexpr Duration kMaxSteadyRttChange = 10ms;
constexpr double kMaxSteadyLossRatio = 0.01;
constexpr Duration kMinSteadyDuration = 700ms;
// Outlasts the avoidance of a lossy link, whose traffic would otherwise try a full detour again.
constexpr Duration kCongestionDuration = 60s;

}  // namespace

// Behind a link's own long queue, missing datagrams are late or dropped, and copies would add to
// the cause. A link that has really failed is soon unresponsive.
bool LinkMonitor::has_suspect_silence(TimePoint now, const link::Session& session) const {
  if (!session.is_suspect()) return false;
  const LinkState* link = routes_.find_link(get_neighbor(session));
  const link::SessionHealth health = session.get_health(now);
  return health.smoothed_rtt - health.min_rtt <= kSlowQueueDelay ||
         (link != nullptr && link->is_slow);
}

// A slow neighbor or a longer path is bypassed. A link's own queue is not: pacing drains it, and
// its traffic would congest the detour and return. Such a queue varies, or is full and drops. An
// idle neighbor answers late in order to save wakeups, so only a link in use becomes slow.
void LinkMonitor::update_slowness(TimePoint now, const link::Session& session,
                                  const link::FeedbackSample& sample) {
  const link::SessionHealth health = session.get_health(now);
  const Duration queue_delay = health.smoothed_rtt - health.min_rtt;
  const bool was_slow = routes_.find_link(get_neighbor(session))->is_slow;
  Peer& peer = peers_[session.get_tag()];
  const Duration rtt = sample.rtt.value_or(peer.steady_rtt);
  if (abs(rtt - peer.steady_rtt) > kMaxSteadyRttChange ||
      std::max(health.inbound_loss_ratio, health.outbound_loss_ratio) > kMaxSteadyLossRatio) {
    peer.steady_rtt = rtt;
    peer.steady_rtt_time = now;
  }
  const bool is_steady = now >= peer.steady_rtt_time + kMinSteadyDuration;
  // A steady delay without loss is a longer path.
  if (session.restricts_extra_traffic() && !sample.is_peer_backlogged) {
    peer.congestion_end = is_steady ? now : now + kCongestionDuration;
    update_congestion(now, get_neighbor(session));
  }
  const bool is_slow = was_slow ? queue_delay > kSlowQueueDelay / 2
                                : queue_delay > kSlowQueueDelay && session.carries_media(now) &&
                                      (sample.is_peer_backlogged || is_steady);
  if (is_slow == was_slow) return;
  routes_.modify_link(get_neighbor(session)).is_slow = is_slow;
  handle_link_change(now);
}

void LinkMonitor::update_congestion(TimePoint now, RelayId neighbor) {
  const bool is_congested = now < peers_[to_integer(neighbor)].congestion_end;
  if (is_congested == routes_.find_link(neighbor)->is_congested) return;
  routes_.modify_link(neighbor).is_congested = is_congested;
  handle_link_change(now);
}

void LinkMonitor::handle_responsiveness_change(TimePoint now, link::Session& session) {
  set_responsive(now, get_neighbor(session), session.is_responsive());
  if (session.is_responsive() || !has_recent_media(now, get_neighbor(session))) return;
  // If only our own datagrams are lost, distant links keep echoing old ones for a round trip.
  const bool is_outbound_failure = now < session.get_last_receive_time() + kMinSilenceTimeout;
  verify_links(now, get_neighbor(session), is_outbound_failure);
  update_isolation(now);
}

// The failure may be wider. Test the idle links now rather than one by one as detours fail. The
// probes carry the suspect, and their answers carry current advertisements.
void LinkMonitor::verify_links(TimePoint now, RelayId failed_neighbor, bool is_outbound_failure) {
  std::vector<RelayId> neighbors;
  for (const LinkState& link : routes_.get_links()) {
    if (!link.is_responsive || (link.is_unverified && get_session(link.neighbor).is_active(now)))
      continue;
    // A neighbor's own probe makes a link active without showing that our datagrams arrive.
    if (is_outbound_failure || !has_recent_media(now, link.neighbor) ||
        now > peers_[to_integer(link.neighbor)].echo_times[0] + kMaxEchoAge) {
      neighbors.push_back(link.neighbor);
    }
  }
  routes_.sort_for_probing(failed_neighbor, neighbors);
  // Half of the budget stays for the next failure. The first probes then stand for the other links.
  const auto probe_count = static_cast<size_t>((probe_budget_.get_tokens(now) + 1) / 2);
  if (probe_count == 0) return;
  for (size_t index = 0; index < neighbors.size(); ++index) {
    const bool is_probed = index < probe_count && probe_link(now, neighbors[index]);
    // The loss of a sibling says little about the other sites, whose answers take long.
    if (is_probed && !routes_.is_remote(failed_neighbor)) continue;
    routes_.modify_link(neighbors[index]).is_unverified = true;
    peers_[to_integer(neighbors[index])].probe_time = now;
  }
}

void LinkMonitor::handle_feedback(TimePoint now, link::Session& session,
                                  const link::FeedbackSample& sample) {
  const RelayId neighbor = get_neighbor(session);
  update_slowness(now, session, sample);
  auto& echo_times = peers_[to_integer(neighbor)].echo_times;
  if (sample.rtt) echo_times = {echo_times[1], now};
  if (sample.rtt && routes_.is_remote(neighbor)) remote_overload_.add_sample(now, sample);
  if (routes_.find_link(neighbor)->is_unverified && sample.rtt &&
      sample.outbound_send_time >= peers_[to_integer(neighbor)].probe_time) {
    routes_.modify_link(neighbor).is_unverified = false;
    update_isolation(now);
  }
}

void LinkMonitor::update_isolation(TimePoint now) {
  isolation_time_ =
      routes_.is_isolated() ? std::min(isolation_time_, now + kIsolationDelay) : kNever;
}

void LinkMonitor::set_responsive(TimePoint now, RelayId neighbor, bool is_responsive) {
  LinkState& link = routes_.modify_link(neighbor);
  Peer& peer = peers_[to_integer(neighbor)];
  if (std::exchange(link.is_responsive, is_responsive) && !is_responsive) {
    link.has_just_failed = link.is_held_down = true;
    const bool is_flapping = now - kFlapInterval < std::exchange(peer.failure_time, now);
    if (!is_flapping) peer.suspicion_end = {};
    // Earlier failures of an idle link were not reported.
    if (peer.suspicion_end == TimePoint{} && peer.session != nullptr &&
        peer.session->has_recent_media(now)) {
      peer.suspicion_end = now + kSuspicionDuration;
    }
    notify_subscribers(now);
  }
  handle_link_change(now);
}

void LinkMonitor::notify_subscribers(TimePoint now) {
  for (const LinkState& link : routes_.get_links()) {
    const Peer& peer = peers_[to_integer(link.neighbor)];
    if (link.is_responsive && now < peer.subscription_end && probe_budget_.try_consume(now)) {
      peer.session->send_feedback(now);
    }
  }
}

void LinkMonitor::handle_advertisement(TimePoint now, RelayId neighbor,
                                       wire::RouteAdvertisement advertisement) {
  Peer& peer = peers_[to_integer(neighbor)];
  if (advertisement.version <= peer.advertisement_version) return;
  peer.advertisement_version = advertisement.version;
  if (advertisement.is_draining) telemetry_.note_neighbor_drain(now, neighbor);
  set_idle_interval(now, *peer.session,
                    std::clamp<Duration>(advertisement.idle_interval_ms * 1ms, kMinIdleInterval,
                                         peer.idle_interval));
  if (routes_.find_link(neighbor)->is_draining != advertisement.is_draining) {
    routes_.modify_link(neighbor).is_draining = advertisement.is_draining;
  }
  std::ranges::sort(advertisement.neighbors);
  if (routes_.find_link(neighbor)->advertised_relays != advertisement.neighbors) {
    routes_.modify_link(neighbor).advertised_relays = std::move(advertisement.neighbors);
  }
  std::ranges::sort(advertisement.congested_neighbors);
  if (routes_.find_link(neighbor)->congested_relays != advertisement.congested_neighbors) {
    routes_.modify_link(neighbor).congested_relays = std::move(advertisement.congested_neighbors);
  }
  if (advertisement.suspects.empty() || advertisement.suspects.size() > kMaxSuspectCount) return;

  // The neighbor may detour through this relay now, so find out whether our own links work. A
  // relay of the same site probably shares its path to the suspect's whole site.
  peer.subscription_end = now + kProbeDuration;
  const topology::Topology& topology = *config_.topology;
  const bool is_local = topology.find_site(neighbor) == topology.find_site(self_);
  for (const LinkState& link : routes_.get_links()) {
    const auto is_affected = [&](RelayId suspect) {
      return link.neighbor == suspect ||
             (is_local && topology.find_site(suspect) != topology.find_site(self_) &&
              topology.find_site(suspect) == topology.find_site(link.neighbor));
    };
    if (link.is_responsive && std::ranges::any_of(advertisement.suspects, is_affected) &&
        now >= peers_[to_integer(link.neighbor)].suspect_probe_end &&
        probe_link(now, link.neighbor)) {
      peers_[to_integer(link.neighbor)].suspect_probe_end = now + kProbeDuration;
    }
  }
}

bool LinkMonitor::probe_link(TimePoint now, RelayId neighbor) {
  if (!probe_budget_.try_consume(now)) return false;
  get_session(neighbor).probe_peer(now);
  return true;
}

void LinkMonitor::start_drain(TimePoint now) {
  is_draining_ = true;
  handle_link_change(now);
}

void LinkMonitor::handle_link_change(TimePoint now) {
  update_isolation(now);
  ++advertisement_version_;
}

void LinkMonitor::send_advertisement(TimePoint now, link::Session& session) {
  Peer& peer = peers_[session.get_tag()];
  // An advertisement waits for feedback, so a change of routes causes no burst of datagrams.
  if (peer.sent_advertisement_version == advertisement_version_) return;
  // Without media, an acknowledgement costs a datagram, which carries the neighbor's advertisement
  // and is acknowledged in turn. Such a link therefore repeats its own with every feedback frame.
  const bool is_acknowledged = session.carries_media(now);
  if (is_acknowledged) peer.sent_advertisement_version = advertisement_version_;
  wire::RouteAdvertisement advertisement{
      .version = advertisement_version_,
      .idle_interval_ms = static_cast<uint16_t>(peer.idle_interval / 1ms),
      .is_draining = is_draining_};
  for (const LinkState& link : routes_.get_links()) {
    if (link.is_responsive && !link.is_lossy && !link.is_slow && !is_draining_) {
      advertisement.neighbors.push_back(link.neighbor);
      if (link.is_congested) advertisement.congested_neighbors.push_back(link.neighbor);
    } else if (!link.is_responsive && now < peers_[to_integer(link.neighbor)].suspicion_end) {
      advertisement.suspects.push_back(link.neighbor);
    }
  }
  session.send_record(now, wire::kRouteAdvertisementRecord, {},
                      Payload(wire::encode_route_advertisement(advertisement)),
                      {.reliability = is_acknowledged ? link::Reliability::kLatestValue
                                                      : link::Reliability::kUnreliable});
}

}  // namespace listcast::relay
