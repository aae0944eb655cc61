#pragma once

#include "rtp/outbound_translator.h"
#include "webrtc/downlink.h"
#include "webrtc/sdp.h"

namespace listcast::webrtc {

// One RTP stream to a browser, made of a track or of the layers of a simulcast group. Its
// retransmissions have the next SSRC.
class SendStream {
 public:
  SendStream(const MediaSection& section, uint32_t ssrc, Downlink& downlink, Counters& counters);
  SendStream(const SendStream&) = delete;
  SendStream& operator=(const SendStream&) = delete;
  ~SendStream();

  // Returns whether the sender should now be asked for a keyframe.
  bool send_packet(TimePoint now, const PacketView& packet, const rtp::Codec& codec);
  void handle_gap(const Gap& gap) { translator_.handle_gap(gap); }
  void retransmit_packet(TimePoint now, uint16_t sequence);
  // Returns null without RTX or transport-wide feedback.
  SharedPacket create_padding();
  // Returns each of the sender's reports once, on this stream's timeline.
  std::optional<rtp::SenderReport> take_sender_report() {
    return std::exchange(sender_report_, std::nullopt);
  }

  uint32_t get_ssrc() const { return ssrc_; }
  // The layer that the browser gets.
  std::optional<uint8_t> get_track_id() const { return translator_.get_track_id(); }

 private:
  struct HistoryEntry {
    SharedPacket packet;
    std::optional<uint8_t> rtx_payload_type;
    SharedPacket last_retransmission;
    int retransmission_count = 0;
  };

  // Drops whole frames, from an overload to the next keyframe.
  bool admit_video(const PacketView& packet);
  void send_media(TimePoint now, rtp::Packet packet, const PayloadFormat& format);
  SharedPacket encode_packet(rtp::Packet packet) const;

  const std::vector<PayloadFormat> formats_;
  const std::string mid_;
  const ExtensionIds extension_ids_;
  const uint32_t ssrc_;
  Downlink& downlink_;
  Counters& counters_;
  rtp::OutboundTranslator translator_;
  // The stream starts far from a wrap, which SRTP could not detect after a loss.
  std::optional<uint16_t> sequence_offset_;
  uint16_t rtx_sequence_ = 0;
  uint32_t timestamp_ = 0;
  std::deque<HistoryEntry> history_;
  std::optional<rtp::SenderReport> sender_report_;

  // The track whose frame has not ended.
  std::optional<uint8_t> open_frame_track_id_;
  bool needs_keyframe_ = true;
  TimePoint keyframe_request_time_;
};

}  // namespace listcast::webrtc
