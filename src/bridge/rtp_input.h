#pragma once

#include "bridge/frame_marker.h"
#include "io/event_loop.h"
#include "io/udp_socket.h"
#include "listcast/client.h"

namespace listcast::bridge {

struct InputStatistics {
  // Neither RTP nor an RTCP sender report.
  uint64_t malformed_packet_count = 0;
  // Larger than kMaxPayloadBytes.
  uint64_t oversized_packet_count = 0;
  // Refused by Client::send for another reason, for example without the publish grant.
  uint64_t refused_packet_count = 0;
};

// Publishes the RTP stream that arrives on one local port pair as one track.
class RtpInput {
 public:
  // Called for the first dropped packet of each kind, with the cause.
  using DropHandler = std::function<void(const std::string& message)>;

  // Binds `address` for RTP and the next port for RTCP. `loop` and `client` outlive the input.
  RtpInput(io::EventLoop& loop, Client& client, const Codec& codec, const SocketAddress& address,
           DropHandler handle_drop);
  ~RtpInput();

  uint8_t get_track_id() const { return track_id_; }
  const InputStatistics& get_statistics() const { return statistics_; }

 private:
  void receive_datagrams(io::UdpSocket& socket);
  void send_packet(ByteView datagram, PacketFlags flags);
  void count_drop(uint64_t& counter, size_t size, std::string_view cause);

  io::EventLoop& loop_;
  Client& client_;
  io::UdpSocket rtp_socket_;
  io::UdpSocket rtcp_socket_;
  DropHandler handle_drop_;
  FrameMarker marker_;
  uint8_t track_id_;
  InputStatistics statistics_;
};

}  // namespace listcast::bridge
