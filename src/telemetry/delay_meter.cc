#include "telemetry/delay_meter.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// Slowdowns this close together are one verdict.
constexpr Duration kSlowVerdictTimeout = 5s;
// After a stall, the datagrams that waited make an abandoned session look alive for this long.
constexpr Duration kStaleInputDuration = 2s;
// Per sample. The time constant is about two minutes.
constexpr int kBaselineRiseDivisor = 256;

}  // namespace

Duration RttBaseline::add_sample(Duration rtt) {
  if (rtt == Duration::zero()) return rtt;  // Not measured yet
  const Duration baseline = std::min(baseline_.value_or(rtt), rtt);
  baseline_ = baseline + (rtt - baseline) / kBaselineRiseDivisor;
  return rtt - baseline;
}

void DelayMeter::add_link_delay(Duration delay) {
  ++link_count_;
  min_link_delay_ = std::min(min_link_delay_, delay);
}

Duration DelayMeter::get_round_lateness(TimePoint now) const {
  return now - round_time_.value_or(now) - kSampleInterval;
}

bool DelayMeter::follows_stall(TimePoint now) const {
  return get_round_lateness(now) >= kSampleInterval || now - kStaleInputDuration <= stall_end_time_;
}

std::optional<DelayMeter::Slowdown> DelayMeter::finish_round(TimePoint now, Duration queue_delay) {
  Duration delay = std::max(queue_delay, get_round_lateness(now));
  if (delay >= kSampleInterval) stall_end_time_ = now;
  // A delay that all of several links share is in this host, or on a path that they all take.
  const Duration shared_delay = link_count_ > 1 ? min_link_delay_ : 0s;
  // Another thread's samples can miss a round, so those of the previous one count too.
  const Duration previous_rtt =
      std::exchange(previous_min_client_rtt_, min_client_rtt_.value_or(Duration::max()));
  max_host_delay_ = std::exchange(min_client_rtt_, std::nullopt).value_or(max_host_delay_);
  delay = std::max(delay, std::min({shared_delay, max_host_delay_, previous_rtt}));
  if (shared_delay < kSlowDelay) max_host_delay_ = Duration::max();
  round_time_ = now;
  link_count_ = 0;
  min_link_delay_ = Duration::max();

  if (std::exchange(is_round_slow_, false) || delay >= kSlowDelay) latest_slowdown_ = {now, delay};
  if (latest_slowdown_ && now - latest_slowdown_->time > kSlowVerdictTimeout) {
    latest_slowdown_.reset();
  }
  return latest_slowdown_;
}

}  // namespace listcast::telemetry
