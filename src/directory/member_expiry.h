#pragma once

#include "directory/client_session.h"
#include "directory/presence.h"
#include "directory/proposer.h"

namespace listcast::directory {

// Decides when silent members are removed. Silence alone proves nothing, because the directory may
// be the one that is cut off, so each rule also needs evidence that clients reach this replica. Any
// voter that has heard the member still prevents its removal.
class MemberExpiry {
 public:
  MemberExpiry(NodeContext& context, Proposer& proposer, Presence& presence, DatagramSink& sink);

  // Records a poll of `member_id`, and expires the members that this witness has not heard either.
  void handle_member_poll(const ClientSession& witness, uint32_t member_id,
                          const proto::CallValue& value, const membership::proto::Request& poll);
  // If the call is full, lets `join` replace a silent member. Returns false while the silent
  // members still have time to answer a request to reconnect; the join must then be retried.
  bool prepare_join(Shard& shard, const std::string& call_name, Operation& join);
  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  void expire_abandoned_calls(Shard& shard);
  void submit_expiry(Shard& shard, const std::string& call_name, const proto::CallValue& value,
                     Duration silence);

  NodeContext& context_;
  Proposer& proposer_;
  Presence& presence_;
  DatagramSink& sink_;
  // Since when members of any calls have polled this replica without a gap, and the latest poll.
  TimePoint reachable_time_;
  TimePoint poll_time_;
  // When a join first asked the silent members of each full call to reconnect.
  absl::flat_hash_map<std::string, TimePoint> liveness_probe_times_;
  // When a witness last caused an expiry in each call.
  absl::flat_hash_map<std::string, TimePoint> expiry_times_;
  TimePoint cleanup_time_;
  TimerQueue<Shard*> scan_timers_;
};

}  // namespace listcast::directory
