#include "link/liveness.h"

#include <algorithm>
#include <utility>

namespace listcast::link {

void Liveness::start(TimePoint now) {
  handle_datagram(now);
  last_feedback_time_ = now;
  active_since_ = probe_since_ = now;
  is_peer_active_ = has_unacknowledged_ = false;
  health_.handle_handshake();
  has_pending_feedback_ = true;
  // The responder establishes the session on this end's first datagram, which is repeated until
  // answered.
  request_time_ = is_initiator_ ? now + 1ns : TimePoint::min();
}

void Liveness::handle_feedback(TimePoint now, uint8_t flags) {
  const bool was_peer_active = std::exchange(is_peer_active_, (flags & kActiveFlag) != 0);
  if (is_peer_active_) peer_active_time_ = now;
  if ((flags & (kAnswerRequestedFlag | kSuspicionFlag)) != 0 ||
      (is_peer_active_ && !was_peer_active)) {
    has_pending_feedback_ = true;
  }
  if ((flags & kEchoFlag) != 0) last_echo_time_ = now;
  if (health_.handle_feedback(flags, echoed_send_time_ >= failure_time_))
    has_pending_feedback_ = true;
}

void Liveness::check_silence(TimePoint now, const TimingProfile& profile) {
  if (now >= get_suspicion_time(profile)) {
    health_.handle_overdue_datagram(profile.is_lossy);
    has_pending_feedback_ = true;
  }
  if (now >= get_echo_suspicion_time(profile)) health_.handle_overdue_echo();
  if (is_responsive()) failure_time_ = now;
  if (now >= get_echo_deadline(profile)) health_.handle_echo_timeout();
  if (now < get_silence_time(profile)) return;
  health_.handle_silence_timeout();
  has_pending_feedback_ = true;
}

bool Liveness::sends_frequently(TimePoint time) const {
  // Feedback outlasts the activity, so that the peer sees the active flag cleared. The answer to a
  // third repetition of a probe would arrive after its timeout.
  return time < std::max(active_until_, peer_active_time_) + 2 * kActiveSilenceTimeout ||
         (is_probing_urgently(time) && time < last_probe_time_ + 2 * kMaxFeedbackInterval);
}

TimePoint Liveness::get_feedback_time(Duration rtt) const {
  if (has_pending_feedback_) return last_feedback_time_;
  if (sends_frequently(last_feedback_time_)) {
    // More datagrams tell a burst of loss from a failure. They would prolong any other silence.
    if (is_responsive() && health_.get_inbound() == Inbound::kOverdueWithLoss)
      return last_feedback_time_ + kRepetitionInterval;
    const Duration backoff = is_silent() ? (last_feedback_time_ - last_receive_time_) / 2 : 0ns;
    return last_feedback_time_ + std::clamp(backoff, kMaxFeedbackInterval, kRetryInterval);
  }
  if (!sends_requests()) return kNever;
  if ((is_responsive() && !is_awaiting_answer() && !has_unacknowledged_) ||
      (retries_slowly_ && is_silent())) {
    return last_feedback_time_ + idle_interval_;
  }
  const Duration backoff = is_awaiting_answer() ? (last_feedback_time_ - request_time_) / 2 : 0ns;
  const Duration margin =
      has_unacknowledged_ && is_responsive() ? kMaxFeedbackInterval : kRetryInterval;
  return last_feedback_time_ + std::min(std::max(backoff, margin + rtt), get_max_retry_interval());
}

TimePoint Liveness::get_suspicion_time(const TimingProfile& profile) const {
  if (health_.get_inbound() != Inbound::kReceiving || !is_responsive()) return kNever;
  // A peer whose media stops, or that only receives, pauses for a feedback interval. Two such
  // intervals pass whenever one of its datagrams is lost.
  const Duration min_timeout = kMaxFeedbackInterval * (is_peer_active_ ? 4 : 7) / 3;
  const TimePoint time = std::max(last_receive_time_, profile.resume_time) + profile.local_delay +
                         std::clamp(2 * longest_pause_, min_timeout,
                                    profile.is_lossy ? kMaxFeedbackInterval * 7 / 3 : kMaxRtt);
  const bool expects_feedback = echoed_send_time_ >= active_since_ && time < active_until_;
  return is_peer_active_ || expects_feedback ? time : kNever;
}

// The first datagrams after an idle time, or an urgent probe, are answered at once.
TimePoint Liveness::get_echo_suspicion_time(const TimingProfile& profile) const {
  if (health_.get_round_trip() != PathHealth::RoundTrip::kConfirmed) return kNever;
  const auto get_time = [&](TimePoint send_time) {
    return std::max(send_time + profile.rtt, profile.resume_time) + profile.local_delay +
           kMaxFeedbackInterval;
  };
  if (echoed_send_time_ < active_since_ && get_time(active_since_) < active_until_) {
    return get_time(active_since_);
  }
  return is_probing_urgently(get_time(probe_since_)) && echoed_send_time_ < probe_since_
             ? get_time(probe_since_)
             : kNever;
}

TimePoint Liveness::get_silence_time(const TimingProfile& profile) const {
  const auto& [path_rtt, resume_time, local_delay, timeouts, is_lossy] = profile;
  if (is_silent()) return kNever;
  const Duration rtt = path_rtt + local_delay;
  const TimePoint start = std::max(last_receive_time_, resume_time) + local_delay;
  if (is_peer_active_) return start + get_silence_timeout(timeouts.min_silence);
  const TimePoint answer_deadline = get_answer_deadline(rtt, start + get_silence_timeout());
  if (answer_deadline != kNever) return answer_deadline;
  // A request is repeated for as long as a probe.
  const Duration timeout = kActiveDuration + 2 * rtt;
  return std::min(is_initiator_ ? kNever : start + idle_interval_ + timeout,
                  is_awaiting_answer() ? std::max(start, request_time_) + timeout : kNever);
}

TimePoint Liveness::get_echo_deadline(const TimingProfile& profile) const {
  const auto& [path_rtt, resume_time, local_delay, timeouts, is_lossy] = profile;
  if (!is_responsive()) return kNever;
  const Duration rtt = path_rtt + local_delay;
  // A peer that has not seen the active flag does not detect silence, but may be heard.
  const TimePoint first_echo_deadline =
      std::max(active_since_ + rtt, resume_time) + kActiveSilenceTimeout;
  if (echoed_send_time_ < active_since_ && first_echo_deadline < active_until_) {
    return first_echo_deadline;
  }
  if (!timeouts.echo) return kNever;
  return get_answer_deadline(rtt,
                             std::max(last_echo_time_, resume_time) + local_delay + *timeouts.echo);
}

// An idle peer needs a round trip to answer our active flag or probe.
TimePoint Liveness::get_answer_deadline(Duration rtt, TimePoint earliest_time) const {
  const TimePoint active_time =
      std::max(earliest_time, active_since_ + rtt + kActiveSilenceTimeout);
  const TimePoint probe_time = std::max(earliest_time, probe_since_ + rtt + kActiveSilenceTimeout);
  return std::min(active_time < active_until_ ? active_time : kNever,
                  is_probing_urgently(probe_time) ? probe_time : kNever);
}

// A single echo may be that of a datagram without the active flag.
bool Liveness::receives_frequently() const {
  return is_peer_active_ || (echoed_send_time_ >= active_since_ + kActiveDuration &&
                             last_receive_time_ < active_until_);
}

bool Liveness::is_feedback_due(TimePoint now, Duration rtt, bool has_records) const {
  if (now >= get_feedback_time(rtt)) return true;
  return has_records && (sends_frequently(now) ? now >= last_feedback_time_ + kMinFeedbackInterval
                                               : needs_acknowledgement_);
}

uint8_t Liveness::begin_feedback(TimePoint now) {
  // Pending feedback is an answer or a notification. Asking for an answer to it would never end.
  // It postpones the keepalive, though, and so replaces one that is due.
  const bool is_keepalive =
      !has_pending_feedback_ || (is_responsive() && now >= last_receive_time_ + idle_interval_);
  const bool requests_answer =
      !sends_frequently(now) &&
      (is_probing(now) || needs_acknowledgement_ || (sends_requests() && is_keepalive));
  if (requests_answer && !is_awaiting_answer()) request_time_ = now;
  has_pending_feedback_ = needs_acknowledgement_ = false;
  last_feedback_time_ = now;
  return (now < active_until_ ? kActiveFlag : 0) |
         (requests_answer || is_probing(now) ? kAnswerRequestedFlag : 0) |
         health_.get_feedback_flags();
}

TimePoint Liveness::get_deadline(const TimingProfile& profile) const {
  return std::min({get_feedback_time(profile.rtt), get_silence_time(profile),
                   get_echo_deadline(profile), get_suspicion_time(profile),
                   get_echo_suspicion_time(profile)});
}

}  // namespace listcast::link
