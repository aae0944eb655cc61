#pragma once

#include "io/event_loop.h"
#include "io/udp_socket.h"
#include "listcast/client.h"
#include "rtp/inbound_translator.h"

namespace listcast::bridge {

struct InputStatistics : rtp::InboundStatistics {
  // Larger than kMaxPayloadBytes.
  uint64_t oversized_packet_count = 0;
  // Refused by Client::send for another reason, for example without the publish grant.
  uint64_t refused_packet_count = 0;
};

// Publishes the RTP stream that arrives on one local port pair as one track, and gives its encoder
// RTCP feedback.
class RtpInput {
 public:
  // Called for the first packet of each kind that the track cannot carry, with the cause.
  using WarningHandler = std::function<void(const std::string& message)>;

  // Binds `address` for RTP and the next port for RTCP. Feedback goes to `feedback_port` of the
  // encoder's host or, if that is 0, to the source of its RTCP, or else of its RTP. `loop` and
  // `client` outlive the input.
  RtpInput(io::EventLoop& loop, Client& client, const rtp::Codec& codec,
           const SocketAddress& address, uint16_t feedback_port, WarningHandler handle_warning);
  ~RtpInput();

  void request_keyframe();
  // The encoder is told again every second, in case it has restarted.
  void set_bit_rate(uint64_t bits_per_second);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return translator_.get_next_deadline(); }

  uint8_t get_track_id() const { return track_id_; }
  bool is_video() const { return is_video_; }
  InputStatistics get_statistics() const { return statistics_; }

 private:
  struct Encoder {
    io::UdpSocket* socket;
    SocketAddress address;
  };

  void receive_datagrams(io::UdpSocket& socket);
  void handle_datagram(TimePoint now, const Encoder& source, ByteView datagram);
  void send_packet(ByteView datagram, PacketFlags flags);
  void send_feedback(bool requests_keyframe);
  void update_statistics();
  void count_drop(uint64_t& counter, size_t size, std::string_view cause);

  io::EventLoop& loop_;
  Client& client_;
  io::UdpSocket rtp_socket_;
  io::UdpSocket rtcp_socket_;
  uint16_t feedback_port_;
  WarningHandler handle_warning_;
  rtp::InboundTranslator translator_;
  uint8_t track_id_;
  bool is_video_;
  std::optional<Encoder> rtp_source_;
  std::optional<Encoder> rtcp_source_;
  std::optional<uint64_t> bit_rate_;
  TimePoint bit_rate_repeat_time_;
  InputStatistics statistics_;
};

}  // namespace listcast::bridge
