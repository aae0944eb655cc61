#include "lab/runner/discard_poller.h"

#include <utility>

namespace listcast::lab {
namespace {

// As for the drops at sockets. Each request uses some of a capped relay's quota.
constexpr Duration kPollInterval = 1s;

}  // namespace

DiscardPoller::DiscardPoller(Platform& platform, const ClusterLayout& layout,
                             const Cluster& cluster, const std::filesystem::path& history_directory,
                             const std::string& machine_name, TimePoint origin)
    : platform_(platform),
      layout_(layout),
      cluster_(cluster),
      events_(history_directory, machine_name + "-discards"),
      readings_(layout.relay_count) {
  events_.set_origin(origin);
  thread_ = platform.start_loop("discards", LoopPriority::kNormal, [this] {
    try {
      for (EndpointIndex relay = 0; relay < layout_.relay_count && !is_stopped_; ++relay) {
        if (layout_.is_local(layout_.nodes[relay])) poll_relay(relay);
      }
    } catch (const std::exception& error) {
      events_.record_event(
          history::RunError{std::string("polling drop counters: ") + error.what()});
    }
    events_.flush_events();
    return is_stopped_ ? kNever : platform_.read_clock() + kPollInterval;
  });
}

void DiscardPoller::stop_polling() {
  is_stopped_ = true;
  thread_ = {};
}

void DiscardPoller::poll_relay(EndpointIndex relay) {
  const TimePoint request_time = platform_.read_clock();
  const std::optional<uint64_t> count = cluster_.fetch_discard_count(relay);
  if (!count) return;
  const auto previous = std::exchange(readings_[relay], Reading{request_time, *count});
  // A restart resets the counters.
  if (!previous || *count <= previous->discard_count) return;
  events_.record_event(history::DiscardSample{
      to_event_time(platform_.read_clock()), to_event_time(previous->request_time),
      layout_.nodes[relay].name, *count - previous->discard_count});
}

}  // namespace listcast::lab
