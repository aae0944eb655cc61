#include "bridge/sdp.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace listcast::bridge {
namespace {

// Leaves room for the suffixes within NAME_MAX.
constexpr size_t kMaxFileStemSize = 200;

std::string format_connection(const SocketAddress& address) {
  return fmt::format("IN {} {}", address.is_ipv4() ? "IP4" : "IP6", address.get_host());
}

}  // namespace

std::string encode_file_stem(std::string_view identity, uint32_t member_id) {
  std::string stem;
  for (const char character : identity) {
    const bool is_plain = absl::ascii_isalnum(character) || character == '_' ||
                          (!stem.empty() && (character == '-' || character == '.'));
    stem += is_plain ? std::string(1, character)
                     : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  if (!stem.empty() && stem.size() <= kMaxFileStemSize) return stem;
  return fmt::format("{}+{}", stem.substr(0, kMaxFileStemSize), member_id);
}

std::string format_sdp(std::string_view session_name, std::span<const SdpStream> streams) {
  std::string text = fmt::format("v=0\r\no=- 0 0 {0}\r\ns={1}\r\nc={0}\r\nt=0 0\r\n",
                                 format_connection(streams.front().address), session_name);
  for (const auto& [codec, address] : streams) {
    text += fmt::format("m={0} {1} RTP/AVP {2}\r\na=rtpmap:{2} {3}\r\n",
                        codec->kind == TrackKind::kAudio ? "audio" : "video", address.port,
                        codec->payload_type, codec->rtp_map);
    if (!codec->format_parameters.empty()) {
      text += fmt::format("a=fmtp:{} {}\r\n", codec->payload_type, codec->format_parameters);
    }
  }
  return text;
}

}  // namespace listcast::bridge
