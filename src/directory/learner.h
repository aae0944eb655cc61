#pragma once

#include <span>

#include "directory/peer_network.h"
#include "directory/register_store.h"
#include "directory/timer_queue.h"
#include "membership/signed_roster.h"

namespace listcast::directory {

// Signs commits and spreads them. Every replica that holds a commit resends it to the reachable
// replicas that lack it, so watchers get it even if the proposer dies or cannot reach them all.
class Learner {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Returns the incarnations to which this replica pushes the call's commits.
    virtual std::vector<uint64_t> list_watchers(const std::string& call_name) const = 0;
    // The register has a commit of a new version, which its proposer pushes to
    // `served_incarnations` unless that is this replica.
    virtual void handle_new_commit(Shard& shard, const std::string& call_name,
                                   std::span<const uint64_t> served_incarnations) = 0;
    // The register's commit, or the set of its holders, has changed.
    virtual void handle_commit_change(const std::string& call_name) = 0;
    virtual void handle_purged_call(const std::string& call_name, uint64_t purge_floor) = 0;
  };

  Learner(NodeContext& context, RegisterStore& store, PeerNetwork& network, Listener& listener);

  // Applies the context's current signing key.
  void reload_key();
  // A majority has accepted `value` at `ballot`.
  CommitPointer publish_value(Shard& shard, const std::string& call_name, Ballot ballot,
                              ValuePointer value);
  // A majority has no value above `purge_floor`, so every call of that name up to it has ended.
  void publish_purge(const std::string& call_name, uint64_t purge_floor) {
    listener_.handle_purged_call(call_name, purge_floor);
  }
  // Whether the members get `version` within 2 s even if this node fails now: a repair is fast
  // enough, or a majority holds that commit or a later one. If not, the resending starts again.
  bool ensure_propagation(Shard& shard, const std::string& call_name, uint64_t version);

  void handle_commit(size_t sender_slot, Shard& shard, const proto::Commit& message);
  void handle_receipt(size_t sender_slot, Shard& shard, const proto::CommitReceipt& receipt);
  void handle_timeout();
  TimePoint get_next_deadline() const { return resend_timers_.get_next_deadline(); }

 private:
  bool is_repair_fast(const Shard& shard) const;
  // Returns whether the commit has a new version.
  bool learn_commit(Shard& shard, const std::string& call_name, CommitPointer commit);
  void schedule_resend(Shard& shard, const std::string& call_name, Register& entry);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Listener& listener_;
  membership::RosterSigner signer_;
  TimerQueue<std::pair<Shard*, std::string>> resend_timers_;
};

}  // namespace listcast::directory
