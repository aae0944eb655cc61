// A port of web/client/liveness.ts, health_comparison.ts and isolation.ts. All times are those of a
// session's ticks.
#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <optional>
#include <string>

#include "base/time.h"

namespace listcast::browser {

// What has arrived on one connection, and when.
class Liveness {
 public:
  explicit Liveness(TimePoint now) : start_time(now), media_time(now), message_time(now) {}

  void add_sample(TimePoint now, bool has_received, bool has_sent, bool has_sent_media);
  void add_health_report(TimePoint now, const std::string& new_health);
  // The gateway has received no datagram for `silence`.
  void add_heartbeat(TimePoint now, Duration silence);
  // Returns whether the gateway may leave out heartbeats without news. Called once per tick.
  bool update_quietness(TimePoint now);
  // Whether media flows in both directions, as far as a user could notice.
  bool has_media(TimePoint now) const;
  // Whether the WebSocket has been silent for long while the connection is being established.
  bool has_stalled_handshake(TimePoint now) const;
  bool is_suspect(TimePoint now) const;
  // Whether datagrams have arrived in most of the latest ticks.
  bool receives_steadily() const;
  // Whether a standby is worth waiting for after a failure of the active connection.
  bool is_heard(TimePoint now) const { return !is_suspect(now) && !has_stalled_handshake(now); }
  // Returns since when the gateway may not hear the page, or kNever.
  TimePoint get_doubt_time(TimePoint now) const;
  // Whether TCP does not reach the gateway either: its heartbeats have reported missing datagrams,
  // and have then stalled for lack of acknowledgements. Without media, only the stall shows.
  bool is_unheard(TimePoint now) const;
  // Whether the page sends no media, and a longer stall would delay a change beyond 2 s.
  bool has_signaling_stall(TimePoint now) const;

  TimePoint start_time;
  TimePoint media_time;
  TimePoint message_time;
  // When a silence of several ticks last ended, or the gateway last reported unanswered pings.
  TimePoint loss_time = TimePoint::min();
  // Whether the DTLS handshake has completed.
  bool is_established = false;
  bool is_uplink_silent = false;
  // What the latest heartbeat of the session has asked for.
  bool is_quiet = false;
  // Since when the heartbeats say that the gateway misses the datagrams of several ticks.
  TimePoint uplink_doubt_time = kNever;
  // What the gateway has last said of itself, and since when.
  std::string health;
  TimePoint health_start_time;
  TimePoint health_report_time = TimePoint::min();

 private:
  size_t count_unheard_ticks() const;
  bool is_sending_media(TimePoint now) const;

  std::deque<TimePoint> send_times_;
  // Whether each of the latest ticks since the handshake has received a datagram.
  std::bitset<6> receive_ticks_;
  // The latest ticks with sent media, the oldest first.
  std::array<TimePoint, 3> media_send_times_{};
  // When the gateway last received a datagram, by its latest heartbeat.
  TimePoint heard_time_;
  TimePoint quiet_time_;
  // Whether heartbeats have begun. They are not quiet before the connection is established.
  bool has_heartbeat_ = false;
};

enum class FailoverAction : uint8_t { kNone, kReplaceStandby, kUseStandby };

// A gateway has failed if it stays silent while another answers.
class FailoverPolicy {
 public:
  // Called once per tick, after both samples. `standby` may be null.
  FailoverAction select_action(TimePoint now, const Liveness& active, const Liveness* standby);
  bool is_suspecting() const { return suspicion_time_.has_value(); }

 private:
  std::optional<TimePoint> suspicion_time_;
  // The ticks in which only the standby has received anything, since the active one last did.
  int answer_count_ = 0;
};

enum class HealthAction : uint8_t { kNone, kAskStandby, kMove };

// Leaves a gateway that is slow, has no relay or does not hear the page, for a standby that answers
// a later request and is healthy.
class HealthComparison {
 public:
  // Called after each heartbeat and in each tick. kAskStandby sends a heartbeat to both gateways.
  HealthAction select_action(TimePoint now, const Liveness& active, const Liveness& standby);

 private:
  TimePoint request_time_ = TimePoint::min();
  // Of the latest move from a slow gateway.
  TimePoint move_time_ = TimePoint::min();
};

// A period in which the session's gateways reach no other member.
class Isolation {
 public:
  bool is_ongoing(TimePoint now) const { return now < end_time_; }
  bool is_move_due(TimePoint now) const { return is_ongoing(now) && now >= move_time_; }
  void add_report(TimePoint now);
  void handle_move() { move_time_ = kNever; }

 private:
  TimePoint end_time_;
  TimePoint move_time_ = kNever;
  Duration move_delay_{};
};

}  // namespace listcast::browser
