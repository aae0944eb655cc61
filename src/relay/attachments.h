#pragma once

#include <functional>

#include "link/endpoint.h"
#include "relay/media_handler.h"
#include "relay/relay_config.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

// The reasons for a worker's clients to prefer another relay.
struct WorkerStatus {
  bool is_draining = false;
  bool is_isolated = false;
  bool is_saturated = false;

  friend bool operator==(const WorkerStatus&, const WorkerStatus&) = default;
};

// The sessions of a worker's clients, one per (call, member). It is the only state that a relay
// has about clients, and it says nothing about who else is in a call.
class Attachments final : private link::EndpointHandler {
 public:
  Attachments(TimePoint now, const RelayConfig& config, std::function<WallTime()> read_wall_clock,
              MediaHandler& media_handler, telemetry::RelayTelemetry& telemetry, DatagramSink& sink,
              Random& random);

  void apply_config(const RelayConfig& config) { ticket_keys_ = config.keys.ticket; }
  // Tells the clients when a value changes, and repeats that while it matters.
  void set_status(TimePoint now, const WorkerStatus& status);
  void close_all(TimePoint now);

  void handle_timeout(TimePoint now) { endpoint_.handle_timeout(now); }
  TimePoint get_next_deadline() const { return endpoint_.get_next_deadline(); }
  // Reports the active attachments to telemetry.
  void sample_links(TimePoint now);

  link::Session* find_session(CallId call, MemberId member) const {
    const auto session = sessions_.find({call, member});
    return session != sessions_.end() ? session->second : nullptr;
  }
  void prefetch_index(CallId call, MemberId member) const { sessions_.prefetch({call, member}); }
  size_t get_count() const { return attachments_.size(); }
  link::Endpoint& get_endpoint() { return endpoint_; }

 private:
  struct Attachment {
    telemetry::Hop hop;
    TokenBucket rate_limiter;
    link::Session* session = nullptr;
    // The last status record, and how often it is still to be repeated.
    TimePoint status_time;
    WorkerStatus sent_status;
    uint8_t remaining_status_count = 0;
    // Spares sample_links a cache miss per idle session.
    bool may_be_active = false;
  };

  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void prefetch_state(const link::Session& session) const override {
    prefetch_object(attachments_[session.get_tag()]);
  }
  void handle_closed(TimePoint now, link::Session& session) override;
  void handle_peer_migration(TimePoint now, link::Session& session) override;
  void handle_feedback(TimePoint now, link::Session& session,
                       const link::FeedbackSample& sample) override;

  bool handle_uplink_media(TimePoint now, Attachment& attachment, ByteView record);
  bool handle_downlink_control(TimePoint now, Attachment& attachment, ByteView record);
  bool try_consume_budget(TimePoint now, Attachment& attachment, size_t size);
  WorkerStatus select_status(TimePoint now, const Attachment& attachment) const;
  void send_status(TimePoint now, Attachment& attachment) const;
  void remove_attachment(const link::Session& session);

  TimePoint start_time_;
  std::vector<cluster::SecretKey> ticket_keys_;
  std::function<WallTime()> read_wall_clock_;
  MediaHandler& media_handler_;
  telemetry::RelayTelemetry& telemetry_;
  link::Endpoint endpoint_;
  // A session's tag is its index here.
  std::vector<Attachment> attachments_;
  absl::flat_hash_map<std::pair<CallId, MemberId>, link::Session*> sessions_;
  WorkerStatus status_;
};

}  // namespace listcast::relay
