#pragma once

#include <memory>
#include <vector>

#include "client/client_core.h"
#include "client/media_session.h"
#include "client/shared_port.h"

namespace listcast::client {

// The membership life cycle behind ClientCore: requests, their results, and the incarnations.
class ClientCore::Implementation final : private SharedPort::Client {
 public:
  Implementation(ClientOptions options, DatagramSink& sink, Random& random);
  ~Implementation() override;

  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  std::optional<Event> poll_event();
  void add_to_working_set(WorkingSet& set) const;
  void add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set,
                                WorkingSet& directory_set) const;
  TimePoint get_directory_deadline() const { return directory_deadline_; }

  RequestId join(TimePoint now);
  std::string export_state() const;
  void resume(TimePoint now, const std::string& bytes, uint32_t attempt, bool is_handover);
  void suspend(TimePoint now);
  RequestId leave(TimePoint now);
  RequestId read_membership(TimePoint now);
  RequestId set_source_filter(TimePoint now, const membership::SourceFilter& filter);
  RequestId request_token_refresh(TimePoint now, std::string token);
  ErrorCode refresh_token(TimePoint now, std::string token);
  RequestId update_profile(TimePoint now, const ProfileUpdate& update);
  void set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology);
  // Call it after changing `settings`.
  void apply_settings(TimePoint now);

  MembershipState get_state() const;
  bool needs_directory() const;
  // Both return null unless the state is kJoined.
  MediaSession* find_media_session() const;
  // Returns the media session that handles datagrams and timers, if any.
  MediaSession* find_running_session() const;
  const membership::DirectoryClient* find_directory_client() const;

  auth::TokenClaims claims;
  ClientSettings settings;
  RosterInfo roster;
  SourceFilter public_source_filter;
  ClientStatistics statistics;
  uint64_t last_data_id = 0;
  // From a resumption until ClientCore::end_data_repetitions.
  bool may_repeat_data = false;
  bool is_data_paused = false;
  // When the current membership was resumed.
  TimePoint resumption_time;
  membership::RemovalReason removal_reason = membership::RemovalReason::kUnknown;

 private:
  struct OpenRequest {
    membership::RequestId directory_id = 0;
    RequestId id = 0;
    RequestKind kind{};
    // For a leave: the version at which a later membership's part of it was saved.
    membership::RosterVersion min_version = 0;
    // For a join or a refresh: the token that it presents.
    std::string token;
    bool is_reported_unknown = false;
  };

  // One join and what follows from it. After its end it stays until its requests have completed.
  struct Membership {
    Membership(std::shared_ptr<const cluster::ClusterConfig> cluster, DatagramSink& sink,
               Random& random, membership::SharedAccess access)
        : directory(std::move(cluster), sink, random, std::move(access)) {}

    bool is_leaving() const {
      return std::ranges::count(open_requests, RequestKind::kLeave, &OpenRequest::kind) > 0;
    }

    // Whether the directory may have its incarnation as a member, now or later.
    bool may_be_member() const {
      return is_joined || !join_filter ||
             std::ranges::count(open_requests, RequestKind::kJoin, &OpenRequest::kind) > 0;
    }

    membership::DirectoryClient directory;
    std::unique_ptr<MediaSession> media_session;
    std::vector<OpenRequest> open_requests;
    bool is_joined = false;
    // The source filter that its join carries. A resumed membership has no join.
    std::optional<membership::SourceFilter> join_filter;
    // The published relays of the state that it has resumed.
    std::vector<uint32_t> previous_relays;
  };

  std::shared_ptr<const cluster::ClusterConfig> get_cluster() const;
  RequestId track_request(Membership& membership, membership::RequestId directory_id,
                          RequestKind kind, std::string token = {});
  void apply_token_verdict(const std::string& token, const RequestResult& result);
  RequestId complete_locally(RequestKind kind, ErrorCode error, std::string message);
  Membership* find_leaving_membership() const;
  // Returns the latest one, so that a transferred leave waits for each of them in turn.
  Membership* find_leaving_predecessor(const Membership& membership) const;
  // Reports the leave `id` once a leave of `membership` is saved.
  void transfer_leave(TimePoint now, Membership& membership, RequestId id,
                      membership::RosterVersion min_version);
  void handle_directory_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                                 Duration read_delay) override;
  void start_membership(TimePoint now, const crypto::KeyPair& key_pair, uint64_t epoch);
  // `call` is absent until the join is saved.
  std::unique_ptr<MediaSession> create_media_session(const MediaSession::Dependencies& dependencies,
                                                     std::optional<CallId> call);
  // Closes the media sessions that no longer run.
  void close_media_sessions(TimePoint now);
  void end_membership(TimePoint now);
  std::optional<Event> poll_data_event();
  void erase_finished_memberships(TimePoint now);
  // Reports what the directory clients have learned, and destroys what has ended.
  void process_events(TimePoint now);
  void handle_result(TimePoint now, Membership& membership,
                     const membership::RequestResult& result);
  // Returns whether the current membership has a new roster.
  bool adopt_roster(TimePoint now);

  // Its token is the one that the next join presents.
  ClientOptions options_;
  // The last token that the directory accepted, or the initial one.
  std::string accepted_token_ = options_.token;
  uint64_t delivered_target_bit_rate_ = kUnlimitedBitRate;
  DatagramSink& sink_;
  link::CloseRepeater close_repeater_{sink_};
  UplinkHistory uplink_history_;
  Random& random_;
  EventQueue events_;
  // Oldest first.
  std::vector<std::unique_ptr<Membership>> memberships_;
  // The last membership, unless it has ended.
  Membership* current_ = nullptr;
  // A membership whose media session tells the peers of the call's end or its leave, until that
  // time.
  Membership* lingering_ = nullptr;
  TimePoint linger_end_time_;
  RequestId last_request_id_ = 0;
  bool has_pending_events_ = false;
  // The earliest deadline of the directory clients, which changes far less often than it is read.
  TimePoint directory_deadline_ = kNever;
};

}  // namespace listcast::client
