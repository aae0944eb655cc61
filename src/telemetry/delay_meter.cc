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

DelayMeter::Slowdowns DelayMeter::finish_round(TimePoint now, Duration queue_delay) {
  const Duration delay = std::max(queue_delay, get_round_lateness(now));
  if (delay >= kSampleInterval) stall_end_time_ = now;
  if (std::exchange(is_round_slow_, false) || delay >= kSlowDelay) slowdowns_.relay = {now, delay};
  // A slow relay's round trips include its own delay.
  if (link_count_ > 1 && min_link_delay_ >= kSlowDelay && !slowdowns_.relay) {
    slowdowns_.links = {now, min_link_delay_};
  }
  round_time_ = now;
  link_count_ = 0;
  min_link_delay_ = Duration::max();
  for (std::optional<Slowdown>* slowdown : {&slowdowns_.relay, &slowdowns_.links}) {
    if (*slowdown && now - (*slowdown)->time > kSlowVerdictTimeout) slowdown->reset();
  }
  return slowdowns_;
}

}  // namespace listcast::telemetry
