#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/client_core.h"
#include "sctp/data_channels.h"

namespace listcast::gateway {

inline constexpr const char* kReliableLabel = "_reliable";
inline constexpr const char* kLossyLabel = "_lossy";
// Its payload is a DataPacket other than a UserPacket, such as a stream's chunk or an RPC.
inline constexpr std::string_view kPacketTopic = "lk.packet";
// Starts the identity that sends a gateway's own requests. The replies reach no member.
inline constexpr std::string_view kGatewayIdentityPrefix = "listcast.gateway.";

// Passes a LiveKit client's data packets to its client core. A reliable one stays unacknowledged
// until its recipients have it, so that the client retransmits it to its next gateway.
class LiveKitDataInput {
 public:
  struct Options {
    // See ReconnectionState and DataState.
    uint32_t connection_index = 0;
    uint32_t completed_sequence = 0;
    std::function<void(const nlohmann::json& fields)> report_failure;
    // For a reply to a gateway's request, before any later packet is passed on.
    std::function<void(const std::string& gateway_identity)> handle_reply;
  };

  // Both references outlive the last call.
  LiveKitDataInput(client::ClientCore& core, sctp::DataChannels& channels, Options options)
      : core_(core), channels_(channels), options_(std::move(options)) {}

  // Also updates which messages the association holds.
  void read_packets(TimePoint now);
  void handle_result(TimePoint now, const DataResult& result);
  // The client is about to move, so no timeout releases a message any more.
  void prepare_migration() { is_migrating_ = true; }
  // Nothing more is acknowledged, so a checkpoint tells the next gateway exactly where to start.
  void stop_acknowledgements() { is_stopped_ = true; }
  // Of read_packets.
  TimePoint get_next_deadline() const;

  // Whether a message that the client has forgotten still has no result.
  bool has_released_messages() const { return pending_messages_.size() > held_count_; }
  bool has_reliable_packets() const { return has_reliable_packets_; }
  bool has_numbered_packets() const { return last_sequence_ != 0; }
  // See DataState.
  uint32_t get_completed_sequence() const;
  // Whether a reliable message has awaited its result since the previous call.
  bool take_activity() { return std::exchange(has_activity_, !pending_messages_.empty()); }

 private:
  struct Submission {
    std::string payload;
    DataOptions options;
    // The client's number of a reliable packet, or 0.
    uint32_t sequence = 0;
    // See sctp::Message.
    uint64_t position = 0;
  };

  struct PendingMessage {
    uint32_t sequence = 0;
    std::string topic;
    uint64_t position = 0;
    TimePoint submission_time;
  };

  // Returns nothing for a packet that is invalid, repeated, or addressed to the gateway.
  std::optional<Submission> read_submission(const sctp::ChannelMessage& message);
  // Returns false if the core's queue is full.
  bool submit_message(TimePoint now, const Submission& submission);
  // Returns null if no message is held.
  const PendingMessage* find_first_held_message() const;

  client::ClientCore& core_;
  sctp::DataChannels& channels_;
  const Options options_;
  bool is_migrating_ = false;
  bool is_stopped_ = false;
  bool has_reliable_packets_ = false;
  bool has_activity_ = false;
  uint32_t last_sequence_ = 0;
  // The core's queue is full. Nothing more is read meanwhile, which stops the client.
  std::optional<Submission> blocked_submission_;
  // The reliable messages without a result, by id.
  std::map<uint64_t, PendingMessage> pending_messages_;
  // Those with a higher id are held.
  uint64_t released_id_ = 0;
  size_t held_count_ = 0;
  // When the first held message last had its result.
  TimePoint progress_time_;
};

}  // namespace listcast::gateway
