#include "rtp/outbound_translator.h"

#include <utility>

namespace listcast::rtp {
namespace {

// The longest repair timeout of a track.
constexpr Duration kMaxRepairDelay = 800ms;

}  // namespace

std::optional<OutboundTranslator::Datagrams> OutboundTranslator::translate_packet(
    TimePoint now, const PacketView& packet) {
  const std::optional<Packet> media = parse_packet(packet.payload, rewriter_.get_input_ssrc());
  const std::optional<Content> content = translate_content(now, packet, media ? &*media : nullptr);
  if (!content) return std::nullopt;
  Datagrams datagrams;
  if (content->media) datagrams.rtp = encode_packet(*content->media);
  if (content->report)
    datagrams.rtcp = RtcpWriter(*content->report, canonical_name_).get_datagram();
  return datagrams;
}

std::optional<OutboundTranslator::Content> OutboundTranslator::translate_content(
    TimePoint now, const PacketView& packet, const Packet* media) {
  std::optional<Content> content(std::in_place);
  if (!select_layer(now, packet)) return content;
  if (media == nullptr) {
    const std::optional<RtcpContent> rtcp = parse_rtcp(packet.payload);
    if (!rtcp) return content = std::nullopt;
    if (rtcp->sender_report) rewriter_.add_sender_report(*rtcp->sender_report);
  } else if (media->payload.empty()) {
    rewriter_.shift_sequence(-1);
  } else {
    // Video that resumes within a keyframe keeps its gap, which tells the decoder.
    if (std::exchange(awaits_keyframe_, false) &&
        codec_->classify_payload(media->payload) == FrameType::kKeyframe)
      rewriter_.close_sequence_gap();
    content->media = rewriter_.rewrite_packet(now, *media);
    content->media->payload_type = codec_->payload_type;
  }
  content->report = rewriter_.take_sender_report(now);
  return content;
}

bool OutboundTranslator::select_layer(TimePoint now, const PacketView& packet) {
  if (awaits_keyframe_ && !packet.flags.is_keyframe &&
      (!track_id_ || packet.track_id == track_id_)) {
    waiting_track_id_ = packet.track_id;
    return false;
  }
  if (track_id_ && packet.track_id != track_id_) {
    const auto repair_end = repair_end_times_.find(packet.track_id);
    const bool is_repaired = repair_end != repair_end_times_.end() && now < repair_end->second;
    if (!packet.flags.is_keyframe || is_repaired) {
      if (!is_repaired && now > arrival_time_ + kMaxRepairDelay)
        waiting_track_id_ = packet.track_id;
      return false;
    }
    repair_end_times_[*track_id_] = now + kMaxRepairDelay;
    rewriter_.end_source();
  }
  has_keyframes_ |= packet.flags.is_keyframe && codec_->kind == TrackKind::kVideo;
  track_id_ = packet.track_id;
  arrival_time_ = now;
  waiting_track_id_.reset();
  return true;
}

void OutboundTranslator::handle_gap(const Gap& gap) {
  // What follows was sent after the sender had stopped that layer.
  if (gap.reason != GapReason::kLost) repair_end_times_.erase(gap.track_id);
  if (gap.track_id == track_id_ && gap.reason != GapReason::kLost)
    awaits_keyframe_ = has_keyframes_;
}

void OutboundTranslator::end_track() {
  rewriter_.end_source();
  awaits_keyframe_ = has_keyframes_;
  track_id_ = waiting_track_id_ = std::nullopt;
  repair_end_times_.clear();
}

Bytes OutboundTranslator::encode_goodbye() const {
  return RtcpWriter(get_ssrc().value_or(0), canonical_name_).add_goodbye().get_datagram();
}

}  // namespace listcast::rtp
