#pragma once

#include "link/endpoint.h"
#include "relay/relay_config.h"
#include "relay/route_table.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

inline constexpr Duration kMinIdleInterval = 1s;
// Above the feedback interval, which is all that remains when a link's media ends.
inline constexpr Duration kMinSilenceTimeout = 75ms;

inline RelayId get_neighbor(const link::Session& session) {
  return RelayId(session.get_tag());
}

// Derives the states of a relay's links from their control sessions, and exchanges them with the
// neighbors. Only core 0 has such sessions. It opens and closes none.
class LinkMonitor {
 public:
  // The references outlive the monitor, and follow each reload.
  LinkMonitor(RelayId self, const RelayConfig& config, link::Endpoint& endpoint, RouteTable& routes,
              telemetry::RelayTelemetry& telemetry);

  // Makes the ids below `count` valid.
  void resize_peers(size_t count) { peers_.resize(count); }
  // Call it after a reload has replaced the routes.
  void handle_reload(TimePoint now);
  void handle_link_change(TimePoint now);
  void start_drain(TimePoint now);

  link::Session* find_session(RelayId neighbor) const {
    return peers_[to_integer(neighbor)].session;
  }
  void add_connecting_session(TimePoint now, link::Session& session);
  // Returns the link's session, if it had one, for the caller to close.
  link::Session* remove_session(RelayId neighbor);

  // The events of control sessions.
  void handle_established(TimePoint now, link::Session& session);
  void handle_closed(TimePoint now, RelayId neighbor);
  void handle_responsiveness_change(TimePoint now, link::Session& session);
  void handle_feedback(TimePoint now, link::Session& session, const link::FeedbackSample& sample);
  void handle_advertisement(TimePoint now, RelayId neighbor,
                            wire::RouteAdvertisement advertisement);
  void handle_outage_notice(TimePoint now, const SocketAddress& source, bool is_answer);
  // A feedback frame is about to leave on `session`.
  void send_advertisement(TimePoint now, link::Session& session);

  void note_media(TimePoint now, RelayId neighbor) {
    peers_[to_integer(neighbor)].media_receive_time = now;
  }
  // Whether the link has carried media in either direction in the last second.
  bool has_recent_media(TimePoint now, RelayId neighbor) const;
  // `session` may be a data session.
  bool has_suspect_silence(TimePoint now, const link::Session& session) const;

  // Reports `link` to telemetry, and refreshes its states that change slowly.
  void sample_link(TimePoint now, const LinkState& link, const link::SessionStatistics& statistics);
  // Does nothing until the next probe is due.
  void send_loss_probe(TimePoint now);

  // From when on the relay counts as isolated. It starts that way. Links that fall silent in an
  // overload isolate every relay in turn, and the moves of their clients would prolong it.
  TimePoint get_isolation_time() const {
    return std::max(isolation_time_, remote_overload_.get_end_time());
  }
  // For the other cores, which adopt that of core 0.
  void set_isolation_time(TimePoint time) { isolation_time_ = time; }
  SocketAddress get_peer_address(RelayId neighbor) const;

 private:
  // Since the link has failed.
  struct OutageNotices {
    TimePoint start_time = kNever;
    TimePoint send_time = TimePoint::min();
    // The neighbor has answered the latest notice, and this many in a row before it.
    bool is_answered = false;
    int answer_count = 0;
  };

  struct Peer {
    link::Session* session = nullptr;
    // What this end offers. It is fixed per epoch, so that both ends always use the same minimum.
    Duration idle_interval{};
    uint32_t sent_advertisement_version = 0;
    uint32_t advertisement_version = 0;
    TimePoint failure_time = TimePoint::min();
    TimePoint probe_time;
    // The round trip has stayed near this value, without loss, since this time.
    Duration steady_rtt{};
    TimePoint steady_rtt_time;
    // Of LinkState::is_congested.
    TimePoint congestion_end;
    std::array<TimePoint, 2> echo_times;  // The older one first.
    TimePoint media_receive_time = TimePoint::min();
    TimePoint suspicion_end;
    // Until then, further reports about this neighbor cause no further probe.
    TimePoint suspect_probe_end;
    // The neighbor has reported a suspect, and until then hears of failed links at once.
    TimePoint subscription_end;
    OutageNotices outage_notices;
    // Of the latest control session. Behind a NAT or a proxy, it is not the advertised one.
    SocketAddress session_address;
  };

  // The link to `neighbor` is responsive.
  link::Session& get_session(RelayId neighbor) { return *find_session(neighbor); }
  bool has_spare_capacity(TimePoint now, RelayId neighbor) const;

  // link_monitor_routing.cc
  void update_slowness(TimePoint now, const link::Session& session,
                       const link::FeedbackSample& sample);
  void update_congestion(TimePoint now, RelayId neighbor);
  void verify_links(TimePoint now, RelayId failed_neighbor, bool is_outbound_failure);
  void update_isolation(TimePoint now);
  void set_responsive(TimePoint now, RelayId neighbor, bool is_responsive);
  void notify_subscribers(TimePoint now);
  // Probes the responsive link to `neighbor`, or returns false if the budget is used up.
  bool probe_link(TimePoint now, RelayId neighbor);

  // link_monitor_outages.cc
  static void set_idle_interval(TimePoint now, link::Session& session, Duration interval);
  // Returns when the next datagram of a control session, which may be null, is overdue.
  static TimePoint get_peer_deadline(const link::Session* session);
  // Does nothing while the link works, or until the next notice is due.
  void send_outage_notice(TimePoint now, const LinkState& link);

  RelayId self_;
  const RelayConfig& config_;
  link::Endpoint& endpoint_;
  RouteTable& routes_;
  telemetry::RelayTelemetry& telemetry_;
  std::vector<Peer> peers_;  // Indexed by RelayId
  uint32_t advertisement_version_ = 0;
  // Limits all datagrams that link failures cause, here or at a neighbor.
  TokenBucket probe_budget_;
  bool is_draining_ = false;
  TimePoint isolation_time_ = TimePoint::min();
  // Of the links to other sites.
  link::OverloadDetector remote_overload_;
  TimePoint loss_probe_time_;
  size_t loss_probe_index_ = 0;
};

}  // namespace listcast::relay
