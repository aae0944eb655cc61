#include "telemetry/link_outage.h"

namespace listcast::telemetry {

bool LinkOutageDetector::add_sample(TimePoint now, const Sample& sample) {
  if (sample.is_responsive) {
    responsive_time_ = now;
    outage_.reset();
    return false;
  }
  const bool is_new = !outage_;
  if (is_new) {
    // The first sample's input may precede the failure.
    outage_ = {std::max(responsive_time_.value_or(now), now - kSampleInterval),
               sample.follows_own_stall, /*is_initial=*/!responsive_time_};
  } else {
    outage_->input += sample.input;
    if (sample.has_two_way_traffic) outage_->start_time = now;
    // Another thread may report the stall only after the first failed sample.
    outage_->follows_own_stall |= sample.follows_own_stall &&
                                  now - outage_->start_time < kMinOutageDuration + kSampleInterval;
  }
  const LossCount& input = outage_->input;
  const bool is_mostly_received = input.sent > 2 * input.lost;
  if (sample.is_unheard ? is_mostly_received || input.sent == 0
                        : is_mostly_received && sample.input.sent > 0) {
    outage_->inbound_time = now;
    outage_->inbound_queue_delay = sample.inbound_queue_delay;
  }
  if (sample.is_unheard) outage_->unheard_time = now - sample.inbound_queue_delay;
  return is_new;
}

std::optional<LinkOutageDetector::Outage> LinkOutageDetector::get_outage(TimePoint now) const {
  if (!outage_) return std::nullopt;
  const Duration min_duration = outage_->is_initial ? kReconnectTimeout : kMinOutageDuration;
  return now - outage_->start_time >= min_duration ? outage_ : std::nullopt;
}

}  // namespace listcast::telemetry
