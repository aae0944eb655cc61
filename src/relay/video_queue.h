#pragma once

#include <deque>
#include <optional>

#include "relay/packet_run.h"

namespace listcast::relay {

// Limits the video that a core forwards between two reads of its sockets. The excess waits here,
// where audio and feedback overtake it, instead of in the sockets (journal/overload.md).
class VideoQueue {
 public:
  void begin_round() { copy_count_ = 0; }
  // Counts forwarded video against the limit of the round.
  void count_copies(size_t count) { copy_count_ += count; }
  // Whether a new run may be forwarded at once.
  bool can_bypass() const { return runs_.empty() && copy_count_ < kMaxRoundCopyCount; }
  bool is_full() const { return packet_count_ >= kCapacity; }

  void push(PacketRun&& run) {
    packet_count_ += run.packets.size();
    runs_.push_back(std::move(run));
  }

  // Returns the oldest run, unless the round has reached its limit.
  std::optional<PacketRun> try_pop() {
    if (runs_.empty() || copy_count_ >= kMaxRoundCopyCount) return std::nullopt;
    std::optional<PacketRun> run = std::move(runs_.front());
    runs_.pop_front();
    packet_count_ -= run->packets.size();
    return run;
  }

  // kNever if the queue is empty.
  TimePoint get_oldest_arrival_time() const {
    return runs_.empty() ? kNever : runs_.front().arrival_time;
  }

 private:
  // About 4 ms of CPU time.
  static constexpr size_t kMaxRoundCopyCount = 2000;
  // Holds simultaneous keyframes of 390 senders.
  static constexpr size_t kCapacity = 16384;

  std::deque<PacketRun> runs_;
  size_t packet_count_ = 0;
  size_t copy_count_ = 0;
};

}  // namespace listcast::relay
