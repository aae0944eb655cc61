#pragma once

#include <map>
#include <optional>

#include "membership/replica_connections.h"
#include "membership/request_result.h"

namespace listcast::membership {

// Retransmits a client's requests, fails over between replicas, and decides their outcomes. A
// request is refused only when no attempt of it can still take effect.
class RequestTracker {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The request is gone unless the outcome is kUnknown. `result.operation` is not set.
    virtual void handle_outcome(TimePoint now, RequestResult result) = 0;
  };

  RequestTracker(ReplicaConnections& connections, Listener& listener, Random& random)
      : connections_(connections), listener_(listener), random_(random) {}

  // `message` has a new request_id. A held request is not sent until release_held_requests.
  void add_request(TimePoint now, proto::Request message, bool is_held);
  // A token refresh or a profile update stays held until the earlier ones of its kind are gone, so
  // that the sequence that the directory has stored tells whether it took effect.
  void release_held_requests(TimePoint now);
  void remove_request(TimePoint now, RequestId id);
  // Postpones the outcomes that the passing of time decides.
  void extend_timeouts(TimePoint now, Duration duration);
  // Whether an attempt has been sent and not refused.
  bool has_open_attempt(RequestId id) const;

  // Handles a response of any status but SAVED, which is the owner's to interpret.
  void handle_response(TimePoint now, size_t rank, const proto::Response& response);
  void handle_session_loss(TimePoint now, size_t rank);
  void handle_connection_change(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  struct PendingRequest {
    proto::Request message;
    TimePoint start_time;
    TimePoint send_time;
    // When the request began, or a replica last worked on it.
    TimePoint progress_time;
    // A bit for each rank that has refused it for its content, well after that time.
    uint32_t refusing_ranks = 0;
    // From the first such refusal on, and while they lack a majority, the replicas are asked in
    // turn. These have had their turn.
    uint32_t asked_ranks = 0;
    // The replica that has the latest attempt and has not given a final answer to it.
    std::optional<size_t> rank;
    uint8_t unanswered_count = 0;
    uint32_t failover_count = 0;
    bool is_held = false;
    bool is_reported_unknown = false;
    // For each rank, the latest attempt on its session unless it was refused.
    std::map<size_t, uint32_t> open_attempts;
    // Whether an attempt was open when its session ended.
    bool has_lost_attempt = false;
    RefusalReason reason = RefusalReason::kNoMajority;
    std::string refusal_message;

    bool has_open_attempt() const { return has_lost_attempt || !open_attempts.empty(); }
    // Whether it can be refused, and no replica can still be working on an earlier attempt.
    bool awaits_refusals(TimePoint now) const;
    TimePoint get_deadline() const;
  };

  void run_timer(TimePoint now, PendingRequest& request);
  void send_attempt(TimePoint now, PendingRequest& request);
  void handle_attempt_refusal(TimePoint now, size_t rank, PendingRequest& request,
                              const proto::Response& response);
  void refuse_request(TimePoint now, PendingRequest& request);

  ReplicaConnections& connections_;
  Listener& listener_;
  Random& random_;
  std::map<RequestId, PendingRequest> requests_;
};

}  // namespace listcast::membership
