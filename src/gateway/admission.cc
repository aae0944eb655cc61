#include "gateway/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace listcast::gateway {
namespace {

// Measured shares of a core (journal/gateway-admission.md): a member that sends audio, the video
// that it sends, and each audio and video that it receives.
constexpr double kMemberUtilization = 0.003;
constexpr double kSentVideoUtilization = 0.002;
constexpr double kAudioUtilization = 0.001;
constexpr double kVideoUtilization = 0.001;
constexpr size_t kAssumedCallSize = 3;
// The assumption weighs as much as this many measured members.
constexpr double kAssumptionWeight = 8;

// A browser connects within this time, or is no load.
constexpr Duration kConnectionTimeout = 3s;

// Below the VideoScheduler's limit, so that all admitted video returns after an overload.
constexpr double kMaxJoinUtilization = 0.85;
// These are linear extrapolations. A saturated thread batches more, so audio is 60 ms late at 1.35
// and is lost from 1.65. The difference leaves room for the standbys of admitted members.
constexpr double kMaxJoinFailoverLoad = 1.35;
constexpr double kMaxStandbyFailoverLoad = 1.5;
// Video is shed at shorter rounds, so audio alone saturates the thread.
constexpr Duration kMaxRoundDuration = 40ms;

Utilization estimate_member(size_t call_size, bool has_video) {
  const size_t other_count = std::max<size_t>(call_size, 1) - 1;
  const double audio = kMemberUtilization + other_count * kAudioUtilization +
                       (has_video ? kSentVideoUtilization : 0);
  return {audio + (has_video ? other_count * kVideoUtilization : 0), audio};
}

}  // namespace

void LoadReservation::start(TimePoint now) {
  media_time_ = now + kConnectionTimeout;
}

void LoadReservation::note_connection(TimePoint now) {
  media_time_ = std::min(media_time_, now);
}

double LoadReservation::get_weight(TimePoint now) const {
  return std::exp(-to_seconds(std::max(now - media_time_, 0ns)) /
                  to_seconds(LoadMeter::kTimeConstant));
}

void Admission::State::reserve_load(double weight, size_t call_size, bool sends_video) {
  reservation += estimate_member(call_size, sends_video) * weight;
}

std::optional<std::string> Admission::find_overload() const {
  if (is_audio_late())
    return fmt::format("audio waits for rounds of {} ms", state_.load.round_duration / 1ms);
  if (state_.limited_member_count == 0) return std::nullopt;
  return fmt::format("{} of {} browsers get lower layers or no video", state_.limited_member_count,
                     state_.member_count);
}

std::optional<Admission::Refusal> Admission::check_request(RequestClass request_class,
                                                           size_t waiting_job_count,
                                                           RemoteSite site) const {
  // A member that resumes needs only its audio to fit.
  if (request_class == RequestClass::kJoin || is_audio_late()) {
    if (const auto overload = find_overload())
      return Refusal{"the gateway is overloaded: " + *overload};
  }
  if (request_class == RequestClass::kJoin) {
    Utilization reservation = state_.reservation;
    reservation += estimate_undescribed_member() * state_.undescribed_count;
    if (auto reason = find_join_obstacle(reservation))
      return Refusal{std::move(*reason), !find_join_obstacle({})};
  } else if (request_class == RequestClass::kStandby) {
    const auto& remote_counts = state_.remote_standby_counts;
    const size_t count = !site                           ? state_.local_standby_count
                         : remote_counts.contains(*site) ? remote_counts.at(*site)
                                                         : 0;
    if (predict_failover_load(0, site ? count + 1 : count_machine_failovers(count + 1)) >
        kMaxStandbyFailoverLoad) {
      return Refusal{fmt::format(
          "the gateway has no processor time for more than {} standbys from the browser's site",
          count)};
    }
  }
  if (waiting_job_count < kMaxWaitingJobCount) return std::nullopt;
  return Refusal{fmt::format("{} handshake steps are waiting at the gateway", waiting_job_count),
                 /*is_transient=*/true};
}

double Admission::get_limit_utilization(double connection_share) const {
  const double failover_load = predict_failover_load(0, count_worst_failovers());
  return std::max(
      state_.load.utilization.total,
      kMaxJoinUtilization * std::max(connection_share, failover_load / kMaxJoinFailoverLoad));
}

void Admission::add_member() {
  ++state_.member_count;
  ++round_join_count_;
  ++state_.undescribed_count;
}

bool Admission::is_audio_late() const {
  return state_.load.round_duration > kMaxRoundDuration;
}

Utilization Admission::estimate_undescribed_member() const {
  const Utilization assumed = estimate_member(kAssumedCallSize, /*has_video=*/false);
  const Utilization mean =
      state_.load.utilization * (1 / (state_.member_count + kAssumptionWeight));
  return {std::max(assumed.total, mean.total), std::max(assumed.audio, mean.audio)};
}

double Admission::count_machine_failovers(size_t standby_count) const {
  return state_.peer_count == 0 ? 0 : static_cast<double>(standby_count) / state_.peer_count;
}

double Admission::count_worst_failovers() const {
  // The standbys of the other gateways' newest members have yet to arrive.
  double count = count_machine_failovers(std::max(state_.local_standby_count, state_.member_count));
  for (const auto& [site, standby_count] : state_.remote_standby_counts)
    count = std::max<double>(count, standby_count);
  return count;
}

double Admission::predict_failover_load(double reserved_utilization, double failover_count) const {
  const double own_load = state_.load.utilization.audio + reserved_utilization;
  const double assumed_load = estimate_member(kAssumedCallSize, /*has_video=*/false).audio;
  const double member_load =
      (own_load + kAssumptionWeight * assumed_load) / (state_.member_count + kAssumptionWeight);
  return own_load + member_load * failover_count;
}

std::optional<std::string> Admission::find_join_obstacle(const Utilization& reservation) const {
  const double utilization = state_.load.utilization.total + reservation.total;
  if (utilization > kMaxJoinUtilization) {
    return fmt::format(
        "the gateway's members need {:.0f}% of its processor time; the limit is {:.0f}%",
        100 * utilization, 100 * kMaxJoinUtilization);
  }
  if (predict_failover_load(reservation.audio, count_worst_failovers()) <= kMaxJoinFailoverLoad)
    return std::nullopt;
  return fmt::format("the gateway has {} members, and keeps its other processor time for standbys",
                     state_.member_count);
}

}  // namespace listcast::gateway
