#pragma once

#include "link/endpoint.h"
#include "relay/core_group.h"
#include "relay/link_monitor.h"
#include "relay/media_handler.h"
#include "relay/media_transport.h"
#include "relay/relay_config.h"
#include "relay/route_table.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

// One core's sessions to the neighbor relays, and its view of the routes over them.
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
  void start_drain(TimePoint now) { monitor_.start_drain(now); }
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
    return peer.media_session != nullptr ? peer.media_session : monitor_.find_session(neighbor);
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
  bool is_isolated(TimePoint now) const { return now >= monitor_.get_isolation_time(); }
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

  struct Peer {
    // The data session that this core's media takes, if it has one.
    link::Session* media_session = nullptr;
    bool is_control_suspect = false;
    // Responsive and not suspect, for this core.
    bool is_healthy = false;

    // Only core 0 uses the rest. The first is the sum over all data sessions in this epoch.
    link::SessionStatistics data_statistics;
    TimePoint activity_record_time;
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
  void handle_outage_notice(TimePoint now, const SocketAddress& source, bool is_answer) override;

  bool has_control_sessions() const { return core_index_ == 0; }
  void add_peers();
  link::Session& connect_session(TimePoint now, RelayId neighbor, uint8_t slot);
  void count_repaired(TimePoint now, RelayId neighbor, ByteView record);
  void remove_obsolete_links(TimePoint now);
  void open_link(TimePoint now, RelayId neighbor);
  void close_link(TimePoint now, RelayId neighbor);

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
  link::SessionStatistics sum_link_statistics(RelayId neighbor) const;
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
  LinkMonitor monitor_{self_, config_, endpoint_, routes_, telemetry_};
  std::vector<Peer> peers_;  // Indexed by RelayId
  std::vector<DataSession> data_sessions_;
  TimePoint data_report_time_;
  // The generation of the routes and the isolation time that the other cores have.
  std::pair<uint64_t, TimePoint> published_version_;
  TimePoint last_timeout_time_;
};

}  // namespace listcast::relay
