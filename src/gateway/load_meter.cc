#include "gateway/load_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::gateway {
namespace {

// The cost of a video packet to a browser over that of any other packet. A frame shares one read
// and one send (journal/gateway-admission.md).
constexpr double kVideoCostRatio = 0.4;

Utilization interpolate(const Utilization& from, const Utilization& to, double weight) {
  return {std::lerp(from.total, to.total, weight), std::lerp(from.audio, to.audio, weight)};
}

}  // namespace

void LoadMeter::add_sample(const Sample& sample) {
  const Sample previous = std::exchange(previous_, sample);
  const double cpu_seconds = to_seconds(sample.cpu_time - previous.cpu_time);
  const double usable_seconds = cpu_seconds + to_seconds(sample.idle_time - previous.idle_time);
  if (usable_seconds <= 0) return;
  const double packet_count = sample.packet_count - previous.packet_count;
  const double video_count =
      std::min<double>(sample.video_packet_count - previous.video_packet_count, packet_count);
  const double video_cost = kVideoCostRatio * video_count;
  const double video_share = video_cost / std::max(video_cost + packet_count - video_count, 1.0);
  const Utilization utilization{cpu_seconds / usable_seconds,
                                cpu_seconds / usable_seconds * (1 - video_share)};
  const double round_seconds =
      cpu_seconds / std::max<uint64_t>(sample.round_count - previous.round_count, 1);

  // A pause of the process has no weight, so its backlog counts only as long as it takes.
  const double age = usable_seconds / to_seconds(kTimeConstant);
  const double weight = 1 - std::exp(-age);
  const double recent_weight = 1 - std::exp(-4 * age);
  // The worker's time is in `idle_time` already as far as the media thread has waited meanwhile.
  const double unusable_seconds = to_seconds(sample.time - previous.time) - usable_seconds;
  const double lent_seconds =
      std::clamp(unusable_seconds, 0.0, to_seconds(sample.worker_time - previous.worker_time));
  const double ratio = usable_seconds / (usable_seconds + lent_seconds);
  load_ = {interpolate(load_.utilization, utilization * ratio, weight),
           interpolate(load_.recent_utilization, utilization, recent_weight),
           from_seconds(std::lerp(to_seconds(load_.round_duration), round_seconds, recent_weight))};
}

}  // namespace listcast::gateway
