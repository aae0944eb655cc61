#pragma once

#include "rtp/frame_marker.h"
#include "rtp/h264.h"
#include "rtp/payload_type_selector.h"
#include "rtp/source_sequencer.h"
#include "rtp/stream_rewriter.h"

namespace listcast::rtp {

// Counts the input that a track cannot carry.
struct InboundStatistics {
  // Neither RTP nor RTCP.
  uint64_t malformed_packet_count = 0;
  // Of a second SSRC, while the first still sends.
  uint64_t competing_packet_count = 0;
  // Of a second payload type in one source, such as DTMF or forward error correction.
  uint64_t other_payload_type_count = 0;
  // H.264 IDR frames before any parameter set. They are passed on.
  uint64_t undecodable_keyframe_count = 0;
  // H.264 that browsers may not play, which is passed on too: packets that start a B slice, and
  // sequence parameter sets of a profile above Baseline.
  uint64_t b_slice_count = 0;
  uint64_t high_profile_count = 0;
};

// Translates what encoders send to one port into the payloads of a track: one continuous RTP stream
// without padding, whose keyframes decode by themselves, and its sender reports.
class InboundTranslator {
 public:
  enum class DatagramKind : uint8_t { kRtp, kRtcp, kMalformed };

  InboundTranslator(const Codec& codec, FrameMarker::Sink sink);
  InboundTranslator(const InboundTranslator&) = delete;
  InboundTranslator& operator=(const InboundTranslator&) = delete;

  DatagramKind handle_datagram(TimePoint now, ByteView datagram);
  // For a caller that has parsed the datagram, and whose sender may retransmit.
  void add_packet(TimePoint now, const Packet& packet) { sequencer_.add_packet(now, packet); }
  // Two reports never follow each other, so that the track of a paused encoder is silent.
  void add_sender_report(TimePoint now, const SenderReport& report);
  void set_reorder_timeout(Duration timeout) { sequencer_.set_reorder_timeout(timeout); }
  void handle_timeout(TimePoint now) { sequencer_.handle_timeout(now); }
  TimePoint get_next_deadline() const { return sequencer_.get_next_deadline(); }

  // The SSRC that feedback to the encoder names.
  std::optional<uint32_t> get_encoder_ssrc() const { return rewriter_.get_input_ssrc(); }
  const SourceSequencer& get_sequencer() const { return sequencer_; }
  InboundStatistics get_statistics() const;

 private:
  void handle_packet(TimePoint now, Packet packet, bool starts_source);
  void insert_parameter_sets(TimePoint now, Packet slice);
  void send_sender_report(TimePoint now);

  const Codec& codec_;
  SourceSequencer sequencer_;
  ParameterSetCache parameter_sets_;
  StreamRewriter rewriter_;
  FrameMarker marker_;
  PayloadTypeSelector payload_type_selector_{codec_.kind};
  bool has_unreported_media_ = false;
  InboundStatistics statistics_;
};

}  // namespace listcast::rtp
