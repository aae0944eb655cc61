#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/client_session.h"
#include "directory/peer_network.h"
#include "directory/timer_queue.h"

namespace listcast::directory {

// Lets a resumed member register with a single replica at first, so that the loss of a site causes
// no burst. That replica announces the member's gateway to its peers. Until the member watches them
// too, they ask it to do so if they have anything for it that the first replica does not deliver.
class WatchAnnouncements {
 public:
  WatchAnnouncements(NodeContext& context, PeerNetwork& network, DatagramSink& sink)
      : context_(context), network_(network), sink_(sink) {}

  // Returns whether every majority includes this replica or a peer that was sent the announcement.
  // With `is_update`, it only reports the roster version of a client that was announced before.
  bool announce_watch(const ClientSession& client, bool is_update);
  void handle_announcement(Shard& shard, const proto::WatchAnnouncement& announcement);
  // `client` has polled this replica.
  void handle_watcher(const ClientSession& client);
  // The register may have a new value.
  void handle_value(const std::string& call_name);
  // The backend has a request for the members of the call.
  void notify_members(const std::string& call_name);
  void handle_timeout();
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Member {
    Shard* shard = nullptr;
    uint64_t incarnation = 0;
    SocketAddress address;
    uint64_t roster_version = 0;
    TimePoint expiry_time;
    // kNever while none is needed.
    TimePoint notification_time = kNever;
  };

  void notify_if_behind(const std::string& call_name, Member& member);
  void schedule_notification(const std::string& call_name, Member& member, TimePoint time);
  // Returns false if there is none.
  bool erase_member(const std::string& call_name, uint64_t incarnation,
                    const SocketAddress& address);

  NodeContext& context_;
  PeerNetwork& network_;
  DatagramSink& sink_;
  absl::flat_hash_map<std::string, std::vector<Member>> calls_;
  TimerQueue<std::string> timers_;
};

}  // namespace listcast::directory
