#include "bridge/rtp_output.h"

#include <fmt/os.h>

#include "bridge/rtp.h"
#include "bridge/sdp.h"

namespace listcast::bridge {

RtpOutput::RtpOutput(DatagramSink& socket, const std::filesystem::path& sdp_directory,
                     const MemberInfo& member)
    : socket_(socket),
      identity_(member.identity),
      sdp_file_(sdp_directory / (encode_file_stem(member.identity, member.member_id) + ".sdp")) {}

RtpOutput::~RtpOutput() {
  for (const auto& [track_id, stream] : streams_) send_goodbye(stream);
  std::error_code ignored_error;
  if (!streams_.empty()) std::filesystem::remove(sdp_file_, ignored_error);
}

void RtpOutput::add_track(uint8_t track_id, const Codec& codec, PortReservation ports) {
  streams_.insert_or_assign(track_id, Stream{&codec, std::move(ports)});
  write_sdp_file();
}

bool RtpOutput::remove_track(uint8_t track_id) {
  const auto entry = streams_.extract(track_id);
  if (!entry) return false;
  send_goodbye(entry.mapped());
  write_sdp_file();
  return true;
}

bool RtpOutput::forward_packet(const PacketView& packet) {
  const auto entry = streams_.find(packet.track_id);
  if (entry == streams_.end() || packet.payload.size() > kMaxPayloadBytes) return false;
  Stream& stream = entry->second;
  if (const std::optional<ByteView> report = find_sender_report(packet.payload)) {
    socket_.send_datagram(stream.ports.get_rtcp_address(), *report);
    return true;
  }
  const std::optional<RtpPacket> parsed = parse_rtp_packet(packet.payload);
  if (!parsed) return false;
  stream.ssrc = parsed->ssrc;
  std::array<uint8_t, kMaxPayloadBytes> buffer;
  const MutableBytes datagram(buffer.data(), packet.payload.size());
  std::ranges::copy(packet.payload, datagram.begin());
  set_payload_type(datagram, stream.codec->payload_type);
  socket_.send_datagram(stream.ports.get_rtp_address(), datagram);
  return true;
}

void RtpOutput::send_goodbye(const Stream& stream) {
  socket_.send_datagram(stream.ports.get_rtcp_address(), encode_goodbye(stream.ssrc.value_or(0)));
}

void RtpOutput::write_sdp_file() const {
  if (streams_.empty()) {
    std::filesystem::remove(sdp_file_);
    return;
  }
  std::vector<SdpStream> streams;
  streams.reserve(streams_.size());
  for (const auto& [track_id, stream] : streams_) {
    streams.push_back({stream.codec, stream.ports.get_rtp_address()});
  }
  // The rename keeps a player from reading half a file.
  const std::string temporary_file = sdp_file_.string() + ".tmp";
  auto file = fmt::output_file(temporary_file);
  file.print("{}", format_sdp(sdp_file_.stem().string(), streams));
  file.close();
  std::filesystem::rename(temporary_file, sdp_file_);
}

}  // namespace listcast::bridge
