#include "relay/neighbors.h"

#include <algorithm>

namespace listcast::relay {
namespace {

constexpr std::string_view kLinkKeyPurpose = "listcast relay link 1";
constexpr link::EndpointOptions kEndpointOptions{.idle_interval = 1s,
                                                 .max_record_size = 2 * kMaxRelayId + 16,
                                                 .max_queue_size = 8 * 1024 * 1024,
                                                 .max_session_count = 2 * kMaxRelayId};

// By then every neighbor of a dead relay has noticed, even over an idle link, and said so.
constexpr Duration kAdvertisementSettleTime = 3s;
// A failed media link is advertised as a suspect for this long, which covers one repetition.
constexpr Duration kSuspicionDuration = 500ms;
// Lets the nearest neighbors answer a probe. Waiting for the farthest would add up to 500 ms to
// the outage of an isolated relay's clients, and a false alarm only moves them for a while.
constexpr Duration kIsolationDelay = 50ms;
// An active link that works in both directions echoes two frames within this time. A single echo
// may answer a keepalive from before the failure.
constexpr Duration kMaxEchoAge = 185ms;
// A link that fails this soon after delivering media was in use.
constexpr Duration kRecentMediaDuration = 1s;
// A relay that loses more media links than this at once is itself failing.
constexpr size_t kMaxSuspectCount = 8;

struct [[gnu::packed]] Credential {
  uint8_t key_id;
  RelayId initiator;
  RelayId responder;
};

RelayId get_neighbor(const link::Session& session) {
  return RelayId(session.get_tag());
}

}  // namespace

Neighbors::Neighbors(TimePoint now, RelayId self, uint16_t worker_index, const RelayConfig& config,
                     MediaHandler& media_handler, telemetry::RelayTelemetry& telemetry,
                     DatagramSink& sink, Random& random)
    : self_(self),
      worker_index_(worker_index),
      config_(config),
      media_handler_(media_handler),
      telemetry_(telemetry),
      endpoint_(kEndpointOptions, *this, sink, random),
      routes_(config.topology, self) {
  reconfigure(now, config);
}

void Neighbors::reconfigure(TimePoint now, const RelayConfig& config) {
  RouteTable routes(config.topology, self_);
  for (const LinkState& link : routes_.get_links()) {
    const RelayId neighbor = link.neighbor;
    const cluster::RelayNode* node = config.topology->find_relay(neighbor);
    const bool is_obsolete = routes.find_link(neighbor) == nullptr;
    if (node == nullptr || (is_obsolete && !has_recent_media(now, neighbor)) ||
        node->peer_address.advertised !=
            config_.topology->find_relay(neighbor)->peer_address.advertised) {
      close_link(now, neighbor);
      telemetry_.remove_link(telemetry::Hop::for_relay(neighbor));
      continue;
    }
    // Closing a link that is in use would lose the packets in flight.
    if (is_obsolete) routes.add_link(link);
    routes.modify_link(neighbor) = link;
    routes.modify_link(neighbor).is_obsolete = is_obsolete;
  }
  config_ = config;
  routes_ = std::move(routes);
  for (const LinkState& link : routes_.get_links()) {
    peers_.resize(std::max<size_t>(peers_.size(), to_integer(link.neighbor) + 1));
    if (self_ < link.neighbor) open_link(now, link.neighbor);
  }
  schedule_advertisement(now);
}

bool Neighbors::has_recent_media(TimePoint now, RelayId neighbor) const {
  const Peer& peer = peers_[to_integer(neighbor)];
  return (peer.session != nullptr && peer.session->has_recent_media(now)) ||
         now - kRecentMediaDuration < peer.media_receive_time;
}

void Neighbors::remove_obsolete_links(TimePoint now) {
  std::vector<RelayId> neighbors;
  for (const LinkState& link : routes_.get_links()) {
    if (link.is_obsolete && !has_recent_media(now, link.neighbor))
      neighbors.push_back(link.neighbor);
  }
  for (const RelayId neighbor : neighbors) {
    close_link(now, neighbor);
    telemetry_.remove_link(telemetry::Hop::for_relay(neighbor));
    routes_.remove_link(neighbor);
    schedule_advertisement(now);
  }
}

// Opens the link, or gives an open one the current key for its next handshake.
void Neighbors::open_link(TimePoint now, RelayId neighbor) {
  const cluster::SecretKey& key = config_.keys.relay_link.front();
  const Credential credential{key.id, self_, neighbor};
  const ByteView bytes = link::as_frame_bytes(credential);
  link::Session*& session = peers_[to_integer(neighbor)].session;
  if (session != nullptr) {
    session->set_credential(bytes, derive_link_key(key, bytes));
    return;
  }
  session = &endpoint_.connect(now, get_peer_address(neighbor), bytes, derive_link_key(key, bytes));
  session->set_tag(to_integer(neighbor));
}

void Neighbors::close_link(TimePoint now, RelayId neighbor) {
  link::Session*& session = peers_[to_integer(neighbor)].session;
  if (session != nullptr) endpoint_.close(now, *std::exchange(session, nullptr));
}

void Neighbors::close_all(TimePoint now) {
  for (const LinkState& link : routes_.get_links()) {
    close_link(now, link.neighbor);
    routes_.modify_link(link.neighbor).is_responsive = false;
  }
}

SocketAddress Neighbors::get_peer_address(RelayId neighbor) const {
  const SocketAddress& address = config_.topology->find_relay(neighbor)->peer_address.advertised;
  return address.with_port(address.port + worker_index_);
}

Key Neighbors::derive_link_key(const cluster::SecretKey& key, ByteView credential) const {
  return crypto::derive_key(crypto::derive_key(key.secret, kLinkKeyPurpose, credential), "worker",
                            link::as_frame_bytes(worker_index_));
}

std::optional<Key> Neighbors::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  if (credential.size() != sizeof(Credential)) return std::nullopt;
  const auto fields = ByteReader(credential).read<Credential>();
  const cluster::SecretKey* key = cluster::find_key(config_.keys.relay_link, fields.key_id);
  if (key == nullptr || fields.responder != self_ || fields.initiator >= self_ ||
      routes_.find_link(fields.initiator) == nullptr) {
    return std::nullopt;
  }
  return derive_link_key(*key, credential);
}

void Neighbors::handle_established(TimePoint now, link::Session& session) {
  const auto credential = ByteReader(session.get_credential()).read<Credential>();
  const RelayId neighbor =
      credential.initiator == self_ ? credential.responder : credential.initiator;
  if (routes_.find_link(neighbor) == nullptr) {  // A reload overtook the handshake.
    endpoint_.close(now, session);
    return;
  }
  Peer& peer = peers_[to_integer(neighbor)];
  if (peer.session != &session) close_link(now, neighbor);
  peer = {&session};
  session.set_tag(to_integer(neighbor));
  LinkState& link = routes_.modify_link(neighbor);
  link.advertised_relays.clear();
  link.rtt = session.get_statistics().smoothed_rtt;
  set_responsive(now, neighbor, true);
  // The neighbor knows nothing yet, so it does not wait for the schedule.
  session.send_record(now, wire::kRouteAdvertisementRecord, encode_advertisement(now));
}

void Neighbors::handle_record(TimePoint now, link::Session& session, uint8_t type,
                              ByteView record) {
  if (type == wire::kTransitMediaRecord) {
    if (const auto media = wire::parse_media_record(type, record)) {
      if (media->header.media_class != wire::MediaClass::kControl) {
        peers_[session.get_tag()].media_receive_time = now;
      }
      return media_handler_.handle_media(now, telemetry::Hop::for_relay(get_neighbor(session)),
                                         *media);
    }
  } else if (type == wire::kRouteAdvertisementRecord) {
    if (auto advertisement = wire::parse_route_advertisement(record)) {
      return handle_advertisement(now, get_neighbor(session), std::move(*advertisement));
    }
  }
  telemetry_.count_dropped(telemetry::DropReason::kMalformed);
}

void Neighbors::handle_responsiveness_change(TimePoint now, link::Session& session) {
  set_responsive(now, get_neighbor(session), session.is_responsive());
  if (session.is_responsive() || !has_recent_media(now, get_neighbor(session))) return;
  // The failure may be wider. Test the idle links now rather than one by one as detours fail.
  for (const LinkState& link : routes_.get_links()) {
    // A neighbor's own probe makes a link active without showing that our datagrams arrive.
    Peer& peer = peers_[to_integer(link.neighbor)];
    if (link.is_responsive && !link.is_unverified &&
        (!peer.session->is_active(now) || now > peer.echo_times[0] + kMaxEchoAge)) {
      routes_.modify_link(link.neighbor).is_unverified = true;
      peer.probe_time = now;
    }
    probe_link(now, link.neighbor);
  }
  update_isolation(now);
}

void Neighbors::handle_feedback(TimePoint now, link::Session& session,
                                const link::FeedbackSample& sample) {
  const RelayId neighbor = get_neighbor(session);
  auto& echo_times = peers_[to_integer(neighbor)].echo_times;
  if (sample.rtt) echo_times = {echo_times[1], now};
  if (routes_.find_link(neighbor)->is_unverified && sample.rtt &&
      sample.outbound_send_time >= peers_[to_integer(neighbor)].probe_time) {
    routes_.modify_link(neighbor).is_unverified = false;
    update_isolation(now);
  }
}

void Neighbors::update_isolation(TimePoint now) {
  isolation_time_ =
      routes_.is_isolated() ? std::min(isolation_time_, now + kIsolationDelay) : kNever;
}

void Neighbors::handle_closed(TimePoint now, link::Session& session) {
  peers_[to_integer(get_neighbor(session))].session = nullptr;
  set_responsive(now, get_neighbor(session), false);
}

void Neighbors::set_responsive(TimePoint now, RelayId neighbor, bool is_responsive) {
  LinkState& link = routes_.modify_link(neighbor);
  Peer& peer = peers_[to_integer(neighbor)];
  const bool has_media = peer.session != nullptr && peer.session->has_recent_media(now);
  if (link.is_responsive && !is_responsive) {
    link.has_just_failed = true;
    peer.failure_time = now;
    if (has_media) peer.suspicion_end = now + kSuspicionDuration;
  }
  link.is_responsive = is_responsive;
  // The other relays of the site count on this one until it withdraws its last remote link.
  const bool was_last_remote_link =
      !is_responsive && std::ranges::none_of(routes_.get_links(), [&](const LinkState& other) {
        return other.is_responsive && routes_.is_remote(other.neighbor);
      });
  schedule_advertisement(now, has_media || was_last_remote_link);
}

void Neighbors::handle_advertisement(TimePoint now, RelayId neighbor,
                                     wire::RouteAdvertisement advertisement) {
  uint32_t& version = peers_[to_integer(neighbor)].advertisement_version;
  if (advertisement.version <= version) return;
  version = advertisement.version;
  std::ranges::sort(advertisement.neighbors);
  routes_.modify_link(neighbor).advertised_relays = std::move(advertisement.neighbors);
  update_isolation(now);

  // The neighbor may detour through this relay now, so find out whether our own links work.
  if (advertisement.suspects.size() > kMaxSuspectCount) return;
  const topology::Topology& topology = *config_.topology;
  const bool is_local = topology.find_site(neighbor) == topology.find_site(self_);
  for (const RelayId relay : advertisement.suspects) {
    // A relay of this site that loses a remote link relies on ours to know if the site is cut off.
    const bool probes_remote_links = is_local && routes_.is_remote(relay);
    for (const LinkState& link : routes_.get_links()) {
      if (link.neighbor == relay || (probes_remote_links && routes_.is_remote(link.neighbor))) {
        probe_link(now, link.neighbor);
      }
    }
  }
}

void Neighbors::probe_link(TimePoint now, RelayId neighbor) {
  link::Session* session = peers_[to_integer(neighbor)].session;
  if (session != nullptr && session->is_responsive()) session->probe(now);
}

void Neighbors::start_drain(TimePoint now) {
  is_draining_ = true;
  schedule_advertisement(now, /*is_urgent=*/true);
}

void Neighbors::schedule_advertisement(TimePoint now, bool is_urgent) {
  update_isolation(now);
  ++advertisement_version_;
  advertisement_schedule_.handle_change(now, is_urgent);
}

Bytes Neighbors::encode_advertisement(TimePoint now) const {
  wire::RouteAdvertisement advertisement{advertisement_version_};
  for (const LinkState& link : routes_.get_links()) {
    if (link.is_responsive && !link.is_lossy && !is_draining_) {
      advertisement.neighbors.push_back(link.neighbor);
    } else if (!link.is_responsive && now < peers_[to_integer(link.neighbor)].suspicion_end) {
      advertisement.suspects.push_back(link.neighbor);
    }
  }
  return wire::encode_route_advertisement(advertisement);
}

void Neighbors::send_advertisements(TimePoint now) {
  const link::Payload record(encode_advertisement(now));
  for (const LinkState& link : routes_.get_links()) {
    if (!link.is_responsive) continue;
    get_session(link.neighbor).send_record(now, wire::kRouteAdvertisementRecord, {}, record, {});
  }
  advertisement_schedule_.record_send(now);
}

void Neighbors::handle_timeout(TimePoint now) {
  if (now >= advertisement_schedule_.get_deadline()) send_advertisements(now);
  endpoint_.handle_timeout(now);
  last_timeout_time_ = now;
}

TimePoint Neighbors::get_next_deadline() const {
  return std::min({advertisement_schedule_.get_deadline(), endpoint_.get_next_deadline(),
                   isolation_time_ > last_timeout_time_ ? isolation_time_ : kNever});
}

void Neighbors::sample_links(TimePoint now) {
  remove_obsolete_links(now);
  for (const LinkState& link : routes_.get_links()) {
    const Peer& peer = peers_[to_integer(link.neighbor)];
    const link::SessionStatistics statistics =
        peer.session != nullptr ? peer.session->get_statistics() : link::SessionStatistics{};
    telemetry_.sample_link(now, telemetry::Hop::for_relay(link.neighbor), statistics,
                           link.is_responsive, get_peer_address(link.neighbor));
    if (link.has_just_failed && now >= peer.failure_time + kAdvertisementSettleTime) {
      routes_.modify_link(link.neighbor).has_just_failed = false;
    }
    // Routes follow only large changes of the round-trip time, because each move reorders packets.
    if (link.is_responsive && abs(statistics.smoothed_rtt - link.rtt) > 20ms + link.rtt / 4) {
      routes_.modify_link(link.neighbor).rtt = statistics.smoothed_rtt;
    }
    if (const bool is_lossy = telemetry_.is_link_lossy(link.neighbor); is_lossy != link.is_lossy) {
      routes_.modify_link(link.neighbor).is_lossy = is_lossy;
      schedule_advertisement(now);
    }
  }
}

}  // namespace listcast::relay
