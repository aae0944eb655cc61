#include "rtp/inbound_translator.h"
#include "rtp/outbound_translator.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

std::vector<Bytes> make_datagrams() {
  Bytes input;
  uint16_t sequence = 0;
  for (const char* payload : {"\x18\x01\x01\x67", "\x7c\x85.", "\x90\x80\x81\x01\x10"}) {
    ++sequence;
    append_part(input, rtp::encode_packet({false, 96, sequence, sequence, 2}), payload);
  }
  append_part(input, rtp::RtcpWriter(rtp::SenderReport{2}, "a").add_picture_loss(2).get_datagram(),
              "");
  append_part(input, Bytes{0x67, 0x64, 0x00, 0x1f, 0xac, 0xd9, 0x40, 0x50, 0x05, 0xbb}, "");
  return {input};
}

void translate_datagrams(ByteView input) {
  for (const rtp::Codec& codec : rtp::kCodecs) {
    TimePoint now;
    rtp::OutboundTranslator outbound(codec, "ann");
    rtp::OutboundTranslator unfiltered_outbound(codec, "ann");
    rtp::InboundTranslator inbound(codec, [&](ByteView payload, PacketFlags flags) {
      check_property(
          outbound.translate_packet(now, {.flags = flags, .payload = payload}).has_value(),
          "only RTP and RTCP pass");
    });
    split_parts(input, [&](ByteView part) {
      inbound.handle_datagram(now, part);
      if (codec.read_pixel_count != nullptr) codec.read_pixel_count(part);
      unfiltered_outbound.translate_packet(now, {.payload = part});
      inbound.handle_timeout(now += part.size() * 1ms);
    });
  }
}

[[maybe_unused]] const bool kIsRegistered =
    register_target("rtp", {make_datagrams, translate_datagrams});

}  // namespace
}  // namespace listcast::fuzz
