#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <utility>

#include "base/datagram_sink.h"
#include "base/random.h"
#include "lab/browser/jitter_buffer.h"
#include "rtp/red.h"
#include "webrtc/arrival_log.h"
#include "webrtc/secure_transport.h"

namespace listcast::browser {

// Its functions must not call back into the connection.
class MediaListener {
 public:
  virtual ~MediaListener() = default;
  virtual void handle_packet(const ReceivedPacket& packet) = 0;
  // PLI or FIR.
  virtual void handle_keyframe_request() = 0;
  // The connection needs a keyframe to start its video.
  virtual void handle_video_start() { handle_keyframe_request(); }
  // REMB.
  virtual void handle_target_bit_rate(uint64_t /*bits_per_second*/) {}
};

// What a browser's RTCPeerConnection does on the wire, towards an ICE-lite server: ICE checks,
// DTLS, SRTP, header extensions, reports, transport-wide feedback, NACK, RTX, RED and keyframe
// requests. It has neither a pacer nor a bandwidth estimator, so the offered load is the same for
// every server.
class PeerConnection {
 public:
  struct Activity {
    bool has_received = false;
    bool has_sent = false;
    bool has_sent_media = false;
  };

  // The mids of the streams that it sends, indexed by is_video.
  static constexpr std::array<const char*, 2> kSendMids{"0", "1"};
  // Those of its offers.
  static constexpr webrtc::ExtensionIds kExtensionIds{
      .mid = 4, .transport_sequence = 3, .audio_level = 1};

  // The references outlive the connection. Its video has the SSRC `audio_ssrc` + 10, and the
  // retransmissions have the next one.
  PeerConnection(DatagramSink& sink, MediaListener& listener, Random& random, uint32_t audio_ssrc);
  PeerConnection(const PeerConnection&) = delete;
  PeerConnection& operator=(const PeerConnection&) = delete;

  static std::string get_receive_mid(size_t index) {
    return std::to_string(kSendMids.size() + index);
  }

  // Sends audio and video, and has one receiving section for each of `receive_kinds`.
  std::string create_offer(std::span<const TrackKind> receive_kinds);
  // Receives all sections of `offer`.
  std::string create_answer(const std::string& offer);
  // Throws webrtc::SdpError, as does create_answer.
  void apply_answer(const std::string& answer) { apply_description(answer); }
  // Discards what the section receives, until the next answer.
  void stop_receiver(const std::string& mid);

  bool is_connected() const { return transport_.is_connected(); }
  // Returns whether anything but ICE checks has arrived, and has left, since the previous call.
  Activity take_activity() { return std::exchange(activity_, {}); }

  // False without a connection, and for the video before its first keyframe.
  bool can_send(bool is_video, bool starts_keyframe) const {
    return is_connected() && (!is_video || has_sent_keyframe_ || starts_keyframe);
  }
  // Returns false unless can_send.
  bool send_media(TimePoint now, const MediaPacket& media);
  // Ignores the datagrams of other sources than its server. Throws webrtc::DtlsError.
  void handle_datagram(TimePoint now, TimePoint arrival_time, const SocketAddress& source,
                       ByteView datagram);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  struct Sender {
    Packetizer packetizer;
    rtp::SenderReport report;
  };
  struct Check {
    Bytes transaction_id;
    TimePoint send_time;
  };

  std::string format_description(const webrtc::Offer& sections, size_t send_count);
  webrtc::Offer apply_description(const std::string& text);
  JitterBuffer* find_receiver(uint32_t ssrc);
  void send_packet(rtp::Packet packet, bool is_video);
  void retransmit_packet(uint16_t sequence);
  void handle_stun(TimePoint now, const SocketAddress& source, ByteView datagram);
  void handle_rtp(TimePoint now, TimePoint arrival_time, const rtp::Packet& packet);
  void handle_rtcp(TimePoint now, const rtp::RtcpContent& content);
  void send_check(TimePoint now, const SocketAddress& destination);
  void send_feedback();
  void send_requests(TimePoint now);
  void send_reports(TimePoint now);

  DatagramSink& sink_;
  MediaListener& listener_;
  Random& random_;
  webrtc::Counters counters_;
  webrtc::SecureTransport transport_;
  uint64_t description_version_ = 0;
  Activity activity_;

  // Absent before the server's first description.
  std::optional<SocketAddress> server_address_;
  std::string check_username_;
  std::string server_password_;
  std::string server_fingerprint_;
  webrtc::ExtensionIds extension_ids_;
  std::deque<Check> pending_checks_;
  // Absent before the first response to a check.
  std::optional<Duration> round_trip_time_;

  // Indexed by is_video.
  std::array<Sender, 2> senders_;
  bool has_sent_keyframe_ = false;
  // Absent unless the server accepts redundant audio.
  std::optional<uint8_t> red_payload_type_;
  rtp::RedEncoder red_encoder_;
  // The newest video packets, without extensions.
  std::deque<Bytes> history_;
  uint16_t transport_sequence_ = 0;
  uint16_t rtx_sequence_ = 0;

  // By mid.
  std::map<std::string, JitterBuffer> receivers_;
  // Includes the SSRCs of retransmissions.
  absl::flat_hash_map<uint32_t, JitterBuffer*> receivers_by_ssrc_;
  webrtc::ArrivalLog arrivals_;
  uint32_t last_received_ssrc_ = 0;

  TimePoint check_time_;
  TimePoint feedback_time_ = kNever;
  TimePoint report_time_;
  TimePoint request_time_ = kNever;
};

}  // namespace listcast::browser
