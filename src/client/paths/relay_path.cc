#include "client/paths/relay_path.h"

#include "client/common/timing_profile.h"

namespace listcast::client {
namespace {

// Each further failure doubles the hold-down time, up to this count.
constexpr uint8_t kMaxFailureCount = 5;
// A relay that has worked for the longest hold-down time starts with a clean record.
constexpr Duration kFailureMemory = kTiming.hold_down_time * (1 << kMaxFailureCount);

// Clients that returned to a relay which was busy or slow with them might make it so again.
constexpr Duration kBusyMemory = 60s;

}  // namespace

void RelayPath::set_site(std::optional<topology::SiteIndex> site) {
  site_ = site.value_or(0);
  is_listed_ = site.has_value();
}

void RelayPath::attach_session(TimePoint now, link::Session& session) {
  // The timeout covers the longest round trip and one retransmission of the handshake.
  attachment_ = {&session, Connecting{now + kTiming.convergence_time}, std::nullopt, kNoRelay,
                 kNever};
  answer_time_ = now;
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
  if (find_session()->is_responsive() && !find_session()->is_suspect()) mark_responsive(now);
}

void RelayPath::handle_health_change(TimePoint now) {
  if (!attachment_) return;
  const link::SessionHealth health = attachment_->session->get_health(now);
  if (health.state == link::HealthState::kDown) return mark_down(now);
  if (health.state == link::HealthState::kResponsive) return mark_responsive(now);
  // The link decides when a suspicion becomes a failure.
  if (get_reachability(now) < Reachability::kSuspect) attachment_->state = Suspect{kNever, kNever};
}

void RelayPath::handle_status(TimePoint now, const wire::AttachmentStatus& status) {
  if (!attachment_) return;
  const auto previous =
      std::exchange(attachment_->status, status).value_or(wire::AttachmentStatus{});
  if (status.move_to != previous.move_to) attachment_->requested_move = status.move_to;
  if (!is_busy(now)) busy_start_time_ = now;
  busy_end_time_ =
      status.is_busy ? kNever : std::min(busy_end_time_, now + kTiming.convergence_time);
  start_end_time_ = status.is_starting ? now + wire::kRelayStartDuration : now;
  if ((previous.is_draining || previous.is_isolated) && !status.is_draining &&
      !status.is_isolated) {
    count_failure(now);
  }
}

void RelayPath::handle_other_answer(TimePoint now) {
  if (auto* suspect = find_state<Suspect>()) {
    // After a stall of the client's own link, the relays' datagrams arrive within moments of each
    // other.
    suspect->stall_time = std::min(suspect->stall_time, now + kTiming.answer_margin / 5);
  } else if (auto* down = find_state<Down>()) {
    down->is_relay_fault |= find_session()->get_last_receive_time() < down->start_time;
  }
}

void RelayPath::limit_handshake(TimePoint deadline) {
  if (auto* connecting = find_state<Connecting>())
    connecting->deadline = std::min(connecting->deadline, deadline);
}

void RelayPath::probe_liveness(TimePoint now, Duration queue_delay) {
  if (!attachment_ || find_state<Probing>()) return;
  link::Session& session = *attachment_->session;
  session.probe_peer(now);
  if (!find_state<Responsive>()) return;
  const link::SessionHealth health = session.get_health(now);
  attachment_->state = Probing{now + health.smoothed_rtt + queue_delay + kTiming.answer_margin};
}

void RelayPath::mark_slow(TimePoint now) {
  if (!std::exchange(is_slow_, true)) count_failure(now);
  recovery_time_ = slow_time_ = now;
}

RelayId RelayPath::take_move_request() {
  return attachment_ ? std::exchange(attachment_->requested_move, kNoRelay) : kNoRelay;
}

void RelayPath::advance_time(TimePoint now, bool was_paused) {
  if (!attachment_) return;
  const auto has_expired = [&](auto* state) {
    if (state == nullptr || now < state->deadline) return false;
    state->deadline = now + kTiming.answer_margin;
    return !was_paused;
  };
  if (has_expired(find_state<Probing>())) {
    attachment_->state = Suspect{now + kTiming.answer_margin, kNever};
  } else if (has_expired(find_state<Connecting>()) || has_expired(find_state<Suspect>())) {
    mark_down(now);
  }
}

TimePoint RelayPath::summarize_path(TimePoint now, Duration hold_down_time, PathSummary& summary) {
  const TimePoint hold_down_end = recovery_time_ + hold_down_time * ((1 << failure_count_) / 2);
  const TimePoint avoidance_end = std::max(std::min(busy_end_time_, now), slow_time_) + kBusyMemory;
  is_slow_ &= now < hold_down_end;
  summary = {.relay = relay_,
             .site = site_,
             .reachability = get_reachability(now),
             .service = get_service(),
             .is_held_down = now < hold_down_end,
             .is_avoided = now < avoidance_end,
             .is_busy = is_busy(now) || is_backlogged_,
             .has_recent_answer = has_recent_answer(now),
             .is_starting = now < start_end_time_,
             .is_closing = get_close_time() != kNever};
  TimePoint deadline = get_close_time();
  const auto add_deadline = [&](TimePoint time) {
    if (time > now) deadline = std::min(deadline, time);
  };
  add_deadline(hold_down_end);
  add_deadline(start_end_time_);
  add_deadline(avoidance_end);
  if (const auto* connecting = find_state<Connecting>()) add_deadline(connecting->deadline);
  if (const auto* probing = find_state<Probing>()) add_deadline(probing->deadline);
  if (const auto* down = find_state<Down>())
    add_deadline(down->start_time + kTiming.convergence_time);
  if (const auto* suspect = find_state<Suspect>()) {
    add_deadline(suspect->deadline);
    add_deadline(suspect->stall_time);
  }
  return deadline;
}

Reachability RelayPath::get_reachability(TimePoint now) const {
  if (!attachment_) return Reachability::kDetached;
  const State& state = attachment_->state;
  if (std::holds_alternative<Responsive>(state)) return Reachability::kResponsive;
  if (std::holds_alternative<Connecting>(state)) return Reachability::kConnecting;
  if (std::holds_alternative<Probing>(state)) return Reachability::kProbing;
  const auto* suspect = std::get_if<Suspect>(&state);
  if (suspect == nullptr) return Reachability::kDown;
  return now >= suspect->stall_time ? Reachability::kStalled : Reachability::kSuspect;
}

Service RelayPath::get_service() const {
  const wire::AttachmentStatus* status = find_status();
  if (status != nullptr && status->is_isolated) return Service::kIsolated;
  if (!is_listed_ || (status != nullptr && status->is_draining)) return Service::kDraining;
  if (is_slow_) return Service::kSlow;
  return status != nullptr ? Service::kNormal : Service::kUnreported;
}

bool RelayPath::was_busy(TimePoint now) const {
  return now - kBusyMemory < busy_end_time_;
}

bool RelayPath::has_recent_answer(TimePoint now) const {
  return now - answer_time_ <= kTiming.answer_margin;
}

bool RelayPath::is_suspected(TimePoint now) const {
  if (!attachment_) return false;
  const auto* down = std::get_if<Down>(&attachment_->state);
  return (down != nullptr && now < down->start_time + kTiming.convergence_time) ||
         std::holds_alternative<Suspect>(attachment_->state) || now < start_end_time_ ||
         get_service() == Service::kIsolated;
}

TimePoint RelayPath::get_unconfirmed_time() const {
  return answer_time_ - latest_rtt_ - kTiming.answer_margin;
}

void RelayPath::mark_responsive(TimePoint now) {
  if (!attachment_) return;
  const auto* down = find_state<Down>();
  if (down != nullptr) {
    outage_duration_ = now - down->start_time;
    if (down->is_relay_fault || outage_duration_ > kTiming.convergence_time) count_failure(now);
  }
  const bool ends_stall =
      down ? down->is_relay_fault : get_reachability(now) == Reachability::kStalled;
  if (ends_stall && !is_busy(now) &&
      std::exchange(stall_end_time_, now) > now - kTiming.convergence_time) {
    mark_slow(now);
  }
  attachment_->state = Responsive{};
  answer_time_ = now;
}

void RelayPath::mark_down(TimePoint now) {
  if (!attachment_ || is_down()) return;
  attachment_->state = Down{now, get_reachability(now) == Reachability::kStalled};
}

void RelayPath::count_failure(TimePoint now) {
  const Duration uptime = now - std::exchange(recovery_time_, now);
  if (uptime > kFailureMemory) failure_count_ = 0;
  // A restart shows as an outage and then as isolation.
  if (failure_count_ == 0 || uptime > wire::kRelayStartDuration) {
    failure_count_ = std::min<uint8_t>(failure_count_ + 1, kMaxFailureCount);
  }
}

}  // namespace listcast::client
