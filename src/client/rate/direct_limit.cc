#include "client/rate/direct_limit.h"

#include <cmath>

#include "client/rate/layer_fitting.h"

namespace listcast::client {

using congestion::kPacingRatio;
using congestion::kProbeGain;
using congestion::kUnlimitedRate;

// Four full datagrams in one window of the limit.
constexpr double kAttachmentBitsPerSecond = 24e3;

void DirectLimit::set_load(TimePoint now, const DirectLoad& load) {
  // Copies that had the whole limit leave no room for relayed video until their window has passed.
  if (load_.demand > 0 && load_.relayed_video_rate == 0)
    exemption_time_ = now + link::MeanRateLimiter::kWindow;
  if (now >= exemption_time_) exemption_time_ = TimePoint::min();
  if (now >= copy_loss_time_ + congestion::kRateMemory) copy_loss_time_ = TimePoint::min();
  load_ = load;
  if (!load.has_copies) {
    search_ = {};
    return;
  }
  if (!load.is_demand_assumed) peak_measured_demand_ = std::max(peak_measured_demand_, load.demand);
  if (load.demand > 0) peak_demand_ = std::max(peak_measured_demand_, load.demand);
  is_fallback_ |= !load.has_relay;
  // A bound that a whole search has left below the sufficient rate is no longer loose. Keyframes
  // and repairs fill the maximum at a lower demand.
  const bool is_link_full =
      !is_bound_loose() || kProbeGain * peak_demand_ > get_max_rate() ||
      (search_.has_completed_search() &&
       std::max(peak_demand_, get_target_rate(kProbeGain)) > get_proven_rate());
  end_time_ = is_link_full ? now + link::MeanRateLimiter::kWindow : TimePoint::min();
}

// Relayed video takes nothing from the copies' maximum, as far as no policer can be that slow.
double DirectLimit::get_max_media_rate() const {
  // The link may have slowed since that proof.
  if (copy_loss_time_ != TimePoint::min()) return max_bits_per_second_;
  return std::clamp(kPacingRatio * uplink_.get_bound().get_min_policer_rate(), max_bits_per_second_,
                    max_bits_per_second_ + load_.relayed_video_rate);
}

// The maximum holds back only the copies, and not the relayed video or its keyframes.
double DirectLimit::get_max_rate() const {
  return std::max(get_max_media_rate(),
                  load_.relayed_video_rate > 0 ? kProbeGain * get_base_rate() : 0);
}

double DirectLimit::get_target_rate(double demand_ratio) const {
  // The last few percent are not worth another probe.
  return std::min((1 + kPacingRatio) / 2 * max_bits_per_second_, demand_ratio * peak_demand_);
}

double DirectLimit::get_recovery_rate() const {
  return load_.relayed_video_rate > 0 ? uplink_.get_recovery_rate() : 0;
}

bool DirectLimit::is_search_starved() const {
  return search_.get_budget_wait() > congestion::kMeasurementInterval &&
         uplink_.get_recovery_rate() > 0;
}

bool DirectLimit::is_policed() const {
  return uplink_.get_bound().get_bucket_bit_count() > congestion::CapacityBound::kMaxBucketBitCount;
}

double DirectLimit::get_estimated_rate() const {
  // A queue that has set no limit may have been a direct receiver's. Without copies no search can
  // refute its estimate, so it must not hold back relayed video.
  if (!load_.has_copies && load_.relayed_video_rate > 0 && !uplink_.get_rate() && !is_policed()) {
    return kUnlimitedRate;
  }
  return kFillRatio * std::min(uplink_.get_bound().get_estimate().value_or(kUnlimitedRate),
                               uplink_.get_measured_capacity().value_or(kUnlimitedRate));
}

double DirectLimit::add_headroom(double rate) const {
  return std::min(kProbeGain * rate, get_estimated_rate());
}

bool DirectLimit::is_bound_loose() const {
  const double rate = uplink_.get_bound().get_rate();
  return add_headroom(rate) >= kProbeGain * rate;
}

bool DirectLimit::exempts_relayed_video() const {
  return load_.relayed_video_rate > 0 && exemption_time_ == TimePoint::min() &&
         !search_.is_searching() && uplink_.get_bound().get_rate() >= get_target_rate(kProbeGain);
}

double DirectLimit::get_proven_rate() const {
  // Without video no search raises the bound, which would then hold back only the repair of audio.
  if (peak_demand_ == 0) return get_max_rate();
  // The link has carried the relayed video before, and its keyframes.
  return std::max({uplink_.get_bound().get_rate(), congestion::kMinBitsPerSecond, load_.audio_rate,
                   load_.relayed_video_rate > 0 ? add_headroom(get_base_rate()) : 0});
}

double DirectLimit::get_mean_rate() const {
  double rate = get_proven_rate();
  // Near the capacity, the handshakes and MTU probes of returning relays need room of their own.
  if (is_fallback_ && peak_demand_ > 0)
    rate = std::clamp(get_estimated_rate(), rate - kAttachmentBitsPerSecond, rate);
  // A bound that only shows what the member has sent leaves no room for the probes that raise it.
  // They stop at the first queue, and the first search also has the room of the withheld video.
  if (search_.is_first_search() && is_fallback_)
    rate = std::max(rate, std::min(add_headroom(rate), 3 * load_.audio_rate));
  if (search_.is_searching())
    rate = std::max(rate, load_.audio_rate + kMinSharedVideoBitsPerSecond);
  // A probe has to exceed a whole bucket beside the least video.
  if (is_search_starved()) {
    const double search_rate = load_.audio_rate + kProbeGain * kMinSharedVideoBitsPerSecond;
    // The fall may be false. Without relayed video, a probe also fits the proven rate.
    rate = std::max(rate, load_.relayed_video_rate > 0
                              ? search_rate
                              : std::min(search_rate, uplink_.get_former_link().proven_rate));
  }
  // Relayed video is never withheld, so it would leave no room to refute a false limit.
  // A policer builds no queue that would stop the probes.
  // After a fall, a source far above the bound is dropped instead.
  // At the end of a fallback the other members return to their relays within a window.
  // A probe that saturates the link near the bound has confirmed it. The next would exceed it.
  const bool is_confirmed =
      search_.has_saturated_link() && get_recovery_rate() == 0 && get_estimated_rate() < rate;
  if (search_.is_searching() && load_.relayed_video_rate > 0 && !is_policed() && !is_confirmed &&
      (get_recovery_rate() == 0 || get_base_rate() < get_proven_rate() * 5 / 4) &&
      exemption_time_ == TimePoint::min()) {
    // The pacer keeps a faster source within the bound.
    const double sent_rate = std::min(get_base_rate(), get_proven_rate());
    rate = std::max(rate, kProbeGain * sent_rate);
    // Half of a low rate is too little for a probe that exceeds a token bucket.
    if (is_bound_loose()) rate = std::max(rate, sent_rate + kMinSharedVideoBitsPerSecond);
  }
  return std::min(rate, get_max_rate());
}

double DirectLimit::get_burst_capacity() const {
  // No copy of the video is sent then.
  if (load_.relayed_video_rate > max_bits_per_second_) return kUnlimitedRate;
  const double rate = get_proven_rate();
  if (peak_demand_ <= get_max_rate() && rate >= get_target_rate(kProbeGain) &&
      !uplink_.get_bound().get_estimate())
    return kUnlimitedRate;
  // Sources that fill the maximum gain nothing from bursts above it.
  return (peak_demand_ > get_max_rate() ? std::min(rate, get_max_rate()) : rate) / kPacingRatio;
}

double DirectLimit::get_layer_capacity() const {
  const double base_rate = get_base_rate() / kFillRatio;
  // The first search needs the room that direct video would take.
  if (search_.is_first_search() && peak_demand_ > get_proven_rate())
    return base_rate / kPacingRatio;
  // So does a search for which even the lowest quality of the copies leaves too little.
  if (is_search_starved() && search_.get_budget_wait() > link::MeanRateLimiter::kWindow &&
      2 * load_.demand < peak_demand_) {
    return base_rate / kPacingRatio;
  }
  return std::min(get_proven_rate(), std::max(get_max_media_rate(), base_rate)) / kPacingRatio;
}

double DirectLimit::get_encoder_capacity() const {
  if (is_search_starved()) return get_proven_rate() / 4;
  if (exempts_relayed_video()) return kUnlimitedRate;
  // The limit rises with the relayed video up to this rate.
  if (!is_fallback_) return std::max(uplink_.get_bound().get_rate(), get_estimated_rate());
  // An encoder that fills the bound would leave no room for probes.
  return std::min(get_proven_rate(), get_max_rate()) / kPacingRatio /
         (search_.is_searching() ? 2 : 1);
}

std::optional<congestion::ProbeRequest> DirectLimit::update_search(TimePoint now,
                                                                   double spare_byte_count) {
  if (!load_.has_copies) return std::nullopt;
  // At the end of a fallback, the limit's headroom for relayed video is not proven.
  if (load_.relayed_video_rate > 0 && exemption_time_ != TimePoint::min()) spare_byte_count = 0;
  // Without a pacer no probe is sent, so a search for more than the sufficient rate would not end.
  const double target_ratio = std::isinf(get_burst_capacity()) ? kProbeGain : 2;
  const auto probe = search_.update_search(
      now, uplink_.get_bound(),
      {.sufficient_bits_per_second = std::max(get_target_rate(kProbeGain), get_recovery_rate()),
       .target_bits_per_second = std::max(get_target_rate(target_ratio), get_recovery_rate()),
       .carried_bits_per_second = uplink_.get_carried_rate(),
       .sent_bits_per_second = std::min(get_base_rate(), get_proven_rate()),
       .spare_bit_count = 8 * spare_byte_count,
       .is_load_yielding = uplink_.get_recovery_rate() > 0});
  if (search_.is_searching()) {
    is_recovery_search_ |= get_recovery_rate() > 0;
  } else if (std::exchange(is_recovery_search_, false)) {
    // Exempt video would come on top of the last probes.
    exemption_time_ = now + link::MeanRateLimiter::kWindow;
  }
  return probe;
}

}  // namespace listcast::client
