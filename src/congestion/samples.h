// The datagrams that passed one bottleneck, and the statistics that the controller takes of them.
#pragma once

#include <limits>
#include <optional>
#include <span>

#include "base/time.h"

namespace listcast::congestion {

// One datagram. The times are on the local clock, without the path's propagation delay.
struct Sample {
  Duration get_queue_delay() const { return departure_time - entry_time; }

  TimePoint entry_time;
  // A lost datagram has its predecessor's, or its own `entry_time` if that is later.
  TimePoint departure_time;
  uint32_t size = 0;
  bool is_lost = false;
  // How long before `departure_time` it left, if it passed earlier ones as in a fair queue.
  Duration overtaking_duration{};
};

// Both times ascend.
using Samples = std::span<const Sample>;

// The shortest interval over which a rate or a queue is measured: three video frames.
inline constexpr Duration kMeasurementInterval = 100ms;
// Above the jitter of Wi-Fi, and above the queue that delay-based flows keep.
inline constexpr Duration kStandingQueueDelay = 30ms;

// Stands for a rate or capacity without a known bound.
inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();
// Audio and the least video.
inline constexpr double kMinBitsPerSecond = 150e3;
inline constexpr double kMaxDatagramBitCount = 8 * 1500;
// A token bucket holds at most this much of its rate.
inline constexpr Duration kMaxBucketDuration = 1s;
// How long a measured rate counts. It spans several keyframe intervals.
inline constexpr Duration kRateMemory = 30s;
// The shares of the rate for the pacer, which leaves room for the estimate's error, and for the
// sources, which lets the pacer's queue drain after a keyframe.
inline constexpr double kPacingRatio = 0.95;
inline constexpr double kFillRatio = 0.9;

// Returns the samples that departed within `duration` of the last one.
Samples get_recent_samples(Samples samples, Duration duration);

Duration get_send_duration(Samples samples);
double sum_delivered_bits(Samples samples);
double compute_loss_ratio(Samples samples);

// The rates are in bits per second, and 0 if the samples span no time.
double compute_send_rate(Samples samples);
// From the first departure to the last: the capacity, if the bottleneck was busy throughout.
double compute_delivery_rate(Samples samples);
// From the first entry to the last departure, less the queue that was there before. Jitter cannot
// raise it above the capacity, but a token bucket can.
double compute_carried_rate(Samples samples, Duration initial_queue_delay);

}  // namespace listcast::congestion
