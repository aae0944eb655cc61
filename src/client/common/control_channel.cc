#include "client/common/control_channel.h"

#include <algorithm>

namespace listcast::client {
namespace {

// A lost locator update prolongs a delivery gap, so it is repeated after the minimum, without
// waiting for a round trip. The timeout doubles up to a maximum that still applies a roster within
// 2 s of a healed partition.
constexpr Duration kMinRetransmissionTimeout = 2 * kTiming.answer_margin;
constexpr Duration kMaxRetransmissionTimeout = 2 * kTiming.max_round_trip;

uint32_t to_timestamp(TimePoint time) {
  return time.time_since_epoch() / 1ms;
}

}  // namespace

Duration advance_backoff(Duration round_trip_time, uint32_t& attempt_count) {
  const Duration timeout = (kMinRetransmissionTimeout + round_trip_time) * (1 << attempt_count);
  if (attempt_count == 0 || timeout < kMaxRetransmissionTimeout) ++attempt_count;
  return std::min(timeout, kMaxRetransmissionTimeout);
}

void ControlChannel::set_state(TimePoint now, std::string state, bool reports_failover) {
  if (state_version_ > 0 && state == state_) return;
  state_ = std::move(state);
  ++state_version_;
  // A failover is reported to every locator, so a client that keeps failing over has a limit too.
  const bool is_urgent = reports_failover && failover_limit_.try_consume(now);
  if (is_urgent) report_failover();
  if (is_urgent || change_limit_.try_consume(now)) return restart_retransmission(now);
  attempt_count_ = 0;
  send_time_ = change_limit_.get_available_time(1);
}

void ControlChannel::resend_state(TimePoint now) {
  ++state_version_;
  restart_retransmission(now);
}

void ControlChannel::set_roster_version(TimePoint now, uint64_t version) {
  if (peer_roster_version_ >= roster_version_) roster_lag_time_ = now;
  if (is_synchronized()) {
    attempt_count_ = 0;
    send_time_ = kNever;
  }
  if (std::exchange(roster_version_, version) != version) roster_change_time_ = now;
  // By then the directory has normally pushed the roster to the peer too.
  send_time_ = std::min(send_time_, now + kTiming.max_round_trip / 2);
}

void ControlChannel::restart_retransmission(TimePoint now) {
  attempt_count_ = 0;
  send_time_ = now;
}

bool ControlChannel::handle_message(TimePoint now, const proto::ControlMessage& message) {
  acknowledged_version_ =
      std::clamp(message.acknowledged_version(), acknowledged_version_, state_version_);
  reported_version_ = message.acknowledged_version();
  peer_roster_version_ = std::max(peer_roster_version_, message.roster_version());
  if (timed_send_time_ && message.has_echoed_time_ms() &&
      message.echoed_time_ms() == to_timestamp(*timed_send_time_)) {
    round_trip_time_ = std::min(now - *timed_send_time_, kMaxRetransmissionTimeout);
    timed_send_time_.reset();
  }
  if (message.has_send_time_ms()) peer_send_time_ms_ = message.send_time_ms();
  if (is_roster_withheld(now)) restart_retransmission(now);
  unanswered_time_ = kNever;
  if (message.needs_reply()) reply_time_ = now;
  has_unanswered_offer_ |= message.offers_roster();
  peer_accepts_offers_ |= message.accepts_offers() || message.offers_roster();
  const bool has_state = message.has_state() || (message.has_state_without_labels() &&
                                                 message.label_version() <= peer_state_version_);
  // A peer that has resumed elsewhere lacks what it has acknowledged. Its replies name the epoch
  // too, so only the first message without a state may cause a new version.
  if (const uint32_t epoch = message.state_version() >> kEpochShift;
      epoch > (has_state ? get_peer_epoch() : announced_epoch_)) {
    announced_epoch_ = std::max(announced_epoch_, epoch);
    peer_roster_version_ = message.roster_version();
    peer_accepts_offers_ = false;
    resend_state(now);
  }
  if (!has_state || message.state_version() <= peer_state_version_) return false;
  peer_state_version_ = message.state_version();
  return true;
}

std::optional<ControlChannel::Transmission> ControlChannel::poll_transmission(TimePoint now,
                                                                              Duration local_delay,
                                                                              bool is_overloaded) {
  if (now < get_next_deadline()) return std::nullopt;
  reply_time_ = kNever;
  Transmission transmission;
  proto::ControlMessage& message = transmission.message;
  message.set_roster_version(roster_version_);
  message.set_acknowledged_version(peer_state_version_);
  message.set_accepts_offers(std::exchange(has_unanswered_offer_, false));
  if (const auto time = std::exchange(peer_send_time_ms_, std::nullopt))
    message.set_echoed_time_ms(*time);
  const bool is_move_unconfirmed = acknowledged_version_ >> kEpochShift < get_epoch();
  if (is_move_unconfirmed) message.set_state_version(state_version_);
  if (is_synchronized() || now < send_time_) {
    transmission.is_for_all_locators = is_move_unconfirmed && unanswered_time_ != kNever;
    return transmission;
  }

  message.set_needs_reply(true);
  message.set_send_time_ms(to_timestamp(now));
  timed_send_time_ = unanswered_time_ == kNever ? std::optional(now) : std::nullopt;
  unanswered_time_ = std::min(unanswered_time_, now);
  if (acknowledged_version_ < state_version_) {
    message.set_state_version(state_version_);
    message.set_state(state_);
    if (label_version_ > 0 && reported_version_ >= label_version_)
      transmission.label_version = label_version_;
  }
  // A silent peer may be idle behind a failed relay. A message through a standby makes it check.
  const Duration silence_timeout =
      std::min(2 * (round_trip_time_ + kMinRetransmissionTimeout), kMaxRetransmissionTimeout);
  transmission.is_for_all_locators = now - unanswered_time_ >= silence_timeout + 2 * local_delay ||
                                     acknowledged_version_ < failover_state_version_;
  transmission.is_roster_unconfirmed = peer_roster_version_ < roster_version_;
  transmission.needs_roster = transmission.is_roster_unconfirmed && !is_roster_withheld(now) &&
                              now >= roster_lag_time_ + kTiming.max_round_trip + local_delay;
  transmission.can_peer_request_roster =
      peer_accepts_offers_ && now - unanswered_time_ < kMaxRetransmissionTimeout + local_delay;
  const bool ends_gap = acknowledged_version_ < failover_state_version_;
  send_time_ =
      now + advance_backoff(ends_gap ? 0ns : round_trip_time_, attempt_count_) + 2 * local_delay;
  if (is_overloaded) {
    transmission.is_for_all_locators = false;
    send_time_ = std::max(send_time_, now + kMaxRetransmissionTimeout);
    return transmission;
  }
  // A peer's media cannot start here until it knows of the move. Its downlink may pass nothing but
  // the feedback that keeps it sending, so a message that is as small follows in its own datagram.
  if (const Duration silence = now - unanswered_time_; is_move_unconfirmed &&
                                                       silence >= kTiming.max_round_trip / 2 &&
                                                       silence < kTiming.hold_down_time)
    reply_time_ = now + (send_time_ - now) / 2;
  return transmission;
}

// A vanished member would otherwise get the roster from all others until it expires. Each version
// is still sent for a while, since the peer may only be unable to answer. A peer that has never
// answered may need the roster to learn of this member.
bool ControlChannel::is_roster_withheld(TimePoint now) const {
  return has_peer_state() && peer_roster_version_ < roster_version_ &&
         now - kTiming.hold_down_time >= unanswered_time_ &&
         now - 2 * kTiming.convergence_time >= roster_change_time_;
}

TimePoint ControlChannel::get_next_deadline() const {
  return is_synchronized() ? reply_time_ : std::min(reply_time_, send_time_);
}

bool ControlChannel::is_synchronized() const {
  return acknowledged_version_ == state_version_ && peer_roster_version_ >= roster_version_;
}

}  // namespace listcast::client
