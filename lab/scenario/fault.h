// One step of a scenario's fault timeline.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/target.h"

namespace listcast::lab {

enum class FaultAction : uint8_t {
  kKill,
  kPause,
  kResume,
  kRestart,
  kRestartWithEmptyDisk,
  kRestartWithOldDisk,
  kPartition,
  kLinkLoss,
  kLinkDelay,
  kLinkRate,
  kRelayOverload,
  kRelayStall,
  kHostStall,
  kHeal,
  kDrain,
};

struct Fault {
  double at_s = 0;
  FaultAction action = FaultAction::kKill;
  std::string id;  // Empty: none.
  Target target;   // Unused by kPartition, kHostStall and kHeal.

  bool silent = false;  // kKill.
  bool drop_unsynced_writes = false;
  double snapshot_at_s = 0;    // kRestartWithOldDisk.
  std::vector<Target> side_a;  // kPartition. A side is the union of its targets.
  std::vector<Target> side_b;
  bool one_way = false;
  double loss_percent = 0;  // kLinkLoss.
  double mean_burst_packets = 1;
  size_t min_packet_bytes = 0;
  double added_delay_ms = 0;            // kLinkDelay.
  double cpu_quota_fraction = 1;        // kRelayOverload.
  double rate_mbps = 0;                 // kLinkRate has this or rate_fraction.
  std::optional<double> rate_fraction;  // Of the bytes that a site link carried in the last 2 s.
  double pause_ms = 0;                  // kRelayStall, kHostStall.
  double period_ms = 0;
  double simulated_utilization = 0;  // kHostStall.
  size_t healed_fault = 0;           // kHeal: index into Scenario::faults.
};

std::string_view get_name(FaultAction action);

}  // namespace listcast::lab
