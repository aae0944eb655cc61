#pragma once

#include "directory/peer_network.h"
#include "directory/timer_queue.h"

namespace listcast::directory {

// Lets a replica catch up on the changes that it missed. Each shard sends the fingerprints of its
// registers to one peer after another, and adopts the values that differ. Safety does not depend on
// it: it returns a change that a bare majority saved to full redundancy.
class AntiEntropy {
 public:
  AntiEntropy(NodeContext& context, RegisterStore& store, PeerNetwork& network);

  void handle_copy_chunk(Shard& shard, const proto::CopyChunk& chunk);
  void handle_timeout();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  // The comparison of one shard with one peer. It resumes at `after_name` if a message is lost.
  struct Comparison {
    size_t slot = 0;
    uint64_t nonce = 0;
    std::string after_name;
    // The end of the requested range, or empty for the end of the shard.
    std::string last_name;
    bool is_complete = true;
  };

  void request_differences(const Shard& shard, Comparison& comparison);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  // Indexed by shard index.
  std::vector<Comparison> comparisons_;
  TimerQueue<Shard*> timers_;
};

}  // namespace listcast::directory
