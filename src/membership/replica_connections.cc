#include "membership/replica_connections.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "cluster/find_node.h"
#include "membership/placement.h"
#include "membership/protocol.h"

namespace listcast::membership {
namespace {

// A handshake takes one round trip, up to 340 ms between sites plus the home link. After this time
// requests go to the next rank, and another replica is tried.
constexpr Duration kConnectTimeout = 450ms;
// The retry interval of a silent replica is this fraction of the time since the client last needed
// an answer, up to the poll interval. The replicas ask the members that lack a change to reconnect.
constexpr int kBackoffDivisor = 4;
// Limits the retries of all failed replicas together to one majority in this time. With a handshake
// and a poll, the client still has a change within 2 s of regaining any majority.
constexpr Duration kMajorityRetryPeriod = 1200ms;
// Once its call may have been purged, the answer takes a third round trip, between the replicas.
constexpr Duration kPurgedCallRetryPeriod = 900ms;
// The replicas notify a removed member for kSilenceTimeout. Before that ends, it has to ask itself.
constexpr Duration kMaxBackoffDuration = kSilenceTimeout - kMaxPollGap;
constexpr Duration kMaxPollInterval = kPollInterval * 5 / 4;
// How long a handshake keeps retrying in the background once a majority is healthy without it.
constexpr Duration kSurplusGracePeriod = 1s;
// How long until a client returns to a preferred replica that failed. The spread keeps a replica
// that comes back from meeting all its clients at once.
constexpr Duration kMinReturnDelay = 60s;
constexpr Duration kMaxReturnDelay = 300s;
// Polls that register a watch are repeated this often.
constexpr uint8_t kMaxUnansweredPollCount = 3;
// A suspect is replaced at each poll with a probability of one in this.
constexpr uint64_t kSuspectReplacementOdds = 3;
// Limits the effect of replayed reconnect datagrams.
constexpr Duration kMinReconnectInterval = 500ms;
// A join leaves the call's proposer only for a larger gain, because two proposers can compete.
constexpr Duration kMinJoinGain = 10ms;

}  // namespace

ReplicaConnections::ReplicaConnections(std::shared_ptr<const cluster::ClusterConfig> cluster,
                                       Listener& listener, DatagramSink& sink, Random& random,
                                       SharedAccess shared_access)
    : cluster_(std::move(cluster)),
      listener_(listener),
      random_(random),
      endpoint_(make_initiator_options(), *this, sink, random),
      shared_access_(std::move(shared_access)) {}

Duration ReplicaConnections::Connection::get_round_trip_time() const {
  if (channel) return channel->get_round_trip_time();
  return session != nullptr ? session->get_statistics().smoothed_rtt : 0ms;
}

void ReplicaConnections::open_connections(TimePoint now, const std::string& call_name,
                                          Bytes reconnect_datagram) {
  if (cluster_->directory_keys.empty()) return;
  create_connections(call_name, std::move(reconnect_datagram));
  open_needed_connections(now);
  join_rank_ = find_fastest_replica(now);
}

void ReplicaConnections::resume_connections(TimePoint now, const std::string& call_name,
                                            Bytes reconnect_datagram, RelayId previous_relay) {
  if (cluster_->directory_keys.empty()) return;
  create_connections(call_name, std::move(reconnect_datagram));
  if (const std::optional<size_t> first_rank = select_first_replica(now, previous_relay)) {
    open_connection(now, *first_rank);
    awaits_announcement_ = connections_.size() > 1;
    for (size_t rank = 0; rank < get_quorum_size(connections_.size()); ++rank) {
      if (rank == first_rank) continue;
      connections_[rank].is_deferred = true;
      connections_[rank].deadline =
          now + SharedSessions::kBatchInterval + get_response_timeout(*first_rank);
    }
  }
  open_needed_connections(now);
}

std::optional<size_t> ReplicaConnections::select_first_replica(TimePoint now,
                                                               RelayId previous_relay) const {
  if (shared_access_.sessions == nullptr) return std::nullopt;
  const auto relay = std::ranges::find(cluster_->relays, previous_relay, &cluster::RelayNode::id);
  std::optional<size_t> first_rank;
  // Among equally near nodes, all members of a gateway select the same, and so share datagrams.
  std::pair<Duration, std::string_view> first_key{Duration::max(), ""};
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    const Connection& connection = connections_[rank];
    const auto rtt = shared_access_.sessions->find_round_trip_time(now, connection.address);
    if (!rtt ||
        (relay != cluster_->relays.end() &&
         relay->site == cluster::find_node(cluster_->directories, connection.node_name)->site))
      continue;
    if (const decltype(first_key) key{*rtt, connection.node_name}; key < first_key) {
      first_key = key;
      first_rank = rank;
    }
  }
  return first_rank;
}

void ReplicaConnections::schedule_deferred_connections(TimePoint now, bool is_announced) {
  for (Connection& connection : connections_) {
    if (!connection.is_deferred) continue;
    connection.deadline =
        is_announced ? shared_access_.sessions->get_poll_time(connection.address, now) : now;
    connection.is_deferred = is_announced;
    review_time_ = now;
  }
}

void ReplicaConnections::create_connections(const std::string& call_name,
                                            Bytes reconnect_datagram) {
  call_name_ = call_name;
  reconnect_datagram_ = std::move(reconnect_datagram);
  for (const size_t index : get_call_nodes(*cluster_, call_name)) {
    const cluster::DirectoryNode& node = cluster_->directories[index];
    connections_.push_back({.node_name = node.name, .address = node.client_address.advertised});
  }
  retry_limiter_ = TokenBucket(
      get_quorum_size(connections_.size()) / to_seconds(kMajorityRetryPeriod), connections_.size());
}

size_t ReplicaConnections::find_fastest_replica(TimePoint now) const {
  size_t best_rank = 0;
  Duration best_duration = Duration::max();
  for (size_t rank = 0; rank < connections_.size() && connections_[rank].channel; ++rank) {
    const Duration duration = connections_[rank].channel->estimate_join_duration(now);
    if (duration >= best_duration - kMinJoinGain) continue;
    best_rank = rank;
    best_duration = duration;
  }
  return best_rank;
}

void ReplicaConnections::start_watching(TimePoint now) {
  is_watching_ = true;
  review_time_ = majority_time_ = now;
  for (Connection& connection : connections_) {
    if (connection.state == State::kHealthy && connection.has_watch &&
        now < connection.open_time + kEarlyWatchLifetime) {
      connection.deadline = draw_poll_time(now, connection);
    } else {
      renew_watch(now, connection);
    }
  }
}

void ReplicaConnections::close_connections(TimePoint now) {
  for (Connection& connection : connections_) {
    if (connection.session != nullptr) endpoint_.close(now, *connection.session);
  }
  connections_.clear();
  review_time_ = kNever;
}

void ReplicaConnections::set_cluster(TimePoint now,
                                     std::shared_ptr<const cluster::ClusterConfig> cluster) {
  if (cluster->directory_keys.empty()) return;
  cluster_ = std::move(cluster);
  if (!connections_.empty() && !std::ranges::equal(
                                   get_call_nodes(*cluster_, call_name_), connections_, {},
                                   [&](size_t index) { return cluster_->directories[index].name; },
                                   &Connection::node_name)) {
    for (size_t rank = 0; rank < connections_.size(); ++rank) {
      listener_.handle_session_loss(now, rank);
    }
    close_connections(now);
    return open_connections(now, call_name_, reconnect_datagram_);
  }
  const cluster::DirectoryPublicKey& key = cluster_->directory_keys.front();
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    Connection& connection = connections_[rank];
    const auto* node = cluster::find_node(cluster_->directories, connection.node_name);
    if (node != nullptr && node->client_address.advertised != connection.address) {
      connection.address = node->client_address.advertised;
      if (connection.state != State::kClosed) reopen_connection(now, rank);
    } else if (connection.session != nullptr) {
      connection.session->set_credential({&key.id, 1}, key.exchange_key);
    }
  }
}

std::optional<size_t> ReplicaConnections::select_replica(TimePoint now, uint32_t excluded_ranks) {
  const size_t first_rank = is_watching_ ? 0 : join_rank_;
  for (size_t index = 0; index < connections_.size(); ++index) {
    // The others follow `first_rank` in their usual order.
    const size_t rank = index == 0 ? first_rank : index - (index <= first_rank ? 1 : 0);
    if ((excluded_ranks >> rank & 1) != 0) continue;
    const Connection& connection = connections_[rank];
    // Waiting for a preferred replica keeps a call's requests on one proposer. A member that is
    // already watching only reconnects to replicas that have failed before.
    if (connection.state == State::kConnecting && !is_watching_) return std::nullopt;
    if (connection.state == State::kHealthy && now >= connection.avoidance_end) return rank;
  }
  // No open replica is usable, so those that are polled slowly are retried, and one more is opened.
  for (Connection& connection : connections_) {
    if (connection.state != State::kSuspect && !has_backed_off(now, connection)) continue;
    connection.state = State::kFailed;
    connection.deadline = now;
  }
  const auto closed = std::ranges::find(connections_, State::kClosed, &Connection::state);
  if (closed != connections_.end()) open_connection(now, closed - connections_.begin());
  return std::nullopt;
}

bool ReplicaConnections::is_majority(uint32_t rank_mask) const {
  return std::cmp_greater_equal(std::popcount(rank_mask), get_quorum_size(connections_.size()));
}

void ReplicaConnections::avoid_replica(TimePoint now, size_t rank, Duration duration) {
  connections_[rank].avoidance_end = now + duration;
}

void ReplicaConnections::report_timeout(TimePoint now, size_t rank) {
  if (connections_[rank].state == State::kHealthy) handle_silence(now, rank);
}

void ReplicaConnections::set_has_requests(TimePoint now, bool has_requests) {
  if (has_requests_ && !has_requests && !connections_.empty()) review_time_ = now;
  if (has_requests) {
    backoff_start_ = now;
    schedule_deferred_connections(now, /*is_announced=*/false);
  }
  has_requests_ = has_requests;
}

void ReplicaConnections::import_receipt(const std::string& bytes) {
  proto::CommitReceipt receipt;
  if (bytes.empty() || !receipt.ParseFromString(bytes)) return;
  receipt_ = std::move(receipt);
  is_receipt_imported_ = true;
}

void ReplicaConnections::send_request(TimePoint now, size_t rank, proto::Request request) {
  const Connection& connection = connections_[rank];
  if (connection.state == State::kClosed) return;
  const bool is_poll =
      request.kind() == proto::Request::POLL || request.kind() == proto::Request::ACKNOWLEDGE;
  request.set_protocol_version(kProtocolVersion);
  request.set_accepts_chunks(true);
  request.set_defers_other_watches(request.kind() == proto::Request::POLL &&
                                   !connection.has_watch && awaits_announcement_);
  if (connection.channel && !is_poll) request.set_media_port(shared_access_.media_port);
  const bool has_credentials = !connection.is_authorized && !(is_poll && connection.omits_token);
  if (receipt_ && (is_receipt_imported_ ? has_credentials : !connection.is_authorized))
    *request.mutable_receipt() = *receipt_;
  listener_.complete_request(now, request, has_credentials);
  const std::string bytes = request.SerializeAsString();
  // A request waits for the answer to such a poll.
  const bool is_awaited = has_requests_ && connection.state != State::kHealthy;
  sent_request_count_ +=
      connection.channel
          ? connection.channel->send_message(now, as_bytes(bytes), is_poll && !is_awaited)
          : connection.session->send_record(now, kMessageRecordType, as_bytes(bytes));
}

Duration ReplicaConnections::get_response_timeout(size_t rank) const {
  const Duration rtt = connections_[rank].get_round_trip_time();
  // The constant covers queueing on a home link that carries video.
  return std::min<Duration>(rtt + rtt / 4 + 150ms, 1s);
}

Duration ReplicaConnections::get_round_trip_time() const {
  std::optional<Duration> longest;
  for (const Connection& connection : connections_) {
    if (connection.state != State::kHealthy) continue;
    longest = std::max(longest, std::optional(connection.get_round_trip_time()));
  }
  return longest.value_or(link::kMaxRtt);
}

TimePoint ReplicaConnections::get_answer_time() const {
  if (connections_.empty()) return {};
  std::vector<TimePoint> times(connections_.size());
  std::ranges::transform(connections_, times.begin(), &Connection::answer_time);
  std::ranges::sort(times, std::greater());
  return times[std::max<size_t>(get_quorum_size(times.size()) - 1, 1) - 1];
}

void ReplicaConnections::extend_timeouts(Duration duration) {
  for (Connection& connection : connections_) {
    if (connection.state == State::kConnecting) connection.deadline += duration;
  }
}

void ReplicaConnections::poll_all(TimePoint now) {
  for (Connection& connection : connections_) renew_watch(now, connection);
}

void ReplicaConnections::send_keepalive(TimePoint now) {
  const auto preferred = std::ranges::find(connections_, State::kHealthy, &Connection::state);
  if (preferred != connections_.end() && !preferred->channel)
    preferred->session->send_keepalive(now);
}

void ReplicaConnections::set_is_address_saved(TimePoint now, bool is_saved) {
  if (std::exchange(is_address_saved_, is_saved) != is_saved) expedite_retries(now);
}

bool ReplicaConnections::set_has_relay(TimePoint now, bool has_relay) {
  const bool has_attached_before = has_attached_;
  has_attached_ |= has_relay;
  if (std::exchange(has_relay_, has_relay) == has_relay) return false;
  backoff_start_ = now;
  expedite_retries(now);
  // The first attachment follows the join, which has just set up the watches.
  if (has_relay && has_attached_before && is_watching_) poll_all(now);
  return true;
}

void ReplicaConnections::use_own_sessions(TimePoint now) {
  shared_access_.sessions = nullptr;
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    if (connections_[rank].channel) reopen_connection(now, rank);
  }
}

void ReplicaConnections::expedite_retries(TimePoint now) {
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    Connection& connection = connections_[rank];
    if (has_backed_off(now, connection)) connection.deadline = now;
    if (connection.state == State::kHealthy && connection.unanswered_poll_count > 0)
      connection.deadline = std::min(connection.deadline, now + get_poll_timeout(now, rank));
  }
}

// An outage has ended. The sessions from before it go first: their polls are far cheaper than
// handshakes, and make those unnecessary.
void ReplicaConnections::defer_handshakes(TimePoint now) {
  if (get_retry_interval(now) < kPollInterval) return;
  for (Connection& connection : connections_) {
    if (connection.state == State::kFailed && !connection.channel &&
        !connection.session->is_established())
      connection.deadline =
          std::max(connection.deadline, draw_poll_time(now + kPollInterval / 2, connection));
  }
}

void ReplicaConnections::handle_reconnect_request(TimePoint now, const SocketAddress& source) {
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    if (connections_[rank].address == source) handle_notification(now, rank);
  }
}

void ReplicaConnections::handle_notification(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  if (now < connection.reconnect_time + kMinReconnectInterval) return;
  connection.reconnect_time = now;
  // The watched replicas may lack the change, or not reach this client.
  if (connection.state == State::kClosed) return open_connection(now, rank);
  // A replica without the session answers the poll with a reset, upon which the link reconnects.
  if (connection.state == State::kSuspect) connection.state = State::kHealthy;
  renew_watch(now, connection);
  // It does not wait for the retry limiter, because this replica is known to be reachable.
  if (connection.state == State::kFailed) run_timer(now, rank);
}

void ReplicaConnections::handle_datagram(TimePoint now, const SocketAddress& source,
                                         MutableBytes datagram) {
  if (std::ranges::equal(datagram, reconnect_datagram_))
    return handle_reconnect_request(now, source);
  if (!std::ranges::equal(datagram, kUnknownKeyDatagram)) {
    return endpoint_.handle_datagram(now, source, datagram);
  }
  for (Connection& connection : connections_) {
    connection.has_refused_key |= connection.address == source;
  }
}

std::string ReplicaConnections::describe_silence() const {
  if (std::ranges::any_of(connections_, &Connection::has_refused_key)) {
    return fmt::format(
        "the directory does not hold key {} of this cluster file: the key is retired, or the file "
        "is of another cluster",
        cluster_->directory_keys.front().id);
  }
  std::vector<std::string> addresses(connections_.size());
  std::ranges::transform(connections_, addresses.begin(), [](const Connection& connection) {
    return connection.address.to_string();
  });
  return fmt::format("no directory replica answered: UDP to {} is blocked, or those nodes are down",
                     fmt::join(addresses, ", "));
}

void ReplicaConnections::read_channels(TimePoint now) {
  // An event can close any connection.
  for (size_t rank = 0; rank < connections_.size();) {
    SharedChannel* channel = connections_[rank].channel.get();
    if (const auto event = channel != nullptr ? channel->poll_event() : std::nullopt) {
      handle_channel_event(now, rank, *event);
    } else {
      ++rank;
    }
  }
}

void ReplicaConnections::handle_channel_event(TimePoint now, size_t rank,
                                              const SharedChannel::Event& event) {
  using enum SharedChannel::Event::Type;
  switch (event.type) {
    case kOpened:
      return send_poll(now, rank);
    case kEstablished:
      return handle_new_session(now, rank);
    case kDetached:
      return reopen_connection(now, rank);
    case kMigrated:
      return handle_migration(now, rank);
    case kReconnectRequest:
      return handle_reconnect_request(now, event.source);
    case kMessage:
    case kChunk:
      return handle_message(now, rank, event.type == kChunk, event.record);
  }
}

void ReplicaConnections::handle_timeout(TimePoint now) {
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    const Connection& connection = connections_[rank];
    if (connection.state != State::kClosed && connection.state != State::kFailed &&
        connection.deadline <= now) {
      run_timer(now, rank);
    }
  }
  while (const std::optional<size_t> rank = find_next_retry()) {
    if (connections_[*rank].deadline > now || retry_limiter_.get_tokens(now) < 1) break;
    run_timer(now, *rank);
  }
  if (review_time_ <= now) {
    review_time_ = kNever;
    open_needed_connections(now);
    close_surplus_connections(now);
  }
  endpoint_.handle_timeout(now);
}

TimePoint ReplicaConnections::get_next_deadline() const {
  TimePoint deadline = std::min(review_time_, endpoint_.get_next_deadline());
  for (const Connection& connection : connections_) {
    if (connection.state == State::kClosed) continue;
    if (connection.channel) deadline = std::min(deadline, connection.channel->get_event_time());
    const TimePoint allowed_time =
        connection.state == State::kFailed ? retry_limiter_.get_available_time(1) : TimePoint{};
    deadline = std::min(deadline, std::max(connection.deadline, allowed_time));
  }
  return deadline;
}

std::optional<size_t> ReplicaConnections::find_next_retry() const {
  std::optional<size_t> next_rank;
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    if (connections_[rank].state == State::kFailed &&
        (!next_rank || connections_[rank].deadline < connections_[*next_rank].deadline)) {
      next_rank = rank;
    }
  }
  return next_rank;
}

void ReplicaConnections::handle_established(TimePoint now, link::Session& session) {
  session.set_retries_slowly(now, false);
  handle_new_session(now, session.get_tag());
}

void ReplicaConnections::handle_new_session(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  connection.state = State::kHealthy;
  connection.is_authorized = connection.has_watch = connection.has_refused_key = false;
  connection.omits_token = connection.channel && is_watching_;
  connection.unanswered_poll_count = 0;
  if (now > majority_time_ + kMaxPollInterval) defer_handshakes(now);
  // The poll shares the datagram that completes the handshake.
  connection.deadline = review_time_ = backoff_start_ = now;
  listener_.handle_session_loss(now, rank);
  listener_.handle_connection_change(now);
}

void ReplicaConnections::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                       ByteView record) {
  if (type == kMessageRecordType || type == kChunkRecordType)
    handle_message(now, session.get_tag(), type == kChunkRecordType, record);
}

void ReplicaConnections::handle_message(TimePoint now, size_t rank, bool is_chunk,
                                        ByteView record) {
  proto::Response response;
  if (!is_chunk && response.ParseFromArray(record.data(), record.size()))
    return handle_response(now, rank, response);
  if (!is_chunk) return;
  if (const auto assembled = connections_[rank].assembler.add_chunk(record))
    handle_response(now, rank, *assembled);
}

void ReplicaConnections::handle_response(TimePoint now, size_t rank,
                                         const proto::Response& response) {
  Connection& connection = connections_[rank];
  const bool is_saved = response.status() == proto::Response::SAVED;
  const bool confirms_watch = is_saved && response.request_id() == 0 && !response.is_unsolicited();
  // A replica on the receipt's own timeline has nothing to learn from it.
  const bool lacks_receipt = receipt_ && is_receipt_imported_ && !connection.is_authorized &&
                             response.receipt().timeline_id() != receipt_->timeline_id();
  if ((lacks_receipt || (!is_saved && response.request_id() == 0)) &&
      std::exchange(connection.omits_token, false)) {
    return send_poll(now, rank);
  }
  if (is_saved) connection.is_authorized = true;
  if (connection.channel && response.has_quorum_round_trip_ms())
    connection.channel->set_quorum_round_trip_time(1ms * response.quorum_round_trip_ms());
  if (response.has_receipt() &&
      (!receipt_ || response.receipt().version() >= receipt_->version())) {
    receipt_ = response.receipt();
    is_receipt_imported_ = false;
  }
  if (response.is_unsolicited() && connection.state != State::kHealthy) {
    handle_notification(now, rank);
  } else if (response.is_unsolicited() && connection.has_watch && is_watching_ &&
             connection.unanswered_poll_count == 0 && !connection.lacks_majority &&
             !connection.channel) {
    // The acknowledgement serves as a poll, but only an answer shows that the replica hears it.
    connection.deadline =
        std::min(draw_poll_time(now, connection), connection.answer_time + kMaxPollInterval);
  }
  if (confirms_watch && !connection.has_watch) review_time_ = now;
  if (confirms_watch && std::exchange(awaits_announcement_, false))
    schedule_deferred_connections(now, response.is_watch_announced());
  // A replica that refuses the watch does not count towards the majority.
  if (confirms_watch || !is_watching_) {
    connection.unanswered_poll_count = 0;
    connection.has_watch |= confirms_watch;
    connection.deadline = is_watching_ ? draw_poll_time(now, connection) : kNever;
    if (std::exchange(connection.state, State::kHealthy) != State::kHealthy) {
      review_time_ = now;
      listener_.handle_connection_change(now);
    }
  }
  if (confirms_watch) connection.lacks_majority = response.lacks_majority();
  if (confirms_watch && response.lacks_majority()) {
    if (!can_tolerate_suspect()) fail_suspects(now);
  } else if (confirms_watch) {
    if (now > majority_time_ + kMaxPollInterval) defer_handshakes(now);
    connection.answer_time = majority_time_ = now;
    skip_unavailable_replicas(now, response.unavailable_replicas());
  }
  listener_.handle_response(now, rank, response);
}

void ReplicaConnections::handle_local_migration(TimePoint now, link::Session& session) {
  handle_migration(now, session.get_tag());
}

void ReplicaConnections::handle_migration(TimePoint now, size_t rank) {
  if (!is_watching_) return poll_all(now);
  // The replica has sent its pushes and its last answer to the previous address.
  send_poll(now, rank);
  const auto preferred = std::ranges::find(connections_, State::kHealthy, &Connection::state);
  if (std::cmp_less_equal(rank, preferred - connections_.begin())) listener_.handle_new_address();
}

void ReplicaConnections::open_connection(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  connection.state = State::kConnecting;
  connection.is_deferred = false;
  awaits_announcement_ = false;
  connection.open_time = now;
  connection.deadline = now + kConnectTimeout;
  if (shared_access_.sessions != nullptr) {
    connection.channel = shared_access_.sessions->open_channel(
        now, connection.address, reconnect_datagram_, shared_access_.wake_client);
  }
  connection.omits_token = connection.channel && is_watching_;
  if (connection.channel) {
    connection.is_authorized = connection.has_watch = false;
    connection.unanswered_poll_count = 0;
    if (is_watching_) connection.deadline += SharedSessions::kBatchInterval;
    return;
  }
  const cluster::DirectoryPublicKey& key = cluster_->directory_keys.front();
  connection.session = &endpoint_.connect(now, connection.address, {&key.id, 1}, key.exchange_key);
  connection.session->set_tag(rank);
  // After the first few, run_timer decides when the handshake is repeated.
  connection.session->set_retries_slowly(now, true);
}

void ReplicaConnections::reopen_connection(TimePoint now, size_t rank) {
  // The announcement names the address of the shared sessions.
  schedule_deferred_connections(now, /*is_announced=*/false);
  close_connection(now, rank);
  open_connection(now, rank);
}

void ReplicaConnections::close_connection(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  if (connection.session != nullptr)
    endpoint_.close(now, *std::exchange(connection.session, nullptr));
  connection.channel.reset();
  connection.state = State::kClosed;
  connection.deadline = now + random_.draw_duration(kMinReturnDelay, kMaxReturnDelay);
  listener_.handle_session_loss(now, rank);
}

void ReplicaConnections::renew_watch(TimePoint now, Connection& connection) {
  if (connection.state == State::kClosed || connection.state == State::kConnecting) return;
  connection.has_watch = false;
  connection.deadline = backoff_start_ = now;
}

// A join need not wait for the connect timeout of a replica that the others have given up on.
void ReplicaConnections::skip_unavailable_replicas(TimePoint now, uint32_t replica_mask) {
  for (Connection& connection : connections_) {
    if (connection.state != State::kConnecting) continue;
    const auto name_index = std::ranges::count_if(connections_, [&](const Connection& other) {
      return other.node_name < connection.node_name;
    });
    if ((replica_mask >> name_index & 1) != 0) connection.deadline = now;
  }
}

void ReplicaConnections::run_timer(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  if (connection.state == State::kHealthy) {
    if (connection.unanswered_poll_count >= (connection.has_watch ? 1 : kMaxUnansweredPollCount)) {
      return handle_silence(now, rank);
    }
    ++connection.unanswered_poll_count;
    connection.deadline = now + get_poll_timeout(now, rank);
    return send_poll(now, rank);
  }
  if (connection.state == State::kSuspect && connection.has_watch &&
      random_.draw_below(kSuspectReplacementOdds) != 0) {
    connection.deadline = draw_poll_time(now, connection);
    return send_poll(now, rank);
  }
  const Duration interval = get_retry_interval(now);
  // After its backoff, a failed replica gets no more retries than a healthy one gets polls.
  connection.deadline = interval < kPollInterval
                            ? now + random_.draw_duration(interval * 5 / 6, interval)
                            : draw_poll_time(now, connection);
  review_time_ = now;
  if (std::exchange(connection.state, State::kFailed) == State::kConnecting) {
    return listener_.handle_connection_change(now);
  }
  if (count_connections(State::kHealthy) >= get_quorum_size(connections_.size()) && !has_requests_)
    return;
  const bool may_be_purged = is_watching_ && now > majority_time_ + kPurgeInterval;
  retry_limiter_.set_rate(
      now,
      get_quorum_size(connections_.size()) /
          to_seconds(may_be_purged ? kPurgedCallRetryPeriod : kMajorityRetryPeriod),
      connections_.size());
  retry_limiter_.try_consume(now);
  if (connection.channel) return send_poll(now, rank);
  // The link then does not repeat a handshake that a reset has started.
  connection.session->set_retries_slowly(now, true);
  if (!connection.session->is_established()) return connection.session->probe_peer(now);
  if (now < connection.session->get_last_receive_time() + kSilenceTimeout)
    return send_poll(now, rank);
  // The replica has closed the session. A new handshake saves the round trip of its reset.
  reopen_connection(now, rank);
}

void ReplicaConnections::handle_silence(TimePoint now, size_t rank) {
  Connection& connection = connections_[rank];
  connection.state = State::kSuspect;
  connection.deadline = draw_poll_time(now, connection);
  if (!connection.has_watch || !can_tolerate_suspect()) fail_suspects(now);
}

// If several replicas lack a majority, there is most likely none that could save a change.
bool ReplicaConnections::can_tolerate_suspect() const {
  const size_t healthy_count = count_connections(State::kHealthy);
  if (healthy_count == 0 || healthy_count + 1 < get_quorum_size(connections_.size())) return false;
  return healthy_count > 1 ||
         !std::ranges::find(connections_, State::kHealthy, &Connection::state)->lacks_majority;
}

void ReplicaConnections::fail_suspects(TimePoint now) {
  for (Connection& connection : connections_) {
    if (connection.state != State::kSuspect) continue;
    connection.state = State::kFailed;
    connection.deadline = now;
  }
}

Duration ReplicaConnections::get_retry_interval(TimePoint now) const {
  // Without a relay the client's own link may be down, after which its NAT admits no replica.
  const bool can_be_notified =
      is_watching_ && is_address_saved_ && has_relay_ && now < majority_time_ + kMaxBackoffDuration;
  if (!can_be_notified) return kRetryInterval;
  return std::clamp<Duration>((now - backoff_start_) / kBackoffDivisor, kRetryInterval,
                              kPollInterval);
}

Duration ReplicaConnections::get_poll_timeout(TimePoint now, size_t rank) const {
  return std::max(get_retry_interval(now), get_response_timeout(rank));
}

bool ReplicaConnections::has_backed_off(TimePoint now, const Connection& connection) const {
  return connection.state == State::kFailed &&
         connection.deadline > now + 2 * get_retry_interval(now);
}

TimePoint ReplicaConnections::draw_poll_time(TimePoint now, const Connection& connection) {
  if (connection.channel)
    return connection.channel->get_poll_time(now + kMaxPollInterval - kPollInterval);
  return now + random_.draw_duration(kPollInterval * 3 / 4, kMaxPollInterval);
}

void ReplicaConnections::send_poll(TimePoint now, size_t rank) {
  proto::Request request;
  request.set_kind(proto::Request::POLL);
  send_request(now, rank, std::move(request));
}

void ReplicaConnections::open_needed_connections(TimePoint now) {
  const size_t quorum_size = get_quorum_size(connections_.size());
  const auto is_live = [](const Connection& connection) {
    return connection.is_deferred ||
           (connection.state != State::kClosed && connection.state != State::kFailed);
  };
  size_t live_count = std::ranges::count_if(connections_, is_live);
  size_t preferred_count = 0;
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    const Connection& connection = connections_[rank];
    if (connection.is_deferred) {
      if (connection.deadline <= now) {
        open_connection(now, rank);
      } else {
        review_time_ = std::min(review_time_, connection.deadline);
      }
    } else if (connection.state == State::kClosed) {
      const bool outranks_member = preferred_count < quorum_size;
      if (live_count < quorum_size || (outranks_member && connection.deadline <= now)) {
        open_connection(now, rank);
        ++live_count;
      } else if (outranks_member) {
        review_time_ = std::min(review_time_, connection.deadline);
      }
    }
    preferred_count += is_live(connection);
  }
}

void ReplicaConnections::close_surplus_connections(TimePoint now) {
  const size_t quorum_size = get_quorum_size(connections_.size());
  // Only a replica that has confirmed the watch can take another's place.
  const auto is_confirmed = [](const Connection& connection) {
    return connection.state == State::kHealthy && connection.has_watch;
  };
  if (has_requests_ || count_connections(State::kHealthy) < quorum_size ||
      count_connections(State::kClosed) + quorum_size == connections_.size()) {
    return;
  }
  const bool has_quorum =
      static_cast<size_t>(std::ranges::count_if(connections_, is_confirmed)) >= quorum_size;
  size_t kept_count = 0;
  for (size_t rank = 0; rank < connections_.size(); ++rank) {
    const Connection& connection = connections_[rank];
    if (connection.state == State::kClosed) continue;
    if (is_confirmed(connection) && kept_count < quorum_size) {
      ++kept_count;
    } else if (has_quorum && now >= connection.open_time + kSurplusGracePeriod) {
      close_connection(now, rank);
    }
  }
  // Closes the rest later, and schedules the return to the replicas that were just closed.
  review_time_ = std::min(review_time_, now + kSurplusGracePeriod);
}

size_t ReplicaConnections::count_connections(State state) const {
  return std::ranges::count(connections_, state, &Connection::state);
}

}  // namespace listcast::membership
