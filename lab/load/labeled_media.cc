#include "lab/load/labeled_media.h"

#include "lab/load/payload.h"

namespace listcast::lab {
namespace {

// So that even the smallest packet proves its label.
constexpr size_t kMinDataSize = sizeof(MediaLabel) + 4;

PayloadIdentity get_identity(uint32_t call, const MediaLabel& label) {
  return {call, label.participant, label.member, label.track, label.sequence};
}

}  // namespace

browser::MediaPacket create_labeled_packet(uint32_t call, const MediaLabel& label,
                                           const MediaPacket& packet, Bytes& buffer) {
  const size_t header_size = browser::get_payload_header_size(packet.is_video);
  buffer.resize(std::clamp(packet.size, header_size + kMinDataSize, kMaxPayloadBytes) -
                header_size);
  ByteWriter(buffer).write(label);
  fill_payload(get_identity(call, label), MutableBytes(buffer).subspan(sizeof(label)));
  return {packet.is_video, packet.flags.is_keyframe, packet.is_start_of_frame,
          packet.flags.is_end_of_frame, buffer};
}

std::optional<MediaLabel> verify_labeled_data(uint32_t call, ByteView data) {
  ByteReader reader(data);
  const auto label = reader.read<MediaLabel>();
  if (!verify_payload(get_identity(call, label), reader.read_remainder())) return {};
  return label;
}

void LabeledDeliveries::record_packet(int64_t time_ns, const browser::ReceivedPacket& packet) {
  const std::optional<MediaLabel> label = verify_labeled_data(call_, packet.data);
  const uint32_t member = packet.sender_member_id;
  if (!label || label->member != member) {
    return writer_.record_delivery(time_ns, incarnation_, member, packet.is_video, 0,
                                   get_payload_size(packet), /*is_valid=*/false);
  }
  const uint32_t sequence = label->sequence;
  const auto [entry, is_first] = positions_.try_emplace({member, uint8_t{label->track}});
  Position& position = entry->second;
  const bool is_gap_visible = is_first || packet.is_start_of_keyframe ||
                              packet.ssrc != position.ssrc ||
                              packet.sequence != position.next_rtp_sequence ||
                              label->connection_count != position.connection_count;
  if (is_gap_visible && sequence > position.next_sequence) {
    writer_.record_gap(time_ns, incarnation_, member, label->track, position.next_sequence,
                       sequence - position.next_sequence);
  }
  position = {std::max(position.next_sequence, sequence + 1), packet.ssrc,
              static_cast<uint16_t>(packet.sequence + 1), label->connection_count};
  writer_.record_delivery(time_ns, incarnation_, member, label->track, sequence,
                          get_payload_size(packet), /*is_valid=*/true);
}

}  // namespace listcast::lab
