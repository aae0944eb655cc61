#pragma once

#include "directory/client_session.h"
#include "directory/presence.h"
#include "directory/proposer.h"
#include "directory/relay_probe.h"

namespace listcast::directory {

// Decides when silent members are removed. Silence alone proves nothing, because the directory may
// be the one that is cut off, so each rule also needs evidence that clients reach this replica. The
// replicas exchange what they have heard before a removal is due, so that a failure of the one that
// hears a member does not shorten its time. Any voter that has heard it prevents its removal too.
// Without another member as a witness, one of the member's relays has to confirm the silence.
class MemberExpiry {
 public:
  MemberExpiry(NodeContext& context, PeerNetwork& network, Proposer& proposer, Presence& presence,
               DatagramSink& sink, DatagramSink& relay_sink);

  // Records a poll of `member_id`, and expires the members that this witness has not heard either.
  void handle_member_poll(const ClientSession& witness, uint32_t member_id,
                          const proto::CallValue& value, const membership::proto::Request& poll);
  // If the call is full, lets `join` replace a silent member. Returns false while the silent
  // members still have time to answer a request to reconnect; the join must then be retried.
  bool prepare_join(Shard& shard, const std::string& call_name, Operation& join);
  // Both forward the message between two replicas that do not reach each other.
  void handle_presence_query(Shard& shard, size_t sender_slot, const proto::PresenceReport& query);
  void handle_presence_answer(const Shard& shard, const proto::PresenceReport& answer);
  // Returns false if `datagram` is no relay's answer.
  bool handle_relay_datagram(ByteView datagram) { return relays_.handle_datagram(datagram); }
  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  // A call in which one member polls this replica and another one has missed a poll.
  struct SuspectCall {
    Shard* shard = nullptr;
    // The latest poll of any member.
    TimePoint poll_time;
    // When this replica last proposed an expiry.
    TimePoint expiry_time = TimePoint::min();
  };

  // Returns false if the call needs no further check.
  bool query_presence(const std::string& call_name, const SuspectCall& call);
  void expire_abandoned_calls(Shard& shard);
  void remove_members_of_retired_keys(Shard& shard);
  void submit_expiry(Shard& shard, const std::string& call_name, const proto::CallValue& value,
                     std::vector<uint32_t> silent_members, Duration silence);

  NodeContext& context_;
  PeerNetwork& network_;
  Proposer& proposer_;
  Presence& presence_;
  DatagramSink& sink_;
  RelayProbe relays_;
  // Since when members of any calls have polled this replica without a gap, and the latest poll.
  TimePoint reachable_time_;
  TimePoint poll_time_;
  // When a join first asked the silent members of each full call to reconnect.
  absl::flat_hash_map<std::string, TimePoint> liveness_probe_times_;
  // Each has one entry in query_timers_.
  absl::flat_hash_map<std::string, SuspectCall> suspect_calls_;
  TimerQueue<std::string> query_timers_;
  TimePoint cleanup_time_;
  TimePoint key_check_time_;
  TimerQueue<Shard*> scan_timers_;
};

}  // namespace listcast::directory
