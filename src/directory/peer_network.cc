#include "directory/peer_network.h"

#include <algorithm>
#include <bit>

#include "cluster/find_node.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

// Limits the extra challenges that messages from an unknown boot trigger.
constexpr Duration kMinChallengeInterval = 20ms;
// Added to the round-trip time, it allows for three lost challenges. Safety does not depend on it:
// it only lets a replica without a majority send its clients to the others.
constexpr Duration kReachabilityMargin = 450ms;
// After two of these, a longer route no longer counts as queueing.
constexpr Duration kRttPeriod = 5s;
// A handshake and a challenge at the largest supported round trip.
constexpr Duration kWitnessTimeout = 1s;
// The year 2223. Later times overflow WallTime.
constexpr int64_t kMaxUnixTimeMs = 8'000'000'000'000;
// After a restart without a token key, the members that it admitted have this long to refresh.
constexpr Duration kTokenRefreshTimeout = 60s;

// Precedes each protobuf message.
struct MessageHeader {
  BootId boot_id = 0;
  // Spreading the counter keeps a proposer's first ballot above the others' promises.
  uint64_t counter = 0;
  uint64_t durable_position = 0;
};

struct [[gnu::packed]] Credential {
  uint8_t key_id = 0;
  uint64_t initiator_name_hash = 0;
  uint64_t responder_name_hash = 0;
};

link::EndpointOptions make_endpoint_options() {
  return {.channel = link::Channel::kDirectory,
          .pattern = link::HandshakePattern::kPreSharedKey,
          .idle_interval = 1s,
          .max_record_size = link::kMaxRecordSize,
          .max_queue_size = 8 * 1024 * 1024};
}

WallTime decode_wall_time(int64_t unix_time_ms) {
  return WallTime(1ms * std::clamp<int64_t>(unix_time_ms, 0, kMaxUnixTimeMs));
}

Key derive_link_key(const cluster::SecretKey& key, ByteView credential) {
  return crypto::derive_key(key.secret, "listcast directory link 1", credential);
}

}  // namespace

PeerNetwork::PeerNetwork(NodeContext& context, RegisterStore& store, Listener& listener,
                         DatagramSink& sink)
    : context_(context),
      store_(store),
      listener_(listener),
      endpoint_(make_endpoint_options(), *this, sink, context.random),
      peers_(context.placement.node_names.size()),
      challenge_time_(context.now),
      witness_deadlines_(context.shard_table.size(), TimePoint::min()) {
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    peers_[node].name_hash = topology::hash_call_name(context.placement.node_names[node]);
    peers_[node].nonce = context.random();
  }
  for (const Shard& shard : context.shards) {
    for (const NodeIndex node : shard.nodes) {
      peers_[node].shares_shard = node != context.placement.own_node;
    }
  }
  connect_peers();
}

void PeerNetwork::connect_peers() {
  key_summary_ = summarize_keys(context_.options.keys);
  loaded_token_keys_ = list_loaded_token_keys(context_.options);
  const Placement& placement = context_.placement;
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    // The cluster file lacks the removed node's address, so that node connects first.
    const auto* description =
        cluster::find_node(context_.options.cluster->directories, placement.node_names[node]);
    if (node != placement.own_node && description != nullptr)
      connect_peer(node, description->peer_address.advertised);
  }
}

void PeerNetwork::connect_peer(NodeIndex node, const SocketAddress& address) {
  const cluster::SecretKey& key = context_.options.keys.directory_link.front();
  Peer& peer = peers_[node];
  std::array<uint8_t, sizeof(Credential)> credential;
  ByteWriter(credential)
      .write(Credential{key.id, peers_[context_.placement.own_node].name_hash, peer.name_hash});
  if (peer.session != nullptr && address == peer.address)
    return peer.session->set_credential(credential, derive_link_key(key, credential));
  if (peer.session != nullptr) endpoint_.close(context_.now, *peer.session);
  peer.address = address;
  peer.session =
      &endpoint_.connect(context_.now, address, credential, derive_link_key(key, credential));
  peer.session->set_tag(node);
}

void PeerNetwork::send_message(NodeIndex destination, MessageType type,
                               const google::protobuf::MessageLite& message) {
  send_payload(destination, type, encode_message(message), 0s);
}

void PeerNetwork::send_to_slots(const Shard& shard, unsigned slot_mask, MessageType type,
                                const google::protobuf::MessageLite& message, Duration max_delay) {
  const Payload payload = encode_message(message);
  for (size_t slot = 0; slot < shard.nodes.size(); ++slot) {
    if ((slot_mask >> slot & 1) != 0) send_payload(shard.nodes[slot], type, payload, max_delay);
  }
}

Payload PeerNetwork::encode_message(const google::protobuf::MessageLite& message) const {
  std::array<uint8_t, sizeof(MessageHeader)> header;
  ByteWriter(header).write(MessageHeader{context_.boot_id, store_.get_counter(),
                                         store_.get_positions().get_durable_position()});
  return Payload(header, as_bytes(message.SerializeAsString()));
}

void PeerNetwork::send_payload(NodeIndex destination, MessageType type, const Payload& payload,
                               Duration max_delay) {
  if (destination == context_.placement.own_node) {
    local_messages_.emplace_back(type, payload);
  } else if (link::Session* session = peers_[destination].session) {
    session->send_record(context_.now, to_integer(type), {}, payload,
                         {.deadline = context_.now + max_delay});
  }
}

void PeerNetwork::announce_status() {
  challenge_time_ = std::min(challenge_time_, context_.now + kMinChallengeInterval);
}

void PeerNetwork::handle_pause() {
  // An answer that has waited in the socket predates the pause.
  for (Peer& peer : peers_) peer.nonce = context_.random();
}

void PeerNetwork::start_witness_timeouts(NodeIndex returned_node) {
  for (const Shard& shard : context_.shards) {
    if (shard.is_recovered && !has_majority(shard) &&
        std::ranges::count(shard.nodes, returned_node) > 0)
      witness_deadlines_[shard.index] = context_.now + kWitnessTimeout;
  }
}

bool PeerNetwork::awaits_witness(const Shard& shard) const {
  return context_.now < witness_deadlines_[shard.index] &&
         std::ranges::any_of(shard.nodes, [&](NodeIndex node) {
           return node != context_.placement.own_node && !is_reachable(node);
         });
}

bool PeerNetwork::is_reachable(NodeIndex node) const {
  return context_.now < peers_[node].reachable_until;
}

bool PeerNetwork::is_voting(NodeIndex node, const Shard& shard) const {
  const std::string& bits = peers_[node].recovered_shards;
  return is_reachable(node) && shard.index / 8 < bits.size() &&
         (bits[shard.index / 8] >> shard.index % 8 & 1) != 0;
}

size_t PeerNetwork::count_voting_peers(const Shard& shard) const {
  return std::ranges::count_if(shard.nodes, [&](NodeIndex node) { return is_voting(node, shard); });
}

bool PeerNetwork::has_majority(const Shard& shard) const {
  return shard.is_recovered && count_voting_peers(shard) + 1 >= shard.get_quorum_size();
}

unsigned PeerNetwork::get_unavailable_slots(const Shard& shard) const {
  unsigned slot_mask = 0;
  for (size_t slot = 0; slot < shard.nodes.size(); ++slot) {
    if (slot != shard.own_slot && !is_voting(shard.nodes[slot], shard)) slot_mask |= 1U << slot;
  }
  return slot_mask;
}

bool PeerNetwork::has_webhook(const Shard& shard) const {
  return context_.options.has_webhook ||
         std::ranges::any_of(shard.nodes, [&](NodeIndex node) { return peers_[node].has_webhook; });
}

bool PeerNetwork::keeps_room_state(const Shard& shard) const {
  return std::ranges::all_of(
      shard.nodes, [&](NodeIndex node) { return keeps_room_state(node) || !is_reachable(node); });
}

bool PeerNetwork::has_restarted_without_key(const Shard& shard, uint32_t fingerprint) const {
  if (loaded_token_keys_.contains(fingerprint) ||
      context_.now < context_.start_time + kTokenRefreshTimeout) {
    return false;
  }
  size_t restarted_count = 1;
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    const Peer& peer = peers_[node];
    if (is_reachable(node) && peer.key_agreement == KeyAgreement::kNewer) return false;
    const bool has_key = std::ranges::count(peer.loaded_token_keys, fingerprint) > 0;
    if (!has_key && !peer.loaded_token_keys.empty()) {
      ++restarted_count;
    } else if (std::ranges::count(shard.nodes, node) > 0) {
      const bool is_awaited = context_.now < peer.reachable_until + kTokenRefreshTimeout;
      if (has_key ? is_awaited : is_reachable(node)) return false;
    }
  }
  // A shard's only replica needs other nodes to show that its keys file is not outdated.
  return has_majority(shard) && !has_outdated_keys_ &&
         (shard.nodes.size() > 1 ||
          2 * restarted_count > context_.options.cluster->directories.size());
}

int PeerNetwork::get_admin_token_balance() const {
  int balance = 1;
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    if (is_reachable(node)) balance += peers_[node].accepts_admin_token ? 1 : -1;
  }
  return balance;
}

bool PeerNetwork::is_isolated() const {
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    if (is_reachable(node)) return false;
  }
  return context_.options.cluster->directory.replica_count > 1;
}

unsigned PeerNetwork::get_webhook_slots(const Shard& shard) const {
  return select_voting_slots(shard, &Peer::has_webhook);
}

unsigned PeerNetwork::get_announcement_slots(const Shard& shard) const {
  return select_voting_slots(shard, &Peer::accepts_announcements);
}

unsigned PeerNetwork::select_voting_slots(const Shard& shard, bool Peer::*property) const {
  unsigned slot_mask = 0;
  for (size_t slot = 0; slot < shard.nodes.size(); ++slot)
    slot_mask |= peers_[shard.nodes[slot]].*property ? 1U << slot : 0;
  return slot_mask & ~get_unavailable_slots(shard);
}

Duration PeerNetwork::get_retransmission_timeout(NodeIndex node) const {
  return std::min(peers_[node].rtt * 5 / 4 + kRetransmissionMargin, link::kMaxRtt);
}

Duration PeerNetwork::get_retransmission_timeout(const Shard& shard) const {
  Duration timeout = kRetransmissionMargin;
  for (const NodeIndex node : shard.nodes) {
    if (is_reachable(node)) timeout = std::max(timeout, get_retransmission_timeout(node));
  }
  return timeout;
}

Duration PeerNetwork::get_base_rtt(const Shard& shard) const {
  Duration rtt{};
  for (const NodeIndex node : shard.nodes) {
    if (is_reachable(node)) rtt = std::max(rtt, std::ranges::min(peers_[node].min_rtts));
  }
  return rtt;
}

Duration PeerNetwork::get_quorum_rtt(const Shard& shard) const {
  std::vector<Duration> rtts(shard.nodes.size(), link::kMaxRtt);
  for (size_t slot = 0; slot < rtts.size(); ++slot) {
    const NodeIndex node = shard.nodes[slot];
    if (slot == shard.own_slot) rtts[slot] = 0s;
    if (is_voting(node, shard)) rtts[slot] = std::ranges::min(peers_[node].min_rtts);
  }
  std::ranges::sort(rtts);
  return rtts[shard.get_quorum_size() - 1];
}

size_t PeerNetwork::count_writing_peers(const Shard& shard) const {
  return std::ranges::count_if(shard.nodes, [&](NodeIndex node) {
    return is_voting(node, shard) && !peers_[node].is_disk_stalled;
  });
}

bool PeerNetwork::is_available(const Shard& shard) const {
  return shard.is_recovered &&
         count_writing_peers(shard) + (store_.is_disk_stalled() ? 0 : 1) >= shard.get_quorum_size();
}

bool PeerNetwork::is_available_without_self(const Shard& shard) const {
  const auto can_write_with = [&](NodeIndex node, NodeIndex other) {
    const Peer& peer = peers_[node];
    return is_voting(node, shard) && !peer.is_disk_stalled &&
           std::ranges::count(peer.unreachable_name_hashes, peers_[other].name_hash) == 0;
  };
  const size_t size = shard.nodes.size();
  for (unsigned mask = 0; mask < 1U << size; ++mask) {
    bool is_quorum = std::cmp_equal(std::popcount(mask), shard.get_quorum_size());
    for (size_t pair = 0; is_quorum && pair < size * size; ++pair) {
      if ((mask >> pair / size & mask >> pair % size & 1) != 0)
        is_quorum = can_write_with(shard.nodes[pair / size], shard.nodes[pair % size]);
    }
    if (is_quorum) return true;
  }
  return false;
}

PeerStatus PeerNetwork::get_peer_status(NodeIndex node) const {
  const Peer& peer = peers_[node];
  return {.name = context_.placement.node_names[node],
          .is_reachable = is_reachable(node),
          .has_placement_mismatch = context_.now < peer.placement_mismatch_until,
          .has_directory_mismatch = context_.now < peer.directory_mismatch_until,
          .is_disk_stalled = is_reachable(node) && peer.is_disk_stalled};
}

bool PeerNetwork::has_peer_taken_step(uint64_t placement_hash) const {
  return std::ranges::count(peers_, placement_hash, &Peer::next_placement_hash) > 0;
}

void PeerNetwork::handle_datagram(const SocketAddress& source, MutableBytes datagram) {
  endpoint_.handle_datagram(context_.now, source, datagram);
}

void PeerNetwork::deliver_local_messages() {
  while (!local_messages_.empty()) {
    const auto [type, payload] = std::move(local_messages_.front());
    local_messages_.pop_front();
    listener_.handle_message(context_.placement.own_node, type,
                             payload.get_bytes().subspan(sizeof(MessageHeader)));
  }
}

void PeerNetwork::handle_timeout() {
  if (challenge_time_ <= context_.now) {
    challenge_time_ = context_.now + kChallengeInterval;
    for (NodeIndex node = 0; node < peers_.size(); ++node) {
      if (peers_[node].session != nullptr) send_challenge(node);
    }
  }
  endpoint_.handle_timeout(context_.now);
}

TimePoint PeerNetwork::get_next_deadline() const {
  return std::min(challenge_time_, endpoint_.get_next_deadline());
}

std::optional<NodeIndex> PeerNetwork::find_initiator(ByteView credential) const {
  const auto fields = ByteReader(credential).read<Credential>();
  const auto peer =
      std::ranges::find(peers_, uint64_t{fields.initiator_name_hash}, &Peer::name_hash);
  if (credential.size() != sizeof(Credential) || peer == peers_.end() ||
      fields.initiator_name_hash == fields.responder_name_hash ||
      fields.responder_name_hash != peers_[context_.placement.own_node].name_hash) {
    return std::nullopt;
  }
  return peer - peers_.begin();
}

std::optional<Key> PeerNetwork::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  if (!find_initiator(credential)) return std::nullopt;
  const auto* key = cluster::find_key(context_.options.keys.directory_link, credential[0]);
  if (key == nullptr) return std::nullopt;
  return derive_link_key(*key, credential);
}

void PeerNetwork::handle_established(TimePoint /*now*/, link::Session& session) {
  if (const std::optional<NodeIndex> node = find_initiator(session.get_credential())) {
    session.set_tag(*node);
    if (node == context_.placement.removed_node) connect_peer(*node, session.get_peer_address());
  }
  send_challenge(session.get_tag());
}

void PeerNetwork::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                ByteView record) {
  const NodeIndex sender = session.get_tag();
  Peer& peer = peers_[sender];
  ByteReader reader(record);
  const auto header = reader.read<MessageHeader>();
  const ByteView message = reader.read_remainder();
  if (!reader.is_valid() || header.boot_id == 0) {
    ++context_.counters.malformed_message_count;
    return;
  }
  if (type == to_integer(MessageType::kChallenge)) {
    proto::Challenge challenge;
    if (!challenge.ParseFromArray(message.data(), message.size())) return;
    handle_challenge(sender, header.boot_id, challenge);
  }
  if (header.boot_id != peer.boot_id) {
    if (now >= std::max({peer.challenge_time + kMinChallengeInterval, peer.placement_mismatch_until,
                         peer.directory_mismatch_until})) {
      send_challenge(sender);
    }
    return;
  }
  if (!store_.get_directory_id().matches_peer(sender)) return;
  store_.observe_counter(header.counter);
  store_.get_positions().observe_peer(sender, header.boot_id, header.durable_position);
  if (type != to_integer(MessageType::kChallenge)) {
    listener_.handle_message(sender, static_cast<MessageType>(type), message);
  }
}

void PeerNetwork::send_challenge(NodeIndex node) {
  Peer& peer = peers_[node];
  peer.challenge_time = context_.now;
  // Keeps the handshake from backing off, so that a peer that returns is found at once.
  if (!peer.session->is_established()) return peer.session->probe_peer(context_.now);
  proto::Challenge challenge;
  challenge.set_nonce(peer.nonce);
  challenge.set_send_time_ns(Duration(context_.now - context_.start_time).count());
  complete_challenge(node, challenge);
  send_message(node, MessageType::kChallenge, challenge);
}

void PeerNetwork::complete_challenge(NodeIndex destination, proto::Challenge& challenge) const {
  std::string bits((context_.shard_table.size() + 7) / 8, '\0');
  for (const Shard& shard : context_.shards) {
    if (shard.is_recovered) bits[shard.index / 8] |= static_cast<char>(1 << shard.index % 8);
  }
  challenge.set_author_boot_id(context_.boot_id);
  challenge.set_recovered_shards(std::move(bits));
  challenge.set_placement_hash(context_.placement.hash);
  challenge.set_is_disk_stalled(store_.is_disk_stalled());
  challenge.set_has_webhook(context_.options.has_webhook);
  challenge.set_keeps_room_state(true);
  challenge.set_accepts_announcements(true);
  challenge.set_previous_placement_hash(store_.get_previous_placement_hash());
  *challenge.mutable_disk() = store_.get_directory_id().make_claim();
  *challenge.mutable_keys() = key_summary_;
  if (context_.now >= context_.start_time + kTokenRefreshTimeout)
    challenge.mutable_loaded_token_keys()->Assign(loaded_token_keys_.begin(),
                                                  loaded_token_keys_.end());
  const DurablePositions& positions = store_.get_positions();
  challenge.set_lineage_id(positions.get_lineage_id());
  challenge.set_lineage_epoch(positions.get_epoch());
  *challenge.mutable_seen_position() = positions.get_seen_position(destination);
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    if (node == context_.placement.own_node || !peers_[node].shares_shard) continue;
    const uint64_t name_hash = peers_[node].name_hash;
    if (!is_reachable(node)) challenge.add_unreachable_nodes(name_hash);
    if (node == destination ||
        (is_reachable(node) &&
         std::ranges::count(peers_[destination].unreachable_name_hashes, name_hash) == 0))
      continue;
    proto::StoredNode::Peer& relayed = *challenge.add_relayed_positions();
    relayed.set_name(context_.placement.node_names[node]);
    *relayed.mutable_seen_position() = positions.get_seen_position(node);
    relayed.mutable_seen_position()->clear_loaded_disks();
  }
}

bool PeerNetwork::check_membership(NodeIndex sender, const proto::Challenge& challenge) {
  Peer& peer = peers_[sender];
  const Placement& placement = context_.placement;
  peer.placement_mismatch_until = peer.directory_mismatch_until = {};
  peer.next_placement_hash = 0;
  const DirectoryId& directory_id = store_.get_directory_id();
  if (challenge.placement_hash() != placement.hash) {
    peer.placement_mismatch_until = context_.now + kChallengeLifetime;
    if (challenge.previous_placement_hash() == placement.hash &&
        (!directory_id.get_id() || directory_id.matches_claim(challenge.disk()))) {
      peer.next_placement_hash = challenge.placement_hash();
      if (peer.next_placement_hash == placement.removal_hash) store_.observe_removal();
    }
    return false;
  }
  if (store_.observe_claim(sender, challenge.disk())) announce_status();
  if (directory_id.matches_peer(sender)) return true;
  peer.directory_mismatch_until = context_.now + kChallengeLifetime;
  return false;
}

void PeerNetwork::record_peer_state(NodeIndex sender, const proto::Challenge& challenge) {
  Peer& peer = peers_[sender];
  peer.recovered_shards = challenge.recovered_shards();
  peer.is_disk_stalled = challenge.is_disk_stalled();
  peer.has_webhook = challenge.has_webhook();
  peer.keeps_room_state = challenge.keeps_room_state();
  peer.accepts_announcements = challenge.accepts_announcements();
  peer.loaded_token_keys.assign(challenge.loaded_token_keys().begin(),
                                challenge.loaded_token_keys().end());
  peer.unreachable_name_hashes = {challenge.unreachable_nodes().begin(),
                                  challenge.unreachable_nodes().end()};
  for (Shard* shard : context_.shard_table) {
    if (!shard->recovering_names.empty() && is_voting(sender, *shard))
      store_.observe_recovery(*shard, context_.placement.node_names[sender]);
  }

  DurablePositions& positions = store_.get_positions();
  if (positions.observe_epoch(sender, challenge.lineage_id(), challenge.lineage_epoch()))
    store_.mark_node_dirty();
  for (const proto::StoredNode::Peer& relayed : challenge.relayed_positions()) {
    if (const std::optional<NodeIndex> node = context_.placement.find_node_index(relayed.name()))
      positions.merge_position(*node, relayed.seen_position());
  }
  peer.accepts_admin_token = accepts_admin_token(challenge.keys(), key_summary_);
  peer.key_agreement = compare_keys(key_summary_, challenge.keys());
  std::vector<KeyAgreement> agreements;
  for (NodeIndex node = 0; node < peers_.size(); ++node) {
    if (is_reachable(node)) agreements.push_back(peers_[node].key_agreement);
  }
  has_outdated_keys_ = are_keys_outdated(agreements);
  has_disputed_keys_ = are_keys_disputed(agreements);
}

void PeerNetwork::handle_challenge(NodeIndex sender, BootId boot_id,
                                   const proto::Challenge& challenge) {
  Peer& peer = peers_[sender];
  if (!check_membership(sender, challenge)) return;
  // This precedes learning the peer's boot id, without which their votes form no quorum.
  if (store_.detect_rollback(sender, challenge.seen_position())) listener_.handle_rollback();
  if (challenge.is_answer() && challenge.nonce() == peer.nonce) {
    peer.nonce = context_.random();
    if (peer.boot_id != boot_id || context_.now > peer.reachable_until + kPauseThreshold)
      start_witness_timeouts(sender);

    const Duration rtt = std::clamp<Duration>(
        context_.now - context_.start_time - Duration(challenge.send_time_ns()), 0s, link::kMaxRtt);
    if (challenge.wall_time_ms() != 0 && rtt < link::kMaxRtt) {
      const TimePoint time = context_.now - rtt / 2;
      context_.clock.set_peer_time(sender, time, decode_wall_time(challenge.wall_time_ms()));
      if (challenge.majority_time_ms() != 0)
        context_.clock.set_relayed_time(time, decode_wall_time(challenge.majority_time_ms()));
    }
    // Rises at once and falls slowly, so that a queue causes no retransmissions.
    peer.rtt = std::max(rtt, (3 * peer.rtt + rtt) / 4);
    peer.reachable_until = context_.now + peer.rtt + kReachabilityMargin;
    if (context_.now >= peer.rtt_period_end) {
      peer.rtt_period_end = context_.now + kRttPeriod;
      peer.min_rtts = {rtt, peer.min_rtts[0]};
    }
    peer.min_rtts[0] = std::min(peer.min_rtts[0], rtt);
    if (std::exchange(peer.boot_id, boot_id) != boot_id) {
      store_.get_positions().observe_lineage(sender, challenge.lineage_id(),
                                             challenge.loaded_disks());
      store_.mark_node_dirty();
      listener_.handle_boot_change(sender);
    }
  }
  if (boot_id == peer.boot_id) record_peer_state(sender, challenge);
  if (challenge.is_answer()) return;
  proto::Challenge answer;
  answer.set_is_answer(true);
  answer.set_nonce(challenge.nonce());
  answer.set_wall_time_ms(context_.clock.get_own_time(context_.now).time_since_epoch() / 1ms);
  if (context_.clock.has_majority_time())
    answer.set_majority_time_ms(context_.get_wall_time().time_since_epoch() / 1ms);
  answer.set_send_time_ns(challenge.send_time_ns());
  *answer.mutable_loaded_disks() = store_.get_positions().get_loaded_disks();
  complete_challenge(sender, answer);
  send_message(sender, MessageType::kChallenge, answer);
}

}  // namespace listcast::directory
