#include "webrtc/receive_stream.h"

#include <utility>

#include "rtp/header_extension.h"
#include "rtp/red.h"
#include "webrtc/srtp.h"

namespace listcast::webrtc {
namespace {

constexpr int kMaxRequestCount = 5;
// Covers the browser's pacer, through which a retransmission passes.
constexpr Duration kRequestMargin = 20ms;
// A longer wait costs more than a keyframe.
constexpr Duration kMaxRepairTimeout = 500ms;
// Audio is not retransmitted, and a wait for a lost packet delays the following ones.
constexpr Duration kAudioReorderTimeout = 10ms;
constexpr size_t kMaxMissingCount = rtp::SourceSequencer::kMaxHeldPacketCount;
// Of the sequence number in an RTP header.
constexpr size_t kSequenceOffset = 2;

}  // namespace

ReceiveStream::ReceiveStream(const PayloadFormat& format, const ExtensionIds& extension_ids,
                             Sink sink)
    : format_(format),
      extension_ids_(extension_ids),
      sink_(std::move(sink)),
      translator_(*format.codec,
                  [this](ByteView payload, PacketFlags flags) { handle_payload(payload, flags); }) {
  if (format.codec->kind == TrackKind::kAudio)
    translator_.set_reorder_timeout(kAudioReorderTimeout);
}

bool ReceiveStream::handle_packet(TimePoint now, rtp::Packet packet) {
  rtp::RedPackets redundant_packets;
  if (packet.payload_type == format_.red_payload_type) {
    redundant_packets = rtp::split_red_packet(packet);
    if (redundant_packets.empty()) {
      packet.payload = {};  // Padding
      packet.payload_type = format_.payload_type;
    } else {
      packet = redundant_packets.back();
      redundant_packets.pop_back();
    }
  }
  const bool is_retransmission = packet.payload_type == format_.rtx_payload_type;
  if (is_retransmission) {
    ByteReader reader(packet.payload);
    packet.sequence = rtp::read_big_endian_16(reader);
    packet.payload = reader.read_remainder();
    // Bandwidth probes are padding, or copies of packets.
    if (!ssrc_ || packet.payload.empty()) return true;
    packet.ssrc = *ssrc_;
  } else if (packet.payload_type != format_.payload_type) {
    return false;
  } else if (ssrc_ != packet.ssrc) {
    ssrc_ = packet.ssrc;
    highest_sequence_ = packet.sequence - 1;
    missing_packets_.clear();
  }
  track_sequence(now, packet.sequence, is_retransmission);
  // The sequencer would take a copy with an old timestamp for a restart of the encoder.
  if (is_retransmission && !translator_.get_sequencer().is_awaited(packet.sequence)) return true;
  for (const rtp::Packet& redundant : redundant_packets) {
    if (redundant.payload_type == format_.payload_type &&
        translator_.get_sequencer().is_awaited(redundant.sequence)) {
      add_packet(now, redundant);
    }
  }
  add_packet(now, packet);
  return true;
}

void ReceiveStream::add_packet(TimePoint now, rtp::Packet packet) {
  // The ids of the other extensions mean nothing outside this connection.
  rtp::ExtensionWriter extension;
  import_extensions(packet.extension, extension_ids_, extension);
  if (uplink_loss_ > 0) extension.add_element(rtp::kTrackUplinkLossId, {&uplink_loss_, 1});
  packet.extension = extension.get_extension();
  packet.payload_type = format_.codec->payload_type;
  translator_.add_packet(now, packet);
}

void ReceiveStream::handle_payload(ByteView payload, PacketFlags flags) {
  // Only the sequencer knows whether a retransmission has come in time.
  const uint64_t skipped_count = translator_.get_sequencer().get_skipped_packet_count();
  if (std::exchange(skipped_packet_count_, skipped_count) != skipped_count) request_keyframe();
  const bool starts_keyframe = flags.is_keyframe && !is_keyframe_open_;
  if (starts_keyframe) {
    needs_keyframe_ = false;
    keyframe_backoff_.reset_interval();
  }
  is_keyframe_open_ = flags.is_keyframe && !flags.is_end_of_frame;
  if (is_rtcp(payload)) {
    // If the track accepts a report, only the lack of a keyframe keeps its video interrupted.
    const PacketFlags report_flags = is_interrupted_ ? PacketFlags{.is_end_of_frame = true} : flags;
    if (sink_(payload, report_flags) && is_interrupted_) request_keyframe();
  } else if (!is_interrupted_ || starts_keyframe || format_.codec->kind == TrackKind::kAudio) {
    forward_packet(payload, flags);
  }
}

void ReceiveStream::forward_packet(ByteView payload, PacketFlags flags) {
  ByteReader reader(payload.subspan(kSequenceOffset));
  uint16_t sequence = rtp::read_big_endian_16(reader);
  if (is_interrupted_) sequence_shift_ = *forwarded_sequence_ + 1 - sequence;
  sequence += sequence_shift_;
  if (sequence_shift_ != 0) {
    shifted_packet_.assign(payload.begin(), payload.end());
    ByteWriter(MutableBytes(shifted_packet_).subspan(kSequenceOffset)).write(htobe16(sequence));
    payload = shifted_packet_;
  }
  const bool is_accepted = sink_(payload, flags);
  if (is_accepted) forwarded_sequence_ = sequence;
  is_interrupted_ = !is_accepted && forwarded_sequence_;
}

void ReceiveStream::track_sequence(TimePoint now, uint16_t sequence, bool is_retransmission) {
  const int step = static_cast<int16_t>(sequence - highest_sequence_);
  if (step <= 0) {
    const auto missing = missing_packets_.extract(highest_sequence_ + step);
    if (missing && is_retransmission) {
      repair_delay_ += (now - missing.mapped().detection_time - repair_delay_) / 8;
    }
    if (!is_retransmission && loss_.lost_count > reported_loss_.lost_count) --loss_.lost_count;
    return;
  }
  loss_.packet_count += step;
  loss_.lost_count += step - 1;
  if (step > 1 && format_.codec->kind == TrackKind::kVideo) {
    if (missing_packets_.size() + step > kMaxMissingCount) {
      request_keyframe();
    } else {
      for (int offset = 1; offset < step; ++offset)
        missing_packets_[highest_sequence_ + offset] = {now, now};
      request_time_ = now;
      translator_.set_reorder_timeout(get_repair_timeout());
    }
  }
  highest_sequence_ += step;
}

void ReceiveStream::handle_sender_report(TimePoint now, TimePoint arrival_time,
                                         const rtp::SenderReport& report) {
  if (report.ssrc != ssrc_) return;
  sender_report_id_ = report.ntp_time >> 16;
  sender_report_time_ = arrival_time;
  translator_.add_sender_report(now, report);
}

void ReceiveStream::request_keyframe() {
  needs_keyframe_ = format_.codec->kind == TrackKind::kVideo;
}

void ReceiveStream::restart_video() {
  is_interrupted_ = forwarded_sequence_.has_value();
  if (is_interrupted_) request_keyframe();
}

void ReceiveStream::handle_timeout(TimePoint now, rtp::RtcpWriter& writer) {
  if (!ssrc_) return;
  translator_.handle_timeout(now);
  if (now >= request_time_) {
    std::erase_if(missing_packets_, [&](const auto& entry) {
      return !translator_.get_sequencer().is_awaited(entry.first);
    });
    request_time_ = kNever;
    std::vector<uint16_t> sequences;
    for (auto& [sequence, missing] : missing_packets_) {
      if (now >= missing.request_time) {
        sequences.push_back(sequence);
        missing.request_time = now + get_request_interval();
      }
      request_time_ = std::min(request_time_, missing.request_time);
    }
    if (!sequences.empty()) writer.add_nack(*ssrc_, sequences);
  }
  if (needs_keyframe_ && keyframe_backoff_.try_request(now)) writer.add_picture_loss(*ssrc_);
}

TimePoint ReceiveStream::get_next_deadline() const {
  if (!ssrc_) return kNever;
  return std::min({request_time_, needs_keyframe_ ? keyframe_backoff_.get_ready_time() : kNever,
                   translator_.get_next_deadline()});
}

void ReceiveStream::add_reception_report(TimePoint now, rtp::RtcpWriter& writer) {
  const uint64_t packet_count = loss_.packet_count - reported_loss_.packet_count;
  if (!ssrc_ || packet_count == 0) return;
  const Duration delay = sender_report_id_ != 0 ? now - sender_report_time_ : 0ns;
  writer.add_reception_report(
      {.ssrc = *ssrc_,
       .loss_fraction = static_cast<uint8_t>(256 * (loss_.lost_count - reported_loss_.lost_count) /
                                             packet_count),
       .lost_count = static_cast<uint32_t>(loss_.lost_count),
       .highest_sequence = static_cast<uint32_t>(highest_sequence_),
       .sender_report_id = sender_report_id_,
       .sender_report_delay = static_cast<uint32_t>(to_microseconds(delay) * 65536 / 1'000'000)});
  reported_loss_ = loss_;
}

Duration ReceiveStream::get_request_interval() const {
  return repair_delay_ + kRequestMargin;
}

Duration ReceiveStream::get_repair_timeout() const {
  return std::min(kMaxRequestCount * get_request_interval(), kMaxRepairTimeout);
}

}  // namespace listcast::webrtc
