#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/token_bucket.h"
#include "cluster/cluster_config.h"
#include "link/endpoint.h"
#include "membership/response_chunks.h"
#include "membership/shared_access.h"
#include "membership/shared_sessions.h"

namespace listcast::membership {

// A client's sessions with the replicas of one call, each identified by its rank in
// get_call_nodes. It keeps a majority of them connected and polled, preferring low ranks: any
// majority that saves a change then includes a replica that this client watches. A channel of a
// gateway's shared session can take the place of a session.
class ReplicaConnections final : private link::EndpointHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Sets the fields that all requests share. The token is needed if `needs_token`.
    virtual void complete_request(TimePoint now, proto::Request& request, bool needs_token) = 0;
    virtual void handle_response(TimePoint now, size_t rank, const proto::Response& response) = 0;
    // The replica has forgotten everything that it received so far, or cannot answer it any more.
    virtual void handle_session_loss(TimePoint now, size_t rank) = 0;
    // select_replica may have a new answer.
    virtual void handle_connection_change(TimePoint now) = 0;
    // The healthy replica of the lowest rank sees this client at a new address.
    virtual void handle_new_address() = 0;
  };

  ReplicaConnections(std::shared_ptr<const cluster::ClusterConfig> cluster, Listener& listener,
                     DatagramSink& sink, Random& random, SharedAccess shared_access);

  // A replica without a session asks for one with `reconnect_datagram`.
  void open_connections(TimePoint now, const std::string& call_name, Bytes reconnect_datagram);
  // The same after start_watching, for a member whose previous host used `previous_relay`. With
  // shared sessions, it watches one replica at once, and the others from their next polls on.
  void resume_connections(TimePoint now, const std::string& call_name, Bytes reconnect_datagram,
                          RelayId previous_relay);
  // The join is saved. Starts the periodic polls, which keep the replicas pushing rosters.
  void start_watching(TimePoint now);
  void close_connections(TimePoint now);
  void set_cluster(TimePoint now, std::shared_ptr<const cluster::ClusterConfig> cluster);
  const cluster::ClusterConfig& get_cluster() const { return *cluster_; }

  // Returns the replica that a request should go to now, if any. `excluded_ranks` is a bit mask.
  std::optional<size_t> select_replica(TimePoint now, uint32_t excluded_ranks);
  bool is_majority(uint32_t rank_mask) const;
  // Keeps select_replica from returning `rank` for `duration`.
  void avoid_replica(TimePoint now, size_t rank, Duration duration);
  // Records that `rank` did not answer a request.
  void report_timeout(TimePoint now, size_t rank);
  // While requests are pending, no session is closed.
  void set_has_requests(TimePoint now, bool has_requests);
  void send_request(TimePoint now, size_t rank, proto::Request request);
  // Returns how long an immediate answer from `rank` may take.
  Duration get_response_timeout(size_t rank) const;
  // Returns the longest of the healthy replicas', or link::kMaxRtt without any.
  Duration get_round_trip_time() const;
  // Returns the latest time since which all watched replicas but one have answered polls, each of
  // them while it had a majority.
  TimePoint get_answer_time() const;
  // Returns the likely reason why no replica has answered a request.
  std::string describe_silence() const;
  uint64_t get_sent_request_count() const { return sent_request_count_; }
  // See MemberCredentials::commit_receipt.
  std::string export_receipt() const { return receipt_ ? receipt_->SerializeAsString() : ""; }
  void import_receipt(const std::string& bytes);

  // Gives the handshakes in progress more time.
  void extend_timeouts(Duration duration);
  void poll_all(TimePoint now);
  // Sends a link keepalive to the healthy replica of the lowest rank.
  void send_keepalive(TimePoint now);
  // The client backs off only while the replicas know where to ask it to reconnect.
  void set_is_address_saved(TimePoint now, bool is_saved);
  // The same holds for reaching a relay. Returns whether that has changed. Regaining one renews the
  // watches, because the client's NAT may have lost its state.
  bool set_has_relay(TimePoint now, bool has_relay);
  // Replaces the channels with sessions.
  void use_own_sessions(TimePoint now);

  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram);
  // Handles what the channels have received. Call it before any timer that awaits an answer.
  void read_channels(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  void add_to_working_set(WorkingSet& set) const {
    set.add_elements(connections_);
    endpoint_.add_to_working_set(set);
  }

 private:
  // kSuspect: the one watched replica that does not answer while all others do. They get every
  // commit too, so there is no hurry, and the loss of a replica causes no burst at the survivors.
  enum class State : uint8_t { kClosed, kConnecting, kHealthy, kSuspect, kFailed };

  struct Connection {
    Duration get_round_trip_time() const;

    std::string node_name;
    SocketAddress address;
    // It has one of these two, unless it is kClosed.
    link::Session* session = nullptr;
    std::unique_ptr<SharedChannel> channel;
    State state = State::kClosed;
    // It is kClosed until `deadline`, but counts towards the majority, because the watched replica
    // announces this member to it.
    bool is_deferred = false;
    // Whether the replica has accepted this session's token or incarnation.
    bool is_authorized = false;
    // A member's polls on a channel have no token until one is refused, so that more fit a
    // datagram.
    bool omits_token = false;
    // Whether it has confirmed the watch, at this client's current address.
    bool has_watch = false;
    // Whether it has refused the directory key since its last completed handshake.
    bool has_refused_key = false;
    // Whether it has said that it reaches no majority, so that it may miss commits.
    bool lacks_majority = false;
    uint8_t unanswered_poll_count = 0;
    // When it last answered a poll while it had a majority.
    TimePoint answer_time;
    TimePoint open_time;
    TimePoint reconnect_time;
    // kClosed: when to try again. kConnecting: when it fails. Otherwise: the next poll or retry.
    TimePoint deadline;
    TimePoint avoidance_end;
    ResponseAssembler assembler;
  };

  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_local_migration(TimePoint now, link::Session& session) override;

  void handle_channel_event(TimePoint now, size_t rank, const SharedChannel::Event& event);
  void handle_new_session(TimePoint now, size_t rank);
  void handle_message(TimePoint now, size_t rank, bool is_chunk, ByteView record);
  void handle_migration(TimePoint now, size_t rank);
  // The replica at `source` has no session with this client, and asks for one.
  void handle_reconnect_request(TimePoint now, const SocketAddress& source);
  void handle_response(TimePoint now, size_t rank, const proto::Response& response);
  void create_connections(const std::string& call_name, Bytes reconnect_datagram);
  // Returns the nearest replica that runs outside the site of `previous_relay`, which may be lost.
  std::optional<size_t> select_first_replica(TimePoint now, RelayId previous_relay) const;
  // The deferred connections open with their nodes' next polls if `is_announced`, or else now.
  void schedule_deferred_connections(TimePoint now, bool is_announced);
  // Returns the rank of the channel on which a join takes the least time, or 0 without channels.
  size_t find_fastest_replica(TimePoint now) const;
  void open_connection(TimePoint now, size_t rank);
  void close_connection(TimePoint now, size_t rank);
  void reopen_connection(TimePoint now, size_t rank);
  // The replica has sent something of its own accord, and may not hear this client.
  void handle_notification(TimePoint now, size_t rank);
  void renew_watch(TimePoint now, Connection& connection);
  void skip_unavailable_replicas(TimePoint now, uint32_t replica_mask);
  void defer_handshakes(TimePoint now);
  void expedite_retries(TimePoint now);
  // Returns the failed replica with the earliest deadline.
  std::optional<size_t> find_next_retry() const;
  void run_timer(TimePoint now, size_t rank);
  void handle_silence(TimePoint now, size_t rank);
  // Whether the healthy replicas get every commit that a silent one would push.
  bool can_tolerate_suspect() const;
  void fail_suspects(TimePoint now);
  void send_poll(TimePoint now, size_t rank);
  void open_needed_connections(TimePoint now);
  void close_surplus_connections(TimePoint now);
  Duration get_retry_interval(TimePoint now) const;
  Duration get_poll_timeout(TimePoint now, size_t rank) const;
  bool has_backed_off(TimePoint now, const Connection& connection) const;
  TimePoint draw_poll_time(TimePoint now, const Connection& connection);
  size_t count_connections(State state) const;

  std::shared_ptr<const cluster::ClusterConfig> cluster_;
  Listener& listener_;
  Random& random_;
  link::Endpoint endpoint_;
  SharedAccess shared_access_;
  std::string call_name_;
  Bytes reconnect_datagram_;
  std::optional<proto::CommitReceipt> receipt_;
  // Resumptions come in bursts, so such a receipt is omitted with the token.
  bool is_receipt_imported_ = false;
  std::vector<Connection> connections_;
  // Until the join is saved, requests prefer this replica (journal/join-round-trips.md).
  size_t join_rank_ = 0;
  bool is_watching_ = false;
  // The only open connection has yet to confirm its watch.
  bool awaits_announcement_ = false;
  bool has_requests_ = false;
  bool is_address_saved_ = true;
  bool has_relay_ = true;
  bool has_attached_ = false;
  // When the set of open connections is next reviewed.
  TimePoint review_time_ = kNever;
  // When the client last began a request or had to register a watch.
  TimePoint backoff_start_;
  // When a replica with a majority last confirmed the watch.
  TimePoint majority_time_;
  TokenBucket retry_limiter_{1, 1};
  uint64_t sent_request_count_ = 0;
};

}  // namespace listcast::membership
