#pragma once

#include "link/endpoint.h"
#include "relay/core_group.h"
#include "relay/media_handler.h"
#include "relay/media_transport.h"
#include "relay/relay_config.h"
#include "relay/route_table.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

inline constexpr Duration kMinIdleInterval = 1s;
// Above the feedback interval, which is all that remains when a link's media ends.
inline constexpr Duration kMinSilenceTimeout = 75ms;

// One core's view of the links to the neighbor relays, and the routes over them.
//
// A link has one control session, between the two relays' cores 0, which the relay with the lower
// id opens. It carries liveness, advertisements and the media of any core without a data session. A
// core other than 0 opens a data session while it has media for the neighbor, and both ends use it.
class Neighbors final : private link::EndpointHandler {
 public:
  Neighbors(TimePoint now, RelayId self, CoreGroup& group, size_t core_index,
            const RelayConfig& config, MediaHandler& media_handler,
            telemetry::RelayTelemetry& telemetry, DatagramSink& sink, Random& random);

  // Opens and closes links as needed, and those that carry media only once it has ended.
  void apply_config(TimePoint now, const RelayConfig& config);
  // Withdraws this relay's advertisement, so that no other relay's traffic transits it.
  void start_drain(TimePoint now);
  void close_all(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  // Reports every link to telemetry, and refreshes the link states that change slowly.
  void sample_links(TimePoint now);

  Route find_route(RelayId destination) { return routes_.find_route(destination); }
  // Returns false if there is no session to `neighbor`, or if it refuses the record.
  bool send_record(TimePoint now, RelayId neighbor, uint8_t type, const Payload& record,
                   const link::SendOptions& options) {
    link::Session* session = peers_[to_integer(neighbor)].media_session;
    return session != nullptr && options.is_media
               ? session->send_record(now, type, {}, record, options)
               : send_on_control_session(now, neighbor, type, record, options);
  }
  // The session on which this core sends media. Null if core 0 sends it instead.
  const link::Session* find_media_session(RelayId neighbor) const {
    const Peer& peer = peers_[to_integer(neighbor)];
    return peer.media_session != nullptr ? peer.media_session : peer.session;
  }
  // Whether the last handle_timeout left video in that session that was older than `delay`.
  bool has_queue(RelayId neighbor, Duration delay) const {
    const link::Session* session = find_media_session(neighbor);
    return session != nullptr && session->get_queue_delay(last_timeout_time_) > delay;
  }
  // Passes a transit media record to the core that owns its call. Returns false if it is malformed.
  bool dispatch_media(TimePoint now, TimePoint arrival_time, RelayId neighbor, ByteView record);
  // Takes any message other than MisdirectedDatagram and InboundMedia.
  void handle_message(TimePoint now, const CoreMessage& message);
  // Core 0 publishes its routes if they have changed, and another core adopts them.
  void synchronize_routing(TimePoint now);
  void transfer_slots(TimePoint now, const SlotSet& slots, Neighbors& target);

  const RouteTable& get_routes() const { return routes_; }
  bool is_isolated(TimePoint now) const { return now >= isolation_time_; }
  link::Endpoint& get_endpoint() { return endpoint_; }

 private:
  struct DataSession {
    RelayId neighbor{};
    link::Session* session = nullptr;
    // When it was opened or last carried media.
    TimePoint use_time;
    bool was_established = false;
    bool is_retired = false;
    // Its media has been replayed, and the control session carries the rest.
    bool has_failed = false;
    link::SessionStatistics reported_statistics;
  };

  // Since the link has failed.
  struct OutageNotices {
    TimePoint start_time = kNever;
    TimePoint send_time = TimePoint::min();
    // The neighbor has answered the latest notice, and this many in a row before it.
    bool is_answered = false;
    int answer_count = 0;
  };

  struct Peer {
    // The control session, in core 0.
    link::Session* session = nullptr;
    // The data session that this core's media takes, if it has one.
    link::Session* media_session = nullptr;
    bool is_control_suspect = false;
    // Responsive and not suspect, for this core.
    bool is_healthy = false;

    // Only core 0 uses the rest. The first is the sum over all data sessions in this epoch.
    link::SessionStatistics data_statistics;
    TimePoint activity_record_time;
    // What this end offers. It is fixed per epoch, so that both ends always use the same minimum.
    Duration idle_interval{};
    uint32_t sent_advertisement_version = 0;
    uint32_t advertisement_version = 0;
    TimePoint failure_time = TimePoint::min();
    TimePoint probe_time;
    // The round trip has stayed near this value, without loss, since this time.
    Duration steady_rtt{};
    TimePoint steady_rtt_time;
    uint64_t sampled_sent_bytes = 0;
    // Whether this relay sent more than about one video stream in the last sample interval.
    bool can_congest_detour = false;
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

  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_responsiveness_change(TimePoint now, link::Session& session) override;
  void handle_health_change(TimePoint now, link::Session& session) override;
  void handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                             ByteView record) override {
    send_drop_notice(now, session, type, record);
  }
  void handle_closed(TimePoint now, link::Session& session) override;
  void handle_feedback(TimePoint now, link::Session& session,
                       const link::FeedbackSample& sample) override;
  void prepare_feedback(TimePoint now, link::Session& session) override;

  static RelayId get_neighbor(const link::Session& session) { return RelayId(session.get_tag()); }
  bool has_control_sessions() const { return core_index_ == 0; }
  // The link to `neighbor` is responsive.
  link::Session& get_session(RelayId neighbor) { return *peers_[to_integer(neighbor)].session; }
  void add_peers();
  link::Session& connect_session(TimePoint now, RelayId neighbor, uint8_t slot);
  // Whether the link has carried media in either direction in the last second.
  bool has_recent_media(TimePoint now, RelayId neighbor) const;
  void count_repaired(TimePoint now, RelayId neighbor, ByteView record);
  void send_loss_probe(TimePoint now);
  void remove_obsolete_links(TimePoint now);
  void update_slowness(TimePoint now, const link::Session& session,
                       const link::FeedbackSample& sample);
  bool has_suspect_silence(TimePoint now, const link::Session& session) const;
  void verify_links(TimePoint now, RelayId failed_neighbor, bool is_outbound_failure);
  void update_isolation(TimePoint now);
  void open_link(TimePoint now, RelayId neighbor);
  void close_link(TimePoint now, RelayId neighbor);
  SocketAddress get_peer_address(RelayId neighbor) const;
  void set_responsive(TimePoint now, RelayId neighbor, bool is_responsive);
  void handle_advertisement(TimePoint now, RelayId neighbor,
                            wire::RouteAdvertisement advertisement);
  void notify_subscribers(TimePoint now);
  // Probes the responsive link to `neighbor`, or returns false if the budget is used up.
  bool probe_link(TimePoint now, RelayId neighbor);
  void handle_link_change(TimePoint now);

  // neighbors_outages.cc
  // Does nothing while the link works, or until the next notice is due.
  static void set_idle_interval(TimePoint now, link::Session& session, Duration interval);
  // Returns when the next datagram of a control session, which may be null, is overdue.
  static TimePoint get_peer_deadline(const link::Session* session);
  void send_outage_notice(TimePoint now, const LinkState& link);
  void handle_outage_notice(TimePoint now, const SocketAddress& source, bool is_answer) override;

  // neighbors_data_sessions.cc
  bool send_on_control_session(TimePoint now, RelayId neighbor, uint8_t type, const Payload& record,
                               const link::SendOptions& options);
  void open_data_session(TimePoint now, RelayId neighbor);
  void establish_data_session(TimePoint now, RelayId neighbor, link::Session& session);
  void close_data_sessions(TimePoint now, const std::function<bool(const DataSession&)>& is_closed);
  void remove_data_session(TimePoint now, const link::Session& session);
  // Closes the link's data sessions in all cores.
  void reset_data_sessions(RelayId neighbor);
  void maintain_data_sessions(TimePoint now);
  void report_data_session(TimePoint now, DataSession& data,
                           const link::SessionStatistics& statistics);
  void handle_data_session_report(TimePoint now, const DataSessionReport& report);
  static link::SessionStatistics sum_link_statistics(const Peer& peer);
  void update_link_health(TimePoint now, RelayId neighbor);

  RelayId self_;
  CoreGroup& group_;
  size_t core_index_;
  Random& random_;
  RelayConfig config_;
  MediaHandler& media_handler_;
  telemetry::RelayTelemetry& telemetry_;
  link::Endpoint endpoint_;
  RouteTable routes_;
  std::vector<Peer> peers_;  // Indexed by RelayId
  std::vector<DataSession> data_sessions_;
  TimePoint data_report_time_;
  // The generation of the routes and the isolation time that the other cores have.
  std::pair<uint64_t, TimePoint> published_version_;
  uint32_t advertisement_version_ = 0;
  // Limits all datagrams that link failures cause, here or at a neighbor.
  TokenBucket probe_budget_;
  bool is_draining_ = false;
  // From when on the relay counts as isolated. It starts that way.
  TimePoint isolation_time_ = TimePoint::min();
  TimePoint last_timeout_time_;
  TimePoint loss_probe_time_;
  size_t loss_probe_index_ = 0;
};

}  // namespace listcast::relay
