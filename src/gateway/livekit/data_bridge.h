#pragma once

#include <deque>

#include "gateway/livekit/data_input.h"
#include "gateway/livekit/publications.h"
#include "gateway/signaling_events.h"
#include "livekit/reconnection.pb.h"
#include "webrtc/peer_connection.h"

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
    // See livekit::format_participant_sid.
    uint64_t call_id = 0;
    std::function<void(ConnectionRole role, ByteView packet)> send_packet;
    // The client needs a token with the result of describe_state.
    std::function<void()> save_state;
    // The client has that member's texts up to `sequence`.
    std::function<void(uint32_t member_id, uint32_t sequence)> confirm_text;
    // While it holds, that member's reliable messages and texts wait, and its lossy ones are
    // dropped. Call handle_timeout when it has ended.
    std::function<bool(uint32_t member_id)> awaits_announcement = [](uint32_t) { return false; };
  };

  // `core` outlives the bridge's last call.
  LiveKitDataBridge(client::ClientCore& core, Options options);

  // For what the client has opened with an earlier gateway, and received from it.
  void restore_channels(const lk::SyncState& state);
  // DTLS is connected. Until then, messages for the client wait.
  void start_association(TimePoint now, ConnectionRole role);
  void handle_packet(TimePoint now, ConnectionRole role, ByteView packet);
  void deliver_message(TimePoint now, const client::ReceivedData& message);
  // Shows the chat of Listcast's browser client in LiveKit's components.
  void deliver_text(TimePoint now, WallTime wall_time, const IncomingMessage& message);
  void handle_result(TimePoint now, const DataResult& result);
  // See sctp::Association.
  bool send_heartbeat(ConnectionRole role) {
    return get_transport(role).channels.get_association().send_heartbeat();
  }
  // See LiveKitDataInput.
  void prepare_migration() { input_.prepare_migration(); }
  // Whether a move would lose a message or a report that this gateway can still deliver.
  bool is_completing_message(TimePoint now) const {
    return input_.is_completing_message(now) || pending_report_count_ > 0;
  }
  void stop_acknowledgements(TimePoint now) { input_.stop_acknowledgements(now); }
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  livekit::state::DataState describe_state() const;
  bool has_failed() const;

 private:
  struct Transport {
    explicit Transport(sctp::Association::Sink sink)
        : channels(std::move(sink), sctp::kPort, webrtc::kMaxDataChannelMessageBytes) {}

    sctp::DataChannels channels;
    bool is_started = false;
  };

  struct Delivery {
    std::string packet;
    // Those of the packet, by which the client recognizes a repetition unless `sequence` is 0.
    std::string sid;
    uint32_t sequence = 0;
    // Runs when the client has the packet.
    std::function<void()> confirm = [] {};
  };

  using StateSummary = std::array<uint64_t, 11>;

  static StateSummary summarize_state(const livekit::state::DataState& state);
  // `sid` and `identity` name the sender.
  static Delivery make_delivery(lk::DataPacket packet, const std::string& sid, uint32_t sequence,
                                const std::string& identity = "");
  Transport& get_transport(ConnectionRole role);
  std::optional<sctp::Checkpoint> find_checkpoint(ConnectionRole role) const;
  bool prepare_release();
  void confirm_message(uint32_t sender_id, uint64_t message_id);
  void confirm_deliveries();
  void report_failure(const nlohmann::json& fields);
  void release_announced_deliveries();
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
  // Reliable ones that wait for Options::awaits_announcement, by the sender's member id.
  std::map<uint32_t, std::vector<Delivery>> unannounced_deliveries_;
  // Reliable ones that wait for the association. Their senders limit the number of unconfirmed
  // ones.
  std::deque<Delivery> waiting_deliveries_;
  // What the client had when it reconnected, by participant sid. Some SDKs drop no repetition.
  std::map<std::string, uint32_t> received_sequences_;
  // The association's count of messages up to each, and its Delivery::confirm.
  std::deque<std::pair<uint64_t, std::function<void()>>> unacknowledged_deliveries_;
  // Of the failure reports that the client has not acknowledged.
  size_t pending_report_count_ = 0;
  // Of the client's copy of the latest DataState.release_count, while may_lose_messages holds.
  enum class ReleaseNotice : uint8_t { kNone, kSent, kAcknowledged };
  ReleaseNotice release_notice_ = ReleaseNotice::kNone;
  // The client remembers each backend message that has a sid for 30 s, and lists it in a SyncState.
  TokenBucket backend_sid_budget_{/*tokens_per_second=*/60, /*capacity=*/500};
  // The part of the state whose change needs a new token, when it was last saved.
  StateSummary saved_summary_{};
  // When DataState.may_lose_messages becomes false.
  TimePoint safe_time_ = kNever;
  // When DataState.has_gap_blocks becomes false.
  TimePoint gap_blocks_end_time_ = kNever;
  // Whether the next message may be one that an earlier gateway has passed on.
  bool expects_repetitions_ = false;
  // When that ends, for a client that answers no request.
  TimePoint repetition_deadline_ = kNever;
  // When a reliable message of the client last awaited its result, and when the state follows.
  TimePoint activity_time_;
  TimePoint progress_time_ = kNever;
};

}  // namespace listcast::gateway
