// What the lab's emulated browser receives from a gateway, after SRTP.
#include "lab/browser/peer_connection.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

constexpr uint32_t kSsrc = 2;

std::vector<Bytes> make_datagrams() {
  Bytes input;
  append_part(input, rtp::encode_packet({false, 96, 1, 1, kSsrc}), "\x90\x80\x81\x01\x10.");
  append_part(input, rtp::encode_packet({false, 63, 4, 1, kSsrc}), "\xe0\x01\x04\x01\x60..");
  append_part(input, rtp::encode_packet({false, 97, 1, 1, kSsrc + 1}), {"\0\2\x10\1.", 5});
  append_part(input, rtp::RtcpWriter(1, "a").add_bit_rate(kSsrc, 1'000'000).get_datagram(), "");
  return {input};
}

void receive_datagrams(ByteView input) {
  for (const bool is_video : {false, true}) {
    TimePoint now{1h};
    browser::JitterBuffer buffer({&browser::get_codec(is_video), 96, 97, "", 63}, kSsrc,
                                 [](const browser::ReceivedPacket&) {});
    rtp::RtcpWriter writer(1, "");
    split_parts(input, [&](ByteView part) {
      if (const auto packet = rtp::parse_packet(part)) buffer.handle_packet(now, *packet);
      buffer.handle_timeout(now += part.size() * 1ms, 10ms, writer);
      check_property(buffer.get_next_deadline() > now, "nothing stays due");
      if (const auto report = buffer.take_reception_report(now))
        writer.add_reception_report(*report);
    });
    check_property(rtp::parse_rtcp(writer.get_datagram()).has_value(), "feedback is valid RTCP");
  }
}

[[maybe_unused]] const bool kIsRegistered =
    register_target("browser", {make_datagrams, receive_datagrams});

}  // namespace
}  // namespace listcast::fuzz
