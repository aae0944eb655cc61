// The control sessions to a relay's neighbors, and their timers.
#include "relay/neighbors.h"

#include <algorithm>

#include "relay/link_credential.h"

namespace listcast::relay {
namespace {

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
      routes_(config.topology, self) {
  apply_config(now, config);
  for (const LinkState& link : routes_.get_links()) {
    if (has_control_sessions() && link.neighbor < self_)
      endpoint_.announce_start(monitor_.get_peer_address(link.neighbor));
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
    if (node == nullptr || (is_obsolete && !monitor_.has_recent_media(now, neighbor)) ||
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
  monitor_.handle_reload(now);
}

void Neighbors::add_peers() {
  if (routes_.get_links().empty()) return;
  peers_.resize(
      std::max<size_t>(peers_.size(), to_integer(routes_.get_links().back().neighbor) + 1));
  monitor_.resize_peers(peers_.size());
}

void Neighbors::remove_obsolete_links(TimePoint now) {
  std::vector<RelayId> neighbors;
  for (const LinkState& link : routes_.get_links()) {
    if (link.is_obsolete && !monitor_.has_recent_media(now, link.neighbor))
      neighbors.push_back(link.neighbor);
  }
  for (const RelayId neighbor : neighbors) {
    close_link(now, neighbor);
    telemetry_.remove_link(telemetry::Hop::for_relay(neighbor));
    routes_.remove_link(neighbor);
    monitor_.handle_link_change(now);
  }
}

// Opens the link, or gives an open one the current key for its next handshake.
void Neighbors::open_link(TimePoint now, RelayId neighbor) {
  if (link::Session* session = monitor_.find_session(neighbor)) {
    const auto [credential, key] = issue_link_credential(config_.keys, self_, neighbor);
    return session->set_credential(link::as_frame_bytes(credential), key);
  }
  monitor_.add_connecting_session(now, connect_session(now, neighbor, kControlSlot));
}

link::Session& Neighbors::connect_session(TimePoint now, RelayId neighbor, uint8_t slot) {
  const auto [credential, key] = issue_link_credential(config_.keys, self_, neighbor);
  link::Session& session = endpoint_.connect(now, monitor_.get_peer_address(neighbor),
                                             link::as_frame_bytes(credential), key, slot);
  session.set_tag(to_integer(neighbor));
  return session;
}

void Neighbors::close_link(TimePoint now, RelayId neighbor) {
  if (link::Session* session = monitor_.remove_session(neighbor)) endpoint_.close(now, *session);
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
  if (monitor_.find_session(neighbor) != &session) close_link(now, neighbor);
  peers_[to_integer(neighbor)] = {};
  session.set_tag(to_integer(neighbor));
  monitor_.handle_established(now, session);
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
    // The neighbor sends media on a data session.
    if (record.empty()) return monitor_.note_media(now, get_neighbor(session));
    if (endpoint_.is_record_late()) count_repaired(now, get_neighbor(session), record);
    if (dispatch_media(now, endpoint_.get_arrival_time(), get_neighbor(session), record)) return;
  } else if (type == wire::kRouteAdvertisementRecord) {
    if (auto advertisement = wire::parse_route_advertisement(record)) {
      return monitor_.handle_advertisement(now, get_neighbor(session), std::move(*advertisement));
    }
  } else if (media_handler_.handle_peer_record(now, get_neighbor(session), type, record)) {
    return;
  }
  telemetry_.count_dropped(telemetry::DropReason::kMalformed);
}

void Neighbors::handle_closed(TimePoint now, link::Session& session) {
  if (session.get_slot() != kControlSlot) return remove_data_session(now, session);
  const RelayId neighbor = get_neighbor(session);
  monitor_.handle_closed(now, neighbor);
  update_link_health(now, neighbor);
  reset_data_sessions(neighbor);
}

void Neighbors::handle_health_change(TimePoint now, link::Session& session) {
  const RelayId neighbor = get_neighbor(session);
  const bool is_control_session = session.get_slot() == kControlSlot;
  if (is_control_session)
    peers_[to_integer(neighbor)].is_control_suspect = monitor_.has_suspect_silence(now, session);
  update_link_health(now, neighbor);
  // A failed data session stays open, because only its next datagram shows the peer what it lost.
  const auto data = std::ranges::find(data_sessions_, &session, &DataSession::session);
  if (data != data_sessions_.end() && data->has_failed == session.is_responsive()) {
    data->has_failed = !session.is_responsive();
    update_link_health(now, neighbor);
  }
}

void Neighbors::handle_responsiveness_change(TimePoint now, link::Session& session) {
  if (session.get_slot() == kControlSlot) monitor_.handle_responsiveness_change(now, session);
}

void Neighbors::handle_feedback(TimePoint now, link::Session& session,
                                const link::FeedbackSample& sample) {
  if (session.get_slot() == kControlSlot) monitor_.handle_feedback(now, session, sample);
}

void Neighbors::prepare_feedback(TimePoint now, link::Session& session) {
  if (monitor_.find_session(get_neighbor(session)) != &session) return;
  media_handler_.prepare_peer_feedback(now, get_neighbor(session), session);
  monitor_.send_advertisement(now, session);
}

void Neighbors::handle_outage_notice(TimePoint now, const SocketAddress& source, bool is_answer) {
  if (has_control_sessions()) monitor_.handle_outage_notice(now, source, is_answer);
}

void Neighbors::handle_timeout(TimePoint now) {
  if (!data_sessions_.empty() && now >= data_report_time_) maintain_data_sessions(now);
  if (has_control_sessions()) monitor_.send_loss_probe(now);
  endpoint_.handle_timeout(now);
  last_timeout_time_ = now;
}

TimePoint Neighbors::get_next_deadline() const {
  const TimePoint isolation_time = monitor_.get_isolation_time();
  return std::min({endpoint_.get_next_deadline(),
                   data_sessions_.empty() ? kNever : data_report_time_,
                   isolation_time > last_timeout_time_ ? isolation_time : kNever});
}

void Neighbors::sample_links(TimePoint now) {
  if (!has_control_sessions()) return;
  remove_obsolete_links(now);
  for (const LinkState& link : routes_.get_links())
    monitor_.sample_link(now, link, sum_link_statistics(link.neighbor));
}

}  // namespace listcast::relay
