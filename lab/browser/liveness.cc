#include "lab/browser/liveness.h"

#include <algorithm>
#include <utility>

namespace listcast::browser {
namespace {

constexpr Duration kSilenceTimeout = 375ms;
constexpr Duration kMinGapDuration = 275ms;
constexpr size_t kMinSteadyTickCount = 4;
constexpr Duration kRunningGatewayTimeout = 750ms;
constexpr Duration kInterruptionTimeout = 1s;
constexpr Duration kHandshakeTimeout = 2s;
constexpr size_t kMaxUnheardTickCount = 5;
constexpr size_t kDoubtTickCount = 2;
constexpr Duration kStallTimeout = 175ms;
constexpr Duration kMediaWindow = 500ms;
constexpr Duration kHeartbeatTimeout = 675ms;
constexpr Duration kSilentPageStallTimeout = 1175ms;
constexpr Duration kMinAnswerAge = 175ms;
constexpr Duration kQuietDelay = 10s;
constexpr int kMinAnswerCount = 2;
constexpr Duration kMinSlowMoveInterval = 10s;
constexpr Duration kHealthRequestInterval = 500ms;
constexpr Duration kIsolationReportTimeout = 6s;
constexpr Duration kMinMoveDelay = 1s;
constexpr Duration kMaxMoveDelay = 30s;

}  // namespace

void Liveness::add_sample(TimePoint now, bool has_received, bool has_sent, bool has_sent_media) {
  if (has_sent_media) media_send_times_ = {media_send_times_[1], media_send_times_[2], now};
  if (has_received && is_established && now - media_time >= kMinGapDuration) loss_time = now;
  (receive_ticks_ <<= 1)[0] = has_received && is_established;
  if (has_received) media_time = now;
  if (has_sent) send_times_.push_back(now);
  if (send_times_.size() > kMaxUnheardTickCount) send_times_.pop_front();
}

void Liveness::add_health_report(TimePoint now, const std::string& new_health) {
  if (std::exchange(health, new_health) != new_health) health_start_time = now;
  health_report_time = now;
  if (is_established && (health == "doubtful" || health == "no_relay")) loss_time = now;
}

void Liveness::add_heartbeat(TimePoint now, Duration silence) {
  has_heartbeat_ = true;
  heard_time_ = now - silence;
  const size_t tick_count = count_unheard_ticks();
  is_uplink_silent = tick_count == kMaxUnheardTickCount;
  uplink_doubt_time = tick_count >= kDoubtTickCount ? std::min(uplink_doubt_time, now) : kNever;
}

size_t Liveness::count_unheard_ticks() const {
  return send_times_.end() - std::ranges::upper_bound(send_times_, heard_time_);
}

bool Liveness::is_sending_media(TimePoint now) const {
  return now - media_send_times_.front() < kMediaWindow;
}

TimePoint Liveness::get_doubt_time(TimePoint now) const {
  const TimePoint overdue_time = message_time + kHeartbeatTimeout;
  return now < overdue_time || is_sending_media(now) ? uplink_doubt_time
                                                     : std::min(uplink_doubt_time, overdue_time);
}

bool Liveness::is_unheard(TimePoint now) const {
  if (!is_sending_media(now)) return has_signaling_stall(now);
  return uplink_doubt_time != kNever && now - message_time >= kStallTimeout &&
         count_unheard_ticks() == kMaxUnheardTickCount;
}

bool Liveness::has_signaling_stall(TimePoint now) const {
  return !is_sending_media(now) && now - message_time >= kSilentPageStallTimeout;
}

bool Liveness::update_quietness(TimePoint now) {
  if (!is_established) return false;
  if (now - media_time >= kStallTimeout || uplink_doubt_time != kNever)
    quiet_time_ = now + kQuietDelay;
  return now >= quiet_time_;
}

bool Liveness::has_media(TimePoint now) const {
  return is_established && !is_uplink_silent && now - media_time < kInterruptionTimeout;
}

bool Liveness::has_stalled_handshake(TimePoint now) const {
  return !is_established && now - message_time >= kRunningGatewayTimeout;
}

bool Liveness::is_suspect(TimePoint now) const {
  if (!is_established)
    return now - start_time >= kHandshakeTimeout || (has_heartbeat_ && has_stalled_handshake(now));
  return is_uplink_silent || now - media_time >= kSilenceTimeout;
}

bool Liveness::receives_steadily() const {
  return receive_ticks_.count() >= kMinSteadyTickCount;
}

FailoverAction FailoverPolicy::select_action(TimePoint now, const Liveness& active,
                                             const Liveness* standby) {
  using enum FailoverAction;
  if (active.media_time == now) {
    answer_count_ = 0;
  } else if (standby != nullptr && standby->media_time == now) {
    ++answer_count_;
  }
  if (!active.is_suspect(now)) {
    suspicion_time_.reset();
    return kNone;
  }
  if (!suspicion_time_) {
    suspicion_time_ = now;
    if (standby == nullptr) return kReplaceStandby;
  }
  if (standby == nullptr) return kNone;
  const bool is_new = standby->start_time >= *suspicion_time_;
  if (!is_new && (active.is_uplink_silent || !standby->is_heard(now))) return kReplaceStandby;
  if (!standby->is_established || standby->is_suspect(now)) return kNone;
  const bool has_timed_out = now - active.message_time >= kSilenceTimeout ||
                             now - active.media_time >= kRunningGatewayTimeout;
  return is_new || (has_timed_out && answer_count_ >= kMinAnswerCount) ? kUseStandby : kNone;
}

HealthAction HealthComparison::select_action(TimePoint now, const Liveness& active,
                                             const Liveness& standby) {
  using enum HealthAction;
  const bool is_slow = active.health == "slow" && now >= move_time_ + kMinSlowMoveInterval;
  const bool is_unhealthy = is_slow || active.health == "no_relay";
  const TimePoint start_time = is_unhealthy ? active.health_start_time : active.get_doubt_time(now);
  if (start_time == kNever) return kNone;
  const bool is_asked = request_time_ >= start_time;
  if (is_asked && standby.health_report_time >= request_time_ && standby.health == "good" &&
      standby.has_media(now) &&
      (is_unhealthy ||
       (active.is_unheard(now) && now - standby.health_report_time >= kMinAnswerAge))) {
    if (is_slow) move_time_ = now;
    return kMove;
  }
  if (is_asked && now < request_time_ + kHealthRequestInterval) return kNone;
  request_time_ = now;
  return kAskStandby;
}

void Isolation::add_report(TimePoint now) {
  if (now >= std::exchange(end_time_, now + kIsolationReportTimeout)) move_delay_ = {};
  if (move_time_ != kNever) return;
  move_time_ = now + move_delay_;
  move_delay_ = std::min(2 * move_delay_ + kMinMoveDelay, kMaxMoveDelay);
}

}  // namespace listcast::browser
