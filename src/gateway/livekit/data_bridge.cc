#include "gateway/livekit/data_bridge.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/profile.h"
#include "client/control/data_stream.h"
#include "http/message.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

constexpr const char* kReliableLabel = "_reliable";
constexpr const char* kLossyLabel = "_lossy";
// From LiveKit's protocol 18 on, clients use these without DCEP.
constexpr uint16_t kReliableStreamId = 100;
constexpr uint16_t kLossyStreamId = 101;
// Its payload is a DataPacket other than a UserPacket, such as a stream's chunk or an RPC.
constexpr std::string_view kPacketTopic = "lk.packet";
constexpr const char* kChatTopic = "lk-chat-topic";
constexpr const char* kFailureTopic = "listcast.data_failure";
// Beyond it, the gateway's own notices and lossy messages are dropped.
constexpr size_t kMaxWaitingCount = 4096;

// A client drops a sender's packet unless this has increased, so it gets none twice when it moves.
// Returns 0, which it always accepts, for an id that does not fit.
uint32_t compress_message_id(uint64_t message_id) {
  constexpr int kCounterBits = 22;
  const uint64_t epoch = message_id >> 32;
  const auto counter = static_cast<uint32_t>(message_id);
  if (epoch >> (32 - kCounterBits) != 0 || counter >> kCounterBits != 0) return 0;
  return epoch << kCounterBits | counter;
}

lk::DataPacket make_user_packet(const std::string& topic, std::string payload) {
  lk::DataPacket packet;
  packet.mutable_user()->set_payload(std::move(payload));
  if (!topic.empty() && auth::is_valid_utf8(topic)) packet.mutable_user()->set_topic(topic);
  return packet;
}

std::string serialize_packet(lk::DataPacket packet, uint32_t sender_id,
                             const std::string& sender_identity) {
  // The backend is no participant.
  if (sender_id != 0) packet.set_participant_sid(livekit::format_participant_sid(sender_id));
  packet.set_participant_identity(sender_identity);
  return packet.SerializeAsString();
}

}  // namespace

LiveKitDataBridge::LiveKitDataBridge(client::ClientCore& core, uint32_t connection_index,
                                     sctp::Association::Sink sink)
    : core_(core),
      connection_index_(connection_index),
      channels_(std::move(sink), sctp::kPort, kMaxDataBytes) {
  channels_.add_channel(kReliableStreamId, kReliableLabel);
  channels_.add_channel(kLossyStreamId, kLossyLabel);
}

void LiveKitDataBridge::restore_channels(const lk::SyncState& state) {
  for (const lk::DataChannelInfo& channel : state.data_channels()) {
    if (channel.id() < sctp::kStreamCount) channels_.add_channel(channel.id(), channel.label());
  }
}

void LiveKitDataBridge::start_association(TimePoint now) {
  is_started_ = true;
  handle_tick(now);
}

void LiveKitDataBridge::handle_packet(TimePoint now, ByteView packet) {
  channels_.get_association().handle_packet(now, packet);
  read_packets(now);
  write_packets(now);
}

void LiveKitDataBridge::handle_tick(TimePoint now) {
  if (!is_started_) return;
  channels_.get_association().handle_timeout(now);
  if (blocked_submission_) read_packets(now);
  write_packets(now);
}

void LiveKitDataBridge::deliver_message(TimePoint now, const DataMessage& message) {
  lk::DataPacket packet;
  const std::string payload(as_text(message.payload));
  // The sender is never taken from a packet.
  if (message.topic != kPacketTopic || !packet.ParseFromString(payload) || packet.has_user())
    packet = make_user_packet(message.topic, payload);
  packet.set_kind(message.is_reliable ? lk::DataPacket::RELIABLE : lk::DataPacket::LOSSY);
  packet.set_sequence(message.is_reliable ? compress_message_id(message.message_id) : 0);
  std::string bytes =
      serialize_packet(std::move(packet), message.sender_id, message.sender_identity);
  if (message.sender_id == 0) {
    queue_delivery(now, {std::move(bytes)});
  } else if (message.is_reliable) {
    const size_t fragment_count = message.payload.size() / client::kDataFragmentBytes + 1;
    waiting_deliveries_.push_back(
        {std::move(bytes), message.sender_id, message.message_id, fragment_count});
    // The sender has given up, and reported, what precedes its window.
    for (size_t& count = waiting_fragment_counts_[message.sender_id] += fragment_count;
         count > client::kDataWindowSize;)
      erase_delivery(
          std::ranges::find(waiting_deliveries_, message.sender_id, &Delivery::sender_id));
    write_packets(now);
  } else if (waiting_deliveries_.empty()) {
    channels_.send_message(now, {kLossyLabel, std::move(bytes)}, /*is_reliable=*/false);
  }
}

void LiveKitDataBridge::deliver_text(TimePoint now, WallTime wall_time,
                                     const IncomingMessage& message) {
  const nlohmann::json fields = {{"id", fmt::format("{}-{}", message.member_id, message.sequence)},
                                 {"timestamp", wall_time.time_since_epoch() / 1ms},
                                 {"message", message.text}};
  queue_delivery(now, {serialize_packet(make_user_packet(kChatTopic, http::serialize_json(fields)),
                                        message.member_id, message.identity)});
}

void LiveKitDataBridge::handle_result(TimePoint now, const DataResult& result) {
  const auto entry = sequences_and_topics_.extract(result.message_id);
  if (entry && !result.unconfirmed_recipients.empty()) {
    report_failure(now, {{"reason", "unconfirmed"},
                         {"sequence", entry.mapped().first},
                         {"topic", entry.mapped().second},
                         {"recipients", result.unconfirmed_recipients}});
  }
  if (blocked_submission_) read_packets(now);
}

void LiveKitDataBridge::report_interruption(TimePoint now) {
  report_failure(now, {{"reason", "interrupted"}});
}

void LiveKitDataBridge::report_failure(TimePoint now, const nlohmann::json& fields) {
  queue_delivery(
      now, {make_user_packet(kFailureTopic, http::serialize_json(fields)).SerializeAsString()});
}

void LiveKitDataBridge::erase_delivery(const std::deque<Delivery>::iterator& delivery) {
  if ((waiting_fragment_counts_[delivery->sender_id] -= delivery->fragment_count) == 0)
    waiting_fragment_counts_.erase(delivery->sender_id);
  waiting_deliveries_.erase(delivery);
}

void LiveKitDataBridge::queue_delivery(TimePoint now, Delivery delivery) {
  if (waiting_deliveries_.size() < kMaxWaitingCount)
    waiting_deliveries_.push_back(std::move(delivery));
  write_packets(now);
}

void LiveKitDataBridge::read_packets(TimePoint now) {
  while (true) {
    if (!blocked_submission_) {
      const std::optional<sctp::ChannelMessage> message = channels_.receive_message(now);
      if (!message) return;
      blocked_submission_ = read_submission(*message);
      if (!blocked_submission_) continue;
    }
    const auto& [payload, options, sequence] = *blocked_submission_;
    // The same packet gets the same id at the next gateway, so its receivers drop a repetition.
    const uint64_t id = sequence == 0 ? 0 : uint64_t{connection_index_} << 32 | sequence;
    const DataSendResult result = core_.send_data(now, as_bytes(payload), options, id);
    if (result.error == ErrorCode::kQueueFull) return;
    if (options.is_reliable && result.error == ErrorCode::kOk) {
      sequences_and_topics_[result.message_id] = {sequence, options.topic};
    } else if (options.is_reliable) {
      report_failure(now, {{"reason", to_string(result.error)},
                           {"sequence", sequence},
                           {"topic", options.topic.substr(0, kMaxDataTopicBytes)}});
    }
    blocked_submission_.reset();
  }
}

std::optional<LiveKitDataBridge::Submission> LiveKitDataBridge::read_submission(
    const sctp::ChannelMessage& message) {
  lk::DataPacket packet;
  if ((message.label != kReliableLabel && message.label != kLossyLabel) ||
      !packet.ParseFromString(message.payload)) {
    return std::nullopt;
  }
  const bool is_reliable = message.label == kReliableLabel;
  const uint32_t sequence = is_reliable ? packet.sequence() : 0;
  if (sequence != 0 && sequence <= last_sequence_) return std::nullopt;
  last_sequence_ = std::max(last_sequence_, sequence);
  const auto& recipients = packet.destination_identities().empty()
                               ? packet.user().destination_identities()
                               : packet.destination_identities();
  const bool is_user_packet = packet.has_user();
  return Submission{is_user_packet ? packet.user().payload() : message.payload,
                    {is_user_packet ? packet.user().topic() : std::string(kPacketTopic),
                     {recipients.begin(), recipients.end()},
                     is_reliable},
                    sequence};
}

void LiveKitDataBridge::write_packets(TimePoint now) {
  const sctp::Association& association = channels_.get_association();
  while (!waiting_deliveries_.empty()) {
    Delivery& delivery = waiting_deliveries_.front();
    if (!channels_.send_message(now, {kReliableLabel, delivery.packet}, /*is_reliable=*/true))
      break;
    unacknowledged_deliveries_.emplace_back(association.get_sent_count(),
                                            Delivery{"", delivery.sender_id, delivery.message_id});
    erase_delivery(waiting_deliveries_.begin());
  }
  while (!unacknowledged_deliveries_.empty()) {
    const auto& [count, delivery] = unacknowledged_deliveries_.front();
    if (count > association.get_acknowledged_count()) break;
    core_.confirm_data(delivery.sender_id, delivery.message_id);
    unacknowledged_deliveries_.pop_front();
  }
}

}  // namespace listcast::gateway
