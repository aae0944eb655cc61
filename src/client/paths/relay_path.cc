#include "client/paths/relay_path.h"

#include "client/common/timing_profile.h"

namespace listcast::client {

void RelayPath::set_site(std::optional<topology::SiteIndex> site) {
  site_ = site.value_or(0);
  is_listed_ = site.has_value();
}

void RelayPath::attach_session(TimePoint now, link::Session& session) {
  attachment_ = {&session, Reachability::kConnecting, PendingAnswer(now), std::nullopt, kNoRelay,
                 kNever};
  answer_time_ = now;
}

void RelayPath::replace_session(TimePoint now, link::Session& session) {
  if (attachment_) attachment_->session = &session;
  handle_health_change(now);
}

link::Session* RelayPath::detach_session() {
  link::Session* session = find_session();
  attachment_.reset();
  busy_end_time_ = std::min(busy_end_time_, answer_time_);
  return session;
}

void RelayPath::set_close_time(TimePoint time) {
  if (attachment_) attachment_->close_time = time;
}

void RelayPath::handle_established(TimePoint now) {
  if (attachment_) attachment_->status.reset();
  mark_responsive(now);
}

void RelayPath::handle_answer(TimePoint now, const link::FeedbackSample& sample) {
  is_backlogged_ = sample.is_peer_backlogged;
  latest_rtt_ = sample.rtt.value_or(latest_rtt_);
  response_time_ =
      std::max(latest_rtt_, now - sample.outbound_send_time - link::kMaxFeedbackInterval);
  if (response_time_ > kTiming.max_round_trip) pause_end_time_ = now;
  // An answer to an earlier datagram does not answer a probe.
  const PendingAnswer* pending = find_pending_answer();
  if (get_reachability() == Reachability::kProbing &&
      sample.outbound_send_time < pending->start_time) {
    answer_time_ = now;
  } else if (find_session()->is_responsive() && !find_session()->is_suspect()) {
    mark_responsive(now);
  }
}

void RelayPath::handle_health_change(TimePoint now) {
  if (!attachment_) return;
  if (attachment_->session->get_health(now).state == link::HealthState::kResponsive)
    return mark_responsive(now);
  if (!attachment_->pending) attachment_->pending.emplace(now);
  update_reachability(now);
}

void RelayPath::handle_status(TimePoint now, const wire::AttachmentStatus& status) {
  if (!attachment_) return;
  const auto previous =
      std::exchange(attachment_->status, status).value_or(wire::AttachmentStatus{});
  if (status.move_to != previous.move_to) attachment_->requested_move = status.move_to;
  if (status.is_busy && !is_busy(now)) busy_start_time_ = now;
  busy_end_time_ =
      status.is_busy ? kNever : std::min(busy_end_time_, now + kTiming.convergence_time);
  start_end_time_ = status.is_starting ? now + wire::kRelayStartDuration : now;
  if ((previous.is_draining || previous.is_isolated) && !status.is_draining &&
      !status.is_isolated) {
    count_failure(now);
  }
}

void RelayPath::handle_other_answer(TimePoint now, TimePoint send_time, Duration round_trip_time) {
  PendingAnswer* pending = find_pending_answer();
  if (pending == nullptr || get_reachability() == Reachability::kConnecting) return;
  pending->handle_other_answer(now, send_time,
                               find_session()->get_health(now).min_rtt - round_trip_time);
}

void RelayPath::postpone_failure(TimePoint end_time) {
  PendingAnswer* pending = find_pending_answer();
  if (pending == nullptr || is_down()) return;
  pending->failure_time = kNever;
  pending->timeout_time = std::max(
      pending->timeout_time, std::min(end_time, pending->start_time + kTiming.hold_down_time));
}

void RelayPath::forget_failures() {
  failure_count_ = 0;
  is_slow_ = false;
  if (PendingAnswer* pending = find_pending_answer()) pending->failure_time = kNever;
}

void RelayPath::limit_handshake(TimePoint deadline) {
  if (get_reachability() != Reachability::kConnecting) return;
  TimePoint& timeout_time = find_pending_answer()->timeout_time;
  timeout_time = std::min(timeout_time, deadline);
}

void RelayPath::probe_liveness(TimePoint now) {
  if (!attachment_) return;
  attachment_->session->probe_peer(now);
  if (!attachment_->pending) attachment_->pending.emplace(now);
  update_reachability(now);
}

void RelayPath::mark_slow(TimePoint now) {
  if (!std::exchange(is_slow_, true)) count_failure(now);
  recovery_time_ = now;
}

RelayId RelayPath::take_move_request() {
  return attachment_ ? std::exchange(attachment_->requested_move, kNoRelay) : kNoRelay;
}

void RelayPath::advance_time(TimePoint now, Duration local_delay) {
  PendingAnswer* pending = find_pending_answer();
  if (pending == nullptr) return;
  if (local_delay > kTiming.answer_margin && !is_down()) {
    pending->timeout_time = std::max(pending->timeout_time, now + local_delay);
  }
  update_reachability(now);
}

void RelayPath::update_reachability(TimePoint now) {
  if (!attachment_ || !attachment_->pending || is_down()) return;
  const link::Session& session = *attachment_->session;
  attachment_->reachability =
      classify_path(now, *attachment_->pending, session.get_health(now).state,
                    session.get_statistics().epoch > 0);
  if (is_down()) down_time_ = now;
}

TimePoint RelayPath::summarize_path(TimePoint now, Duration hold_down_time, PathSummary& summary) {
  const TimePoint hold_down_end = recovery_time_ + hold_down_time * ((1 << failure_count_) / 2);
  // Clients that returned to a relay which was busy with them might make it so again.
  const TimePoint avoidance_end = std::min(busy_end_time_, now) + wire::kPinDuration;
  is_slow_ &= now < hold_down_end;
  summary = {
      .relay = relay_,
      .site = site_,
      .reachability = get_reachability(),
      .service = get_service(),
      .is_held_down = now<hold_down_end, .has_just_recovered = failure_count_> 0 &&
                      now < recovery_time_ + wire::kRelayStartDuration,
      .is_avoided = now < avoidance_end,
      .is_busy = is_busy(now) || is_backlogged_,
      .has_recent_answer = has_recent_answer(now),
      .has_recent_datagram = find_session() != nullptr &&
                             now - find_session()->get_last_receive_time() <= kTiming.answer_margin,
      .is_starting = now < start_end_time_,
      .is_closing = get_close_time() != kNever,
      .is_distant = find_session() != nullptr &&
                    find_session()->get_health(now).min_rtt > kTiming.answer_margin};
  TimePoint deadline = get_close_time();
  const auto add_deadline = [&](TimePoint time) {
    if (time > now) deadline = std::min(deadline, time);
  };
  add_deadline(hold_down_end);
  if (summary.has_just_recovered) add_deadline(recovery_time_ + wire::kRelayStartDuration);
  add_deadline(start_end_time_);
  add_deadline(avoidance_end);
  if (is_down()) {
    add_deadline(down_time_ + kTiming.convergence_time);
  } else if (const PendingAnswer* pending = find_pending_answer()) {
    add_deadline(pending->failure_time);
    add_deadline(pending->timeout_time);
  }
  return deadline;
}

Service RelayPath::get_service() const {
  const wire::AttachmentStatus* status = find_status();
  if (status != nullptr && status->is_isolated) return Service::kIsolated;
  if (!is_listed_ || (status != nullptr && status->is_draining)) return Service::kDraining;
  if (is_slow_) return Service::kSlow;
  return status != nullptr ? Service::kNormal : Service::kUnreported;
}

bool RelayPath::is_persistently_slow() const {
  return is_slow_ && recovery_time_ - 3 * kTiming.convergence_time > pause_end_time_;
}

bool RelayPath::was_busy(TimePoint now) const {
  return now - wire::kPinDuration < busy_end_time_ &&
         busy_end_time_ > busy_start_time_ + kTiming.hold_down_time;
}

bool RelayPath::has_recent_answer(TimePoint now) const {
  return now - answer_time_ <= kTiming.answer_margin;
}

bool RelayPath::is_suspected(TimePoint now) const {
  if (!attachment_) return false;
  return (is_down() ? now < down_time_ + kTiming.convergence_time
                    : get_reachability() >= Reachability::kSuspect) ||
         now < start_end_time_ || get_service() == Service::kIsolated;
}

TimePoint RelayPath::get_unconfirmed_time() const {
  return answer_time_ - latest_rtt_ - kTiming.answer_margin;
}

void RelayPath::mark_responsive(TimePoint now) {
  if (!attachment_) return;
  const PendingAnswer* pending = find_pending_answer();
  // A silence that no other path has refuted is no fault of this relay.
  const bool was_relay_fault =
      get_reachability() >= Reachability::kStalled && pending->failure_time <= now;
  if (was_relay_fault) attachment_->session->forget_pauses();
  if (was_relay_fault && !is_slow_) pause_end_time_ = now;
  if (is_down()) outage_duration_ = now - down_time_;
  if (is_down() && was_relay_fault) count_failure(now);
  if (was_relay_fault && !is_busy(now) &&
      std::exchange(stall_end_time_, now) > now - kTiming.convergence_time) {
    mark_slow(now);
  }
  attachment_->reachability = Reachability::kResponsive;
  attachment_->pending.reset();
  answer_time_ = now;
}

void RelayPath::count_failure(TimePoint now) {
  const Duration uptime = now - std::exchange(recovery_time_, now);
  // The next hold-down time. Each failure doubles it, but no relay is avoided for much longer than
  // one that its call has left.
  const Duration hold_down_time = kTiming.hold_down_time * (1 << failure_count_);
  if (failure_count_ == 0 || uptime > hold_down_time + wire::kPinDuration) {
    failure_count_ = 1;
  } else if (uptime > wire::kRelayStartDuration && hold_down_time < wire::kPinDuration) {
    // A restart shows as an outage and then as isolation, and counts once.
    ++failure_count_;
  }
}

}  // namespace listcast::client
