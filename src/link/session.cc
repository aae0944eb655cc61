// A session's health and timers.
#include "link/session.h"

#include "link/endpoint.h"

namespace listcast::link {

Session::Session(Endpoint& endpoint, uint32_t id, const SocketAddress& address, bool is_initiator)
    : endpoint_(&endpoint),
      state_(is_initiator ? State::kConnecting : State::kPending),
      is_initiator_(is_initiator),
      queue_(endpoint.options_.max_queue_delay),
      liveness_(is_initiator, endpoint.options_.idle_interval),
      peer_address_(address),
      id_(id) {}

void Session::send_feedback(TimePoint now) {
  liveness_.request_feedback();
  advance_timer(now);
}

void Session::set_reports_packet_results(bool reports_results) {
  if (!is_shared_ || reports_results == (epoch_->send.log != nullptr)) return;
  epoch_->send.log =
      reports_results ? std::make_unique<SentDatagramLog>(epoch_->send.next_counter) : nullptr;
  epoch_->arrivals.set_collects_results(reports_results);
}

void Session::set_idle_interval(TimePoint now, Duration interval) {
  if (interval == liveness_.get_idle_interval()) return;
  liveness_.set_idle_interval(interval);
  advance_timer(now);
}

void Session::begin_probe(TimePoint now, bool is_urgent) {
  if (state_ == State::kClosed) return;
  liveness_.begin_probe(now, is_urgent);
  if (attempt_) expedite_attempt(now);
  advance_timer(now);
}

void Session::set_retries_slowly(TimePoint now, bool retries_slowly) {
  if (liveness_.retries_slowly() && !retries_slowly && !is_responsive()) probe_peer(now);
  liveness_.set_retries_slowly(retries_slowly);
}

void Session::send_keepalive(TimePoint now) {
  if (is_established() && !has_recent_media(now)) {
    send_control(now, peer_address_, ControlType::kKeepalive, 0);
  }
}

void Session::set_keepalive_interval(TimePoint now, Duration interval) {
  if (std::exchange(keepalive_interval_, interval) != interval) advance_timer(now);
}

TimePoint Session::get_keepalive_time() const {
  return keepalive_interval_ > 0ns && is_responsive() ? last_send_time_ + keepalive_interval_
                                                      : kNever;
}

void Session::handle_timeout(TimePoint now) {
  if (now >= get_expiry_time()) {
    handle_disconnection(now);
    return;
  }
  if (attempt_ && now >= attempt_->retry_time) send_handshake_request(now);
  if (!is_established()) return update_timer(now);
  liveness_.check_silence(now, get_timing_profile());
  std::vector<Fragment> expired;
  flush(now, expired);
  if (now >= get_keepalive_time()) send_control(now, peer_address_, ControlType::kKeepalive, 0);
  send_mtu_probes(now);
  update_timer(now);

  report_health_change(now);
  report_expired(now, expired);
  if (!endpoint_->options_.reports_packet_results || !is_established()) return;
  if (std::vector<PacketResult>& results = epoch_->arrivals.get_results(); !results.empty()) {
    endpoint_->handler_.handle_arrivals(now, *this, results);
    results.clear();
  }
}

HealthState Session::get_health_state() const {
  return is_established() ? liveness_.get_state() : HealthState::kDown;
}

SessionHealth Session::get_health(TimePoint /*now*/) const {
  if (!epoch_) return {};
  const PathEstimator& estimator = epoch_->estimator;
  return {get_health_state(),
          statistics_.smoothed_rtt,
          std::min(statistics_.smoothed_rtt, estimator.get_min_rtt()),
          estimator.get_rtt_variation(),
          estimator.get_inbound_loss_ratio(),
          estimator.get_outbound_loss_ratio()};
}

void Session::report_health_change(TimePoint now) {
  const HealthState state = get_health_state();
  const HealthState previous_state = std::exchange(reported_health_, state);
  if (state == previous_state) return;
  queue_log_records();
  if (state == HealthState::kDown || previous_state == HealthState::kDown) {
    endpoint_->handler_.handle_responsiveness_change(now, *this);
  }
  if (state_ != State::kClosed) endpoint_->handler_.handle_health_change(now, *this);
}

TimingProfile Session::get_timing_profile() const {
  return {statistics_.smoothed_rtt, endpoint_->resume_time_, endpoint_->local_delay_,
          endpoint_->options_.failure_timeouts,
          std::max(epoch_->estimator.get_inbound_loss_ratio(),
                   epoch_->estimator.get_outbound_loss_ratio()) > 0.001};
}

// A peer that neither repairs nor sends media has no use for a quick report.
void Session::update_loss_report() {
  const bool is_useful = epoch_->does_peer_repair || liveness_.is_peer_active() ||
                         endpoint_->options_.reports_packet_results;
  const PathEstimator& estimator = epoch_->estimator;
  // Between servers, each report beyond the regular feedback draws on the budget.
  const bool has_budget =
      !is_server_hop() ||
      (!restricts_extra_traffic() && !estimator.has_queue() && get_budget().has_balance());
  loss_report_time_ = is_useful
                          ? epoch_->arrivals.get_report_time(estimator.is_inbound_lossy(),
                                                             estimator.has_queue() || !has_budget)
                          : kNever;
  has_unconfirmed_loss_ =
      epoch_->does_peer_repair && epoch_->arrivals.has_unconfirmed_loss() && has_budget;
}

void Session::update_timer(TimePoint now) {
  TimePoint deadline = std::min(get_expiry_time(), attempt_ ? attempt_->retry_time : kNever);
  if (is_established()) {
    deadline = std::min({deadline, get_flush_time(), loss_report_time_, path_mtu_.get_deadline(),
                         get_keepalive_time(), liveness_.get_deadline(get_timing_profile())});
  }
  endpoint_->timers_.schedule(*this, std::max(now, deadline));
}

void Session::advance_timer(TimePoint deadline) {
  if (deadline < endpoint_->timers_.get_deadline(*this))
    endpoint_->timers_.schedule(*this, deadline);
}

}  // namespace listcast::link
