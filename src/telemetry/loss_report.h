// What a receiver tells its primary relay about the packets that it missed
// (docs/monitoring-api.md).
//
// A report is complete in itself, and nothing adds two reports. So it can be lost, repeated or sent
// to another relay.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "telemetry/loss_window.h"

namespace listcast::telemetry {

inline constexpr Duration kLossReportInterval = 1s;
inline constexpr size_t kMaxReportedFlowCount = 32;

// Whether the counts of one loss window make a flow degraded.
inline bool is_degraded(const LossCount& window_count) {
  return is_significant(window_count, /*min_ratio=*/0.01);
}

// Each count has the packets that were due, and those among them that the receiver gave up.
struct FlowLoss {
  MemberId sender{};
  TrackId track{};
  // The current loss window.
  LossCount recent;
  // The rest is 0 unless the flow was degraded in this episode. The window with the highest ratio:
  LossCount peak;
  // From its first loss, `start_age` ago, to its last, `end_age` ago:
  LossCount total;
  Duration start_age{};
  Duration end_age{};

  friend bool operator==(const FlowLoss&, const FlowLoss&) = default;
};

// The seconds in which a video source that the receiver expected delivered nothing, because it was
// lost, declined for lack of bandwidth or withheld.
struct VideoOutage {
  MemberId sender{};
  // The source's lowest layer.
  TrackId track{};
  uint64_t second_count = 0;

  friend bool operator==(const VideoOutage&, const VideoOutage&) = default;
};

struct LossReport {
  // Identifies a period that ends when no degraded flow has lost a packet for one loss window.
  uint64_t episode = 0;
  // The episode's sum of FlowLoss::total.lost, also of the flows that do not fit. It never falls.
  uint64_t lost_count = 0;
  // At most kMaxReportedFlowCount.
  std::vector<FlowLoss> flows;
  // Of the episode. At most kMaxReportedFlowCount.
  std::vector<VideoOutage> video_outages;

  friend bool operator==(const LossReport&, const LossReport&) = default;
};

Bytes encode_loss_report(const LossReport& report);
std::optional<LossReport> parse_loss_report(ByteView record);

}  // namespace listcast::telemetry
