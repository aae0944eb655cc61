#include "relay/queue_delay_limit.h"

namespace listcast::relay {
namespace {

// Bounds how long one frame delays the other videos of its receiver.
constexpr Duration kMaxLimit = 3s;

}  // namespace

Duration QueueDelayLimit::add_run(const PacketRun& run, bool is_queue_empty) {
  if (is_queue_empty) {
    frame_sizes_.clear();
    burst_size_ = 0;
    has_oversized_frame_ = false;
    limit_ = link::kDefaultMaxQueueDelay;
  }
  if (bits_per_second_ == 0) return limit_;
  FrameSizes& sizes = frame_sizes_[{run.header.sender, run.header.track}];
  burst_size_ -= sizes.largest;
  for (const Packet& packet : run.packets) {
    has_frame_flags_ |= packet.is_keyframe || packet.is_end_of_frame;
    if (has_frame_flags_) sizes.current += packet.payload_size;
    sizes.largest = std::max(sizes.largest, sizes.current);
    if (packet.is_end_of_frame) sizes.current = 0;
  }
  burst_size_ += sizes.largest;
  // It would be cut anyway, and the other tracks' frames behind it too.
  has_oversized_frame_ |= from_seconds(8.0 * sizes.largest / bits_per_second_) > kMaxLimit * 9 / 10;
  if (has_oversized_frame_) return limit_ = link::kDefaultMaxQueueDelay;
  // Audio and other frames may take half of the rate.
  limit_ = std::clamp(2 * from_seconds(8.0 * burst_size_ / bits_per_second_), limit_, kMaxLimit);
  return limit_;
}

}  // namespace listcast::relay
