#include "lab/runner/readiness_poller.h"

#include <utility>

namespace listcast::lab {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

ReadinessPoller::ReadinessPoller(Platform& platform, const ClusterLayout& layout,
                                 const Cluster& cluster, TimePoint start_time)
    : platform_(platform), layout_(layout), cluster_(cluster), pids_(layout.nodes.size()) {
  watch_started_nodes(start_time);
  if (start_times_.empty()) return;
  thread_ = platform.start_loop("readiness", LoopPriority::kNormal, [this] {
    poll_nodes();
    return is_stopped_ ? kNever : platform_.read_clock() + kPollInterval;
  });
}

void ReadinessPoller::watch_started_nodes(TimePoint start_time) {
  const std::lock_guard lock(mutex_);
  for (EndpointIndex node = 0; node < layout_.nodes.size(); ++node) {
    const Node* process = cluster_.find_process(node);
    const std::optional<pid_t> pid = process ? process->find_pid() : std::nullopt;
    if (std::exchange(pids_[node], pid) == pid) continue;
    start_times_.erase(node);
    if (pid) start_times_[node] = start_time;
  }
}

void ReadinessPoller::record_starts(EventRecorder& events) {
  const std::lock_guard lock(mutex_);
  for (history::NodeStart& start : std::exchange(starts_, {}))
    events.record_event(std::move(start));
}

void ReadinessPoller::poll_nodes() {
  std::unique_lock lock(mutex_);
  const std::map<EndpointIndex, TimePoint> start_times = start_times_;
  lock.unlock();
  for (const auto& [node, start_time] : start_times) {
    if (is_stopped_ || !cluster_.is_node_ready(node)) continue;
    const std::lock_guard result_lock(mutex_);
    const auto entry = start_times_.find(node);
    if (entry == start_times_.end() || entry->second != start_time) continue;
    start_times_.erase(entry);
    starts_.push_back({to_event_time(platform_.read_clock()), to_event_time(start_time),
                       layout_.nodes[node].name, layout_.machines.own_index});
  }
}

}  // namespace listcast::lab
