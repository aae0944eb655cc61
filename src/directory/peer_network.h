#pragma once

#include <deque>

#include "directory/key_agreement.h"
#include "directory/node_context.h"
#include "directory/register_store.h"
#include "link/endpoint.h"

namespace listcast::directory {

// Link record types between replicas. Each carries the protobuf message of the same name.
enum class MessageType : uint8_t {
  kChallenge = link::kFirstRecordType,
  kVoteRequest,
  kVote,
  kCommit,
  kCommitReceipt,
  kPurgeFloor,
  kCopyRequest,
  kCopyChunk,
  kDelivery,
  // Both carry a Delivery. The query asks which incarnations have its version.
  kDeliveryQuery,
  kDeliveryAnswer,
  // Both carry a PresenceReport.
  kPresenceQuery,
  kPresenceAnswer,
  // Both carry a TimelineChange.
  kTimelineChange,
  kTimelineReceipt,
  kWatchAnnouncement,
};

// Carries messages between the directory nodes, and tracks each peer's boot id. A boot id
// changes only on the answer to a fresh challenge, so a delayed message cannot restore an old one.
class PeerNetwork final : private link::EndpointHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The message comes from the sender's known boot, or from this node.
    virtual void handle_message(NodeIndex sender, MessageType type, ByteView message) = 0;
    // Called before any message of the new boot.
    virtual void handle_boot_change(NodeIndex node) = 0;
    // See RegisterStore::detect_rollback.
    virtual void handle_rollback() = 0;
  };

  PeerNetwork(NodeContext& context, RegisterStore& store, Listener& listener, DatagramSink& sink);

  // Applies the context's current addresses and keys.
  void connect_peers();

  // `destination` may be this node. Delivery is unreliable.
  void send_message(NodeIndex destination, MessageType type,
                    const google::protobuf::MessageLite& message);
  // Sends to each replica of `shard` whose bit is set in `slot_mask`. The message waits for up to
  // `max_delay` to share a datagram.
  void send_to_slots(const Shard& shard, unsigned slot_mask, MessageType type,
                     const google::protobuf::MessageLite& message, Duration max_delay = 0s);
  // Tells the peers soon that a shard has been recovered.
  void announce_status();

  // This process has not run for seconds, as when its machine is restored with its memory.
  void handle_pause();
  // Whether a replica has yet to answer, shortly after a peer's return has restored a majority. It
  // may be the only one that knows of a rollback, so this node does not vote yet.
  bool awaits_witness(const Shard& shard) const;

  // Returns 0 if unknown.
  BootId get_boot_id(NodeIndex node) const {
    return node == context_.placement.own_node ? context_.boot_id : peers_[node].boot_id;
  }
  bool is_reachable(NodeIndex node) const;
  // Whether `node` is reachable and says that it has recovered the shard.
  bool is_voting(NodeIndex node, const Shard& shard) const;
  size_t count_voting_peers(const Shard& shard) const;
  bool has_majority(const Shard& shard) const;
  // Returns a bit for each slot of a peer that is not voting.
  unsigned get_unavailable_slots(const Shard& shard) const;
  // Whether a replica of the shard has one, as far as this node has heard.
  bool has_webhook(const Shard& shard) const;
  // See CallValue.has_room_state. The second is true unless a reachable replica does not.
  bool keeps_room_state(NodeIndex node) const { return peers_[node].keeps_room_state; }
  bool keeps_room_state(const Shard& shard) const;
  // Whether every reachable replica, and a majority, has run for a minute and never had the token
  // key since its start, and no other one had it when it was last heard. After a leak, a replica
  // that has been silent for a minute does not count. False while this node's keys may be outdated.
  bool has_restarted_without_key(const Shard& shard, uint32_t fingerprint) const;
  // Returns a bit for each slot of a voting peer with a webhook.
  unsigned get_webhook_slots(const Shard& shard) const;
  // Returns a bit for each slot of a voting peer that handles a WatchAnnouncement.
  unsigned get_announcement_slots(const Shard& shard) const;
  Duration get_retransmission_timeout(NodeIndex node) const;
  // Returns the largest timeout of the shard's reachable replicas.
  Duration get_retransmission_timeout(const Shard& shard) const;
  // Returns the largest round-trip time of the shard's reachable replicas, without queueing.
  Duration get_base_rtt(const Shard& shard) const;
  // Returns the same of the nearest majority, or link::kMaxRtt without one.
  Duration get_quorum_rtt(const Shard& shard) const;
  // Counts the voting peers whose disks are not stalled.
  size_t count_writing_peers(const Shard& shard) const;
  // Whether a majority votes and has disks that are not stalled.
  bool is_available(const Shard& shard) const;
  // Whether such peers that reach each other form a majority.
  bool is_available_without_self(const Shard& shard) const;
  // Whether `node` shares a shard with this one.
  uint64_t get_name_hash(NodeIndex node) const { return peers_[node].name_hash; }
  bool shares_shard(NodeIndex node) const { return peers_[node].shares_shard; }
  // Sets neither is_required nor blocked_shard_count.
  PeerStatus get_peer_status(NodeIndex node) const;
  // Whether a peer has taken the step from this placement to the one with `placement_hash`.
  bool has_peer_taken_step(uint64_t placement_hash) const;
  // See are_keys_outdated.
  bool has_outdated_keys() const { return has_outdated_keys_; }
  // See are_keys_disputed.
  bool has_disputed_keys() const { return has_disputed_keys_; }
  // Returns the reachable nodes that accept this node's admin token, with itself, minus the others.
  int get_admin_token_balance() const;
  // Whether a majority needs a peer and none is reachable, as with a retired directory_link key.
  bool is_isolated() const;

  void handle_datagram(const SocketAddress& source, MutableBytes datagram);
  // Delivers the messages that this node sent to itself.
  void deliver_local_messages();
  bool has_local_messages() const { return !local_messages_.empty(); }
  void handle_timeout();
  TimePoint get_next_deadline() const;
  const link::EndpointStatistics& get_statistics() const { return endpoint_.get_statistics(); }

 private:
  struct Peer {
    bool shares_shard = false;
    uint64_t name_hash = 0;
    // Each node sends on the session that it opened, and receives on those that it accepted.
    link::Session* session = nullptr;
    SocketAddress address;
    BootId boot_id = 0;
    uint64_t nonce = 0;
    TimePoint challenge_time;
    TimePoint reachable_until;
    Duration rtt{};
    // The least round-trip time in the current and in the previous period.
    std::array<Duration, 2> min_rtts{Duration::max(), Duration::max()};
    TimePoint rtt_period_end;
    // Until then, the peer counts as running with another placement, or another directory's disk.
    TimePoint placement_mismatch_until;
    TimePoint directory_mismatch_until;
    // The placement to which it has gone from this one, or 0.
    uint64_t next_placement_hash = 0;
    // The rest is from the latest challenge of the known boot.
    bool is_disk_stalled = false;
    bool has_webhook = false;
    bool keeps_room_state = true;
    bool accepts_announcements = false;
    bool accepts_admin_token = true;
    KeyAgreement key_agreement = KeyAgreement::kCompatible;
    std::string recovered_shards;
    std::vector<uint32_t> loaded_token_keys;
    std::vector<uint64_t> unreachable_name_hashes;
  };

  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;

  unsigned select_voting_slots(const Shard& shard, bool Peer::*property) const;
  void connect_peer(NodeIndex node, const SocketAddress& address);
  std::optional<NodeIndex> find_initiator(ByteView credential) const;
  Payload encode_message(const google::protobuf::MessageLite& message) const;
  void send_payload(NodeIndex destination, MessageType type, const Payload& payload,
                    Duration max_delay);
  void send_challenge(NodeIndex node);
  void complete_challenge(NodeIndex destination, proto::Challenge& challenge) const;
  void handle_challenge(NodeIndex sender, BootId boot_id, const proto::Challenge& challenge);
  // Returns whether the sender has this node's placement and directory.
  bool check_membership(NodeIndex sender, const proto::Challenge& challenge);
  void start_witness_timeouts(NodeIndex returned_node);
  void record_peer_state(NodeIndex sender, const proto::Challenge& challenge);

  NodeContext& context_;
  RegisterStore& store_;
  Listener& listener_;
  link::Endpoint endpoint_;
  std::vector<Peer> peers_;
  std::deque<std::pair<MessageType, Payload>> local_messages_;
  TimePoint challenge_time_;
  // By shard index.
  std::vector<TimePoint> witness_deadlines_;
  // The fingerprints of all that this process has had.
  std::set<uint32_t> loaded_token_keys_;
  proto::KeySummary key_summary_;
  bool has_outdated_keys_ = false;
  bool has_disputed_keys_ = false;
};

// The mask of all slots for PeerNetwork::send_to_slots.
inline constexpr unsigned kAllSlots = ~0U;

}  // namespace listcast::directory
