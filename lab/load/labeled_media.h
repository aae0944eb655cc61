// Media that may cross a gateway, which rewrites everything but the encoded data. That data
// therefore starts with a label that identifies the packet.
#pragma once

#include <map>

#include "lab/browser/packetizer.h"
#include "lab/history/writer.h"
#include "lab/load/media_source.h"

namespace listcast::lab {

struct [[gnu::packed]] MediaLabel {
  uint32_t participant = 0;
  uint32_t member = 0;
  uint32_t sequence = 0;
  uint8_t track = 0;
  // Changes with a WebRTC sender's active connection.
  uint8_t connection_count = 0;
};

// Returns the encoder's output for `packet`. Its RTP payload has the packet's size, or the least
// that holds the label. The data is in `buffer`.
browser::MediaPacket create_labeled_packet(uint32_t call, const MediaLabel& label,
                                           const MediaPacket& packet, Bytes& buffer);

// Returns the size of the RTP payload, as the sender has made it.
template <typename Packet>
size_t get_payload_size(const Packet& packet) {
  return browser::get_payload_header_size(packet.is_video) + packet.data.size();
}

// Returns nothing unless `data` is exactly what create_labeled_packet has made for `call`.
std::optional<MediaLabel> verify_labeled_data(uint32_t call, ByteView data);

// Records the deliveries of one incarnation by their labels, and the gaps that RTP makes visible.
class LabeledDeliveries {
 public:
  LabeledDeliveries(history::MediaWriter& writer, uint32_t call, uint32_t incarnation)
      : writer_(writer), call_(call), incarnation_(incarnation) {}

  // `packet.sender_member_id` is the sender that the product has named.
  void record_packet(int64_t time_ns, const browser::ReceivedPacket& packet);
  // A new connection reports every gap, although its SSRCs and sequence numbers can be the same.
  void handle_connection_change() {
    for (auto& [track, position] : positions_) position.ssrc = 0;
  }

 private:
  struct Position {
    uint32_t next_sequence = 0;
    uint32_t ssrc = 0;
    uint16_t next_rtp_sequence = 0;
    uint8_t connection_count = 0;
  };

  history::MediaWriter& writer_;
  uint32_t call_;
  uint32_t incarnation_;
  // By member and track.
  std::map<std::pair<uint32_t, uint8_t>, Position> positions_;
};

}  // namespace listcast::lab
