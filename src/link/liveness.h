#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "link/format.h"
#include "link/path_health.h"
#include "link/timing.h"

namespace listcast::link {

// Faster detection, for paths without the queues and stalls of a home link.
struct FailureTimeouts {
  // The silence timeout falls to this while the peer's media arrives without pauses.
  Duration min_silence = kActiveSilenceTimeout;
  // A session that sends media or probes fails without an echo for this long, even if datagrams
  // arrive.
  std::optional<Duration> echo;
};

// What a session's timeouts derive from, besides the peer's packet intervals.
struct TimingProfile {
  Duration rtt{};
  // When this process last resumed from a pause. Earlier silence says nothing about the peer.
  TimePoint resume_time;
  // How late this process reads. An answer may have arrived that long ago.
  Duration local_delay{};
  const FailureTimeouts& timeouts;
  // Whether either direction loses enough datagrams for a burst to look like silence.
  bool is_lossy = false;
};

// Decides when a session sends feedback, and whether it works in both directions.
//
// An end that sends media is active: it flags its feedback, and both ends then send feedback
// often. Each end times its own inbound silence and flags that too, so detection does not wait
// for a round trip. An idle session costs one exchange per idle interval, started by the initiator.
class Liveness {
 public:
  Liveness(bool is_initiator, Duration idle_interval)
      : idle_interval_(idle_interval), is_initiator_(is_initiator) {}

  // Starts an epoch in the responsive state.
  void start(TimePoint now);

  // Returns true if this end was not active, in which case the deadline has moved.
  bool mark_active(TimePoint now) {
    const bool was_active = now < active_until_;
    if (!was_active) active_since_ = now;
    active_until_ = now + kActiveDuration;
    return !was_active;
  }

  // Asks for an answer. An urgent probe repeats the request twice without waiting for a round trip,
  // and detects silence as fast as media does. Any other uses the timeouts of an idle session.
  void begin_probe(TimePoint now, bool is_urgent) {
    if (!is_probing_urgently(now)) {
      probe_since_ = now;
      probe_ = is_urgent ? Probe::kUrgent : Probe::kPending;
    }
    last_probe_time_ = now;
    request_feedback();
  }
  // The peer has received a feedback frame that this end sent at `send_time`.
  void handle_echo(TimePoint send_time) {
    echoed_send_time_ = send_time;
    if (send_time >= last_probe_time_) probe_ = Probe::kAnswered;
  }

  void set_retries_slowly(bool retries_slowly) { retries_slowly_ = retries_slowly; }
  bool retries_slowly() const { return retries_slowly_; }

  // Retries also back off to `interval`.
  void set_idle_interval(Duration interval) { idle_interval_ = max_retry_interval_ = interval; }
  Duration get_max_retry_interval() const {
    return retries_slowly_ ? idle_interval_ : std::min(max_retry_interval_, idle_interval_);
  }
  Duration get_idle_interval() const { return idle_interval_; }

  void forget_pauses() { longest_pause_ = 0ns; }
  void request_feedback() { has_pending_feedback_ = true; }
  // A record that needs an acknowledgement is queued. Without frequent feedback, it asks for one.
  void request_acknowledgement() { needs_acknowledgement_ = true; }
  // While records are unacknowledged, requests for feedback are repeated. Each shows a lost tail.
  void set_has_unacknowledged(bool has_unacknowledged) { has_unacknowledged_ = has_unacknowledged; }

  // Returns true if the datagram ends a silence, which the peer then learns at once.
  bool handle_datagram(TimePoint now) {
    const Duration pause = now - std::exchange(last_receive_time_, now);
    // Until the peer has seen the active flag, a pause is a part of the round trip.
    if ((is_peer_active_ || (now < active_until_ && echoed_send_time_ >= active_since_)) &&
        pause < kActiveDuration &&
        (pause > longest_pause_ || now > longest_pause_time_ + kMeasurementWindow)) {
      longest_pause_ = std::min(pause, kActiveSilenceTimeout * 2 / 3);
      longest_pause_time_ = now;
    }
    if (!health_.handle_datagram()) return false;
    return has_pending_feedback_ = true;
  }
  void handle_feedback(TimePoint now, uint8_t flags);
  void check_silence(TimePoint now, const TimingProfile& profile);

  // Returns whether feedback is due, or nearly due and able to share a datagram with records.
  bool is_feedback_due(TimePoint now, Duration rtt, bool has_records) const;
  // Returns the flags of a feedback frame that is sent now.
  uint8_t begin_feedback(TimePoint now);

  TimePoint get_deadline(const TimingProfile& profile) const;
  HealthState get_state() const { return health_.get_state(); }
  bool is_responsive() const { return get_state() != HealthState::kDown; }
  bool is_peer_active() const { return is_peer_active_; }
  bool is_suspect() const { return get_state() == HealthState::kSuspect; }
  bool carries_media(TimePoint now) const {
    return now < active_until_ || (is_peer_active_ && !is_silent());
  }
  bool is_active(TimePoint now) const {
    return carries_media(now) || now < last_probe_time_ + kActiveDuration;
  }
  // The longest time without a datagram that is still normal for an active peer.
  Duration get_silence_timeout(Duration min_timeout = kActiveSilenceTimeout) const {
    return std::max(3 * longest_pause_, min_timeout);
  }
  TimePoint get_last_receive_time() const { return last_receive_time_; }
  // Whether the peer was sending frequent feedback at get_last_receive_time.
  bool receives_frequently() const;

 private:
  using Inbound = PathHealth::Inbound;
  enum class Probe : uint8_t { kAnswered, kPending, kUrgent };

  // Bridges the pauses between the packets of any live track.
  static constexpr Duration kActiveDuration = 1s;

  bool is_silent() const { return health_.get_inbound() == Inbound::kSilent; }
  bool is_probing(TimePoint time) const {
    return probe_ != Probe::kAnswered && time < last_probe_time_ + kActiveDuration;
  }
  bool is_probing_urgently(TimePoint time) const {
    return probe_ == Probe::kUrgent && !retries_slowly_ && is_probing(time);
  }
  bool sends_frequently(TimePoint time) const;
  bool is_awaiting_answer() const { return request_time_ > last_receive_time_; }
  // A responder repeats a request only until it has detected silence.
  bool sends_requests() const {
    return is_initiator_ || ((is_awaiting_answer() || has_unacknowledged_) && !is_silent());
  }
  TimePoint get_feedback_time(Duration rtt) const;
  TimePoint get_silence_time(const TimingProfile& profile) const;
  TimePoint get_echo_deadline(const TimingProfile& profile) const;
  TimePoint get_suspicion_time(const TimingProfile& profile) const;
  TimePoint get_echo_suspicion_time(const TimingProfile& profile) const;
  // Returns kNever unless this end sends media or probes urgently until then.
  TimePoint get_answer_deadline(Duration rtt, TimePoint earliest_time) const;

  Duration idle_interval_;
  // The longest recent time between two datagrams of an active session. A false alarm raises it,
  // and with it the timeouts, up to twice kActiveSilenceTimeout.
  Duration longest_pause_{};
  TimePoint longest_pause_time_;
  TimePoint active_since_ = TimePoint::min();
  TimePoint active_until_ = TimePoint::min();
  TimePoint peer_active_time_ = TimePoint::min();
  TimePoint probe_since_ = TimePoint::min();
  TimePoint last_probe_time_ = TimePoint::min();
  Duration max_retry_interval_ = 2s;
  TimePoint last_receive_time_;
  // When the session was last known to be responsive. An older echo proves nothing.
  TimePoint failure_time_ = TimePoint::min();
  TimePoint last_echo_time_;
  TimePoint echoed_send_time_ = TimePoint::min();
  TimePoint last_feedback_time_;
  // When the oldest unanswered request for feedback was sent.
  TimePoint request_time_ = TimePoint::min();
  PathHealth health_;
  Probe probe_ = Probe::kAnswered;
  bool is_initiator_;
  bool is_peer_active_ = false;
  bool retries_slowly_ = false;
  bool has_pending_feedback_ = false;
  bool needs_acknowledgement_ = false;
  bool has_unacknowledged_ = false;
};

}  // namespace listcast::link
