#pragma once

#include <optional>

#include "client/paths/path_selection.h"
#include "link/session.h"
#include "wire/records.h"

namespace listcast::client {

// What a client knows about one relay: its attachment, if any, and its record of failures.
class RelayPath {
 public:
  RelayPath(RelayId relay, topology::SiteIndex site) : relay_(relay), site_(site) {}

  RelayId get_relay() const { return relay_; }
  topology::SiteIndex get_site() const { return site_; }
  // `site` is absent if the cluster file no longer lists the relay, which then counts as draining.
  void set_site(std::optional<topology::SiteIndex> site);

  // Null while the path is detached.
  link::Session* find_session() const { return attachment_ ? attachment_->session : nullptr; }
  void attach_session(TimePoint now, link::Session& session);
  // Continues the attachment on `session`. The caller closes the previous one.
  void replace_session(TimePoint now, link::Session& session);
  // Returns the session, if any, for the caller to close.
  link::Session* detach_session();
  // A surplus attachment closes at this time. kNever keeps it.
  void set_close_time(TimePoint time);
  TimePoint get_close_time() const { return attachment_ ? attachment_->close_time : kNever; }

  // The events of the session.
  void handle_established(TimePoint now);
  void handle_answer(TimePoint now, const link::FeedbackSample& sample);
  void handle_health_change(TimePoint now);
  void handle_status(TimePoint now, const wire::AttachmentStatus& status);
  // Another relay or a member has answered a datagram of `send_time`, over a path of
  // `round_trip_time`.
  void handle_other_answer(TimePoint now, TimePoint send_time, Duration round_trip_time);
  // An overload explains a silence until `end_time`, but for the hold-down time at most.
  void postpone_failure(TimePoint end_time);
  // Ends the hold-down time and the verdict of slowness.
  void forget_failures();
  void limit_handshake(TimePoint deadline);
  void probe_liveness(TimePoint now);
  // The relay counts as slow until its hold-down time has passed without another call.
  void mark_slow(TimePoint now);
  // Returns the target of a move that the relay has requested, once, or kNoRelay.
  RelayId take_move_request();

  // Updates the reachability. Answers may have waited in the socket for `local_delay`.
  void advance_time(TimePoint now, Duration local_delay);
  // `hold_down_time` applies to a first failure. Returns when the summary may next change by
  // itself.
  TimePoint summarize_path(TimePoint now, Duration hold_down_time, PathSummary& summary);

  Reachability get_reachability() const {
    return attachment_ ? attachment_->reachability : Reachability::kDetached;
  }
  Service get_service() const;
  // Null until the relay has sent a status in the current epoch.
  const wire::AttachmentStatus* find_status() const {
    return attachment_ && attachment_->status ? &*attachment_->status : nullptr;
  }
  bool is_down() const { return get_reachability() == Reachability::kDown; }
  // It lasts beyond the report, while the calls that the relay has moved are still leaving.
  bool is_busy(TimePoint now) const { return attachment_ && now < busy_end_time_; }
  // Whether it is slow, and was so for longer than the backlog of its latest pause can explain.
  bool is_persistently_slow() const;
  // Whether it has been busy in the last minute, for longer than a stall and its backlog last.
  bool was_busy(TimePoint now) const;
  TimePoint get_busy_start_time() const { return busy_start_time_; }
  // Whether the relay is probably failing for other members too, who may not know it yet.
  bool is_suspected(TimePoint now) const;
  bool has_recent_answer(TimePoint now) const;
  Duration get_latest_rtt() const { return latest_rtt_; }
  // Unlike the round-trip time, it includes the wait in the relay's socket.
  Duration get_response_time() const { return response_time_; }
  // Whether the relay reports that it has lately been behind its socket.
  bool is_backlogged() const { return is_backlogged_; }
  TimePoint get_down_time() const { return down_time_; }
  Duration get_outage_duration() const { return outage_duration_; }
  // What was sent to the relay from this time on may not have been forwarded.
  TimePoint get_unconfirmed_time() const;

 private:
  struct Attachment {
    link::Session* session;  // Never null
    Reachability reachability;
    // Absent exactly if the relay is responsive.
    std::optional<PendingAnswer> pending;
    std::optional<wire::AttachmentStatus> status;
    RelayId requested_move;
    TimePoint close_time;
  };

  PendingAnswer* find_pending_answer() {
    return attachment_ && attachment_->pending ? &*attachment_->pending : nullptr;
  }
  void update_reachability(TimePoint now);
  void mark_responsive(TimePoint now);
  void count_failure(TimePoint now);

  RelayId relay_;
  topology::SiteIndex site_;
  bool is_listed_ = true;
  bool is_slow_ = false;
  bool is_backlogged_ = false;
  uint8_t failure_count_ = 0;
  std::optional<Attachment> attachment_;
  Duration latest_rtt_{};
  Duration response_time_{};
  Duration outage_duration_{};
  TimePoint answer_time_;
  TimePoint recovery_time_;
  TimePoint down_time_;
  TimePoint stall_end_time_ = TimePoint::min();
  // Of the latest answer that took longer than any round trip, or that ended a silence.
  TimePoint pause_end_time_ = TimePoint::min();
  TimePoint start_end_time_;
  TimePoint busy_start_time_;
  TimePoint busy_end_time_ = TimePoint::min();
};

}  // namespace listcast::client
