#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "lab/load/event_recorder.h"
#include "lab/network/platform.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Records how long each of this machine's nodes takes from its start until it is ready.
class ReadinessPoller {
 public:
  // Watches all nodes, which were started at `start_time`.
  ReadinessPoller(Platform& platform, const ClusterLayout& layout, const Cluster& cluster,
                  TimePoint start_time);
  ~ReadinessPoller() { is_stopped_ = true; }

  // Watches the nodes that have a process now, and had none at the previous call.
  void watch_started_nodes(TimePoint start_time);
  // Moves the results so far to `events`.
  void record_starts(EventRecorder& events);

 private:
  void poll_nodes();

  Platform& platform_;
  const ClusterLayout& layout_;
  const Cluster& cluster_;
  // By node.
  std::vector<std::optional<pid_t>> pids_;
  std::mutex mutex_;
  std::map<EndpointIndex, TimePoint> start_times_;
  std::vector<history::NodeStart> starts_;
  std::atomic<bool> is_stopped_ = false;
  std::jthread thread_;
};

}  // namespace listcast::lab
