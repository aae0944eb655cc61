#include "rtp/outbound_translator.h"

namespace listcast::rtp {

std::optional<OutboundTranslator::Datagrams> OutboundTranslator::translate_packet(
    TimePoint now, const PacketView& packet) {
  Datagrams datagrams;
  if (packet.track_id != track_id_) {
    if (track_id_ && !packet.flags.is_keyframe) return datagrams;
    track_id_ = packet.track_id;
    rewriter_.end_source();
  }
  if (std::optional<Packet> parsed = parse_packet(packet.payload, rewriter_.get_input_ssrc())) {
    parsed->payload_type = codec_.payload_type;
    if (parsed->payload.empty()) {
      rewriter_.shift_sequence(-1);
    } else {
      datagrams.rtp = encode_packet(rewriter_.rewrite_packet(now, *parsed));
    }
  } else if (const std::optional<RtcpContent> content = parse_rtcp(packet.payload)) {
    if (content->sender_report) rewriter_.add_sender_report(*content->sender_report);
  } else {
    return std::nullopt;
  }
  if (const std::optional<SenderReport> report = rewriter_.take_sender_report(now)) {
    datagrams.rtcp = RtcpWriter(*report, canonical_name_).get_datagram();
  }
  return datagrams;
}

void OutboundTranslator::handle_gap(const Gap& gap) {
  if (gap.track_id == track_id_ && gap.reason != GapReason::kLost) {
    rewriter_.close_sequence_gap();
  }
}

Bytes OutboundTranslator::encode_goodbye() const {
  return RtcpWriter(get_ssrc().value_or(0), canonical_name_).add_goodbye().get_datagram();
}

}  // namespace listcast::rtp
