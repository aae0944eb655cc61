// A port of web/client/gateway_session.ts and join_attempts.ts.
#pragma once

#include "lab/browser/gateway_connection.h"
#include "lab/browser/gateway_list.h"
#include "lab/browser/leave.h"
#include "lab/browser/move_damper.h"
#include "lab/browser/partition_search.h"
#include "lab/browser/standby_search.h"

namespace listcast::browser {

struct SessionOptions {
  // In the order of preference.
  std::vector<std::string> gateway_urls;
  std::string token;
  // Indexed by is_video.
  std::array<bool, 2> is_published{true, true};
  // A page does. Without it, the join stays at the first gateway that admits it.
  bool accepts_redirect = false;
};

struct Membership {
  uint32_t member_id = 0;
  uint64_t call_id = 0;
  uint64_t roster_version = 0;
};

// Its functions must not call back into the session.
class SessionListener : public MediaListener {
 public:
  // Called once.
  virtual void handle_joined(const Membership& /*membership*/) {}
  // Also called when only the tracks have changed.
  virtual void handle_members(const Room& /*room*/) {}
  // The gateway has applied the set_excluded calls up to the one that returned `filter_version`.
  virtual void handle_filter_applied(uint64_t /*filter_version*/) {}
  // The connection to this gateway is now the active one. An empty URL means none.
  virtual void handle_gateway_change(const std::string& /*gateway_url*/) {}
  // The session has ended. `code` is "left" after a saved leave, or an error of docs/browser.md.
  virtual void handle_end(const std::string& code) = 0;
};

// One membership of a browser: an active gateway connection, a standby, and the moves between
// gateways. It reads no clock.
class Session {
 public:
  // Starts the join. `page` and `listener` outlive the session.
  Session(TimePoint now, Page& page, SessionOptions options, SessionListener& listener);

  bool has_ended() const { return has_ended_; }
  const Room& get_room() const { return room_; }
  // Whether the active connection has joined, and has no offer pending.
  bool is_ready() const;
  bool can_carry_media() const { return is_ready() && active_->media.is_connected(); }
  bool has_standby() const { return standby_ && standby_->liveness.is_established; }

  // The packet leaves with the next handle_timeout, or is lost without a connection.
  void send_media(TimePoint now, const MediaPacket& media);
  // Whether such a packet would still leave on the connection before a handover.
  bool uses_predecessor(bool is_video, bool starts_keyframe) const {
    return predecessor_ &&
           !(active_->is_joined && active_->media.can_send(is_video, starts_keyframe));
  }
  // Returns the new Room::filter_version.
  uint64_t set_excluded(const std::string& identity, bool is_excluded);
  void leave_call(TimePoint now);

  // `port_number` is that of the UdpPort that has received `datagram`.
  void handle_datagram(TimePoint now, TimePoint arrival_time, uint16_t port_number,
                       const SocketAddress& source, ByteView datagram);
  // Also reads the WebSockets, so call it whenever one has a new event.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  using Connection = std::unique_ptr<GatewayConnection>;

  // Whether the call's media depends on the next connection.
  bool is_urgent() const;
  // Whether the two connections are in different sites.
  bool has_remote_standby() const;
  nlohmann::json create_join_request();
  nlohmann::json create_leave_request();
  Connection create_connection(const Candidates& candidates, nlohmann::json request);
  void activate_connection(Connection connection, nlohmann::json request);
  void synchronize_connections();
  void read_messages(Connection& connection);
  void handle_message(const nlohmann::json& message);
  void adopt_record(const std::string& record);
  void handle_isolation();
  void handle_drain_notice();

  void handle_tick();
  void send_heartbeat(bool is_due);
  void check_timeouts();
  void apply_policy();
  // Starts or continues a move to the standby that the active gateway takes part in.
  void request_handover();
  void complete_handover();
  void improve_standby();
  void check_health();
  void open_connections();
  void compare_health();
  // `old_url` is that of the previous standby, or empty.
  void open_provisional_standby(const std::string& old_url, bool is_heard);
  void open_standby(std::vector<std::string> urls, size_t initial_count = 1);
  // Returns how long to avoid a gateway that has asked for a retry after `delay`.
  Duration extend_retry_delay(Duration delay) const;
  void schedule_retry();

  // With `is_handover`, the connection becomes the predecessor.
  void fail_connection(Connection& connection, const std::string& code, bool is_handover = false);
  std::array<GatewayConnection*, 3> list_connections() const {
    return {active_.get(), standby_.get(), predecessor_.get()};
  }
  void handle_failed_join(const GatewayConnection& connection, const std::string& code);
  void replace_active_connection(const std::string& code);
  void close_connections();
  void end_session(const std::string& code);

  Page& page_;
  SessionOptions options_;
  SessionListener& listener_;
  Room room_;
  GatewayList gateways_;

  // The sum of the ticks' durations, which is the clock of every other time here.
  TimePoint tick_time_;
  TimePoint real_tick_time_;
  // When media last flowed, or else when the session joined.
  TimePoint media_time_;
  TimePoint retry_time_;
  // Until then, only an urgent standby is opened.
  TimePoint standby_time_;
  TimePoint heartbeat_time_;
  TimePoint standby_renewal_time_;

  Connection active_;
  Connection standby_;
  // The active connection before a handover. It carries media until predecessor_end_time_.
  Connection predecessor_;
  TimePoint predecessor_end_time_;
  // Of the active gateway's answer to `hand_over`.
  TimePoint handover_deadline_ = kNever;
  // It was opened because the active connection was suspect, at whichever gateway answered first.
  bool is_standby_provisional_ = false;
  FailoverPolicy policy_;
  MoveDamper damper_;
  HealthComparison health_comparison_;
  Failback failback_{page_};
  StandbySearch standby_search_{page_, gateways_};
  Isolation isolation_;
  std::optional<PartitionSearch> partition_search_;
  // A new connection to this gateway replaces the active one as soon as it has media.
  std::string target_url_;
  bool is_draining_ = false;
  size_t failure_count_ = 0;

  // The session has joined once it has one.
  std::string record_;
  uint32_t attempt_count_ = 0;
  bool has_reported_join_ = false;
  // What the active connection has received before the first record.
  std::vector<nlohmann::json> early_messages_;
  // The `gateways` message before the error that ends a join, or null.
  nlohmann::json announcement_;
  // Of a join that gateways have refused for their load.
  TimePoint join_deadline_ = kNever;
  // The latest join whose connection has failed before the gateway's final answer, or null.
  nlohmann::json abandoned_join_;
  // Whether a failed join may have taken effect.
  bool is_join_unresolved_ = false;
  // Until a gateway has missed the short timeout.
  bool may_abandon_early_ = true;
  std::set<std::string> sites_without_directory_;

  std::optional<Leave> leave_;
  bool has_ended_ = false;
};

}  // namespace listcast::browser
