#pragma once

#include <functional>
#include <vector>

#include "gateway/frame_predictor.h"
#include "gateway/host.h"
#include "gateway/timer_queue.h"

namespace listcast::gateway {

// Datagrams from browsers that wait to be handled together.
class DatagramList {
 public:
  void add_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
    entries_.push_back({arrival_time, route, static_cast<uint32_t>(datagram.size())});
    bytes_.insert(bytes_.end(), datagram.begin(), datagram.end());
  }

  // Calls `handle_datagram` with the arguments of each add_datagram.
  void visit_datagrams(const auto& handle_datagram) const {
    prefetch_memory(entries_.data(), entries_.size() * sizeof(Entry));
    prefetch_memory(bytes_.data(), std::min(bytes_.size(), kMaxPrefetchSize));
    ByteReader reader(bytes_);
    for (const Entry& entry : entries_)
      handle_datagram(entry.arrival_time, entry.route, reader.read_bytes(entry.size));
  }

  // Keeps the memory.
  void clear() {
    entries_.clear();
    bytes_.clear();
  }

  size_t get_count() const { return entries_.size(); }
  size_t get_memory_size() const { return bytes_.size() + entries_.size() * sizeof(Entry); }

 private:
  // A third of the first cache level.
  static constexpr size_t kMaxPrefetchSize = 16 * 1024;

  struct Entry {
    TimePoint arrival_time;
    IceRoute route;
    uint32_t size = 0;
  };

  std::vector<Entry> entries_;
  Bytes bytes_;
};

// Decides how long a thread holds a call's input. Delay is spent only where it saves processor time
// that is needed, and only as far as late turns leave room (journal/gateway-input-hold.md).
class HoldPolicy {
 public:
  // Until the first call, the thread counts as busy.
  void set_load(const Load& load, bool is_shedding) {
    utilization_ = load.recent_utilization.total;
    is_shedding_ = is_shedding;
  }
  // A call's turn has come `lateness` after its deadline.
  void add_turn(Duration lateness);
  Duration get_duration() const;
  // The same for a call that also has members elsewhere. It leaves room for a long round of their
  // gateways, which probably have a similar load.
  Duration get_transit_duration(TimePoint now) const;
  // The same for the packets of an incomplete frame in a call without local receivers.
  Duration get_frame_duration(TimePoint now) const;
  // Returns the end of a hold of at most `duration`. It is the start of a round, so that one wakeup
  // serves several calls.
  TimePoint get_deadline(TimePoint arrival_time, Duration duration) const;
  // For work whose delay matters more than that of media: a handshake, a repair or a pacer's turn.
  void request_short_rounds(TimePoint now);
  // Datagrams gather between rounds, so that they are read and sent on in batches, and their
  // senders wake no thread. 0 for an idle thread, which handles each as it arrives.
  Duration get_round_interval(TimePoint now) const;

 private:
  double utilization_ = 1;
  bool is_shedding_ = false;
  // A high percentile of the turns' lateness.
  Duration margin_{};
  TimePoint short_round_end_time_;
};

// Holds the media of one call's browsers briefly. The call is then handled in one pass, while its
// state is in the cache, and its output forms batches. Sans-I/O.
class InputQueue {
 public:
  using Handler = std::function<void(TimePoint now, const DatagramList& datagrams)>;

  // Both references outlive the queue. `handle_datagrams` must not use or destroy it.
  InputQueue(TimerQueue& timers, HoldPolicy& policy, Handler handle_datagrams)
      : policy_(policy),
        handle_datagrams_(std::move(handle_datagrams)),
        timer_(timers, [this](TimePoint now) { return handle_timeout(now); }) {}

  // Packets for other gateways and SDK clients form batches at their relays instead. Without local
  // receivers, only the packets of an incomplete frame wait (journal/frame-hold.md).
  void set_has_local_receivers(bool has_local_receivers) {
    has_local_receivers_ = has_local_receivers;
  }
  void set_has_remote_receivers(bool has_remote_receivers) {
    has_remote_receivers_ = has_remote_receivers;
  }
  // The datagram waits at least for the next round.
  void add_datagram(TimePoint arrival_time, const IceRoute& route, ByteView datagram);
  // Returns how long the oldest datagram has waited, which the relays deduct from their hold. It is
  // 0 with local receivers, for which they assume the longest hold.
  Duration get_held_time(TimePoint now) const;

 private:
  Duration get_hold_duration(TimePoint now) const;
  TimePoint handle_timeout(TimePoint now);

  HoldPolicy& policy_;
  TimePoint deadline_;
  TimePoint first_arrival_time_;
  FramePredictor frame_predictor_;
  bool has_local_receivers_ = false;
  bool has_remote_receivers_ = false;
  const Handler handle_datagrams_;
  DatagramList datagrams_;
  TimerQueue::Timer timer_;
};

}  // namespace listcast::gateway
