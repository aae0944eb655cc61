#include "bridge/rtp_input.h"

#include <fmt/format.h>

#include "io/clock.h"

namespace listcast::bridge {
namespace {

constexpr Duration kBitRateRepeatInterval = 1s;
// Encoders keep a bit rate in 32 bits.
constexpr uint64_t kMaxBitRate = INT32_MAX;

uint8_t publish_codec(Client& client, const rtp::Codec& codec) {
  const PublishResult result =
      client.publish_track({.kind = codec.kind, .codec = std::string(codec.name)});
  if (result.error != ErrorCode::kOk) {
    throw std::invalid_argument(
        fmt::format("cannot publish a {} track: {}", codec.name, to_string(result.error)));
  }
  return result.track_id;
}

}  // namespace

RtpInput::RtpInput(io::EventLoop& loop, Client& client, const rtp::Codec& codec,
                   const SocketAddress& address, uint16_t feedback_port,
                   WarningHandler handle_warning)
    : loop_(loop),
      client_(client),
      rtp_socket_(address),
      rtcp_socket_(address.with_port(address.port + 1)),
      feedback_port_(feedback_port),
      handle_warning_(std::move(handle_warning)),
      translator_(codec, std::bind_front(&RtpInput::send_packet, this)),
      track_id_(publish_codec(client, codec)),
      is_video_(codec.kind == TrackKind::kVideo) {
  for (io::UdpSocket* socket : {&rtp_socket_, &rtcp_socket_}) {
    loop_.add_reader(socket->get_descriptor(), [this, socket] { receive_datagrams(*socket); });
  }
}

RtpInput::~RtpInput() {
  loop_.remove_reader(rtp_socket_.get_descriptor());
  loop_.remove_reader(rtcp_socket_.get_descriptor());
}

void RtpInput::request_keyframe() {
  send_feedback(/*requests_keyframe=*/true);
}

void RtpInput::set_bit_rate(uint64_t bits_per_second) {
  bit_rate_ = std::min(bits_per_second, kMaxBitRate);
  send_feedback(/*requests_keyframe=*/false);
}

void RtpInput::handle_timeout(TimePoint now) {
  translator_.handle_timeout(now);
  update_statistics();
}

void RtpInput::receive_datagrams(io::UdpSocket& socket) {
  const TimePoint now = io::read_clock();
  for (const auto& datagram : socket.receive_batch()) {
    handle_datagram(now, {&socket, datagram.source}, datagram.bytes);
  }
  if (bit_rate_ && now >= bit_rate_repeat_time_) {
    bit_rate_repeat_time_ = now + kBitRateRepeatInterval;
    send_feedback(/*requests_keyframe=*/false);
  }
}

void RtpInput::handle_datagram(TimePoint now, const Encoder& source, ByteView datagram) {
  if (datagram.size() > kMaxPayloadBytes) {
    return count_drop(statistics_.oversized_packet_count, datagram.size(),
                      fmt::format("the limit is {} bytes", kMaxPayloadBytes));
  }
  using enum rtp::InboundTranslator::DatagramKind;
  const auto kind = translator_.handle_datagram(now, datagram);
  if (kind == kRtcp) rtcp_source_ = source;
  if (kind == kRtp) {
    if (rtp_source_ && rtp_source_->address != source.address) rtcp_source_.reset();
    rtp_source_ = source;
  }
  update_statistics();
}

void RtpInput::send_packet(ByteView datagram, PacketFlags flags) {
  const ErrorCode error = client_.send(track_id_, datagram, flags).error;
  if (error != ErrorCode::kOk) {
    count_drop(statistics_.refused_packet_count, datagram.size(), to_string(error));
  }
}

void RtpInput::send_feedback(bool requests_keyframe) {
  const std::optional<uint32_t> ssrc = translator_.get_encoder_ssrc();
  if (!ssrc || !rtp_source_) return;
  rtp::RtcpWriter writer(~*ssrc, "listcast");
  if (requests_keyframe) writer.add_picture_loss(*ssrc);
  if (bit_rate_) writer.add_bit_rate(*ssrc, *bit_rate_);
  const auto [socket, address] = rtcp_source_.value_or(*rtp_source_);
  socket->send_datagram(feedback_port_ != 0 ? address.with_port(feedback_port_) : address,
                        writer.get_datagram());
}

void RtpInput::update_statistics() {
  using rtp::InboundStatistics;
  static constexpr std::pair<uint64_t InboundStatistics::*, std::string_view> kWarnings[] = {
      {&InboundStatistics::malformed_packet_count, "dropped a datagram that is not RTP or RTCP"},
      {&InboundStatistics::competing_packet_count,
       "dropped packets of a second SSRC; send each stream to a port of its own"},
      {&InboundStatistics::other_payload_type_count,
       "dropped a packet of a second payload type; a track has one codec"},
      {&InboundStatistics::undecodable_keyframe_count,
       "an H.264 keyframe arrived before any parameter sets; make the encoder send them in band"},
      {&InboundStatistics::b_slice_count,
       "the H.264 stream has B-frames, which browsers cannot play; give ffmpeg -bf 0"},
      {&InboundStatistics::high_profile_count,
       "the H.264 profile is above Baseline, so a browser that decodes only Baseline gets no "
       "video; give ffmpeg -profile:v baseline -pix_fmt yuv420p"}};
  const InboundStatistics current = translator_.get_statistics();
  for (const auto& [counter, text] : kWarnings) {
    if (std::exchange(statistics_.*counter, current.*counter) == 0 && current.*counter > 0) {
      handle_warning_(fmt::format("on {}: {}", rtp_socket_.get_local_address().to_string(), text));
    }
  }
}

void RtpInput::count_drop(uint64_t& counter, size_t size, std::string_view cause) {
  if (++counter > 1) return;
  handle_warning_(fmt::format("dropped a datagram of {} bytes on {}: {}", size,
                              rtp_socket_.get_local_address().to_string(), cause));
}

}  // namespace listcast::bridge
