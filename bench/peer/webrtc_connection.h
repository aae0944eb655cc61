#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "bench/peer/forwarder.h"
#include "webrtc/arrival_log.h"
#include "webrtc/receive_stream.h"
#include "webrtc/secure_transport.h"

namespace listcast::bench {

// What a browser's RTCPeerConnection does on the wire, towards an ICE-lite server: ICE checks,
// DTLS, SRTP, header extensions, reports, transport-wide feedback, NACK, RTX and keyframe requests.
// It has neither a pacer nor a bandwidth estimator, so the offered load is the same for every
// server.
class WebRtcConnection {
 public:
  // The mids of the streams that it sends, indexed by is_video.
  static constexpr std::array<const char*, 2> kSendMids{"0", "1"};

  // `options` outlives the connection.
  explicit WebRtcConnection(const TransportOptions& options);

  // Sends audio and video, and receives both from `sender_count` others. The mids count from 0, and
  // the even ones are audio.
  std::string create_offer(size_t sender_count);
  // Receives all sections of `offer`.
  std::string create_answer(const std::string& offer);
  void apply_answer(const std::string& answer) { apply_description(answer); }
  bool is_connected() const { return transport_.is_connected(); }

  void send_frame(Frame frame);
  // Ignores the datagrams of other sources than its server.
  void handle_datagram(TimePoint now, const ReceivedBatch& batch, ByteView datagram);
  void run_timers(TimePoint now);

 private:
  struct Sender {
    Packetizer packetizer;
    rtp::SenderReport report;
  };

  std::string format_description(const webrtc::Offer& sections, size_t send_count);
  webrtc::Offer apply_description(const std::string& text);
  void send_packet(rtp::Packet packet, bool is_video);
  void retransmit_packet(uint16_t sequence);
  void handle_rtp(TimePoint now, TimePoint arrival_time, const rtp::Packet& packet);
  void handle_rtcp(TimePoint now, const rtp::RtcpContent& content);
  void send_feedback();
  void send_requests(TimePoint now);
  void send_reports(TimePoint now);

  const TransportOptions& options_;
  SystemRandom random_;
  webrtc::Counters counters_;
  webrtc::SecureTransport transport_;
  uint64_t description_version_ = 0;

  // Absent before the server's first description.
  std::optional<SocketAddress> server_address_;
  std::string check_username_;
  std::string server_password_;
  std::string server_fingerprint_;
  webrtc::ExtensionIds extension_ids_;
  bool has_check_response_ = false;

  // Indexed by is_video.
  std::vector<Sender> senders_;
  bool needs_keyframe_ = false;
  // The newest video packets, without extensions.
  std::deque<Bytes> history_;
  uint16_t transport_sequence_ = 0;
  uint16_t rtx_sequence_ = 0;

  std::deque<webrtc::ReceiveStream> receivers_;
  // Includes the SSRCs of retransmissions.
  std::map<uint32_t, webrtc::ReceiveStream*> receivers_by_ssrc_;
  webrtc::ArrivalLog arrivals_;
  uint32_t last_received_ssrc_ = 0;

  TimePoint check_time_;
  TimePoint feedback_time_;
  TimePoint report_time_;
  TimePoint request_time_ = kNever;
};

}  // namespace listcast::bench
