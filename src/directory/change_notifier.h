#pragma once

#include "directory/relayed_push.h"
#include "directory/watch_service.h"

namespace listcast::directory {

// Reaches the members that pushes cannot, because a restart or a long partition ended their session
// here. Until some replica knows that a member has a change, this asks the member to reconnect. A
// client can therefore back off during an outage, and the cost is in proportion to the changes.
class ChangeNotifier {
 public:
  ChangeNotifier(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                 Proposer& proposer, const WatchService& watches, DatagramSink& sink,
                 DatagramSink& relay_sink);

  // The register may have a new value.
  void handle_value(Shard& shard, const std::string& call_name);
  // See Learner::Listener.
  void handle_new_commit(Shard& shard, const std::string& call_name,
                         std::span<const uint64_t> served_incarnations);
  void handle_delivery(const proto::Delivery& delivery);
  void handle_delivery_query(NodeIndex sender, proto::Delivery query);
  // The client has closed its session, as it does when it learns of its removal.
  void handle_client_close(const ClientSession& client);
  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  // A call with a version above Register::delivered_version.
  struct UndeliveredCall {
    uint64_t latest_version = 0;
    // The latest version that a check found undelivered. Checks of earlier ones end.
    uint64_t overdue_version = 0;
    // The version that a peer has reported, by incarnation.
    absl::flat_hash_map<uint64_t, uint64_t> reported_versions;
  };

  struct DeliveryCheck {
    Shard* shard = nullptr;
    std::string call_name;
    uint64_t version = 0;
    // Attempt 0 only queries the peers. It is for values that were most likely delivered long ago.
    uint32_t attempt = 0;
  };

  void run_check(DeliveryCheck check);
  // Returns the members and recently removed members that may lack the check's version.
  std::vector<const proto::MemberSecret*> list_uninformed_members(const DeliveryCheck& check,
                                                                  const UndeliveredCall& call,
                                                                  const Register& entry) const;
  void push_through_relays(const DeliveryCheck& check, const Register& entry,
                           std::vector<const proto::MemberSecret*> members);
  bool is_watching(const std::string& call_name, const proto::MemberSecret& member) const;
  void notify_unless_watching(const std::string& call_name, const Register& entry,
                              const proto::MemberSecret& member);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Proposer& proposer_;
  const WatchService& watches_;
  DatagramSink& sink_;
  RelayedPush relayed_push_;
  absl::flat_hash_map<std::string, UndeliveredCall> calls_;
  // The first check of a new change never waits for the limiter.
  TimerQueue<DeliveryCheck> first_checks_;
  TimerQueue<DeliveryCheck> limited_checks_;
  TokenBucket check_limiter_;
};

}  // namespace listcast::directory
