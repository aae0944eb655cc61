#pragma once

#include <functional>
#include <map>

#include "lab/browser/packetizer.h"
#include "rtp/rtcp.h"
#include "webrtc/sdp.h"

namespace listcast::browser {

// One received RTP stream. It recovers RTX and RED, discards repeated and late sequence numbers,
// and releases the rest in order. It shares no logic with the gateway, whose output it judges.
class JitterBuffer {
 public:
  using Sink = std::function<void(const ReceivedPacket&)>;

  // How long a missing packet is awaited after a later one has arrived.
  static constexpr Duration kAudioTimeout = 60ms;
  static constexpr Duration kVideoTimeout = 400ms;

  JitterBuffer(webrtc::PayloadFormat format, uint32_t ssrc, Sink sink)
      : format_(std::move(format)), ssrc_(ssrc), sink_(std::move(sink)) {}

  uint32_t get_ssrc() const { return ssrc_; }

  // Takes media, RED and retransmissions.
  void handle_packet(TimePoint now, rtp::Packet packet);
  void handle_sender_report(TimePoint now, const rtp::SenderReport& report);
  // Adds the retransmission and keyframe requests that are due to `writer`.
  void handle_timeout(TimePoint now, Duration round_trip_time, rtp::RtcpWriter& writer);
  TimePoint get_next_deadline() const;
  // Returns nothing if no packet has arrived since the previous report.
  std::optional<rtp::ReceptionReport> take_reception_report(TimePoint now);

 private:
  struct Slot {
    // Absent while the packet is missing.
    std::optional<Bytes> payload;
    TimePoint expiry_time;
    TimePoint request_time;
  };

  bool is_video() const { return format_.codec->kind == TrackKind::kVideo; }
  void add_payload(TimePoint now, uint16_t sequence, ByteView payload);
  void release_payload(TimePoint now, ByteView payload);
  void release_slots(TimePoint now);

  webrtc::PayloadFormat format_;
  uint32_t ssrc_;
  Sink sink_;

  // Sequence numbers here do not wrap. The first is absent before the first packet.
  std::optional<int64_t> first_sequence_;
  int64_t next_sequence_ = 0;
  // From next_sequence_ to the highest sequence number that has arrived. The first one is missing.
  std::map<int64_t, Slot> slots_;
  TimePoint retransmission_request_time_ = kNever;

  bool is_decodable_ = false;
  TimePoint keyframe_request_time_ = kNever;
  TimePoint earliest_keyframe_request_time_;

  int64_t received_count_ = 0;
  int64_t reported_expected_count_ = 0;
  int64_t reported_received_count_ = 0;
  uint32_t sender_report_id_ = 0;
  TimePoint sender_report_time_;
};

}  // namespace listcast::browser
