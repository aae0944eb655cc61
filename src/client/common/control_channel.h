#pragma once

#include <optional>
#include <string>
#include <utility>

#include "base/token_bucket.h"
#include "client/common/control.pb.h"
#include "client/common/timing_profile.h"

namespace listcast::client {

// A 64-bit counter of a resumed member starts at its epoch, shifted by this.
inline constexpr int kEpochShift = 32;

constexpr uint64_t get_epoch_start(uint64_t sequence) {
  return sequence >> kEpochShift << kEpochShift;
}

// Returns the time until a control message is repeated, and advances `attempt_count` for the next.
Duration advance_backoff(Duration round_trip_time, uint32_t& attempt_count);

// Keeps one peer's copy of this member's state, and the peer's roster version, up to date over an
// unreliable path.
class ControlChannel {
 public:
  struct Transmission {
    proto::ControlMessage message;
    // The peer's primary relay may be the reason why it has not answered.
    bool is_for_all_locators = false;
    // The peer has not got this member's roster from the directory in time.
    bool needs_roster = false;
    bool is_roster_unconfirmed = false;
    // The peer accepts offers of a roster, and still answers.
    bool can_peer_request_roster = false;
    // Set if the peer has the codecs and labels of the message's state: their first version.
    std::optional<uint64_t> label_version;
  };

  void set_first_version(uint64_t version) { state_version_ = version; }
  // Call before set_state.
  void set_label_hash(size_t hash) {
    if (std::exchange(label_hash_, hash) != hash) label_version_ = state_version_ + 1;
  }
  // Starts a new version if `state` differs from the current one. `reports_failover`: the peer may
  // be unable to reach this member without it, and may have lost its own primary.
  void set_state(TimePoint now, std::string state, bool reports_failover);
  // Treats the current state as one that reports a failover.
  void report_failover() { failover_state_version_ = state_version_; }
  // Starts a new version with the same state.
  void resend_state(TimePoint now);
  void set_roster_version(TimePoint now, uint64_t version);
  // Sends what is unacknowledged at once, because a new path has become available.
  void restart_retransmission(TimePoint now);

  // Returns whether `message` carries a newer state of the peer.
  bool handle_message(TimePoint now, const proto::ControlMessage& message);
  // The reply may wait in the socket for `local_delay`, and so may the message at a peer on this
  // host. With `is_overloaded`, the network explains a silence, so repetitions are single and rare.
  std::optional<Transmission> poll_transmission(TimePoint now, Duration local_delay = {},
                                                bool is_overloaded = false);
  TimePoint get_next_deadline() const;

  uint64_t get_state_version() const { return state_version_; }
  uint64_t get_acknowledged_version() const { return acknowledged_version_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  uint32_t get_epoch() const { return state_version_ >> kEpochShift; }
  // The newest epoch of the peer that this member has heard from.
  uint32_t get_peer_epoch() const { return peer_state_version_ >> kEpochShift; }
  // The same, but also from a message without a state.
  uint32_t get_announced_epoch() const { return announced_epoch_; }
  bool has_peer_state() const { return peer_state_version_ > 0; }
  // Whether the peer has acknowledged this member's state and roster version.
  bool is_synchronized() const;

 private:
  // Whether the peer has to answer before it gets the roster again.
  bool is_roster_withheld(TimePoint now) const;

  // Members' states depend on each other, as forwarders on offers, and can oscillate.
  TokenBucket change_limit_{/*tokens_per_second=*/5, /*capacity=*/10};
  TokenBucket failover_limit_{/*tokens_per_second=*/0.5, /*capacity=*/3};
  std::string state_;
  uint64_t state_version_ = 0;
  uint64_t acknowledged_version_ = 0;
  // In the peer's latest message. It is lower if the peer has resumed on another host.
  uint64_t reported_version_ = 0;
  size_t label_hash_ = 0;
  uint64_t label_version_ = 0;
  // The state version that last reported a failover.
  uint64_t failover_state_version_ = 0;
  uint64_t peer_state_version_ = 0;
  uint32_t announced_epoch_ = 0;
  uint64_t roster_version_ = 0;
  uint64_t peer_roster_version_ = 0;
  bool has_unanswered_offer_ = false;
  bool peer_accepts_offers_ = false;
  // Since when the peer's roster is not known to be as new as this member's.
  TimePoint roster_lag_time_;
  TimePoint roster_change_time_;
  // When the oldest message that the peer has not answered was sent.
  TimePoint unanswered_time_ = kNever;
  TimePoint send_time_ = kNever;
  TimePoint reply_time_ = kNever;
  uint32_t attempt_count_ = 0;
  std::optional<uint32_t> peer_send_time_ms_;
  // Set while exactly one message is unanswered. After a retransmission, the reply would measure a
  // stall instead of the path.
  std::optional<TimePoint> timed_send_time_;
  Duration round_trip_time_ = kTiming.max_round_trip;
};

}  // namespace listcast::client
