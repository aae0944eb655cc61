#pragma once

#include <deque>

#include "gateway/livekit/data_input.h"
#include "gateway/livekit/publications.h"
#include "gateway/signaling_events.h"
#include "livekit/reconnection.pb.h"

namespace listcast::gateway {

// Carries data messages between a LiveKit client's data channels and its client core. The SCTP
// associations outlast a change of gateway (journal/data-messages.md).
class LiveKitDataBridge {
 public:
  struct Options {
    // See ReconnectionState.
    uint32_t connection_index = 0;
    // Of the earlier gateway.
    livekit::state::DataState state;
    bool is_resumed = false;
    bool has_uplink_connection = false;
    // Whether to make the client send a reliable packet at once.
    bool needs_first_packet = false;
    // Differs from those of the client's earlier gateways.
    uint64_t session_id = 0;
    std::function<void(ConnectionRole role, ByteView packet)> send_packet;
    // The client needs a token with the result of describe_state.
    std::function<void()> save_state;
  };

  // `core` outlives the bridge's last call.
  LiveKitDataBridge(client::ClientCore& core, Options options);

  // For what the client has opened with an earlier gateway, and received from it.
  void restore_channels(const lk::SyncState& state);
  // DTLS is connected. Until then, messages for the client wait.
  void start_association(TimePoint now, ConnectionRole role);
  void handle_packet(TimePoint now, ConnectionRole role, ByteView packet);
  void deliver_message(TimePoint now, const DataMessage& message);
  // Shows the chat of Listcast's browser client in LiveKit's components.
  void deliver_text(TimePoint now, WallTime wall_time, const IncomingMessage& message);
  void handle_result(TimePoint now, const DataResult& result);
  // See sctp::Association.
  bool send_heartbeat(ConnectionRole role) {
    return get_transport(role).channels.get_association().send_heartbeat();
  }
  // See LiveKitDataInput.
  void prepare_migration() { input_.prepare_migration(); }
  void stop_acknowledgements() { input_.stop_acknowledgements(); }
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  livekit::state::DataState describe_state() const;
  size_t get_waiting_count() const { return waiting_deliveries_.size(); }
  bool has_failed() const;

 private:
  struct Transport {
    explicit Transport(sctp::Association::Sink sink)
        : channels(std::move(sink), sctp::kPort, kMaxDataBytes) {}

    sctp::DataChannels channels;
    bool is_started = false;
  };

  struct Delivery {
    std::string packet;
    // Both are 0 unless the client's acknowledgement confirms a message of the core.
    uint32_t sender_id = 0;
    uint64_t message_id = 0;
    // At most those of the message in its sender's window.
    size_t fragment_count = 0;
    bool is_failure_report = false;
  };

  Transport& get_transport(ConnectionRole role);
  std::optional<sctp::Checkpoint> find_checkpoint(ConnectionRole role) const;
  void erase_delivery(const std::deque<Delivery>::iterator& delivery);
  void queue_delivery(TimePoint now, Delivery delivery);
  void report_failure(const nlohmann::json& fields);
  void write_packets(TimePoint now);
  void update_state(TimePoint now);
  void update_progress(TimePoint now);
  void handle_reply(const std::string& gateway_identity);
  void end_repetitions();

  client::ClientCore& core_;
  // Its state is the last saved one.
  Options options_;
  const std::string gateway_identity_;
  // By ConnectionRole. The first sends to the client, and the last receives from it.
  std::deque<Transport> transports_;
  LiveKitDataInput input_;
  // Reliable ones that wait for the association.
  std::deque<Delivery> waiting_deliveries_;
  // Their sum, by sender.
  std::map<uint32_t, size_t> waiting_fragment_counts_;
  // What the client had when it reconnected, by participant sid. Some SDKs drop no repetition.
  std::map<std::string, uint32_t> received_sequences_;
  // With the association's count of messages up to each.
  std::deque<std::pair<uint64_t, Delivery>> unacknowledged_deliveries_;
  // Of the failure reports that the client has not acknowledged.
  size_t pending_report_count_ = 0;
  // When DataState.may_lose_messages becomes false.
  TimePoint safe_time_ = kNever;
  // Whether the next message may be one that an earlier gateway has passed on.
  bool expects_repetitions_ = false;
  // When that ends, for a client that answers no request.
  TimePoint repetition_deadline_ = kNever;
  // When a reliable message of the client last awaited its result, and when the state follows.
  TimePoint activity_time_;
  TimePoint progress_time_ = kNever;
};

}  // namespace listcast::gateway
