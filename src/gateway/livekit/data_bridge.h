#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>

#include "client/client_core.h"
#include "gateway/livekit/publications.h"
#include "gateway/signaling_events.h"
#include "sctp/data_channels.h"

namespace listcast::gateway {

// Carries data messages between a LiveKit client's data channels and its client core.
class LiveKitDataBridge {
 public:
  // `core` outlives the bridge's last call. See ReconnectionState for `connection_index`.
  LiveKitDataBridge(client::ClientCore& core, uint32_t connection_index,
                    sctp::Association::Sink sink);

  // For channels that the client has opened with an earlier gateway.
  void restore_channels(const lk::SyncState& state);
  // DTLS is connected. Until then, messages for the client wait.
  void start_association(TimePoint now);
  void handle_packet(TimePoint now, ByteView packet);
  void deliver_message(TimePoint now, const DataMessage& message);
  // Shows the chat of Listcast's browser client in LiveKit's components.
  void deliver_text(TimePoint now, WallTime wall_time, const IncomingMessage& message);
  void handle_result(TimePoint now, const DataResult& result);
  // Tells the client that messages to its earlier gateway may be lost.
  void report_interruption(TimePoint now);
  void handle_tick(TimePoint now);
  bool has_sent_reliable_data() const { return last_sequence_ != 0; }
  size_t get_waiting_count() const { return waiting_deliveries_.size(); }
  bool has_failed() const { return channels_.get_association().is_closed(); }

 private:
  struct Delivery {
    std::string packet;
    // Both are 0 unless the client's acknowledgement confirms a message of the core.
    uint32_t sender_id = 0;
    uint64_t message_id = 0;
    // At most those of the message in its sender's window.
    size_t fragment_count = 0;
  };

  struct Submission {
    std::string payload;
    DataOptions options;
    // The client's number of a reliable packet.
    uint32_t sequence = 0;
  };

  // Returns nothing for a packet that is invalid or repeated.
  std::optional<Submission> read_submission(const sctp::ChannelMessage& message);
  void erase_delivery(const std::deque<Delivery>::iterator& delivery);
  void queue_delivery(TimePoint now, Delivery delivery);
  void report_failure(TimePoint now, const nlohmann::json& fields);
  void read_packets(TimePoint now);
  void write_packets(TimePoint now);

  client::ClientCore& core_;
  const uint32_t connection_index_;
  sctp::DataChannels channels_;
  bool is_started_ = false;
  // Of the client's reliable packets.
  uint32_t last_sequence_ = 0;
  // Reliable ones that wait for the association.
  std::deque<Delivery> waiting_deliveries_;
  // Their sum, by sender.
  std::map<uint32_t, size_t> waiting_fragment_counts_;
  // With the association's count of messages up to each.
  std::deque<std::pair<uint64_t, Delivery>> unacknowledged_deliveries_;
  // The core's queue is full. Nothing more is read meanwhile, which stops the client.
  std::optional<Submission> blocked_submission_;
  // Of the reliable messages without a result, by id.
  std::map<uint64_t, std::pair<uint32_t, std::string>> sequences_and_topics_;
};

}  // namespace listcast::gateway
