#include "relay/packet_run.h"

#include <algorithm>

namespace listcast::relay {
namespace {

// Assigns member by member. Moving a finished Packet would wait for the stores of its payload.
void assign_packet(const wire::MediaHeader& header, ByteView payload, Packet& packet) {
  packet.sequence = header.sequence;
  packet.payload_size = static_cast<uint16_t>(payload.size());
  packet.is_keyframe = header.is_keyframe;
  packet.is_end_of_frame = header.is_end_of_frame;
  packet.dropped_count = header.dropped_count;
  wire::MediaHeaderBuffer buffer;
  packet.downlink_record =
      Payload(wire::encode_media_header(wire::kDownlinkMediaRecord, header, buffer), payload);
}

}  // namespace

PacketRun::PacketRun(TimePoint time, const telemetry::Hop& source, const wire::MediaRecord& record)
    : arrival_time(time),
      from(source),
      header(record.header),
      is_drop_notice(record.is_drop_notice()) {
  assign_packet(header, record.payload, packets.emplace_back());
}

bool PacketRun::try_append(const telemetry::Hop& source, const wire::MediaRecord& record) {
  const wire::MediaHeader& other = record.header;
  if (other.sender != header.sender || other.call != header.call || other.track != header.track ||
      other.media_class != header.media_class || other.is_probe || header.is_probe ||
      other.hop_limit != header.hop_limit || other.is_resent != header.is_resent ||
      record.is_drop_notice() != is_drop_notice || source.relay != from.relay ||
      packets.size() == kMaxPacketCount || !std::ranges::equal(other.receivers, header.receivers)) {
    return false;
  }
  assign_packet(other, record.payload, packets.emplace_back());
  return true;
}

}  // namespace listcast::relay
