#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "telemetry/loss_window.h"
#include "telemetry/probe.h"
#include "telemetry/stream_table.h"

namespace listcast::telemetry {

// The counters that one probe compares, upstream's and this relay's.
struct ProbeReading {
  BranchCounters upstream;
  uint32_t link_restart_count = 0;
  uint16_t generation = 0;
  uint32_t link_received_count = 0;
  uint32_t received_count = 0;
  uint32_t dropped_count = 0;
};

// One stream as it arrives at this relay over one hop, according to its probes.
struct StreamPath {
  struct LinkWindows {
    LossWindow residual;
    LossWindow repairs;  // Its lost packets are those that arrived late or over another link.
  };

  // Adds the difference from the previous reading, that of `probe_time`, to the windows.
  void add_reading(TimePoint now, const ProbeReading& reading);

  TimePoint probe_time;
  std::optional<ProbeReading> previous;
  // Packets that were sent before the latest probe and have not arrived. They are lost only if they
  // are still missing at the next, so repair and reordering cancel out. Negative if packets
  // overtook the probe.
  int64_t pending_packet_count = 0;
  // Packets that came over a detour before the latest probe, which they may have overtaken.
  int64_t early_detour_count = 0;
  // Null until two readings have the upstream counters, which an uplink lacks.
  std::unique_ptr<LinkWindows> link;
  LossWindow inside_relay;
  // The latest probe: its blocks, this relay's last, and the receivers that it listed.
  absl::InlinedVector<ProbeBlock, 2> blocks;
  // Most calls have no more receivers.
  absl::InlinedVector<MemberId, 6> receivers;
  // Bit i says that it has ended at this relay for receivers[i].
  uint16_t local_receivers = 0;
  static_assert(kMaxCallSize <= 16);
  bool is_video = false;
  bool withholds_video = false;
};

}  // namespace listcast::telemetry
