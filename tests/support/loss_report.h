#pragma once

#include "telemetry/loss_report.h"
#include "telemetry/snapshot.h"

namespace listcast::testing {

// Returns the record of a receiver whose only lossy flow has lost `count` in the last second.
inline Bytes encode_flow_loss(const telemetry::StreamId& stream, const telemetry::LossCount& count,
                              uint64_t episode = 0) {
  return telemetry::encode_loss_report(
      {episode, count.lost, {{stream.sender, stream.track, count, count, count, 1s}}});
}

}  // namespace listcast::testing
