#include "relay/packet_run.h"

#include <algorithm>

namespace listcast::relay {
namespace {

Packet make_packet(const wire::MediaHeader& header, ByteView payload) {
  wire::MediaHeaderBuffer buffer;
  return {
      link::Payload(wire::encode_media_header(wire::kDownlinkMediaRecord, header, buffer), payload),
      header.sequence,
      static_cast<uint16_t>(payload.size()),
      header.is_keyframe,
      header.is_end_of_frame,
      header.dropped_count};
}

}  // namespace

PacketRun::PacketRun(TimePoint time, const telemetry::Hop& source, const wire::MediaRecord& record)
    : arrival_time(time),
      from(source),
      header(record.header),
      is_drop_notice(record.is_drop_notice()) {
  packets.push_back(make_packet(header, record.payload));
}

bool PacketRun::try_append(const telemetry::Hop& source, const wire::MediaRecord& record) {
  const wire::MediaHeader& other = record.header;
  if (other.sender != header.sender || other.call != header.call || other.track != header.track ||
      other.media_class != header.media_class || other.is_probe || header.is_probe ||
      other.hop_limit != header.hop_limit || record.is_drop_notice() != is_drop_notice ||
      source.relay != from.relay || packets.size() == kMaxPacketCount ||
      !std::ranges::equal(other.receivers, header.receivers)) {
    return false;
  }
  packets.push_back(make_packet(other, record.payload));
  return true;
}

void PacketRun::convert_to_drop_notices() {
  wire::MediaHeader notice = header;
  size_t notice_count = 0;
  for (size_t index = 0; index < packets.size();) {
    apply_packet(packets[index], notice);
    notice.dropped_count = 1;
    while (++index < packets.size() &&
           packets[index].sequence == notice.sequence + notice.dropped_count) {
      ++notice.dropped_count;
      notice.is_keyframe |= packets[index].is_keyframe;
      notice.is_end_of_frame = packets[index].is_end_of_frame;
    }
    packets[notice_count++] = make_packet(notice, {});
  }
  packets.resize(notice_count);
  is_drop_notice = true;
}

}  // namespace listcast::relay
