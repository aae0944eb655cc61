#include "sctp/data_channels.h"

#include <arpa/inet.h>

namespace listcast::sctp {
namespace {

constexpr uint32_t kControlProtocolId = 50;
constexpr uint32_t kBinaryProtocolId = 53;
constexpr char kAcknowledgementType = 2;
constexpr uint8_t kOpenType = 3;
// Unordered, and with a limit on retransmissions.
constexpr uint8_t kUnreliableChannelType = 0x81;
constexpr size_t kMaxLabelBytes = 64;
// The request for them fits a packet.
constexpr size_t kMaxContinuedStreamCount = 48;

struct OpenHeader {
  uint8_t message_type;
  uint8_t channel_type;
  uint16_t priority;
  uint32_t reliability_parameter;
  uint16_t label_size;
  uint16_t protocol_size;
};

}  // namespace

void DataChannels::add_channel(uint16_t stream_id, const std::string& label) {
  if (stream_id >= kStreamCount || label.size() > kMaxLabelBytes) return;
  std::erase_if(stream_ids_, [&](const auto& entry) { return entry.second == stream_id; });
  labels_[stream_id] = label;
  stream_ids_[label] = stream_id;
}

bool DataChannels::open_channel(TimePoint now, uint16_t stream_id, const std::string& label,
                                bool is_reliable) {
  const OpenHeader header{
      kOpenType, is_reliable ? uint8_t{0} : kUnreliableChannelType, 0, 0, htons(label.size()), 0};
  Bytes payload(sizeof(header));
  ByteWriter(payload).write(header);
  const bool is_sent = association_.send_message(
      now, {stream_id, kControlProtocolId, true, std::string(as_text(payload)) + label});
  if (is_sent) add_channel(stream_id, label);
  return is_sent;
}

void DataChannels::continue_association(const Checkpoint& checkpoint) {
  std::vector<uint16_t> stream_ids;
  for (const auto& [label, stream_id] : stream_ids_) {
    if (stream_ids.size() < kMaxContinuedStreamCount) stream_ids.push_back(stream_id);
  }
  association_.continue_association(checkpoint, std::move(stream_ids));
}

bool DataChannels::send_message(TimePoint now, ChannelMessage message, bool is_reliable) {
  const auto entry = stream_ids_.find(message.label);
  return entry != stream_ids_.end() &&
         association_.send_message(
             now, {entry->second, kBinaryProtocolId, is_reliable, std::move(message.payload)});
}

std::optional<ChannelMessage> DataChannels::receive_message(TimePoint now) {
  while (std::optional<Message> message = association_.receive_message()) {
    if (message->protocol_id == kControlProtocolId) handle_control_message(now, *message);
    const auto entry = labels_.find(message->stream_id);
    if (message->protocol_id == kBinaryProtocolId && entry != labels_.end())
      return ChannelMessage{entry->second, std::move(message->payload), message->position};
  }
  return std::nullopt;
}

void DataChannels::handle_control_message(TimePoint now, const Message& message) {
  ByteReader reader(as_bytes(message.payload));
  const auto header = reader.read<OpenHeader>();
  const ByteView label = reader.read_bytes(ntohs(header.label_size));
  if (!reader.is_valid() || header.message_type != kOpenType) return;
  add_channel(message.stream_id, std::string(as_text(label)));
  // If the buffer is full, the first message on the channel acknowledges it too.
  association_.send_message(now,
                            {message.stream_id, kControlProtocolId, true, {kAcknowledgementType}});
}

}  // namespace listcast::sctp
