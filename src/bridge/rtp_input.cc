#include "bridge/rtp_input.h"

#include <fmt/format.h>

namespace listcast::bridge {
namespace {

uint8_t publish_codec(Client& client, const Codec& codec) {
  const PublishResult result =
      client.publish_track({.kind = codec.kind, .codec = std::string(codec.name)});
  if (result.error != ErrorCode::kOk) {
    throw std::invalid_argument(
        fmt::format("cannot publish a {} track: {}", codec.name, to_string(result.error)));
  }
  return result.track_id;
}

}  // namespace

RtpInput::RtpInput(io::EventLoop& loop, Client& client, const Codec& codec,
                   const SocketAddress& address, DropHandler handle_drop)
    : loop_(loop),
      client_(client),
      rtp_socket_(address),
      rtcp_socket_(address.with_port(address.port + 1)),
      handle_drop_(std::move(handle_drop)),
      marker_(codec, std::bind_front(&RtpInput::send_packet, this)),
      track_id_(publish_codec(client, codec)) {
  for (io::UdpSocket* socket : {&rtp_socket_, &rtcp_socket_}) {
    loop_.add_reader(socket->get_descriptor(), [this, socket] { receive_datagrams(*socket); });
  }
}

RtpInput::~RtpInput() {
  loop_.remove_reader(rtp_socket_.get_descriptor());
  loop_.remove_reader(rtcp_socket_.get_descriptor());
}

void RtpInput::receive_datagrams(io::UdpSocket& socket) {
  for (const ReceivedBatch& batch : socket.receive_batch()) {
    if (batch.bytes.size() > kMaxPayloadBytes) {
      count_drop(statistics_.oversized_packet_count, batch.bytes.size(),
                 fmt::format("the limit is {} bytes", kMaxPayloadBytes));
    } else if (!marker_.add_datagram(batch.bytes) && &socket == &rtp_socket_) {
      count_drop(statistics_.malformed_packet_count, batch.bytes.size(), "it is not RTP");
    }
  }
}

void RtpInput::send_packet(ByteView datagram, PacketFlags flags) {
  const ErrorCode error = client_.send(track_id_, datagram, flags).error;
  if (error != ErrorCode::kOk) {
    count_drop(statistics_.refused_packet_count, datagram.size(), to_string(error));
  }
}

void RtpInput::count_drop(uint64_t& counter, size_t size, std::string_view cause) {
  if (++counter > 1) return;
  handle_drop_(fmt::format("dropped a datagram of {} bytes on {}: {}", size,
                           rtp_socket_.get_local_address().to_string(), cause));
}

}  // namespace listcast::bridge
