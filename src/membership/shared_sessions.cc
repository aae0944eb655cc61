#include "membership/shared_sessions.h"

#include <algorithm>

#include "membership/protocol.h"

namespace listcast::membership {
namespace {

using EventType = SharedChannel::Event::Type;
using RecordType = SharedHeader::Type;

// A join goes to a node that was heard within this time without a round trip before it. If the node
// has failed meanwhile, the join's outcome is unknown, like that of one in progress.
constexpr Duration kMaxAnswerAge = 1s;
// Lets the clients whose timers are due together use one datagram.
constexpr Duration kMinBatchDelay = 1ms;

}  // namespace

bool SharedSessions::Node::is_heard(TimePoint now) const {
  return is_accepted && now < receive_time + kMaxAnswerAge;
}

SharedSessions::SharedSessions(DatagramSink& sink, Random& random,
                               std::function<void()> wake_driver)
    : random_(random),
      wake_driver_(std::move(wake_driver)),
      endpoint_(make_initiator_options(), *this, sink, random) {}

void SharedSessions::set_cluster(TimePoint now, const cluster::ClusterConfig& cluster,
                                 std::string_view gateway_key) {
  if (cluster.directory_keys.empty()) return;
  directory_key_ = cluster.directory_keys.front();
  proof_ = make_gateway_proof(gateway_key);
  std::map<SocketAddress, Node> removed_nodes = std::exchange(nodes_, {});
  for (const cluster::DirectoryNode& directory : cluster.directories) {
    const SocketAddress& address = directory.client_address.advertised;
    nodes_.insert(removed_nodes.extract(address));
    Node& node = nodes_[address];
    if (node.session != nullptr) {
      node.session->set_credential({&directory_key_.id, 1}, directory_key_.exchange_key);
      continue;
    }
    node.poll_time = now + random_.draw_duration(0s, kPollInterval);
    connect_node(now, address, node);
  }
  for (auto& [address, node] : removed_nodes) {
    detach_channels(now, node);
    endpoint_.close(now, *node.session);
  }
  deadline_ = now;
}

std::unique_ptr<SharedChannel> SharedSessions::open_channel(TimePoint now,
                                                            const SocketAddress& address,
                                                            const Bytes& reconnect_datagram,
                                                            std::function<void()> wake_client) {
  const auto entry = nodes_.find(address);
  if (entry == nodes_.end()) return nullptr;
  Node& node = entry->second;
  wake_driver_();
  const bool is_shared = check_session(now, node) && node.session->is_shared();
  if (!node.is_accepted.value_or(is_shared)) return nullptr;
  std::unique_ptr<SharedChannel> channel(
      new SharedChannel(*this, node, reconnect_datagram, std::move(wake_client)));
  channel->events_.push_back(
      {node.is_heard(now) ? EventType::kEstablished : EventType::kOpened, now});
  return channel;
}

std::optional<Duration> SharedSessions::find_round_trip_time(TimePoint now,
                                                             const SocketAddress& address) const {
  const auto entry = nodes_.find(address);
  if (entry == nodes_.end()) return std::nullopt;
  const Node& node = entry->second;
  if (!node.is_accepted.value_or(false) || now > node.receive_time + kPollInterval + kMaxAnswerAge)
    return std::nullopt;
  return node.session->get_statistics().smoothed_rtt;
}

TimePoint SharedSessions::get_poll_time(const SocketAddress& address,
                                        TimePoint earliest_time) const {
  const auto entry = nodes_.find(address);
  return entry != nodes_.end() ? entry->second.get_poll_time(earliest_time) : earliest_time;
}

TimePoint SharedSessions::Node::get_poll_time(TimePoint earliest_time) const {
  return earliest_time +
         ((poll_time - earliest_time) % kPollInterval + kPollInterval) % kPollInterval;
}

void SharedSessions::handle_datagram(TimePoint now, const SocketAddress& source,
                                     MutableBytes datagram, Duration read_delay) {
  if (!is_replica_notice(datagram))
    return endpoint_.handle_datagram(now, source, datagram, read_delay);
  // A client's own session tells it the cause. The node's next record undoes a forged notice.
  if (std::ranges::equal(datagram, kUnknownKeyDatagram) && nodes_.contains(source))
    nodes_.at(source).is_accepted = false;
  const auto [first, last] =
      channels_by_reconnect_datagram_.equal_range(Bytes(datagram.begin(), datagram.end()));
  for (auto entry = first; entry != last; ++entry)
    entry->second->push_event({EventType::kReconnectRequest, now, {}, source});
}

void SharedSessions::handle_timeout(TimePoint now) {
  if (now >= deadline_) {
    deadline_ = kNever;
    for (auto& [address, node] : nodes_) {
      for (const uint32_t channel : std::exchange(node.closed_channels, {}))
        send_record(now, node, {{RecordType::kClose, channel}}, /*can_wait=*/true);
      // It keeps a session without channels open, and lets both ends measure the round trip.
      if (now >= node.poll_time + kMinBatchDelay) {
        node.poll_time = now + kPollInterval - (now - node.poll_time) % kPollInterval;
        if (check_session(now, node) && node.session->is_shared()) {
          send_hello(now, node, /*can_wait=*/false);
          node.session->send_feedback(now);
        }
      }
      deadline_ = std::min(deadline_, node.poll_time + kMinBatchDelay);
    }
  }
  endpoint_.handle_timeout(now);
}

TimePoint SharedSessions::get_next_deadline() const {
  return std::min(deadline_, endpoint_.get_next_deadline());
}

void SharedSessions::handle_established(TimePoint now, link::Session& session) {
  Node& node = get_node(session);
  node.is_accepted.reset();
  node.receive_time = endpoint_.get_arrival_time();
  // The node counts from the end of the handshake here, half a round trip after its answer.
  node.clock_ms = static_cast<uint32_t>(-(session.get_statistics().smoothed_rtt / 2 / 1ms));
  node.closed_channels.clear();
  if (!session.is_shared()) return detach_channels(now, node);
  for (const auto& [number, channel] : std::exchange(node.channels, {}))
    reopen_channel(now, node, *channel);
  send_hello(now, node, /*can_wait=*/false);
}

void SharedSessions::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                   ByteView record) {
  const auto parsed = type == kSharedRecordType ? parse_shared_record(record) : std::nullopt;
  if (!parsed) return;
  const auto [header, payload] = *parsed;
  Node& node = get_node(session);
  node.receive_time = endpoint_.get_arrival_time();
  node.clock_ms = header.time_ms;
  node.is_accepted = header.type != RecordType::kClose || header.channel != 0;
  if (!*node.is_accepted) return detach_channels(now, node);
  const auto entry = node.channels.find(uint32_t{header.channel});
  if (entry == node.channels.end()) {
    // The node has missed the end of this channel.
    if (header.type == RecordType::kMessage)
      send_record(now, node, {{RecordType::kClose, header.channel}}, /*can_wait=*/true);
    return;
  }
  SharedChannel& channel = *entry->second;
  if (header.type == RecordType::kClose) {
    node.channels.erase(entry);
    return reopen_channel(now, node, channel);
  }
  channel.push_event({header.type == RecordType::kChunk ? EventType::kChunk : EventType::kMessage,
                      node.receive_time,
                      {payload.begin(), payload.end()}});
}

void SharedSessions::handle_local_migration(TimePoint now, link::Session& session) {
  for (const auto& [number, channel] : get_node(session).channels)
    channel->push_event({EventType::kMigrated, now});
}

SharedSessions::Node& SharedSessions::get_node(const link::Session& session) {
  // The peer of a session can migrate.
  if (const auto entry = nodes_.find(session.get_peer_address());
      entry != nodes_.end() && entry->second.session == &session) {
    return entry->second;
  }
  return std::ranges::find_if(nodes_,
                              [&](const auto& entry) { return entry.second.session == &session; })
      ->second;
}

void SharedSessions::connect_node(TimePoint now, const SocketAddress& address, Node& node) {
  node.session = &endpoint_.connect(now, address, {&directory_key_.id, 1},
                                    directory_key_.exchange_key, /*slot=*/0, /*responder_id=*/0,
                                    /*requests_sharing=*/true);
  // After the first few, check_session decides when the handshake is repeated.
  node.session->set_retries_slowly(now, true);
}

bool SharedSessions::check_session(TimePoint now, Node& node) {
  // A new handshake saves the round trip of the node's reset.
  if (node.session->is_established() && now >= node.receive_time + kSilenceTimeout) {
    const SocketAddress address = node.session->get_peer_address();
    endpoint_.close(now, *node.session);
    connect_node(now, address, node);
  }
  if (!node.session->is_established()) node.session->probe_peer(now);
  return node.session->is_established();
}

void SharedSessions::reopen_channel(TimePoint now, Node& node, SharedChannel& channel) {
  channel.number_ = ++node.last_channel;
  node.channels[channel.number_] = &channel;
  channel.push_event({EventType::kEstablished, now});
}

void SharedSessions::detach_channels(TimePoint now, Node& node) {
  for (const auto& [number, channel] : std::exchange(node.channels, {})) {
    channel->node_ = nullptr;
    channel->push_event({EventType::kDetached, now});
  }
}

bool SharedSessions::send_record(TimePoint now, Node& node, SharedRecord record, bool can_wait) {
  if (can_wait && now >= node.batch_time)
    node.batch_time = std::max(now + kMinBatchDelay, node.batch_time + kBatchInterval);
  const Duration rtt = node.session->get_statistics().smoothed_rtt;
  record.header.time_ms =
      node.clock_ms + static_cast<uint32_t>((now - node.receive_time + rtt / 2) / 1ms);
  return send_shared_record(now, *node.session, record, can_wait ? node.batch_time : now);
}

void SharedSessions::send_hello(TimePoint now, Node& node, bool can_wait) {
  node.hello_time = now;
  send_record(now, node, {{RecordType::kHello}, proof_}, can_wait);
}

SharedChannel::SharedChannel(SharedSessions& owner, SharedSessions::Node& node,
                             const Bytes& reconnect_datagram, std::function<void()> wake_client)
    : owner_(owner),
      node_(&node),
      number_(++node.last_channel),
      reconnect_entry_(owner.channels_by_reconnect_datagram_.emplace(reconnect_datagram, this)),
      wake_client_(std::move(wake_client)) {
  node.channels[number_] = this;
}

SharedChannel::~SharedChannel() {
  owner_.channels_by_reconnect_datagram_.erase(reconnect_entry_);
  if (node_ == nullptr) return;
  node_->channels.erase(number_);
  node_->closed_channels.push_back(number_);
  owner_.deadline_ = {};
  owner_.wake_driver_();
}

bool SharedChannel::send_message(TimePoint now, ByteView message, bool can_wait) {
  if (node_ == nullptr) return false;
  owner_.wake_driver_();
  if (!owner_.check_session(now, *node_)) return false;
  // The node ignores the channels until it has a kHello.
  if (!node_->is_accepted && now > node_->hello_time) owner_.send_hello(now, *node_, can_wait);
  return owner_.send_record(now, *node_, {{RecordType::kMessage, number_}, message}, can_wait);
}

std::optional<SharedChannel::Event> SharedChannel::poll_event() {
  if (events_.empty()) return std::nullopt;
  std::optional<Event> event = std::move(events_.front());
  events_.erase(events_.begin());
  return event;
}

TimePoint SharedChannel::get_poll_time(TimePoint earliest_time) const {
  return node_ != nullptr ? node_->get_poll_time(earliest_time) : earliest_time;
}

Duration SharedChannel::get_round_trip_time() const {
  return node_ != nullptr ? node_->session->get_statistics().smoothed_rtt : 0ms;
}

void SharedChannel::set_quorum_round_trip_time(Duration time) {
  if (node_ != nullptr) node_->quorum_round_trip_time = time;
}

// The poll, the request, and the proposer's prepare and accept.
Duration SharedChannel::estimate_join_duration(TimePoint now) const {
  if (node_ == nullptr || !node_->session->is_established()) return Duration::max();
  return (node_->is_heard(now) ? 1 : 2) * get_round_trip_time() + 2 * node_->quorum_round_trip_time;
}

void SharedChannel::push_event(Event event) {
  events_.push_back(std::move(event));
  wake_client_();
}

}  // namespace listcast::membership
