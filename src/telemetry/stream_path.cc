#include "telemetry/stream_path.h"

#include <utility>

namespace listcast::telemetry {

void StreamPath::add_reading(TimePoint now, const ProbeReading& reading) {
  const std::optional<ProbeReading> before = std::exchange(previous, reading);
  if (!before || before->generation != reading.generation) return;
  inside_relay.add(now, reading.received_count - before->received_count,
                   reading.dropped_count - before->dropped_count);

  const auto sent_count =
      static_cast<int32_t>(reading.upstream.sent_count - before->upstream.sent_count);
  if (!reading.upstream.is_counted || !before->upstream.is_counted || sent_count < 0 ||
      reading.upstream.generation != before->upstream.generation ||
      reading.link_restart_count != before->link_restart_count) {
    pending_packet_count = 0;
    return;
  }
  const uint32_t link_count = reading.link_received_count - before->link_received_count;
  const int64_t missing_count = int64_t{sent_count} - link_count;
  // When a link fails, the upstream relay sends its latest packets again over a detour.
  const int32_t detour_count = std::max(
      0, static_cast<int32_t>(reading.received_count - before->received_count - link_count));
  const int64_t open_count = pending_packet_count + missing_count;
  const int64_t rerouted_count =
      std::clamp<int64_t>(open_count, 0, early_detour_count + detour_count);
  early_detour_count =
      std::min<int64_t>(detour_count, early_detour_count + detour_count - rerouted_count);
  if (!link) link = std::make_unique<LinkWindows>();
  link->repairs.add(now, 0, rerouted_count);
  const int64_t lost_count =
      std::max<int64_t>(0, std::min(pending_packet_count, open_count - rerouted_count));
  pending_packet_count = open_count - rerouted_count - lost_count;
  // A surplus that the next probe does not explain consists of duplicates.
  pending_packet_count = std::max(pending_packet_count, std::min<int64_t>(missing_count, 0));
  link->residual.add(now, sent_count, lost_count);
}

}  // namespace listcast::telemetry
