#pragma once

#include "directory/watch_service.h"

namespace listcast::directory {

// Members that watched this replica before it restarted do not know that their watch is gone. Until
// their polls have shown it, this asks the members of each call that changes to reconnect.
class RestartNotifier {
 public:
  RestartNotifier(NodeContext& context, const WatchService& watches, DatagramSink& sink);

  void handle_new_commit(Shard& shard, const std::string& call_name);
  void handle_timeout();
  TimePoint get_next_deadline() const { return reconnect_timers_.get_next_deadline(); }

 private:
  struct ReconnectRequest {
    Shard* shard = nullptr;
    std::string call_name;
    int remaining_count = 0;
  };

  void request_reconnection(ReconnectRequest request);

  NodeContext& context_;
  const WatchService& watches_;
  DatagramSink& sink_;
  TimerQueue<ReconnectRequest> reconnect_timers_;
  // Members that joined up to this version may have registered their watch before the restart.
  uint64_t early_join_version_ = 0;
};

}  // namespace listcast::directory
