#pragma once

#include <map>

#include "directory/acceptor.h"
#include "directory/revocation_archive.h"

namespace listcast::directory {

// Keeps storage bounded. It erases tombstones by raising a shard's purge floor, after a majority
// has confirmed that every live call was committed above the new floor. A value below the floor is
// void wherever it turns up, so an old disk cannot resurrect a call.
class Purger {
 public:
  Purger(NodeContext& context, RegisterStore& store, PeerNetwork& network, Acceptor& acceptor,
         Proposer& proposer, RevocationArchive& archive);

  void handle_sweep_request(NodeIndex sender, Shard& shard, const proto::VoteRequest& request);
  void handle_sweep_vote(size_t sender_slot, Shard& shard, const proto::Vote& vote);
  void handle_timeout();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Sweep {
    // The counter is the floor to reach.
    Ballot ballot;
    VoteTally tally;
    TimePoint end_time;
  };

  void check_shard(Shard& shard);
  void announce_purge_floor(const Shard& shard, uint64_t purge_floor);
  // Whether the register has members or events, or revokes a token.
  bool is_live(const Register& entry) const;
  uint64_t select_purge_floor(const Shard& shard) const;
  // Starts to rewrite some of the calls that `purge_floor` would lose. Returns whether none is
  // left.
  bool rewrite_live_calls(Shard& shard, uint64_t purge_floor);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Acceptor& acceptor_;
  Proposer& proposer_;
  RevocationArchive& archive_;

  std::map<uint32_t, Sweep> sweeps_;
  TimerQueue<Shard*> timers_;
};

}  // namespace listcast::directory
