#pragma once

#include <deque>
#include <optional>

#include "relay/packet.h"

namespace listcast::relay {

// Limits the video that a worker forwards between two reads of its sockets. The excess waits here,
// where audio and feedback overtake it, instead of in the sockets (journal/overload.md).
class VideoQueue {
 public:
  void begin_round() { copy_count_ = 0; }
  // Counts forwarded video against the limit of the round.
  void count_copies(size_t count) { copy_count_ += count; }
  // Whether a new packet may be forwarded at once.
  bool can_bypass() const { return packets_.empty() && copy_count_ < kMaxRoundCopyCount; }

  // Returns false if the queue is full.
  bool try_push(Packet&& packet) {
    if (packets_.size() == kCapacity) return false;
    packets_.push_back(std::move(packet));
    return true;
  }

  // Returns the oldest packet, unless the round has reached its limit.
  std::optional<Packet> try_pop() {
    if (packets_.empty() || copy_count_ >= kMaxRoundCopyCount) return std::nullopt;
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    return packet;
  }

  // kNever if the queue is empty.
  TimePoint get_oldest_read_time() const {
    return packets_.empty() ? kNever : packets_.front().read_time;
  }
  double get_fill() const { return static_cast<double>(packets_.size()) / kCapacity; }

 private:
  // About 4 ms of CPU time.
  static constexpr size_t kMaxRoundCopyCount = 2000;
  // Shedding begins at half of this, which holds simultaneous keyframes of 390 senders.
  static constexpr size_t kCapacity = 32768;

  std::deque<Packet> packets_;
  size_t copy_count_ = 0;
};

}  // namespace listcast::relay
