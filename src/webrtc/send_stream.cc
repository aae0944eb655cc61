#include "webrtc/send_stream.h"

#include "rtp/header_extension.h"

namespace listcast::webrtc {
namespace {

constexpr Duration kHistoryDuration = 1s;
constexpr size_t kMaxHistorySize = 2048;
constexpr int kMaxRetransmissionCount = 5;
constexpr Duration kKeyframeRequestInterval = 500ms;
constexpr uint8_t kPaddingBit = 0x20;

}  // namespace

SendStream::SendStream(const MediaSection& section, uint32_t ssrc, Downlink& downlink,
                       Counters& counters)
    : formats_(section.formats),
      mid_(section.mid),
      extension_ids_(section.extension_ids),
      ssrc_(ssrc),
      downlink_(downlink),
      counters_(counters),
      translator_(*formats_.front().codec, "") {}

SendStream::~SendStream() {
  downlink_.discard_packets(ssrc_);
  downlink_.discard_packets(ssrc_ + 1);
}

bool SendStream::send_packet(TimePoint now, const PacketView& packet, const rtp::Codec& codec) {
  const auto format = std::ranges::find(formats_, &codec, &PayloadFormat::codec);
  if (format == formats_.end()) {
    ++counters_.unknown_stream_count;
    return false;
  }
  if (codec.kind == TrackKind::kVideo && !admit_video(packet)) {
    translator_.handle_gap({.track_id = packet.track_id, .reason = GapReason::kSkipped});
    if (now < keyframe_request_time_ || downlink_.is_overloaded()) return false;
    keyframe_request_time_ = now + kKeyframeRequestInterval;
    return true;
  }
  auto datagrams = translator_.translate_packet(now, packet);
  if (!datagrams) {
    ++counters_.invalid_rtp_count;
    return false;
  }
  if (auto media = rtp::parse_packet(datagrams->rtp, translator_.get_ssrc())) {
    if (codec.classify_payload == rtp::classify_vp8_payload) {
      media->payload =
          rtp::remove_vp8_picture_indexes(MutableBytes(datagrams->rtp).last(media->payload.size()));
    }
    send_media(now, *media, *format);
  }
  if (const auto content = rtp::parse_rtcp(datagrams->rtcp); content && content->sender_report) {
    sender_report_ = content->sender_report;
    sender_report_->ssrc = ssrc_;
  }
  return false;
}

bool SendStream::admit_video(const PacketView& packet) {
  const bool is_overloaded = downlink_.is_overloaded();
  if (open_frame_track_id_ != packet.track_id) {
    needs_keyframe_ = is_overloaded || (needs_keyframe_ && !packet.flags.is_keyframe);
  } else if (is_overloaded && history_.size() >= kMaxHistorySize) {
    needs_keyframe_ = true;  // Bounds a frame that never ends.
  }
  open_frame_track_id_ =
      packet.flags.is_end_of_frame ? std::nullopt : std::optional(packet.track_id);
  counters_.congestion_drop_count += needs_keyframe_ && sequence_offset_;
  return !needs_keyframe_;
}

void SendStream::send_media(TimePoint now, rtp::Packet packet, const PayloadFormat& format) {
  if (!sequence_offset_) sequence_offset_ = rtp::kMaxSequenceStep - packet.sequence;
  packet.sequence += *sequence_offset_;
  packet.ssrc = ssrc_;
  packet.payload_type = format.payload_type;
  timestamp_ = packet.timestamp;
  if (format.codec->kind == TrackKind::kAudio) {
    return downlink_.send_packet(now, encode_packet(packet), Downlink::Priority::kAudio);
  }
  while (history_.size() >= kMaxHistorySize ||
         (!history_.empty() && history_.front().packet->send_time < now - kHistoryDuration)) {
    history_.pop_front();
  }
  history_.push_back({encode_packet(packet), format.rtx_payload_type});
  downlink_.send_packet(now, history_.back().packet, Downlink::Priority::kVideo);
}

void SendStream::retransmit_packet(TimePoint now, uint16_t sequence) {
  const auto entry = std::ranges::partition_point(history_, [&](const HistoryEntry& candidate) {
    return static_cast<int16_t>(candidate.packet->sequence - sequence) < 0;
  });
  if (entry == history_.end() || entry->packet->sequence != sequence ||
      entry->retransmission_count >= kMaxRetransmissionCount || downlink_.is_overloaded()) {
    return;
  }
  // The browser cannot know yet whether the last copy has arrived.
  const SharedPacket& last_copy = entry->last_retransmission;
  if (last_copy && last_copy->send_time > now - downlink_.get_round_trip_time()) return;
  const std::optional<rtp::Packet> original = rtp::parse_packet(entry->packet->datagram, ssrc_);
  const std::optional<uint8_t> payload_type = entry->rtx_payload_type;
  if (!original || !payload_type) return;
  Bytes payload(sizeof(sequence) + original->payload.size());
  ByteWriter writer(payload);
  writer.write(htobe16(sequence));
  writer.write_bytes(original->payload);
  entry->last_retransmission = encode_packet({original->has_marker,
                                              *payload_type,
                                              ++rtx_sequence_,
                                              original->timestamp,
                                              ssrc_ + 1,
                                              {},
                                              {},
                                              payload});
  ++entry->retransmission_count;
  ++counters_.retransmitted_packet_count;
  downlink_.send_packet(now, entry->last_retransmission, Downlink::Priority::kRetransmission);
}

SharedPacket SendStream::create_padding() {
  const std::optional<uint8_t> payload_type = formats_.front().rtx_payload_type;
  if (!payload_type || extension_ids_.transport_sequence == 0) return nullptr;
  std::array<uint8_t, UINT8_MAX> padding{};
  padding.back() = padding.size();
  SharedPacket packet = encode_packet(
      {false, *payload_type, ++rtx_sequence_, timestamp_, ssrc_ + 1, {}, {}, padding});
  packet->datagram[0] |= kPaddingBit;
  return packet;
}

SharedPacket SendStream::encode_packet(rtp::Packet packet) const {
  rtp::ExtensionWriter extension;
  extension.add_element(extension_ids_.transport_sequence, std::array<uint8_t, 2>{});
  const ByteView level = rtp::find_extension_element(packet.extension, rtp::kTrackAudioLevelId);
  if (level.size() == 1) extension.add_element(extension_ids_.audio_level, level);
  // A packet can overtake the answer that names its SSRC, and a browser would then guess its
  // section.
  extension.add_element(extension_ids_.mid, as_bytes(mid_));
  packet.extension = extension.get_extension();
  packet.sources = {};
  return std::make_shared<OutgoingPacket>(OutgoingPacket{rtp::encode_packet(packet), packet.ssrc,
                                                         packet.sequence,
                                                         extension_ids_.transport_sequence != 0});
}

}  // namespace listcast::webrtc
