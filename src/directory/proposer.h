#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "base/token_bucket.h"
#include "directory/call_record.h"
#include "directory/learner.h"
#include "directory/operation.h"
#include "directory/round_window.h"
#include "directory/timer_queue.h"
#include "directory/vote_tally.h"

namespace listcast::directory {

// Runs operations through CASPaxos, one round at a time per call, with all of the call's waiting
// operations in each round. It also does admission control.
class Proposer {
 public:
  Proposer(NodeContext& context, RegisterStore& store, PeerNetwork& network, Learner& learner)
      : context_(context), store_(store), network_(network), learner_(learner) {}

  // Calls `handle_result`, if set, once and within 5 s; a refusal may come before returning. The
  // callback must not call the proposer. Other than a join, it is saved only once
  // Learner::ensure_propagation holds.
  void submit_operation(Shard& shard, const std::string& call_name, Operation operation,
                        ResultCallback handle_result);
  bool has_operations(const std::string& call_name) const { return calls_.contains(call_name); }
  size_t get_operation_count() const { return operation_count_; }

  void handle_vote(size_t sender_slot, const proto::Vote& vote);
  // The call's commit or its holders have changed.
  void handle_commit_change(const std::string& call_name);
  void handle_timeout();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  // Leaves go first: they protect privacy and free resources.
  enum Priority : uint8_t { kLeavePriority, kJoinPriority, kRefreshPriority, kPriorityCount };

  struct Request {
    enum class Stage : uint8_t { kWaiting, kInRound, kCommitted };

    Operation operation;
    ResultCallback handle_result;
    TimePoint arrival_time;
    Stage stage = Stage::kWaiting;
    // Whether an accept has carried a change by this request. It can then no longer be refused
    // without a commit.
    bool was_carried = false;
    // Whether it has waited for another proposer, which shows that there is a majority.
    bool has_met_competitor = false;
    OperationResult result;
    // Of a backend's change: its result in each accept that has carried it, by ballot counter.
    std::map<uint64_t, OperationResult> carried_results;

    TimePoint get_expiry_time() const;
  };

  struct Round {
    proto::Phase phase{};
    Ballot ballot;
    TimePoint start_time;
    VoteTally tally;
    // The latest accepted value that the votes have shown; while accepting, the proposed value.
    Ballot accepted;
    ValuePointer value;
    // See Vote. While accepting, what would hold for the proposed value if the round failed.
    uint64_t uncommitted_version = 0;
    uint64_t purge_floor = 0;
    uint64_t restore_counter = 0;
    int64_t min_issue_time_ms = 0;
    // That of all votes so far, or 0 if they differ.
    std::optional<uint64_t> ledger_digest;
    // What the prepare asks about presence, and the answers.
    Duration silence{};
    PresenceTally presence;
    // Whether all accept votes so far have promised the next ballot.
    bool is_next_promised = true;
    int retransmission_count = 0;
  };

  struct Call {
    std::string name;
    Shard* shard = nullptr;
    std::vector<Request> requests;
    std::optional<Round> round;
    // With a round, its next retransmission. Without, the end of a backoff.
    TimePoint action_time;
    // The earliest entry in timers_ that is still to be honored.
    TimePoint timer_time = kNever;
    // Since when the call has let another proposer go first.
    TimePoint deferral_start = kNever;
    // A read round has shown that this commit is outdated.
    Ballot outdated_commit;
    bool is_waiting_for_slot = false;
    bool was_prepare_rejected = false;
  };

  static Priority get_priority(Operation::Kind kind);
  static bool has_queue_space(const Call& call, const Operation& operation);
  void schedule_call(Call& call, TimePoint time);
  void advance_call(Call& call);
  bool is_ready_to_report(const Call& call, const Request& request);
  void complete_requests(Call& call);
  void try_start_round(Call& call);
  bool can_answer_from_commit(const Call& call, const Register* entry);
  bool defers_to_other_proposer(Call& call, const Register* entry);
  void send_vote_request(Call& call, unsigned slot_mask);
  // Whether the prepared value has old events of which this node knows no commit.
  bool has_undated_events(const Call& call, const Round& round) const;
  bool awaits_minority(const Call& call, const Round& round) const;
  void finish_comparisons(Call& call, const Round& round);
  void finish_read(Call& call, Round& round);
  CallRecord::Base select_base(const Call& call, const Round& round) const;
  void redate_uncommitted_events(const Call& call, Round& round) const;
  void apply_request(Request& request, CallRecord& record, uint64_t ballot_counter) const;
  void check_ledger_digests(Call& call, const Round& round);
  void begin_accept(Call& call, Round& round);
  void finish_accept(Call& call, Round& round);
  // The round's requests succeed with `commit`, or wait for the next round if it is null.
  static void settle_round_requests(Call& call, const CommitPointer& commit);
  void end_round(Call& call, const CommitPointer& commit);
  static void record_competition(Call& call);
  void abort_round(Call& call);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Learner& learner_;
  absl::node_hash_map<std::string, Call> calls_;
  TimerQueue<std::string> timers_;
  std::array<std::deque<std::string>, kPriorityCount> slot_queues_;
  size_t operation_count_ = 0;
  RoundWindow window_;
  // Limits what the versions that clients report add to the ballot counter: the effect of 4,096
  // restarts, and of one more per second. The counter then stays below 2^53 for centuries.
  TokenBucket counter_limiter_{0x1p20, 0x1p32};
  // Limits what rejected prepares add to it, to an eighth of that rate.
  TokenBucket lead_limiter_{/*tokens_per_second=*/32, /*capacity=*/32};
};

}  // namespace listcast::directory
