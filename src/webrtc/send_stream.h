#pragma once

#include "rtp/keyframe_backoff.h"
#include "rtp/outbound_translator.h"
#include "rtp/red.h"
#include "rtp/source_packet.h"
#include "rtp/temporal_filter.h"
#include "webrtc/downlink.h"
#include "webrtc/sdp.h"

namespace listcast::webrtc {

// One RTP stream to a browser, made of a track or of the layers of a simulcast group. Its
// retransmissions have the next SSRC.
class SendStream {
 public:
  // Larger video payloads are split. With the usual headers and IPv4, it fits the 1,280 bytes of a
  // tunnel, and browsers' own payloads are smaller.
  static constexpr size_t kMaxVideoPayloadSize = 1200;
  // Audio cannot be split. With the largest headers and IPv6, it fits an MTU of 1,500 bytes.
  static constexpr size_t kMaxAudioPayloadSize = 1396;

  // What the browser has to learn, each once.
  struct Notices {
    // The sender's, on this stream's timeline.
    std::optional<rtp::SenderReport> sender_report;
    // The first reason why the browser cannot play the video.
    std::optional<std::string> decoding_problem;
    // A new clockwise rotation in degrees, if the browser lacks the orientation extension.
    std::optional<int> rotation;
  };

  SendStream(const MediaSection& section, uint32_t ssrc, Downlink& downlink, Counters& counters);
  SendStream(const SendStream&) = delete;
  SendStream& operator=(const SendStream&) = delete;
  ~SendStream();

  // Returns whether the sender should now be asked for a keyframe.
  bool send_packet(TimePoint now, const rtp::SourcePacket& source, const rtp::Codec& codec);
  void handle_gap(const Gap& gap);
  // Returns the loss on the link since the previous report.
  LossCount handle_reception_report(const rtp::ReceptionReport& report);
  // Retransmits a video packet or, if it cannot, drops video up to the next keyframe.
  void repair_packet(TimePoint now, uint16_t sequence);
  // The same for the newest packet if its feedback is overdue: no later packet reveals its loss.
  // Call it about twice per second.
  void repair_last_packet(TimePoint now);
  // Returns whether the sender should be asked now. The browser repeats its request.
  bool admit_keyframe_request(TimePoint now);
  // The same for a video that lacks a keyframe while its source is silent, as a static screen is.
  // Call it several times per second while packets could be sent.
  bool admit_idle_keyframe_request(TimePoint now);
  // Whether it is a video that lacks a keyframe, and has not used up those requests.
  bool has_idle_requests_left() const;
  // Whether a PLI at `now` only reports that no frame has followed a decoded keyframe. Another
  // keyframe of the static source would cause the next such PLI.
  bool is_idle_picture_loss(TimePoint now) const;
  void set_accepts_duplicates(bool accepts_duplicates) { accepts_duplicates_ = accepts_duplicates; }
  // While it is disabled, it drops all media and leaves no sequence gap.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  void set_thumbnail(bool is_thumbnail) { temporal_filter_.set_enabled(is_thumbnail); }
  // Returns null without RTX or transport-wide feedback.
  SharedPacket create_padding();
  bool has_notices() const { return has_notice_; }
  Notices take_notices();
  // Releases the packets that have arrived, or that are too old for a retransmission.
  void trim_history(TimePoint now);
  void prefetch_history() const { prefetch_front(history_); }
  void add_to_working_set(WorkingSet& set) const { set.add_members(*this, rtx_sequence_); }

  bool needs_keyframe() const { return video_state_ != VideoState::kFlowing; }
  bool is_video() const { return formats_.front().codec->kind == TrackKind::kVideo; }
  uint32_t get_ssrc() const { return ssrc_; }
  // The layer that the browser gets.
  std::optional<uint8_t> get_track_id() const { return translator_.get_track_id(); }

 private:
  // Whether video is dropped up to the next keyframe, and why. Of several causes, the last one
  // in this list is counted.
  enum class VideoState : uint8_t { kFlowing, kStarting, kUpstreamLoss, kCongestion, kOverload };

  // The part of a PayloadFormat that packets need.
  struct Format {
    const rtp::Codec* codec = nullptr;
    uint8_t payload_type = 0;
    std::optional<uint8_t> rtx_payload_type;
    std::optional<uint8_t> red_payload_type;
    rtp::H264Profile profile{};
  };

  struct HistoryEntry {
    SharedPacket packet;
    SharedPacket last_retransmission;
    std::optional<uint8_t> rtx_payload_type;
    int retransmission_count = 0;
  };

  static absl::InlinedVector<Format, 2> list_formats(const MediaSection& section);
  // Returns null if the browser has offered no format that decodes the stream.
  const Format* select_format(const rtp::Packet* media, const rtp::Codec& codec);
  void report_decoding_problem(std::string cause);
  // Drops whole frames, from an overload to the next keyframe.
  bool admit_video(const PacketView& packet);
  void suspend_video(VideoState cause) { video_state_ = std::max(video_state_, cause); }
  void count_dropped_packet();
  // `storage` holds the payload of `packet`.
  void send_media(TimePoint now, rtp::Packet& packet, const Payload& storage, const Format& format);
  void send_audio(TimePoint now, rtp::Packet& packet, const Payload& storage, const Format& format);
  void send_video(TimePoint now, SharedPacket packet, const Format& format);
  void update_rotation(const rtp::Packet& packet, bool is_keyframe);
  Notices& add_notice();
  // Returns false if the packet is beyond repair.
  bool retransmit_packet(TimePoint now, HistoryEntry& entry);
  SharedPacket create_retransmission(const HistoryEntry& entry);
  // As OutgoingPacket::create_rtp, for a packet with the extension of a track.
  SharedPacket create_packet(rtp::Packet packet, ByteView prefix, const Payload& storage) const;

  // The fields up to `translator_` are used by every packet.
  Downlink& downlink_;
  const absl::InlinedVector<Format, 2> formats_;
  const uint32_t ssrc_;
  const ExtensionIds extension_ids_;
  bool accepts_duplicates_ = true;
  bool is_enabled_ = true;
  // Whether `notices_` has any.
  bool has_notice_ = false;
  // The stream starts far from a wrap, which SRTP could not detect after a loss.
  std::optional<uint16_t> sequence_offset_;
  uint16_t input_sequence_ = 0;
  uint16_t newest_sequence_ = 0;
  uint32_t timestamp_ = 0;
  // The sequence numbers that were missing before the gateway, and that no report has covered.
  uint32_t upstream_gap_count_ = 0;
  // Of the last sequence parameter set.
  std::optional<rtp::H264Profile> profile_;
  // The track whose frame has not ended.
  std::optional<uint8_t> open_frame_track_id_;
  bool is_last_frame_keyframe_ = false;
  VideoState video_state_ = VideoState::kStarting;
  // Both are since the source's last packet.
  uint8_t idle_request_count_ = 0;
  std::optional<TimePoint> idle_start_time_;
  // The sequence numbers from the start of the last keyframe. Older losses do not matter.
  uint64_t dependent_packet_count_ = 0;
  // Among this many of the newest sequence numbers, none was lost upstream.
  uint64_t consecutive_packet_count_ = 0;
  // Among this many, none has left `history_` before it reached the browser.
  uint64_t unexpired_packet_count_ = 0;
  rtp::TemporalFilter temporal_filter_;
  std::deque<HistoryEntry> history_;
  // The elements that every packet has.
  rtp::ExtensionWriter base_extension_;
  rtp::OutboundTranslator translator_;

  Counters& counters_;
  uint16_t rtx_sequence_ = 0;
  // The newest at the last NACK.
  uint16_t nack_sequence_ = rtp::kMaxSequenceStep;
  rtp::RedEncoder red_encoder_;
  rtp::KeyframeBackoff keyframe_backoff_;
  // GStreamer reports only every 5 s, so the first report has to count too.
  rtp::ReceptionReport last_reception_report_{.highest_sequence = rtp::kMaxSequenceStep - 1};
  bool has_decoding_problem_ = false;
  // Of the last frame.
  int rotation_ = 0;
  Notices notices_;
};

}  // namespace listcast::webrtc
