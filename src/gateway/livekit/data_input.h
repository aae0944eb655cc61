#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/client_core.h"
#include "livekit/reconnection.pb.h"
#include "sctp/data_channels.h"

namespace listcast::gateway {

inline constexpr const char* kReliableLabel = "_reliable";
inline constexpr const char* kLossyLabel = "_lossy";
// Its payload is a DataPacket other than a UserPacket, such as a stream's chunk or an RPC.
inline constexpr std::string_view kPacketTopic = "lk.packet";
// Starts the identity that sends a gateway's own requests. The replies reach no member.
inline constexpr std::string_view kGatewayIdentityPrefix = "listcast.gateway.";

// Passes a LiveKit client's data packets to its client core. A reliable one stays unacknowledged
// until its recipients have it, so that the client retransmits it to its next gateway, and a slow
// recipient slows the client. It is released earlier only if all that lack it are silent, or if the
// client cannot move otherwise.
class LiveKitDataInput {
 public:
  struct Options {
    // See ReconnectionState.
    uint32_t connection_index = 0;
    std::function<void(const nlohmann::json& fields)> report_failure;
    // For a reply to a gateway's request, before any later packet is passed on.
    std::function<void(const std::string& gateway_identity)> handle_reply;
    // Returns whether the next gateway would report the loss of a released message. If not, it
    // arranges that.
    std::function<bool()> prepare_release;
  };

  // All references outlive the last call. The input updates the fields of `state` about ids.
  LiveKitDataInput(client::ClientCore& core, sctp::DataChannels& channels,
                   livekit::state::DataState& state, Options options)
      : core_(core), channels_(channels), state_(state), options_(std::move(options)) {}

  // Also updates which messages the association holds.
  void read_packets(TimePoint now);
  void handle_result(const DataResult& result);
  // The client is about to move, so no timeout releases a message any more.
  void prepare_migration();
  // Whether the client has forgotten a message, or part of one, that this gateway can complete.
  bool is_completing_message(TimePoint now) const;
  // The client is asked to move. Nothing more is acknowledged, so a checkpoint tells the next
  // gateway exactly where to start. Rust's SDK moves only after its pending sends, which wait for
  // SACKs while its buffer is full. So SACKs return after a timeout, and later wait for no result.
  void stop_acknowledgements(TimePoint now);
  // Of read_packets.
  TimePoint get_next_deadline() const;

  // Whether a message that the client has forgotten still has no result.
  bool has_released_messages() const {
    return !pending_messages_.empty() && pending_messages_.begin()->first <= released_id_;
  }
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
  // Returns false if the core's queue is full, before forced_release_time_.
  bool submit_message(TimePoint now, const Submission& submission);
  uint64_t assign_id(const Submission& submission);
  void record_joins();
  void release_messages(TimePoint now);
  // Returns when the first held message is released without its result, or kNever.
  TimePoint get_release_time() const;

  client::ClientCore& core_;
  sctp::DataChannels& channels_;
  livekit::state::DataState& state_;
  const Options options_;
  bool is_migrating_ = false;
  // Until then, nothing is acknowledged. Absent while SACKs are sent.
  std::optional<TimePoint> stop_end_time_;
  // From then on, no recipient delays the SACKs of a client that has yet to move.
  TimePoint forced_release_time_ = kNever;
  bool has_reliable_packets_ = false;
  bool has_activity_ = false;
  uint32_t last_sequence_ = 0;
  // The core's queue is full. Nothing more is read meanwhile, which stops the client.
  std::optional<Submission> blocked_submission_;
  // The reliable messages without a result, by id.
  std::map<uint64_t, PendingMessage> pending_messages_;
  // Those with a higher id are held.
  uint64_t released_id_ = 0;
  // Whether Options::prepare_release has last returned false.
  bool awaits_release_ = false;
  // Of the latest reliable message that was passed on.
  uint64_t last_id_ = 0;
  uint64_t last_position_ = 0;
  // The highest that the roster has had.
  uint32_t last_member_id_ = 0;
};

}  // namespace listcast::gateway
