#pragma once

#include <map>

#include "rtp/inbound_translator.h"
#include "rtp/keyframe_backoff.h"
#include "webrtc/counters.h"
#include "webrtc/sdp.h"

namespace listcast::webrtc {

// One RTP stream from a browser: requests what is missing, and yields the payloads of a track.
class ReceiveStream {
 public:
  // Returns false if the track refuses `payload`, as a muted one does. That is no loss, so the next
  // accepted packet continues the sequence numbers. For video, it starts a keyframe.
  using Sink = std::function<bool(ByteView payload, PacketFlags flags)>;

  ReceiveStream(const PayloadFormat& format, const ExtensionIds& extension_ids, Sink sink);

  // Takes media, RED and retransmissions. Returns false for another payload type.
  bool handle_packet(TimePoint now, rtp::Packet packet);
  void handle_sender_report(TimePoint now, TimePoint arrival_time, const rtp::SenderReport& report);
  // See rtp::kTrackUplinkLossId.
  void set_uplink_loss(uint8_t fraction) { uplink_loss_ = fraction; }
  // The request is repeated, ever less often, until a keyframe starts.
  void request_keyframe();
  // Withholds video up to the next keyframe, which it requests.
  void restart_video();
  void cancel_keyframe_request() { needs_keyframe_ = false; }

  // Adds the retransmission and keyframe requests that are due to `writer`.
  void handle_timeout(TimePoint now, rtp::RtcpWriter& writer);
  TimePoint get_next_deadline() const;
  void add_reception_report(TimePoint now, rtp::RtcpWriter& writer);

  std::optional<uint32_t> get_ssrc() const { return ssrc_; }

 private:
  struct MissingPacket {
    TimePoint detection_time;
    TimePoint request_time;
  };

  void add_packet(TimePoint now, rtp::Packet packet);
  void handle_payload(ByteView payload, PacketFlags flags);
  void forward_packet(ByteView payload, PacketFlags flags);
  void track_sequence(TimePoint now, uint16_t sequence, bool is_retransmission);
  Duration get_request_interval() const;
  Duration get_repair_timeout() const;

  const PayloadFormat format_;
  const ExtensionIds extension_ids_;
  const Sink sink_;
  rtp::InboundTranslator translator_;
  std::optional<uint32_t> ssrc_;
  // Sequence numbers here do not wrap.
  int64_t highest_sequence_ = 0;
  std::map<int64_t, MissingPacket> missing_packets_;
  TimePoint request_time_ = kNever;
  uint64_t skipped_packet_count_ = 0;
  bool needs_keyframe_ = false;
  bool is_keyframe_open_ = false;
  rtp::KeyframeBackoff keyframe_backoff_;
  // From a request to its retransmission, smoothed.
  Duration repair_delay_ = 80ms;

  // Of the last packet that the track has accepted.
  std::optional<uint16_t> forwarded_sequence_;
  // Whether the track has refused a packet since then.
  bool is_interrupted_ = false;
  uint16_t sequence_shift_ = 0;
  Bytes shifted_packet_;

  uint8_t uplink_loss_ = 0;
  LossCount loss_;
  LossCount reported_loss_;
  uint32_t sender_report_id_ = 0;
  TimePoint sender_report_time_;
};

}  // namespace listcast::webrtc
