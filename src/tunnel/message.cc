#include "tunnel/message.h"

#include "membership/roster_codec.h"

namespace listcast::tunnel {
namespace {

enum class MessageType : uint8_t { kDatagrams, kNotice };

// The difference of two accepted times fits a Duration.
constexpr uint64_t kMaxTimeMicroseconds = uint64_t{1} << 50;

void append_varint(std::string& message, uint64_t value) {
  std::array<uint8_t, kMaxVarintSize> buffer;
  ByteWriter writer(buffer);
  writer.write_varint(value);
  message += as_text(writer.get_written());
}

}  // namespace

std::string begin_message(const Acknowledgement& acknowledgement) {
  std::string message(1, static_cast<char>(MessageType::kDatagrams));
  append_varint(message, acknowledgement.message_count);
  append_varint(message, to_microseconds(acknowledgement.arrival_time));
  return message;
}

void append_datagram(std::string& message, const SocketAddress& address, ByteView datagram) {
  const std::string encoded_address = membership::encode_address(address);
  for (const std::string_view field : {std::string_view(encoded_address), as_text(datagram)}) {
    append_varint(message, field.size());
    message += field;
  }
}

std::string encode_notice(std::string_view text) {
  return std::string(1, static_cast<char>(MessageType::kNotice)).append(text);
}

std::optional<Message> parse_message(std::string& bytes) {
  const MutableBytes input(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size());
  ByteReader reader(input);
  const auto type = reader.read<MessageType>();
  if (type == MessageType::kNotice) return Message{.notice = as_text(reader.read_remainder())};
  const uint64_t message_count = reader.read_varint();
  const uint64_t arrival_time_us = reader.read_varint();
  if (type != MessageType::kDatagrams || arrival_time_us > kMaxTimeMicroseconds)
    return std::nullopt;
  Message message{{message_count, std::chrono::microseconds(arrival_time_us)}};
  while (reader.get_remaining_size() > 0) {
    const auto address =
        membership::decode_address(as_text(reader.read_bytes(reader.read_varint())));
    const ByteView datagram = reader.read_bytes(reader.read_varint());
    if (!address || datagram.empty() || datagram.size() > kMaxDatagramSize) return std::nullopt;
    message.datagrams.push_back(
        {*address, input.subspan(datagram.data() - input.data(), datagram.size())});
  }
  return reader.is_valid() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace listcast::tunnel
