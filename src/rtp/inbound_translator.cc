#include "rtp/inbound_translator.h"

namespace listcast::rtp {

InboundTranslator::InboundTranslator(const Codec& codec, FrameMarker::Sink sink)
    : codec_(codec),
      sequencer_(
          codec.clock_rate, [this](const auto&... arguments) { handle_packet(arguments...); },
          /*may_have_b_frames=*/codec.has_parameter_sets),
      rewriter_(codec.clock_rate),
      marker_(codec, std::move(sink)) {}

InboundTranslator::DatagramKind InboundTranslator::handle_datagram(TimePoint now,
                                                                   ByteView datagram) {
  if (const std::optional<Packet> packet = parse_packet(datagram, get_encoder_ssrc())) {
    sequencer_.add_packet(now, *packet, /*may_repeat_numbers=*/true);
    return DatagramKind::kRtp;
  }
  const std::optional<RtcpContent> content = parse_rtcp(datagram);
  if (!content) {
    ++statistics_.malformed_packet_count;
    return DatagramKind::kMalformed;
  }
  if (content->sender_report) add_sender_report(now, *content->sender_report);
  return DatagramKind::kRtcp;
}

void InboundTranslator::add_sender_report(TimePoint now, const SenderReport& report) {
  rewriter_.add_sender_report(report);
  if (has_unreported_media_) send_sender_report(now);
}

InboundStatistics InboundTranslator::get_statistics() const {
  InboundStatistics statistics = statistics_;
  statistics.competing_packet_count = sequencer_.get_competing_packet_count();
  return statistics;
}

void InboundTranslator::handle_packet(TimePoint now, Packet packet, bool starts_source) {
  if (starts_source) {
    payload_type_selector_ = PayloadTypeSelector(codec_.kind);
    parameter_sets_ = {};
    rewriter_.end_source();
  }
  if (packet.payload.empty() || !payload_type_selector_.accept_packet(packet)) {
    statistics_.other_payload_type_count += !packet.payload.empty();
    return rewriter_.shift_sequence(-1);
  }
  // The track also carries RTCP, which RFC 5761 tells apart by the payload type.
  if (collides_with_rtcp(packet.payload_type)) packet.payload_type = codec_.payload_type;
  if (codec_.has_parameter_sets) {
    statistics_.b_slice_count += starts_b_slice(packet.payload);
    statistics_.high_profile_count += find_h264_profile(packet.payload) > H264Profile::kBaseline;
    if (parameter_sets_.add_payload(packet.timestamp, packet.payload))
      insert_parameter_sets(now, packet);
  }
  marker_.add_packet(rewriter_.rewrite_packet(now, packet));
  has_unreported_media_ = true;
  send_sender_report(now);
}

void InboundTranslator::insert_parameter_sets(TimePoint now, Packet slice) {
  statistics_.undecodable_keyframe_count += parameter_sets_.get_parameter_sets().empty();
  slice.has_marker = false;
  for (const Bytes& unit : parameter_sets_.get_parameter_sets()) {
    slice.payload = unit;
    marker_.add_packet(rewriter_.rewrite_packet(now, slice));
    rewriter_.shift_sequence(1);
  }
}

void InboundTranslator::send_sender_report(TimePoint now) {
  if (const std::optional<SenderReport> report = rewriter_.take_sender_report(now)) {
    has_unreported_media_ = false;
    // Each receiver supplies the canonical name, from the roster.
    marker_.add_report(RtcpWriter(*report, "").get_datagram());
  }
}

}  // namespace listcast::rtp
