#pragma once

#include <absl/container/inlined_vector.h>

#include "webrtc/outgoing_packet.h"

namespace listcast::webrtc {

// Arranges the packets that leave together for one browser as few GSO batches, each of which costs
// one pass through the kernel (journal/gateway-output-path.md). A batch has datagrams of one size,
// and optionally a shorter last one. RTP padding equalizes the sizes. Each stream keeps its order.
class BatchPlanner {
 public:
  using Plan = absl::InlinedVector<PaddedPacket, 32>;

  // The share of all planned bytes that padding may add.
  static constexpr size_t kMaxPaddingPercent = 3;

  // `small_packets` are audio and RTCP.
  Plan plan_batches(std::span<const SharedPacket> video_packets,
                    std::span<const SharedPacket> small_packets);

 private:
  // Appends the longest prefix of `packets` that forms a batch, and returns its size. If `tail` is
  // not null and fits, it ends the batch, and is set to null.
  size_t append_batch(std::span<OutgoingPacket* const> packets, OutgoingPacket*& tail, Plan& plan);

  // In hundredths of a byte.
  size_t padding_credit_ = 0;
};

}  // namespace listcast::webrtc
