#include "congestion/congestion_controller.h"

#include <algorithm>
#include <cmath>

#include "congestion/queue_analysis.h"

namespace listcast::congestion {
namespace {

constexpr Duration kHistoryDuration = 5 * kMeasurementInterval;
// For a link that has to be limited before it has carried anything.
constexpr double kInitialBitsPerSecond = 1e6;
// More than jitter delays in a row.
constexpr size_t kMinBurstSampleCount = 16;
// More than the error of a rate over one measurement interval.
constexpr double kRefutingRateRatio = 1.3;
// No error of measurement puts a capacity below this share of a proven rate.
constexpr double kFallenRateRatio = 0.8;
// Heavy loss lowers the capacity in several steps.
constexpr Duration kMaxFallStepInterval = 5s;
// Below this rate, video and audio may leave no budget for a probe that refutes a policer.
constexpr double kMinAssumedPolicerBitsPerSecond = 4e6;
// With more random loss than this, a single loss is no sign of an overflow.
constexpr double kMaxCleanLossRatio = 0.005;
// A link needs no pacing if it is this fast, where a keyframe queues for about 30 ms, and has this
// multiple of the demand.
constexpr double kMinUnlimitedBitsPerSecond = 15e6;
constexpr double kMinUnlimitedDemandRatio = 3;
// The rate has recovered from draining a queue after this time.
constexpr Duration kRateRecoveryDuration = 1500ms;
// After an overflow a sender leaves this share unused until its mean load is within the capacity.
constexpr double kCompensationShare = 0.25;
// A burst that has overflowed the link is spread over this time. The queue of the sender's or the
// relay's pacer then holds a frame of almost three times its size.
constexpr Duration kUplinkBurstDuration = 400ms;
constexpr Duration kDownlinkBurstDuration = 150ms;
// A full link keeps delivering a part of a paced burst. An outage loses one run of it.
constexpr int kMinPacedLossRunCount = 3;

}  // namespace

void CongestionController::update_rate(TimePoint now, Duration round_trip_time) {
  const size_t retained_count = get_recent_samples(history_, kHistoryDuration).size();
  history_.erase(history_.begin(), history_.end() - retained_count);
  merger_.release_samples(now, history_);
  if (history_.size() == retained_count) return;
  const QueueState queue = merger_.compute_queue_state(now);
  queue_delay_ = queue.delay;
  const Observation observation{
      .time = now,
      .interval = std::min(now - std::exchange(update_time_, now), kHistoryDuration),
      .new_samples = Samples(history_).subspan(retained_count),
      .queue_delay = queue_delay_,
      .excess_jitter = queue.excess_jitter,
      .round_trip_time = round_trip_time,
      .control_delay = side_ == Side::kReceiver ? round_trip_time : 0ns,
      .has_single_path = merger_.has_single_path(),
      .allowed_bits_per_second = limit_.bits_per_second,
      .sent_bits_per_second = compute_send_rate(history_),
      .delivered_bits_per_second = compute_delivery_rate(history_),
      .carried_bits_per_second = carried_bits_per_second_};

  const Samples recent = get_recent_samples(history_, 3 * kMeasurementInterval / 2);
  carried_bits_per_second_ *= 1 - to_seconds(observation.interval) / to_seconds(kRateMemory);
  if (recent.back().departure_time - recent.front().entry_time >= kMeasurementInterval) {
    carried_bits_per_second_ =
        std::max(carried_bits_per_second_, compute_carried_rate(recent, 0ns));
  }

  if (side_ == Side::kSender) {
    bound_.add_samples(observation.new_samples, kStandingQueueDelay + queue.excess_jitter);
    // The drops of a probe set no limit.
    if (!get_rate() && bound_.get_saturation().start_time > bound_probe_time_)
      bound_.handle_unlimited_flow();
  }
  if (queue_delay_ >= kStandingQueueDelay / 3) queue_time_ = now;
  const bool is_queue_standing = queue_delay_ >= kStandingQueueDelay;
  const bool was_unlimited = !get_rate();
  const bool is_queue_own = measure_capacity(queue.excess_jitter);
  if (side_ == Side::kSender && !is_queue_standing) correct_capacity(queue.excess_jitter);
  limit_bursts();
  // Lost feedback may hide a part of what the unpaced flow has sent.
  if (side_ == Side::kSender && was_unlimited && get_rate()) {
    compensation_duration_ = kRateRecoveryDuration;
  }
  const bool is_loss_overflow =
      is_queue_standing && loss_classifier_.get_random_loss_ratio() < kMaxCleanLossRatio;
  if (is_queue_own || is_loss_overflow) {
    loss_classifier_.reset();
  } else {
    follow_loss(observation);
  }
  // A queue that overflows still delivers most of a flow; an outage does not.
  const double loss_ratio = compute_loss_ratio(observation.new_samples);
  follow_delay(observation, is_queue_standing && !is_queue_own,
               is_loss_overflow && loss_ratio > 0 && loss_ratio <= 0.5);
  if (side_ == Side::kSender) update_overflow(observation, is_queue_own);
  probe_capacity(observation);
  detect_recovery();

  if (now >= peak_period_end_time_) {
    peak_period_end_time_ = now + kRateRecoveryDuration;
    peak_rates_ = {0, peak_rates_[0]};
  }
  if (get_rate()) peak_rates_[0] = std::max(peak_rates_[0], limit_.bits_per_second);
}

void CongestionController::handle_path_change(TimePoint now, PathId path_id) {
  merger_.discard_path(path_id);
  history_.clear();
  loss_classifier_.reset();
  if (!get_measured_capacity()) forget_saturation(now);
}

void CongestionController::set_demand(Demand demand) {
  demand_ = demand;
  if (demand.is_assumed) return;
  peak_demand_ = demand.bits_per_second > 0 ? std::max(peak_demand_, demand.bits_per_second) : 0;
}

bool CongestionController::measure_capacity(Duration excess_jitter) {
  const Samples queued = find_last_queued_samples(history_, kStandingQueueDelay + excess_jitter);
  if (queued.empty() || queued.front().entry_time <= remote_backlog_time_) return false;
  const double delivered_share = 1 - get_random_loss_ratio();
  if (queue_delay_ < kStandingQueueDelay) {
    if (get_rate() || !merger_.has_single_path()) return false;
    // A keyframe's queue starts the pacer before a larger one delays the audio.
    const Samples burst = find_last_queued_samples(history_, kStandingQueueDelay / 6);
    // A shallow queue overflows before it holds enough datagrams.
    const Samples rest(queued.end(), Samples(history_).end());
    const bool has_overflowed = rest.size() >= kMinBurstSampleCount / 4 &&
                                compute_loss_ratio(rest.first(kMinBurstSampleCount / 4)) > 0.5;
    const Samples measured =
        has_overflowed && queued.size() < kMinBurstSampleCount ? burst : queued;
    // Jitter delays a thin flow without spreading it, so a low rate counts only for a burst.
    const double delivery_rate = compute_delivery_rate(measured);
    if ((has_overflowed || queued.size() >= kMinBurstSampleCount) &&
        (delivery_rate >= kInitialBitsPerSecond ||
         (has_overflowed && compute_send_rate(measured) > 2 * delivery_rate)) &&
        is_own_queue(measured, kStandingQueueDelay / (has_overflowed ? 2 : 1))) {
      // Jitter can inflate so short a delivery rate, but not this lower bound. A search follows.
      set_capacity(std::max({compute_carried_rate(burst, 0ns),
                             std::min(carried_bits_per_second_, delivery_rate),
                             get_rate_floor(excess_jitter)}));
    }
    return false;
  }
  // An unpaced flow's own queue grows until it overflows. A constant delay is a longer route.
  const bool may_be_own =
      get_rate() || compute_loss_ratio(queued) > 0 ||
      queued.back().get_queue_delay() > queued.front().get_queue_delay() + kStandingQueueDelay / 6;
  if (may_be_own && is_own_queue(queued, kMeasurementInterval)) {
    // The errors of several paths' base delays can compress the departures.
    const double capacity = compute_delivery_rate(queued) / delivered_share;
    set_capacity(merger_.has_single_path() ? capacity : std::min(capacity, limit_.capacity));
    return true;
  }
  // The link has never carried this load without a queue, so the flow may well be its cause.
  const double delivered_rate = compute_delivery_rate(history_);
  if (!get_rate() && excess_jitter == 0ns &&
      delivered_rate > kRefutingRateRatio * carried_bits_per_second_) {
    limit_.bits_per_second = std::max(delivered_rate, kInitialBitsPerSecond);
    delay_controller_->handle_rate_reset();
  }
  // A burst of this flow began the queue, even if other bytes are in it.
  if (side_ == Side::kSender &&
      compute_send_rate(queued) > kMaxUnusedRateRatio * carried_bits_per_second_) {
    // Keyframes need the other half.
    const double rate = std::max(carried_bits_per_second_, kInitialBitsPerSecond);
    if (!get_rate() && 2 * demand_.bits_per_second > rate) set_capacity(rate);
  }
  // Whoever fills a queue, it cannot drain faster than the capacity.
  const double drain_rate =
      compute_delivery_rate(get_recent_samples(history_, kMeasurementInterval));
  if (merger_.has_single_path() && drain_rate > kRefutingRateRatio * limit_.capacity)
    set_capacity(drain_rate);
  return false;
}

// Jitter can inflate a capacity from one measurement interval by more than the pacer's margin. The
// paced flow then builds a queue that stays below kStandingQueueDelay, but lasts much longer.
void CongestionController::correct_capacity(Duration excess_jitter) {
  if (limit_.capacity == kUnlimitedRate || !merger_.has_single_path()) return;
  const Samples queued =
      find_last_queued_samples(history_, kStandingQueueDelay / 3 + excess_jitter);
  if (queued.empty() || queued.front().entry_time <= remote_backlog_time_) return;
  const double capacity = compute_delivery_rate(queued) / (1 - get_random_loss_ratio());
  if (capacity < kPacingRatio * limit_.capacity && capacity > kFillRatio * limit_.capacity &&
      is_own_queue(queued, kHistoryDuration - kMeasurementInterval)) {
    set_capacity(capacity);
  }
}

// An isolated frame is too short to show a capacity, and its flow too thin to pay for its repair.
void CongestionController::limit_bursts() {
  if (prober_.is_searching()) overflow_time_ = update_time_;
  const std::optional<BurstOverflow> overflow = find_burst_overflow(history_);
  if (!overflow || overflow->lossy_samples.front().entry_time <=
                       std::max({overflow_time_, bound_probe_time_, remote_backlog_time_})) {
    return;
  }
  if (get_rate() && overflow->loss_run_count < kMinPacedLossRunCount) return;
  const Duration duration = side_ == Side::kSender ? kUplinkBurstDuration : kDownlinkBurstDuration;
  const double rate = get_rate() ? std::max(limit_.bits_per_second / 2,
                                            compute_delivery_rate(overflow->lossy_samples))
                                 : std::max(overflow->offered_bit_count / to_seconds(duration),
                                            2 * demand_.bits_per_second);
  if (const double capacity =
          std::clamp(rate, kInitialBitsPerSecond, kFillRatio * get_unlimited_threshold());
      capacity < limit_.bits_per_second) {
    set_capacity(capacity);
  }
}

void CongestionController::set_capacity(double capacity) {
  overflow_time_ = update_time_;
  detect_fall(capacity);
  // A recovery that ends this soon was a burst from a deep bucket.
  if (former_link_.has_fallen && update_time_ < restoration_time_ + 2 * kMaxBucketDuration &&
      capacity > kMinAssumedPolicerBitsPerSecond && capacity < kFillRatio * bound_.get_rate()) {
    bound_.assume_policer(capacity);
  }
  bound_.handle_capacity(capacity);
  if (capacity < kFillRatio * limit_.bits_per_second) prober_.cancel_search(update_time_);
  capacity =
      capacity < get_unlimited_threshold() ? std::max(capacity, kMinBitsPerSecond) : kUnlimitedRate;
  limit_ = {capacity, capacity};
  delay_controller_->handle_rate_reset();
  competition_.reset();
}

void CongestionController::follow_loss(const Observation& observation) {
  // The link has probably returned to what it carried before that loss.
  if (loss_classifier_.detect_end_of_heavy_loss(history_))
    prober_.expedite_search(carried_bits_per_second_);
  const LossClassifier::Verdict verdict = loss_classifier_.classify_loss(observation);
  if (verdict == LossClassifier::Verdict::kLowerRate) {
    limit_before_loss_test_ = limit_;
    set_capacity(std::min(limit_.capacity, loss_classifier_.get_suspected_capacity()));
  } else if (verdict == LossClassifier::Verdict::kRestoreRate) {
    limit_ = limit_before_loss_test_;
  }
}

void CongestionController::follow_delay(const Observation& observation, bool is_queue_shared,
                                        bool has_overflowed) {
  const double rate = limit_.bits_per_second;
  double new_rate = delay_controller_->update_rate(observation, rate);
  new_rate = rate == kUnlimitedRate
                 ? rate
                 : std::max(new_rate, std::min(rate, get_rate_floor(observation.excess_jitter)));
  if (is_queue_shared) {
    new_rate = competition_.update_rate(observation, rate, has_overflowed).value_or(new_rate);
  } else {
    competition_.reset();
  }
  if (rate == kUnlimitedRate && new_rate != kUnlimitedRate) {
    new_rate = std::min(
        new_rate, std::max(kRefutingRateRatio * carried_bits_per_second_, kInitialBitsPerSecond));
  }
  const double max_rate =
      limit_.capacity != kUnlimitedRate
          ? limit_.capacity
          : std::max(rate, kMaxUnusedRateRatio * observation.delivered_bits_per_second);
  limit_.bits_per_second = std::max(std::min(new_rate, max_rate), kMinBitsPerSecond);
}

void CongestionController::update_overflow(const Observation& observation, bool is_loss_own) {
  const double rate = limit_.bits_per_second;
  for (const Sample& sample : observation.new_samples) {
    if (is_loss_own && sample.is_lost) {
      compensation_duration_ += from_seconds(8.0 * sample.size / (kCompensationShare * rate));
    }
  }
  if (queue_delay_ < kStandingQueueDelay) compensation_duration_ -= observation.interval;
  compensation_duration_ = std::clamp(compensation_duration_, 0ns, kRateRecoveryDuration / 2);
}

void CongestionController::probe_capacity(const Observation& observation) {
  const double rate = limit_.bits_per_second;
  if (rate == kUnlimitedRate) {
    retain_limit(observation.time);
    return prober_.cancel_search(observation.time);
  }
  if (const auto capacity =
          prober_.update_search(observation, loss_classifier_.get_random_loss_ratio())) {
    // Beside other flows a probe measures what it can displace, so it only lifts the bound.
    if (is_competing()) {
      limit_.capacity = std::max(limit_.capacity, *capacity);
    } else if (*capacity > (limit_.capacity != kUnlimitedRate ? limit_.capacity : rate)) {
      if (!loss_classifier_.has_heavy_random_loss())
        carried_bits_per_second_ = std::min(*capacity, get_search_limit());
      limit_ = {*capacity, *capacity};
      delay_controller_->handle_rate_reset();
    }
    loss_classifier_.reset();
    return;
  }
  if (const double proven_rate = prober_.take_proven_rate();
      proven_rate > rate && !is_competing()) {
    limit_ = {std::max(limit_.capacity, proven_rate), proven_rate};
  }
  const bool is_at_bound =
      rate >=
      std::min(limit_.capacity, kMaxUnusedRateRatio * observation.delivered_bits_per_second);
  // An encoder that follows the rate hides its demand.
  const bool is_rate_needed = demand_.is_restricted || 3 * demand_.bits_per_second > 2 * rate;
  if (is_rate_needed || queue_delay_ >= kStandingQueueDelay) retain_limit(observation.time);
  // No probe tests a limit that only delays keyframes. The next keyframe shows whether it holds.
  if (observation.time >= limit_expiry_time_) return remove_limit();
  const bool is_queue_short =
      std::max(queue_delay_, history_.back().get_queue_delay() - observation.excess_jitter) <
      kStandingQueueDelay;
  // The delay controller would need 10 s to return from a queue whose cause has ended.
  const bool is_link_empty = observation.time >= queue_time_ + kHistoryDuration;
  if ((is_at_bound || is_link_empty) && compensation_duration_ == 0ns &&
      demand_.bits_per_second > 0 && !loss_classifier_.is_testing() &&
      (is_queue_short || (is_competing() && rate >= limit_.capacity)) && is_rate_needed &&
      prober_.is_search_due(observation.time)) {
    prober_.start_search(observation, rate, get_search_limit());
  }
}

void CongestionController::detect_fall(double capacity) {
  const double proven_rate = bound_.get_min_policer_rate();
  if (!former_link_.has_fallen && capacity < limit_.capacity &&
      update_time_ > former_link_.time + kMaxFallStepInterval) {
    former_link_ = {update_time_, proven_rate, limit_.capacity,
                    get_measured_capacity() &&
                        bound_.get_bucket_bit_count() > CapacityBound::kMaxBucketBitCount};
  }
  if (capacity < kFillRatio * std::min(limit_.capacity, get_unlimited_threshold()))
    former_link_.time = update_time_;
  former_link_.proven_rate = std::max(former_link_.proven_rate, proven_rate);
  former_link_.has_fallen |= capacity < kFallenRateRatio * former_link_.proven_rate;
}

// The link is saturated at about its former rate, or this controller searches it again.
void CongestionController::detect_recovery() {
  if (!former_link_.has_fallen) return;
  former_link_.time = fall_time_ = update_time_;
  const double min_rate = kFillRatio * former_link_.proven_rate;
  const double estimate = bound_.get_estimate().value_or(0);
  const bool is_measured =
      estimate >= min_rate &&
      bound_.get_rate() >= std::min(kFillRatio * estimate, get_recovery_rate());
  if (bound_.get_rate() >= min_rate && (is_measured || demand_.bits_per_second > 0))
    former_link_.has_fallen = false;
}

// At twice the proven rate, the largest earlier burst needs about half of kMaxBucketDuration.
double CongestionController::get_recovery_rate() const {
  return former_link_.has_fallen
             ? std::min(2 * former_link_.proven_rate, kPacingRatio * former_link_.capacity)
             : 0;
}

void CongestionController::raise_to_bound() {
  if (former_link_.has_fallen && bound_.get_rate() >= get_recovery_rate()) {
    if (bound_.get_estimate() < kFallenRateRatio * former_link_.proven_rate)
      bound_.forget_policer();
    set_capacity(former_link_.capacity);
    if (former_link_.is_policed) bound_.assume_policer(former_link_.capacity);
    former_link_.has_fallen = false;
    restoration_time_ = update_time_;
  }
  // The pacer's margin is for the error of an estimate, which a bound does not have.
  if (bound_.get_rate() > limit_.capacity) set_capacity(bound_.get_rate() / kPacingRatio);
}

std::optional<double> CongestionController::get_rate() const {
  if (limit_.bits_per_second == kUnlimitedRate) return std::nullopt;
  const bool is_compensating = compensation_duration_ > 0ns && queue_delay_ < kStandingQueueDelay;
  return limit_.bits_per_second * (is_compensating ? 1 - kCompensationShare : 1);
}

std::optional<double> CongestionController::get_measured_capacity() const {
  if (limit_.capacity == kUnlimitedRate) return std::nullopt;
  return limit_.capacity;
}

std::optional<double> CongestionController::get_sustained_rate() const {
  const Limit& limit = loss_classifier_.is_testing() ? limit_before_loss_test_ : limit_;
  if (limit.bits_per_second == kUnlimitedRate) return std::nullopt;
  const double rate = std::max({limit.bits_per_second, peak_rates_[0], peak_rates_[1]});
  return std::min(rate, limit.capacity) * (1 - get_random_loss_ratio());
}

// A link that carries this needs no limit until a keyframe shows one.
double CongestionController::get_search_limit() const {
  return 2 * std::max({peak_demand_, demand_.bits_per_second, limit_.bits_per_second});
}

// Strong jitter looks like a short queue. A receiver then declines video only for a standing one,
// or for loss.
double CongestionController::get_rate_floor(Duration excess_jitter) const {
  return side_ == Side::kReceiver && excess_jitter > 0ns && !demand_.is_restricted &&
                 queue_delay_ < kStandingQueueDelay
             ? kRefutingRateRatio * demand_.bits_per_second
             : 0;
}

double CongestionController::get_unlimited_threshold() const {
  return std::max(kMinUnlimitedBitsPerSecond, kMinUnlimitedDemandRatio * demand_.bits_per_second);
}

}  // namespace listcast::congestion
