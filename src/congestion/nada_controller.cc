#include "congestion/nada_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::congestion {
namespace {

// The defaults of RFC 8698, table 2.
constexpr Duration kMaxRampUpQueueDelay = 10ms;  // QEPS
constexpr Duration kRampUpQueueBound = 50ms;     // QBOUND
constexpr Duration kTimeConstant = 500ms;        // TAU and LOGWIN
constexpr double kOffsetGain = 0.5;              // KAPPA; KAPPA * ETA is 1
// XREF * RMAX: what a flow keeps queued at equilibrium. Equal amounts give equal rates.
constexpr double kQueuedBitCount = 0.010 * 1.5e6;

}  // namespace

double NadaController::update_rate(const Observation& observation, double bits_per_second) {
  const Duration queue_delay = observation.queue_delay;
  const Duration change = queue_delay - std::exchange(previous_queue_delay_, queue_delay);
  if (queue_delay >= kMaxRampUpQueueDelay) ramp_up_time_ = observation.time + kTimeConstant;
  const double tau = to_seconds(kTimeConstant);
  const double step = to_seconds(observation.interval) / tau;
  if (observation.time >= ramp_up_time_) {
    // The RFC multiplies the received rate, which a source with fixed layers would never raise.
    const Duration reaction_time = observation.round_trip_time + kTimeConstant;
    return bits_per_second * (1 + step * to_seconds(kRampUpQueueBound) / to_seconds(reaction_time));
  }
  // The exponential equals the RFC's linear form for small steps, and stays positive for others.
  const double offset = to_seconds(queue_delay) - kQueuedBitCount / bits_per_second;
  return bits_per_second * std::exp(-(kOffsetGain * step * offset + to_seconds(change)) / tau);
}

}  // namespace listcast::congestion
