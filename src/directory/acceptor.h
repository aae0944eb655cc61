#pragma once

#include <functional>

#include "directory/peer_network.h"
#include "directory/presence.h"
#include "directory/register_store.h"

namespace listcast::directory {

// The Paxos acceptor of every register on this node.
class Acceptor {
 public:
  Acceptor(NodeContext& context, RegisterStore& store, PeerNetwork& network,
           const Presence& presence)
      : context_(context), store_(store), network_(network), presence_(presence) {}

  // Votes on a READ, PREPARE or ACCEPT, unless the shard is still recovering.
  void handle_vote_request(NodeIndex sender, Shard& shard, const proto::VoteRequest& request);
  // Promises a SWEEP's ballot for the whole shard, and votes if `is_ready`.
  void handle_sweep_request(NodeIndex sender, Shard& shard, const proto::VoteRequest& request,
                            bool is_ready);

 private:
  proto::Vote make_vote(const Shard& shard, const proto::VoteRequest& request) const;
  void send_vote(NodeIndex destination, proto::Vote vote, bool waits_for_disk);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  const Presence& presence_;
};

}  // namespace listcast::directory
