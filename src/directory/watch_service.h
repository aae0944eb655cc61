#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/client_session.h"
#include "directory/commit_receipts.h"
#include "directory/member_expiry.h"
#include "directory/presence.h"
#include "directory/proposer.h"
#include "directory/watch_announcements.h"

namespace listcast::directory {

// Pushes each commit to the call's watchers until they acknowledge it. The proposer pushes first,
// and the other replicas only if it does not report success in time.
class WatchService {
 public:
  WatchService(NodeContext& context, RegisterStore& store, PeerNetwork& network, Proposer& proposer,
               Presence& presence, MemberExpiry& expiry, CommitReceipts& receipts,
               WatchAnnouncements& announcements);

  // Handles a POLL or an ACKNOWLEDGE of an authorized client.
  void handle_poll(ClientSession& client, const membership::proto::Request& request);
  void remove_watcher(ClientSession& client);
  std::span<ClientSession* const> get_watchers(const std::string& call_name) const;

  // See Learner::Listener for both.
  std::vector<uint64_t> list_watchers(const std::string& call_name) const;
  void handle_new_commit(Shard& shard, const std::string& call_name,
                         std::span<const uint64_t> served_incarnations);
  // Tells the members of a call that ended before `purge_floor`, a round trip before the next
  // commit.
  void handle_purged_call(const std::string& call_name, uint64_t purge_floor);
  void handle_delivery(const proto::Delivery& delivery);
  // The register has a new accepted value, whose commit may never arrive.
  void handle_accept(const std::string& call_name);
  // See Replica::poll_tracks.
  std::map<MemberId, MemberTracks> poll_tracks(const std::string& call_name,
                                               const proto::CallValue& value);
  // See Replica::push_message.
  std::set<MemberId> push_message(const std::string& call_name, const proto::CallValue& value,
                                  const membership::proto::BackendMessage& message,
                                  const std::set<MemberId>& recipients);
  // Tells the watchers once, without waiting for their polls.
  void announce_ticket_keys();
  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  struct Call {
    std::vector<ClientSession*> watchers;
    // The version whose delivery this replica has yet to report, or 0.
    uint64_t unreported_version = 0;
    bool is_repair_scheduled = false;
  };

  // Returns false if the identity has too many watchers.
  bool add_watcher(Call& call, ClientSession& client, const Register* entry);
  void remove_abandoned_watcher(Call& call, const ClientSession& successor);
  // Stores that the watchers of the client's call have been heard since a restore.
  void confirm_watchers(const ClientSession& client);
  void store_address(const ClientSession& client);
  membership::proto::Response add_watch_fields(ClientSession& client,
                                               membership::proto::Response response);
  void send_watch_response(ClientSession& client, membership::proto::Response response);
  void push_commit(ClientSession& client, const Commit& commit, bool is_poll_answer);
  void schedule_push(ClientSession& client, TimePoint time);
  void repeat_push(uint64_t client_id);
  void report_delivery(const Shard& shard, const std::string& call_name, Call& call);
  void schedule_repair(const std::string& call_name, Call& call, TimePoint time);
  void repair_commit(const std::string& call_name);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  Proposer& proposer_;
  Presence& presence_;
  MemberExpiry& expiry_;
  CommitReceipts& receipts_;
  WatchAnnouncements& announcements_;
  absl::flat_hash_map<std::string, Call> calls_;
  absl::flat_hash_map<uint64_t, ClientSession*> watchers_;
  // Early attempts come first, because late ones mostly go to clients that are unreachable.
  std::array<TimerQueue<uint64_t>, 2> push_timers_;
  TokenBucket push_limiter_;
  TimerQueue<std::string> repair_timers_;
};

}  // namespace listcast::directory
