#pragma once

#include <functional>

#include "directory/peer_network.h"
#include "directory/register_store.h"
#include "directory/timer_queue.h"
#include "membership/signed_roster.h"

namespace listcast::directory {

// Signs commits and spreads them. Every replica that holds a commit resends it to the reachable
// replicas that lack it, so watchers get it even if the proposer dies or cannot reach them all.
class Learner {
 public:
  // Called when a register's commit, or the set of its holders, has changed.
  using Callback = std::function<void(Shard& shard, const std::string& call_name, bool is_new)>;

  Learner(NodeContext& context, RegisterStore& store, PeerNetwork& network, Callback handle_change);

  // Applies the context's current signing key.
  void reload_key();
  // A majority has accepted `value` at `ballot`.
  CommitPointer publish_value(Shard& shard, const std::string& call_name, Ballot ballot,
                              ValuePointer value);
  // Whether a majority holds a commit of `version` or later. If not, the resending starts again.
  bool ensure_held(Shard& shard, const std::string& call_name, uint64_t version);

  void handle_commit(size_t sender_slot, Shard& shard, proto::Commit& message);
  void handle_receipt(size_t sender_slot, Shard& shard, const proto::CommitReceipt& receipt);
  void handle_timeout();
  TimePoint get_next_deadline() const { return resend_timers_.get_next_deadline(); }

 private:
  // Returns whether the commit has a new version.
  bool learn_commit(Shard& shard, const std::string& call_name, CommitPointer commit);
  void send_commit(const Shard& shard, const std::string& call_name, const Commit& commit,
                   unsigned slot_mask);
  void schedule_resend(Shard& shard, const std::string& call_name, Register& entry);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Callback handle_change_;
  membership::RosterSigner signer_;
  TimerQueue<std::pair<Shard*, std::string>> resend_timers_;
};

}  // namespace listcast::directory
