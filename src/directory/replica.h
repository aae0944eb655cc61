#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/datagram_sink.h"
#include "base/random.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "directory/call_update.h"
#include "directory/shard_state.h"
#include "directory/storage.h"
#include "membership/protocol.h"
#include "membership/request_result.h"
#include "membership/roster.h"

namespace listcast::membership::proto {
class BackendMessage;
}  // namespace listcast::membership::proto

namespace listcast::directory {

struct ReplicaOptions {
  std::shared_ptr<const cluster::ClusterConfig> cluster;
  cluster::ClusterKeys keys;
  // The name of this node in cluster->directories.
  std::string node_name;
  // An ended call's tombstone is erased after one to three of these. Each purge rewrites the live
  // calls of its shard. It is at least 20 s.
  Duration purge_interval = membership::kPurgeInterval;
  // Whether the driver calls take_events. Events are recorded if any node of the shard does.
  bool has_webhook = false;
  // The fingerprints of the token keys that this process had before `keys`.
  std::set<uint32_t> earlier_token_keys;
};

// Records in `next` that the same process has run with `previous`, also if a new Replica gets it.
void inherit_token_keys(const ReplicaOptions& previous, ReplicaOptions& next);

// All of these outlive the replica.
struct ReplicaEnvironment {
  DatagramSink& client_sink;  // Sends from the node's client address
  DatagramSink& peer_sink;    // Sends from the node's peer address
  DatagramSink& relay_sink;   // Sends to the relays' client addresses
  Storage& storage;
  Random& random;
};

// A backend's request. Each one is linearizable.
struct AdminRequest {
  enum class Action : uint8_t {
    kShow,
    kKick,
    kEnd,
    kUpdateMember,
    kUpdateCall,
    kCreate,
    // Refused with kInvalidToken if `token` is revoked.
    kCheckToken,
  };

  Action action{};
  std::string call_name;
  // For kKick, kUpdateMember and kCheckToken.
  std::string identity;
  RoomUpdate update;
  proto::TokenTimes token;
};

struct CallInstance {
  membership::Roster roster;
  // The recent former members, each with a lower bound of the time since its departure.
  std::vector<std::pair<MemberId, Duration>> departure_ages;
  // See FormerMembers.
  std::map<MemberId, std::string> former_identities;
};

struct AdminResult {
  enum class Status : uint8_t {
    kSaved,
    // No such call or member. A kick has still revoked the identity's tokens.
    kNotFound,
    // Not applied, for `reason`.
    kRefused,
    // This node holds no replica of the call's shard.
    kWrongNode,
    // Not applied: no majority, or overload.
    kUnavailable,
    // The request timed out and may still take effect.
    kUnknown,
  };

  Status status{};
  // For kSaved and kNotFound, the roster after the request.
  membership::Roster roster;
  membership::RefusalReason reason{};
  // The issue time of the kicked member's token has no fraction of a second.
  bool has_whole_second_token = false;
  // With it: see auth::estimate_backdating.
  Duration token_backdating{};
};

// A replica asks a member for its tracks at most this often.
inline constexpr Duration kTrackRequestInterval = 100ms;

// A member's latest answer.
struct MemberTracks {
  Duration age = Duration::max();
  std::vector<membership::TrackSummary> tracks;
};

struct CallSummary {
  std::string name;
  CallId call_id{};
  membership::RosterVersion version = 0;
  size_t member_count = 0;
};

// The shards on which a node votes, and the placement whose majorities its votes belong to.
struct RecoveredShards {
  uint64_t placement_hash = 0;
  size_t replica_count = 0;
  // In ascending order.
  std::vector<uint32_t> indexes;
};

// A saved change of a call's membership. Every replica reports it with the same fields.
struct CallEvent {
  enum class Type : uint8_t { kMemberJoined, kMemberLeft, kCallEnded, kCallCreated };

  Type type{};
  std::string call_name;
  CallId call_id{};
  // Counts the events of `call_id` from 1.
  uint32_t sequence = 0;
  // If not 0, a random part of the event's id, because a restore may have repeated `sequence`.
  uint32_t id_suffix = 0;
  // A Unix time that never decreases within a call.
  int64_t time_ms = 0;
  // When the member had joined, or the call had started. Absent if no release recorded that yet.
  std::optional<int64_t> start_ms;
  // If set, that time is unknown, and between this one and `start_ms`.
  std::optional<int64_t> earliest_start_ms;
  // If set, a restore has lost whether and when the member left, or the call ended, from this time
  // to `time_ms`. The webhook may have had that event.
  std::optional<int64_t> earliest_end_ms;
  MemberId member_id{};
  std::string identity;
  // Profile::name.
  std::string display_name;
  // For kCallEnded, that of the last member, or kExpired after a created call's timeout.
  membership::RemovalReason reason{};
  auth::MemberKind member_kind{};
  // See livekit::format_participant_sid.
  bool has_unique_sid = false;

  friend bool operator==(const CallEvent&, const CallEvent&) = default;
};

// Returns the delay that follows a failed delivery of events, after the previous `delay`.
constexpr Duration extend_retry_delay(Duration delay) {
  return std::clamp<Duration>(2 * delay, 500ms, 15s);
}

struct EventBatch {
  std::vector<CallEvent> events;
  // The registers that they come from, each with the version of its last one.
  std::vector<std::pair<std::string, uint64_t>> sources;
  // The committed values of those registers.
  std::vector<ValuePointer> values;
};

// Cumulative since the start of the process.
struct ReplicaCounters {
  // Client requests, polls and retries included.
  uint64_t request_count = 0;
  uint64_t poll_count = 0;
  // Requests that changed a call and that this node acknowledged.
  uint64_t acknowledged_change_count = 0;
  uint64_t refused_request_count = 0;
  uint64_t overloaded_request_count = 0;
  // Client datagrams that had waited too long in the socket, and handshakes above a limit.
  uint64_t shed_datagram_count = 0;
  uint64_t malformed_message_count = 0;
  uint64_t unsupported_version_count = 0;  // Datagrams
  uint64_t ballot_conflict_count = 0;
  uint64_t pushed_roster_count = 0;
  // Expiries that this node proposed. One may remove several members.
  uint64_t expiry_count = 0;
  uint64_t purged_record_count = 0;
  // Recoveries that a peer forced, because it had seen writes that this node lacked.
  uint64_t rollback_count = 0;
};

struct PeerStatus {
  std::string name;
  bool is_reachable = false;
  // Whether its cluster file places the shards differently, so that it is ignored.
  bool has_placement_mismatch = false;
  // Whether its disk has another directory id, or only one of the two has an id, so that it is
  // ignored.
  bool has_directory_mismatch = false;
  bool is_disk_stalled = false;
  // Whether a recovery needs it although it is no replica: it leaves the shard, or the directory
  // has yet to start.
  bool is_required = false;
  // The unavailable shards of this node that wait for the peer.
  size_t blocked_shard_count = 0;
};

struct ReplicaStatus {
  // Shards with a replica here; those that have finished recovery; those of them with a majority
  // whose disks are not stalled.
  size_t shard_count = 0;
  size_t recovered_shard_count = 0;
  size_t available_shard_count = 0;
  std::vector<uint32_t> available_shard_indexes;
  // Whether, for every shard, other replicas that reach each other form such a majority.
  bool is_safe_to_restart = false;
  // The shards that this node has left, and keeps until their added replicas vote.
  size_t leaving_shard_count = 0;
  // Whether the other nodes have removed this one.
  bool is_removed = false;
  // See PeerNetwork. The node then serves no client.
  bool has_outdated_keys = false;
  // Whether most reachable nodes refuse this node's admin token, and whether at least half do.
  bool is_admin_token_refused = false;
  bool is_admin_token_disputed = false;
  // See PeerNetwork.
  bool is_isolated = false;
  // See RegisterStore for both.
  Duration write_delay{};
  bool is_disk_stalled = false;
  size_t call_count = 0;
  // Calls and tombstones.
  size_t record_count = 0;
  // Those of them with events that the webhook may lack.
  size_t undelivered_record_count = 0;
  size_t client_session_count = 0;
  size_t queued_request_count = 0;
  // See ClusterClock.
  WallTime wall_time;
  bool has_webhook = false;
  DiskStatus disk;
  std::vector<StoppedShard> stopped_shards;
  std::vector<PeerStatus> peers;
  ReplicaCounters counters;
};

// One directory node: its replicas of all shards placed on it. Sans-I/O and single-threaded. Reread
// get_next_deadline() after any non-const call; output is batched until handle_timeout().
class Replica {
 public:
  // Throws std::runtime_error if the node is not in the cluster, a key list is empty, or `state`
  // belongs to another node or cluster, or to a shard placement from which Placement allows no step
  // to this one.
  Replica(TimePoint now, WallTime wall_time, ReplicaOptions options, const StoredState& state,
          const ReplicaEnvironment& environment);
  ~Replica();

  // Both decrypt `datagram` in place. `queue_delay` is how long it has waited in the socket.
  void handle_client_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                              Duration queue_delay = 0s);
  void handle_peer_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram);
  // For a socket that only `relay_sink` uses.
  void handle_relay_datagram(TimePoint now, ByteView datagram);
  // The kernel has dropped datagrams of clients.
  void handle_client_overflow(TimePoint now);
  // All batches up to `sequence` are durable.
  void handle_write_completion(TimePoint now, uint64_t sequence);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  // The wall clock advances with `now` between calls. Call it to follow a clock step.
  void set_wall_time(TimePoint now, WallTime wall_time);
  // Whether `options` has another placement, which only a new Replica on the same disk can adopt.
  // Throws std::runtime_error if that would refuse it, or if the step has to wait for a node.
  bool needs_restart(const ReplicaOptions& options) const;
  // Whether the other nodes have removed this one, which a new Replica on the same disk then
  // follows. Call it after handle_timeout().
  bool is_restart_requested() const;
  // Applies new keys and node addresses. Throws std::runtime_error, and changes nothing, for
  // options that the constructor would reject.
  void reload_config(TimePoint now, ReplicaOptions options);

  // Calls `handle_result` once, within 5 s and possibly before returning. It must not call back.
  void submit_admin_request(TimePoint now, AdminRequest request,
                            std::function<void(const AdminResult&)> handle_result);
  // Returns up to `limit` of this node's calls with names above `after_name`, in order of name.
  // It reads local state only, so it may lag behind the majority. An ended call is listed with no
  // members until it is purged, so that its version overrides a lagging node's in a merged list.
  std::vector<CallSummary> list_calls(const std::string& after_name, size_t limit) const;
  // The same without the calls whose end it knows to be saved.
  std::vector<CallSummary> list_live_calls(const std::string& after_name, size_t limit) const;
  // Returns the encoded roster if this node's latest commit of the call has `version`.
  std::optional<std::string> find_committed_roster(const std::string& call_name,
                                                   membership::RosterVersion version) const;
  // Asks the members of the instance `call_id` that watch this replica for their tracks, and
  // returns their earlier answers.
  std::map<MemberId, MemberTracks> poll_tracks(TimePoint now, const std::string& call_name,
                                               CallId call_id);
  // Sends `message` to those `recipients` that watch this replica and have not confirmed it, at
  // most once per round trip, and returns those that have.
  std::set<MemberId> push_message(TimePoint now, const std::string& call_name, CallId call_id,
                                  const membership::proto::BackendMessage& message,
                                  const std::set<MemberId>& recipients);
  RecoveredShards list_recovered_shards() const;
  // Returns those of `call_ids` that this node knows, also from local state.
  std::vector<CallInstance> find_instances(const std::vector<CallId>& call_ids) const;
  ReplicaStatus get_status() const;

  // Makes a blank disk one of a new directory, which starts once every node's disk is. Calls
  // `handle_result(true)` when that is durable, or `handle_result(false)` at once for another disk.
  // Neither this callback nor that of install_shard is called if the disk fails.
  // With `revokes_tokens` the directory refuses the tokens that were issued until now.
  void initialize_disk(TimePoint now, std::function<void(bool is_accepted)> handle_result,
                       bool revokes_tokens = false);
  // Returns this disk's copy, which is empty if the node holds none or `index` is no shard's.
  // It has up to `limit` registers, with names above `after_name`.
  ShardSnapshot export_shard(uint32_t index, const std::string& after_name = "",
                             size_t limit = SIZE_MAX) const;
  // Calls `handle_result` like submit_admin_request, with the latest commit of a call or of one of
  // its overflow or archive registers. That is null without a majority, or on another node.
  void read_register(TimePoint now, const std::string& name,
                     std::function<void(CommitPointer)> handle_result);
  // Like read_register, after it has set a blob register that holds `expected` to `blob`. A null
  // commit leaves the outcome unknown.
  void replace_blob(TimePoint now, const std::string& name, std::string expected, std::string blob,
                    std::function<void(CommitPointer)> handle_result);
  // Whether this node votes in the register's shard, and reaches a majority of it.
  bool is_register_available(const std::string& name) const;
  // Returns the blob that this node has accepted, which may be old or never committed.
  std::string peek_blob(const std::string& name) const;
  // Replaces this disk's copy, and reports kInstalled when that is durable. The shard starts once
  // all its replicas have this timeline.
  void install_shard(TimePoint now, const ShardInstallation& installation,
                     std::function<void(InstallResult)> handle_result);

  // Returns the events that this node should deliver now, and adds no further call's once it has
  // `target_count`. Call it a few times per second, and finish_events for each batch with events.
  EventBatch take_events(TimePoint now, size_t target_count);
  void finish_events(TimePoint now, const EventBatch& batch, bool is_delivered);
  // Instead of finish_events, for a batch whose delivery has failed. After a delay that grows with
  // their failures, take_deferred_events returns the events of one of its registers at a time.
  void defer_events(TimePoint now, const EventBatch& batch);
  EventBatch take_deferred_events(TimePoint now);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace listcast::directory
