#pragma once

#include <deque>
#include <map>

#include "membership/directory_client.h"
#include "membership/replica_connections.h"
#include "membership/request_tracker.h"

namespace listcast::membership {

// The state machine behind a DirectoryClient, whose header documents the public functions: one
// member from its join until it has left or been removed.
class MembershipSession final : ReplicaConnections::Listener, RequestTracker::Listener {
 public:
  MembershipSession(std::shared_ptr<const cluster::ClusterConfig> cluster, DatagramSink& sink,
                    Random& random, SharedAccess shared_access);
  RequestId join(TimePoint now, JoinParameters parameters);
  bool resume(TimePoint now, const MemberCredentials& credentials);
  MemberCredentials get_credentials() const;
  RequestId leave(TimePoint now);
  RequestId set_source_filter(TimePoint now, const SourceFilter& filter);
  RequestId refresh_token(TimePoint now, const std::string& token);
  RequestId update_profile(TimePoint now, const ProfileUpdate& update);
  RequestId read_membership(TimePoint now);
  RequestId repeat_join(TimePoint now);
  void set_locators(TimePoint now, const Locators& locators);
  void handle_address_change(TimePoint now);
  bool accept_signed_roster(TimePoint now, ByteView signed_roster);
  void accept_removal_proof(TimePoint now, ByteView proof);
  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  friend class DirectoryClient;

  // kCancelling: leave() was called before the join was saved.
  enum class State : uint8_t { kIdle, kJoining, kCancelling, kMember, kFinished };

  // A request whose result the application awaits.
  struct ReportedRequest {
    Operation operation{};
    // For kRefreshToken.
    std::string token;
    // See proto::Request.
    uint32_t sequence = 0;
  };

  bool is_active() const { return state_ != State::kIdle && state_ != State::kFinished; }

  void exclude_local_delay(TimePoint now, TimePoint due_time);
  void cancel_join(TimePoint now);
  RequestId refuse_request(Operation operation, RefusalReason reason, std::string message);
  RequestId add_member_request(TimePoint now, proto::Request request, Operation operation);
  RequestId add_request(TimePoint now, proto::Request request, std::optional<Operation> operation);
  void replace_internal_request(TimePoint now, RequestId& id, proto::Request request);
  void report_saved(TimePoint now, RequestId id, RosterVersion version);
  void report_unconfirmed(TimePoint now, RequestId id);
  // A token refresh or a profile update was added, or has ended.
  void release_next_request(TimePoint now);

  // Returns whether the endpoint has confirmed `message`, which `rank` has pushed.
  bool report_message(size_t rank, const proto::BackendMessage& message);
  void confirm_message(TimePoint now, uint64_t id);
  // Ends the incarnation and resolves its pending requests.
  void finish_membership(TimePoint now);
  // Returns the outcome of a request that is pending at that end.
  Outcome decide_final_outcome(RequestId id, const ReportedRequest& request, bool was_member) const;
  void handle_removal(TimePoint now, RemovalReason reason, RosterVersion version,
                      const Roster& latest_roster);
  std::optional<Roster> parse_newer_roster(ByteView signed_roster) const;
  void adopt_roster(TimePoint now, Roster roster, ByteView signed_roster);
  // A restore of all replicas can take this member's entry back in `next_roster`.
  void repeat_lost_updates(TimePoint now, const Roster& next_roster);
  // Repeats the refresh that saved `token_`, unless `roster` has its grants or another is pending.
  void repeat_refresh(TimePoint now, const Roster& roster);
  bool adopt_ticket(TimePoint now, const proto::Response& response);
  void complete_request(TimePoint now, proto::Request& request, bool needs_token) override;
  void handle_response(TimePoint now, size_t rank, const proto::Response& response) override;
  void handle_poll_refusal(TimePoint now, size_t rank, const proto::Response& response);
  void handle_saved_join(TimePoint now, const proto::Response& response);
  void handle_removal_response(TimePoint now, const proto::Response& response);
  void handle_session_loss(TimePoint now, size_t rank) override;
  void handle_connection_change(TimePoint now) override { tracker_.handle_connection_change(now); }
  void handle_new_address() override { events_.emplace_back(AddressChanged{}); }

  void handle_outcome(TimePoint now, RequestResult result) override;

  Random& random_;
  ReplicaConnections connections_;
  RequestTracker tracker_;
  State state_ = State::kIdle;
  bool is_leaving_ = false;
  bool is_join_reported_ = false;
  // A bit for each rank whose session refuses this member's polls.
  uint32_t refusing_ranks_ = 0;
  TimePoint join_time_;
  // The end of the latest time that exclude_local_delay has counted.
  TimePoint local_delay_end_;
  uint64_t clock_id_ = 0;
  uint64_t join_order_ = 0;
  auth::TokenClaims claims_;
  std::string token_;
  uint64_t secret_id_ = 0;

  std::map<RequestId, ReportedRequest> requests_;
  RequestId last_request_id_ = 0;
  RequestId join_id_ = 0;
  RequestId locator_request_id_ = 0;
  RequestId filter_request_id_ = 0;
  RequestId renewal_request_id_ = 0;
  RequestId grants_request_id_ = 0;
  uint32_t filter_sequence_ = 0;
  uint32_t token_sequence_ = 0;
  uint32_t profile_sequence_ = 0;
  // The sequence of the refresh that saved `token_`, or 0 if this session did not send one.
  uint32_t saved_token_sequence_ = 0;
  std::deque<DirectoryEvent> events_;

  MemberId member_id_{};
  Roster roster_;
  Bytes signed_roster_;
  ResponseAssembler relayed_push_;
  // Set if a peer or a relay has reported the removal.
  std::string removal_proof_;
  // The version at which the directory confirmed that this incarnation is not a member.
  RosterVersion final_version_ = 0;
  // See proto::Response.
  std::optional<uint32_t> final_profile_sequence_;
  auth::Ticket ticket_;
  uint32_t ticket_key_id_ = 0;
  TimePoint renewal_time_ = kNever;
  Locators locators_;
  TimePoint locator_refresh_time_ = kNever;
  TrackSummarySource track_source_;
  // Of the latest confirmed backend messages, the oldest first.
  std::vector<uint64_t> message_ids_;
  // By the id of an unconfirmed one, the replicas that have pushed it.
  std::map<uint64_t, std::set<size_t>> message_ranks_;
  HeardMemberSource heard_member_source_;
  TimePoint unreachable_report_time_ = kNever;
};

}  // namespace listcast::membership
