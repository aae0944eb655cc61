#include "webrtc/send_stream.h"

#include <fmt/format.h>

namespace listcast::webrtc {
namespace {

constexpr Duration kHistoryDuration = 1s;
constexpr size_t kMaxHistorySize = 2048;
constexpr int kMaxRetransmissionCount = 5;
// The next packet of a source that is not static causes the request.
constexpr Duration kIdleTimeout = 500ms;
// A sender that withholds the track would make keyframes for its other receivers for ever.
constexpr int kMaxIdleRequestCount = 3;
// Chromium sends one PLI this long after it has decoded its last frame, and none after that.
constexpr Duration kDecodingTimeout = 3s;
constexpr Duration kMaxDecodingDelay = 1s;
constexpr uint8_t kVp8ExtensionBit = 0x80;

// Of `packet`, which may be null, or of its duplicate.
bool has_arrived(const OutgoingPacket* packet) {
  for (; packet != nullptr; packet = packet->duplicate.get()) {
    if (packet->status == OutgoingPacket::Status::kArrived) return true;
  }
  return false;
}

}  // namespace

SendStream::SendStream(const MediaSection& section, uint32_t ssrc, Downlink& downlink,
                       Counters& counters)
    : downlink_(downlink),
      formats_(list_formats(section)),
      ssrc_(ssrc),
      extension_ids_(section.extension_ids),
      translator_(*formats_.front().codec, ""),
      counters_(counters) {
  if (extension_ids_.requires_two_byte_form()) base_extension_.use_two_byte_form();
  base_extension_.add_element(extension_ids_.transport_sequence, std::array<uint8_t, 2>{});
  base_extension_.add_element(extension_ids_.mid, as_bytes(section.mid));
}

absl::InlinedVector<SendStream::Format, 2> SendStream::list_formats(const MediaSection& section) {
  absl::InlinedVector<Format, 2> formats;
  for (const PayloadFormat& format : section.formats) {
    formats.push_back({format.codec, format.payload_type, format.rtx_payload_type,
                       format.red_payload_type, format.profile});
  }
  return formats;
}

SendStream::~SendStream() {
  downlink_.discard_packets(ssrc_);
  downlink_.discard_packets(ssrc_ + 1);
}

bool SendStream::send_packet(TimePoint now, const rtp::SourcePacket& source,
                             const rtp::Codec& codec) {
  const PacketView& packet = source.get_view();
  idle_start_time_ = now;
  idle_request_count_ = 0;
  const Format* format = select_format(source.get_media(), codec);
  if (format == nullptr) return false;
  if (codec.kind == TrackKind::kVideo && !admit_video(packet)) {
    translator_.handle_gap({.track_id = packet.track_id, .reason = GapReason::kSkipped});
    return admit_keyframe_request(now);
  }
  translator_.set_codec(codec);
  auto content = translator_.translate_content(now, packet, source.get_media());
  if (!content) {
    ++counters_.invalid_rtp_count;
    return false;
  }
  if (translator_.get_waiting_track_id() == packet.track_id) return admit_keyframe_request(now);
  if (content->media) {
    is_last_frame_keyframe_ = packet.flags.is_keyframe;
    if (extension_ids_.orientation == 0) update_rotation(*content->media, packet.flags.is_keyframe);
    send_media(now, *content->media, source.get_storage(), *format);
  }
  if (content->report) {
    content->report->ssrc = ssrc_;
    add_notice().sender_report = content->report;
  }
  return false;
}

void SendStream::handle_gap(const Gap& gap) {
  // A sender that has moved never ends its last frame, and begins with a keyframe.
  if (gap.reason == GapReason::kInterrupted && gap.track_id == open_frame_track_id_)
    open_frame_track_id_.reset();
  // One packet may have been a sender report. The frames after lost media cannot be decoded, and
  // their gap would make the browser hold back the next keyframe.
  if (is_video() && gap.reason == GapReason::kLost && gap.count > 1 &&
      gap.track_id == translator_.get_track_id()) {
    suspend_video(VideoState::kUpstreamLoss);
  }
  translator_.handle_gap(gap);
}

const SendStream::Format* SendStream::select_format(const rtp::Packet* media,
                                                    const rtp::Codec& codec) {
  rtp::H264Profile profile = rtp::H264Profile::kBaseline;
  if (codec.has_parameter_sets && media != nullptr) {
    if (const auto found = rtp::find_h264_profile(media->payload)) profile_ = found;
    // A delimiter that precedes the parameter sets would start its frame with another payload type.
    if (!profile_ && codec.classify_payload(media->payload) == rtp::FrameType::kUndetermined)
      return nullptr;
    profile = profile_.value_or(profile);
    if (profile > rtp::H264Profile::kBaseline && rtp::starts_b_slice(media->payload))
      report_decoding_problem("the H.264 stream has B-frames");
  }
  const auto format = std::ranges::find_if(formats_, [&](const Format& candidate) {
    return candidate.codec == &codec && candidate.profile >= profile;
  });
  if (format != formats_.end()) return &*format;
  ++counters_.unknown_stream_count;
  if (profile > rtp::H264Profile::kBaseline) {
    report_decoding_problem(fmt::format("the offer has no format for H.264 of the {} profile",
                                        rtp::get_profile_name(profile)));
  }
  return nullptr;
}

void SendStream::report_decoding_problem(std::string cause) {
  if (!std::exchange(has_decoding_problem_, true)) add_notice().decoding_problem = std::move(cause);
}

SendStream::Notices& SendStream::add_notice() {
  has_notice_ = true;
  return notices_;
}

SendStream::Notices SendStream::take_notices() {
  has_notice_ = false;
  return std::exchange(notices_, {});
}

bool SendStream::admit_keyframe_request(TimePoint now) {
  return is_enabled_ && !downlink_.is_overloaded() && keyframe_backoff_.try_request(now);
}

bool SendStream::is_idle_picture_loss(TimePoint now) const {
  if (history_.empty() || needs_keyframe() || !is_last_frame_keyframe_) return false;
  const OutgoingPacket& packet = *history_.back().packet;
  if (packet.status != OutgoingPacket::Status::kArrived) return false;
  // A frame that is not decoded does not restart the browser's timer, which thus expires earlier.
  const Duration delay = now - packet.send_time - kDecodingTimeout;
  return delay >= 0s && delay < downlink_.get_round_trip_time() + kMaxDecodingDelay;
}

bool SendStream::has_idle_requests_left() const {
  return idle_request_count_ < kMaxIdleRequestCount && needs_keyframe() && is_video();
}

bool SendStream::admit_idle_keyframe_request(TimePoint now) {
  if (!idle_start_time_) idle_start_time_ = now;
  if (!has_idle_requests_left() || now - *idle_start_time_ < kIdleTimeout ||
      !admit_keyframe_request(now)) {
    return false;
  }
  ++idle_request_count_;
  return true;
}

bool SendStream::admit_video(const PacketView& packet) {
  const bool starts_frame = open_frame_track_id_ != packet.track_id;
  open_frame_track_id_ =
      packet.flags.is_end_of_frame ? std::nullopt : std::optional(packet.track_id);
  // The size of the history bounds a frame that never ends.
  if (!is_enabled_ && starts_frame) {
    video_state_ = VideoState::kStarting;
  } else if (downlink_.is_overloaded() && (starts_frame || history_.size() >= kMaxHistorySize)) {
    suspend_video(downlink_.is_shedding() ? VideoState::kOverload : VideoState::kCongestion);
  } else if (starts_frame && packet.flags.is_keyframe) {
    video_state_ = VideoState::kFlowing;
  }
  if (starts_frame && packet.flags.is_keyframe) dependent_packet_count_ = 0;
  count_dropped_packet();
  return !needs_keyframe();
}

void SendStream::count_dropped_packet() {
  if (video_state_ == VideoState::kUpstreamLoss) {
    ++counters_.upstream_loss_drop_count;
  } else if (video_state_ == VideoState::kCongestion) {
    ++counters_.congestion_drop_count;
    ++downlink_.get_drop_counts().congestion_count;
  } else if (video_state_ == VideoState::kOverload) {
    ++counters_.overload_drop_count;
    ++downlink_.get_drop_counts().overload_count;
  }
}

void SendStream::send_media(TimePoint now, rtp::Packet& packet, const Payload& storage,
                            const Format& format) {
  if (!sequence_offset_) {
    sequence_offset_ = rtp::kMaxSequenceStep - packet.sequence;
    input_sequence_ = packet.sequence;
  }
  const auto step =
      static_cast<int16_t>(packet.sequence - std::exchange(input_sequence_, packet.sequence));
  if (!is_enabled_ && format.codec->kind == TrackKind::kAudio) {
    *sequence_offset_ -= step;
    return;
  }
  upstream_gap_count_ += std::max(step - 1, 0);
  packet.sequence += *sequence_offset_;
  packet.ssrc = ssrc_;
  packet.payload_type = format.payload_type;
  timestamp_ = packet.timestamp;
  if (format.codec->kind == TrackKind::kAudio) return send_audio(now, packet, storage, format);
  // Each simulcast layer counts its own VP8 pictures, so a decoder would take a switch for a loss.
  // The descriptor is therefore cut to its first byte.
  const size_t descriptor_size = format.codec->classify_payload == rtp::classify_vp8_payload
                                     ? rtp::get_vp8_descriptor_size(packet.payload)
                                     : 0;
  if (descriptor_size > 0 && !temporal_filter_.admit_packet(packet)) {
    --*sequence_offset_;
    return;
  }
  const uint8_t descriptor = packet.payload.front() & ~kVp8ExtensionBit;
  const ByteView prefix(&descriptor, descriptor_size > 0 ? 1 : 0);
  packet.payload = packet.payload.subspan(descriptor_size);
  if (prefix.size() + packet.payload.size() <= kMaxVideoPayloadSize)
    return send_video(now, create_packet(packet, prefix, storage), format);
  const std::vector<Bytes> parts = format.codec->split_payload(
      Payload(prefix, packet.payload).get_bytes(), kMaxVideoPayloadSize);
  counters_.oversized_packet_count += parts.empty();
  const bool ends_frame = packet.has_marker;
  for (const Bytes& part : parts) {
    packet.payload = part;
    packet.has_marker = ends_frame && &part == &parts.back();
    send_video(now, create_packet(packet, {}, {}), format);
    ++packet.sequence;
  }
  if (!parts.empty()) *sequence_offset_ += parts.size() - 1;
}

void SendStream::send_audio(TimePoint now, rtp::Packet& packet, const Payload& storage,
                            const Format& format) {
  constexpr Downlink::Priority kPriority = Downlink::Priority::kAudio;
  if (packet.payload.size() > kMaxAudioPayloadSize) {
    ++counters_.oversized_packet_count;
    return;
  }
  const Downlink::LossLevel loss_level = downlink_.get_loss_level();
  if (format.red_payload_type && loss_level != Downlink::LossLevel::kNone) {
    const size_t redundant_count = loss_level == Downlink::LossLevel::kHigh ? 2 : 1;
    const Bytes red_payload =
        red_encoder_.encode_payload(packet, redundant_count, kMaxVideoPayloadSize);
    red_encoder_.add_packet(packet);
    if (!red_payload.empty() &&
        downlink_.try_add_redundancy(now, red_payload.size() - packet.payload.size(), kPriority)) {
      rtp::Packet red_packet = packet;
      red_packet.payload_type = *format.red_payload_type;
      red_packet.payload = red_payload;
      return downlink_.send_packet(now, create_packet(red_packet, {}, {}), kPriority);
    }
  }
  SharedPacket outgoing = create_packet(packet, {}, storage);
  if (!format.red_payload_type && accepts_duplicates_ && downlink_.has_feedback() &&
      loss_level != Downlink::LossLevel::kNone &&
      downlink_.try_add_duplicate(now, *outgoing, kPriority)) {
    // A browser discards the second packet of a timestamp. GStreamer would play both.
    ++packet.sequence;
    ++*sequence_offset_;
    outgoing->duplicate = create_packet(packet, {}, storage);
  }
  downlink_.send_packet(now, std::move(outgoing), kPriority);
}

void SendStream::send_video(TimePoint now, SharedPacket packet, const Format& format) {
  const uint16_t step = packet->sequence - std::exchange(newest_sequence_, packet->sequence);
  dependent_packet_count_ += dependent_packet_count_ == 0 ? 1 : step;
  consecutive_packet_count_ = step == 1 ? consecutive_packet_count_ + 1 : 1;
  unexpired_packet_count_ += step;
  packet->needs_ciphertext = !format.rtx_payload_type;
  if (history_.size() >= kMaxHistorySize) trim_history(now);
  history_.push_back({packet, nullptr, format.rtx_payload_type});
  downlink_.send_packet(now, std::move(packet), Downlink::Priority::kVideo);
}

// 3GPP TS 26.114, section 7.4.5: the last packet of a keyframe, and of a frame that changes it.
void SendStream::update_rotation(const rtp::Packet& packet, bool is_keyframe) {
  if (!packet.has_marker || (packet.extension.empty() && !is_keyframe)) return;
  const ByteView value = rtp::find_extension_element(packet.extension, rtp::kTrackOrientationId);
  if (value.size() != 1 && !is_keyframe) return;
  const int rotation = value.size() == 1 ? 90 * (value[0] & 3) : 0;
  if (std::exchange(rotation_, rotation) != rotation) add_notice().rotation = rotation;
}

LossCount SendStream::handle_reception_report(const rtp::ReceptionReport& report) {
  const rtp::ReceptionReport previous = std::exchange(last_reception_report_, report);
  const auto packet_count = std::clamp<int32_t>(
      static_cast<int32_t>(report.highest_sequence - previous.highest_sequence), 0, INT16_MAX);
  const auto missing_count = std::clamp<int32_t>(
      static_cast<int32_t>(report.lost_count - previous.lost_count), 0, packet_count);
  const uint32_t gap_count = std::min<uint32_t>(upstream_gap_count_, missing_count);
  upstream_gap_count_ -= gap_count;
  return {packet_count - gap_count, missing_count - gap_count};
}

void SendStream::trim_history(TimePoint now) {
  if (history_.size() <= 1) return;
  // The last packets of a static source stay, because only a repair reveals their loss.
  const TimePoint expiry_time = std::min(now, history_.back().packet->send_time) - kHistoryDuration;
  for (; history_.size() > 1; history_.pop_front()) {
    OutgoingPacket& oldest = *history_.front().packet;
    if (has_arrived(&oldest) || has_arrived(history_.front().last_retransmission.get())) continue;
    if (history_.size() < kMaxHistorySize && oldest.send_time >= expiry_time) return;
    const uint16_t age = newest_sequence_ - oldest.sequence;
    unexpired_packet_count_ = std::min<uint64_t>(unexpired_packet_count_, age);
    // The downlink keeps the packet until its feedback, which a browser may withhold.
    if (oldest.send_time != kNever) oldest.release_body();
  }
}

void SendStream::repair_packet(TimePoint now, uint16_t sequence) {
  trim_history(now);
  const uint16_t age = newest_sequence_ - sequence;
  if (age >= std::min<uint64_t>(dependent_packet_count_, INT16_MAX)) return;
  const auto entry = std::ranges::partition_point(history_, [&](const HistoryEntry& candidate) {
    return static_cast<int16_t>(candidate.packet->sequence - sequence) < 0;
  });
  const bool is_stored = entry != history_.end() && entry->packet->sequence == sequence;
  if (is_stored ? !retransmit_packet(now, *entry) : age >= unexpired_packet_count_) {
    suspend_video(VideoState::kCongestion);
  } else if (!is_stored && age >= consecutive_packet_count_) {
    suspend_video(VideoState::kUpstreamLoss);
  }
}

void SendStream::repair_last_packet(TimePoint now) {
  trim_history(now);
  if (history_.empty()) return;
  const OutgoingPacket& packet = *history_.back().packet;
  if (packet.has_transport_sequence() && packet.status != OutgoingPacket::Status::kArrived &&
      packet.send_time <= now - kIdleTimeout - downlink_.get_round_trip_time()) {
    repair_packet(now, packet.sequence);
  }
}

bool SendStream::retransmit_packet(TimePoint now, HistoryEntry& entry) {
  using enum OutgoingPacket::Status;
  for (const OutgoingPacket* copy = entry.last_retransmission.get(); copy != nullptr;
       copy = copy->duplicate.get()) {
    // The browser cannot know yet whether a recent copy has arrived.
    const bool is_in_flight =
        copy->status == kUnknown && copy->send_time > now - downlink_.get_round_trip_time();
    if (is_in_flight || copy->status == kArrived) return true;
  }
  if (entry.packet->send_time == kNever) return true;
  if (entry.retransmission_count >= kMaxRetransmissionCount || downlink_.is_overloaded())
    return false;
  const SharedPacket copy = create_retransmission(entry);
  if (!copy) return false;
  // A second round trip would freeze the picture.
  if (downlink_.get_loss_level() == Downlink::LossLevel::kHigh &&
      downlink_.try_add_duplicate(now, *copy, Downlink::Priority::kRetransmission)) {
    copy->duplicate = create_retransmission(entry);
  }
  if (entry.retransmission_count == 0 && !downlink_.has_feedback()) {
    const uint16_t count = newest_sequence_ - std::exchange(nack_sequence_, newest_sequence_);
    downlink_.handle_nack(now, count);
  }
  entry.last_retransmission = copy;
  ++entry.retransmission_count;
  ++counters_.retransmitted_packet_count;
  downlink_.send_packet(now, copy, Downlink::Priority::kRetransmission);
  return true;
}

SharedPacket SendStream::create_retransmission(const HistoryEntry& entry) {
  const Bytes datagram = entry.packet->copy_datagram();
  SharedPacket copy;
  if (entry.packet->get_form() == OutgoingPacket::Form::kSrtp) {
    copy = OutgoingPacket::create_copy(OutgoingPacket::Form::kSrtp, datagram);
  } else if (auto packet = rtp::parse_packet(datagram, ssrc_); packet && entry.rtx_payload_type) {
    // RFC 4588, section 4.
    const auto prefix = std::bit_cast<std::array<uint8_t, 2>>(htobe16(packet->sequence));
    packet->payload_type = *entry.rtx_payload_type;
    packet->sequence = ++rtx_sequence_;
    packet->ssrc = ssrc_ + 1;
    copy = OutgoingPacket::create_rtp(*packet, prefix, {}, entry.packet->has_transport_sequence());
  } else {
    return nullptr;
  }
  copy->ssrc = ssrc_;
  copy->sequence = entry.packet->sequence;
  return copy;
}

SharedPacket SendStream::create_padding() {
  const std::optional<uint8_t> payload_type = formats_.front().rtx_payload_type;
  if (!payload_type || extension_ids_.transport_sequence == 0) return nullptr;
  std::array<uint8_t, UINT8_MAX> padding{};
  padding.back() = padding.size();
  SharedPacket packet = create_packet(
      {false, *payload_type, ++rtx_sequence_, timestamp_, ssrc_ + 1, {}, {}, padding}, {}, {});
  packet->mark_as_padding();
  return packet;
}

SharedPacket SendStream::create_packet(rtp::Packet packet, ByteView prefix,
                                       const Payload& storage) const {
  std::optional<rtp::ExtensionWriter> extension;
  if (!packet.extension.empty())
    export_extensions(packet.extension, extension_ids_, extension.emplace(base_extension_));
  packet.extension = (extension ? *extension : base_extension_).get_extension();
  packet.sources = {};
  return OutgoingPacket::create_rtp(packet, prefix, storage,
                                    extension_ids_.transport_sequence != 0);
}

}  // namespace listcast::webrtc
