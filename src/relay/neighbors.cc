// The control sessions to a relay's neighbors, and their timers.
#include "relay/neighbors.h"

#include <algorithm>

#include "relay/link_credential.h"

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
// The neighbor reports no silence if it believes the link idle, or still gets a few datagrams.
constexpr Duration kEchoTimeout = 220ms;

constexpr link::EndpointOptions kEndpointOptions{
    .idle_interval = kMinIdleInterval,
    .failure_timeouts = {kMinSilenceTimeout, kEchoTimeout},
    .max_record_size = 2 * kMaxRelayId + 16,
    .max_queue_size = 8 * 1024 * 1024,
    .max_session_count = 2 * kMaxRelayId,
    // A neighbor's hold time, and one repair on a receiver's home link.
    .acknowledged_retention = 60ms,
    .estimates_capacity = true};

// Exceeds the extra delay of a detour. Receivers wait for it only once it has begun to deliver.
constexpr Duration kHoldDownDuration = 500ms;

// A probe has two datagrams, so this gives the packet rate of one audio stream. All probed links
// share it.
constexpr Duration kLossProbeInterval = 40ms;
// Below what the probes alone cause beside a link's audio, if all large datagrams are lost.
constexpr double kMinProbedLossRatio = 0.02;

// 2 Mbit/s
constexpr uint64_t kLightLinkSampleSize = 250'000 * telemetry::kSampleInterval / 1s;

Duration get_idle_interval(const RouteTable& routes) {
  return std::clamp<Duration>(1000ms * routes.get_links().size() / kKeepalivesPerSecond,
                              kMinIdleInterval, kMaxIdleInterval);
}

double get_probe_burst_size(const RouteTable& routes) {
  return std::max(kMinProbeBurstSize, kProbeBurstsPerLink * routes.get_links().size());
}

}  // namespace

Neighbors::Neighbors(TimePoint now, RelayId self, CoreGroup& group, size_t core_index,
                     const RelayConfig& config, MediaHandler& media_handler,
                     telemetry::RelayTelemetry& telemetry, DatagramSink& sink, Random& random)
    : self_(self),
      group_(group),
      core_index_(core_index),
      random_(random),
      config_(config),
      media_handler_(media_handler),
      telemetry_(telemetry),
      endpoint_(kEndpointOptions, *this, sink, random),
      routes_(config.topology, self),
      probe_budget_(kProbesPerSecond, get_probe_burst_size(routes_)) {
  apply_config(now, config);
  for (const LinkState& link : routes_.get_links()) {
    if (has_control_sessions() && link.neighbor < self_)
      endpoint_.announce_start(get_peer_address(link.neighbor));
  }
}

void Neighbors::apply_config(TimePoint now, const RelayConfig& config) {
  if (!has_control_sessions()) {
    config_ = config;
    return add_peers();
  }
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
  published_version_ = {};
  add_peers();
  for (const LinkState& link : routes_.get_links()) {
    if (self_ < link.neighbor) open_link(now, link.neighbor);
  }
  probe_budget_.set_rate(now, kProbesPerSecond, get_probe_burst_size(routes_));
  handle_link_change(now);
}

void Neighbors::add_peers() {
  if (routes_.get_links().empty()) return;
  peers_.resize(
      std::max<size_t>(peers_.size(), to_integer(routes_.get_links().back().neighbor) + 1));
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
    handle_link_change(now);
  }
}

// Opens the link, or gives an open one the current key for its next handshake.
void Neighbors::open_link(TimePoint now, RelayId neighbor) {
  link::Session*& session = peers_[to_integer(neighbor)].session;
  if (session != nullptr) {
    const auto [credential, key] = issue_link_credential(config_.keys, self_, neighbor);
    return session->set_credential(link::as_frame_bytes(credential), key);
  }
  session = &connect_session(now, neighbor, kControlSlot);
  session->set_idle_interval(now, get_idle_interval(routes_));
}

link::Session& Neighbors::connect_session(TimePoint now, RelayId neighbor, uint8_t slot) {
  const auto [credential, key] = issue_link_credential(config_.keys, self_, neighbor);
  link::Session& session = endpoint_.connect(now, get_peer_address(neighbor),
                                             link::as_frame_bytes(credential), key, slot);
  session.set_tag(to_integer(neighbor));
  return session;
}

void Neighbors::close_link(TimePoint now, RelayId neighbor) {
  link::Session*& session = peers_[to_integer(neighbor)].session;
  if (session != nullptr) endpoint_.close(now, *std::exchange(session, nullptr));
  peers_[to_integer(neighbor)].session_address = {};
  reset_data_sessions(neighbor);
}

void Neighbors::close_all(TimePoint now) {
  close_data_sessions(now, [](const DataSession&) { return true; });
  if (!has_control_sessions()) return;
  for (const LinkState& link : routes_.get_links()) {
    close_link(now, link.neighbor);
    routes_.modify_link(link.neighbor).is_responsive = false;
  }
}

SocketAddress Neighbors::get_peer_address(RelayId neighbor) const {
  return config_.topology->find_relay(neighbor)->peer_address.advertised;
}

std::optional<Key> Neighbors::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  if (credential.size() != sizeof(LinkCredential)) return std::nullopt;
  const auto fields = ByteReader(credential).read<LinkCredential>();
  const cluster::SecretKey* key = cluster::find_key(config_.keys.relay_link, fields.key_id);
  if (key == nullptr || fields.responder != self_ ||
      routes_.find_link(fields.initiator) == nullptr) {
    return std::nullopt;
  }
  return derive_link_key(*key, credential);
}

void Neighbors::handle_established(TimePoint now, link::Session& session) {
  const auto credential = ByteReader(session.get_credential()).read<LinkCredential>();
  const RelayId neighbor =
      credential.initiator == self_ ? credential.responder : credential.initiator;
  const bool is_control_session = session.get_slot() == kControlSlot;
  // A reload may overtake the handshake.
  if (routes_.find_link(neighbor) == nullptr ||
      (is_control_session && credential.initiator > credential.responder)) {
    remove_data_session(now, session);
    return endpoint_.close(now, session);
  }
  if (!is_control_session) return establish_data_session(now, neighbor, session);
  reset_data_sessions(neighbor);
  Peer& peer = peers_[to_integer(neighbor)];
  if (peer.session != &session) close_link(now, neighbor);
  peer = {.session = &session, .idle_interval = get_idle_interval(routes_)};
  peer.session_address = session.get_peer_address();
  set_idle_interval(now, session, peer.idle_interval);
  session.set_tag(to_integer(neighbor));
  LinkState& link = routes_.modify_link(neighbor);
  link.advertised_relays.clear();
  link.is_suspect = link.is_slow = false;
  link.rtt = session.get_statistics().smoothed_rtt;
  set_responsive(now, neighbor, true);
  update_link_health(now, neighbor);
}

void Neighbors::count_repaired(TimePoint now, RelayId neighbor, ByteView record) {
  const auto media = wire::parse_media_record(wire::kTransitMediaRecord, record);
  if (!media || media->header.is_probe || media->is_drop_notice()) return;
  const wire::MediaHeader& header = media->header;
  telemetry_.count_repaired(now, {header.call, header.sender, header.track}, neighbor);
}

void Neighbors::handle_record(TimePoint now, link::Session& session, uint8_t type,
                              ByteView record) {
  if (type == wire::kTransitMediaRecord) {
    if (record.empty()) {  // The neighbor sends media on a data session.
      peers_[session.get_tag()].media_receive_time = now;
      return;
    }
    if (endpoint_.is_record_late()) count_repaired(now, get_neighbor(session), record);
    if (dispatch_media(now, endpoint_.get_arrival_time(), get_neighbor(session), record)) return;
  } else if (type == wire::kRouteAdvertisementRecord) {
    if (auto advertisement = wire::parse_route_advertisement(record)) {
      return handle_advertisement(now, get_neighbor(session), std::move(*advertisement));
    }
  } else if (media_handler_.handle_peer_record(now, get_neighbor(session), type, record)) {
    return;
  }
  telemetry_.count_dropped(telemetry::DropReason::kMalformed);
}

void Neighbors::handle_closed(TimePoint now, link::Session& session) {
  if (session.get_slot() != kControlSlot) return remove_data_session(now, session);
  const RelayId neighbor = get_neighbor(session);
  peers_[to_integer(neighbor)].session = nullptr;
  set_responsive(now, neighbor, false);
  update_link_health(now, neighbor);
  reset_data_sessions(neighbor);
}

// Keepalives are too few and too small to show whether an avoided link still loses datagrams, and
// so is the audio of a link whose video is shed after loss. These probes have no deadline, so a
// relay without media sends few.
void Neighbors::send_loss_probe(TimePoint now) {
  loss_probe_time_ = now + kLossProbeInterval;
  const std::vector<LinkState>& links = routes_.get_links();
  for (size_t count = 0; count < links.size(); ++count) {
    const LinkState& link = links[++loss_probe_index_ % links.size()];
    if (!link.is_responsive) continue;
    link::Session& session = get_session(link.neighbor);
    const bool is_losing_media = session.carries_media(now) &&
                                 session.get_health(now).outbound_loss_ratio > kMinProbedLossRatio;
    if (!link.is_lossy && !is_losing_media) continue;
    session.send_padding(now);
    return session.send_feedback(now);
  }
  loss_probe_time_ = now + telemetry::kSampleInterval;
}

void Neighbors::handle_timeout(TimePoint now) {
  if (!data_sessions_.empty() && now >= data_report_time_) maintain_data_sessions(now);
  if (has_control_sessions() && now >= loss_probe_time_) send_loss_probe(now);
  endpoint_.handle_timeout(now);
  last_timeout_time_ = now;
}

TimePoint Neighbors::get_next_deadline() const {
  return std::min({endpoint_.get_next_deadline(),
                   data_sessions_.empty() ? kNever : data_report_time_,
                   isolation_time_ > last_timeout_time_ ? isolation_time_ : kNever});
}

void Neighbors::sample_links(TimePoint now) {
  if (!has_control_sessions()) return;
  remove_obsolete_links(now);
  // By then every neighbor of a dead relay has noticed, even over an idle link, and said so.
  const Duration settle_time = 2 * get_idle_interval(routes_) + 2s;
  for (const LinkState& link : routes_.get_links()) {
    Peer& peer = peers_[to_integer(link.neighbor)];
    const link::SessionStatistics statistics = sum_link_statistics(peer);
    peer.can_congest_detour =
        statistics.sent_bytes >
        std::exchange(peer.sampled_sent_bytes, statistics.sent_bytes) + kLightLinkSampleSize;
    telemetry_.sample_link(now, telemetry::Hop::for_relay(link.neighbor), statistics,
                           link.is_responsive, get_peer_address(link.neighbor), /*is_idle=*/false,
                           get_peer_deadline(peer.session));
    send_outage_notice(now, link);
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
}

}  // namespace listcast::relay
