// Compares the GCM backend with libsrtp2.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "rtp/rtcp.h"
#include "webrtc/srtp_backend.h"
#include "webrtc/srtp_transport.h"

namespace listcast::webrtc {
namespace {

Bytes protect_packet(SrtpBackend& backend, Bytes packet) {
  const size_t size = packet.size();
  packet.resize(size + kMaxSrtpTrailerSize);
  packet.resize(backend.protect_packet(packet.data(), size));
  return packet;
}

Bytes unprotect_packet(SrtpBackend& backend, Bytes datagram) {
  datagram.resize(backend.unprotect_packet(datagram));
  return datagram;
}

// Its trailer as RTCP would be longer than the room that the batch has for it.
TEST(SrtpTransportTest, RtpThatResemblesRtcpNeverReachesTheCipher) {
  Counters counters;
  Bytes output;
  SrtpTransport transport(
      [&](ByteView batch, size_t /*datagram_size*/) { output.assign(batch.begin(), batch.end()); },
      counters);
  transport.set_keys({});
  const SharedPacket packet = OutgoingPacket::create_copy(
      OutgoingPacket::Form::kRtp, rtp::encode_packet({.has_marker = true, .payload_type = 72}));
  transport.send_packets(std::array{PaddedPacket{packet.get()}});
  EXPECT_EQ(counters.invalid_rtp_count, 1);
  // The last byte is that of the SRTCP index.
  transport.send_packet(rtp::RtcpWriter(1, "").get_datagram());
  EXPECT_EQ(output.back(), 1);
}

class SrtpOracleTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  SrtpKeys draw_keys() {
    SrtpKeys keys;
    random_.fill(MutableBytes(keys.inbound).first(kSrtpKeySize + get_salt_size(keys.profile)));
    keys.outbound = keys.inbound;
    return keys;
  }

  Bytes draw_packet(uint32_t ssrc, uint16_t sequence) {
    Bytes bytes(1300);
    random_.fill(bytes);
    const size_t word_count = random_.draw_below(4);
    Bytes extension = {0xbe, 0xde, 0, static_cast<uint8_t>(word_count)};
    extension.resize(word_count == 0 ? 0 : 4 + 4 * word_count);
    return rtp::encode_packet({false, 96, sequence, 0, ssrc,
                               ByteView(bytes).last(4 * random_.draw_below(3)), extension,
                               ByteView(bytes).first(1 + random_.draw_below(1200))});
  }

  SeededRandom random_{GetParam()};
  const SrtpKeys keys_ = draw_keys();
  const std::unique_ptr<SrtpBackend> backend_ = create_gcm_backend(keys_);
  const std::unique_ptr<SrtpBackend> oracle_ = create_libsrtp_backend(keys_);
};

// The sequence numbers wrap many times, and packets are repeated, reordered and damaged.
TEST_P(SrtpOracleTest, RtpMatchesInBothDirections) {
  std::array<uint16_t, 3> sequences = {0, 32'760, 65'530};
  std::vector<Bytes> delayed_datagrams;
  size_t accepted_count = 0;
  const auto receive_datagram = [&](const Bytes& datagram) {
    const Bytes plaintext = unprotect_packet(*backend_, datagram);
    ASSERT_EQ(plaintext, unprotect_packet(*oracle_, datagram));
    accepted_count += plaintext.empty() ? 0 : 1;
  };
  for (int step = 0; step < 4000; ++step) {
    const size_t index = random_.draw_below(sequences.size());
    sequences[index] += random_.draw_below(20) == 0 ? random_.draw_below(20'000) : 1;
    const uint16_t age = step > 100 && random_.draw_below(5) == 0 ? random_.draw_below(20) : 0;
    const Bytes packet = draw_packet(0x1234'5678 * (index + 1), sequences[index] - age);
    Bytes datagram = protect_packet(*backend_, packet);
    ASSERT_EQ(datagram, protect_packet(*oracle_, packet)) << step;
    if (datagram.empty()) continue;
    EXPECT_TRUE(protect_packet(*backend_, packet).empty()) << "a nonce is used twice";
    if (random_.draw_below(4) == 0) delayed_datagrams.push_back(datagram);
    if (random_.draw_below(10) == 0) datagram[2 + random_.draw_below(datagram.size() - 2)] ^= 4;
    if (random_.draw_below(10) > 0) receive_datagram(datagram);
    if (step % 16 == 0)
      std::ranges::for_each(std::exchange(delayed_datagrams, {}), receive_datagram);
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST_P(SrtpOracleTest, RtcpIsAcceptedOnceByTheOtherBackend) {
  for (int step = 0; step < 500; ++step) {
    const Bytes packet =
        rtp::RtcpWriter(random_.draw_below(4), std::string(random_.draw_below(200), 'x'))
            .get_datagram();
    for (const auto& [sender, receiver] :
         {std::pair(backend_.get(), oracle_.get()), std::pair(oracle_.get(), backend_.get())}) {
      const Bytes datagram = protect_packet(*sender, packet);
      Bytes damaged = datagram;
      damaged[2 + random_.draw_below(damaged.size() - 2)] ^= 1 << random_.draw_below(8);
      ASSERT_TRUE(unprotect_packet(*receiver, damaged).empty());
      ASSERT_EQ(unprotect_packet(*receiver, datagram), packet);
      ASSERT_TRUE(unprotect_packet(*receiver, datagram).empty());
    }
  }
}

TEST_P(SrtpOracleTest, SuccessorFindsARolloverCountThatHasAdvanced) {
  uint16_t sequence = 0;
  const auto create_datagram = [&] {
    return protect_packet(*oracle_, draw_packet(1, sequence += 1 << 14));
  };
  for (int step = 0; step < 40; ++step) unprotect_packet(*backend_, create_datagram());
  EXPECT_EQ(backend_->list_rollover_counts(), (RolloverCounts{{1, 10}}));
  for (int step = 0; step < 12; ++step) create_datagram();
  const std::unique_ptr<SrtpBackend> successor = create_gcm_backend(keys_);
  successor->set_rollover_counts(backend_->list_rollover_counts());
  const Bytes datagram = create_datagram();
  EXPECT_FALSE(unprotect_packet(*successor, datagram).empty());
  EXPECT_TRUE(unprotect_packet(*successor, datagram).empty());
  EXPECT_EQ(successor->list_rollover_counts(), (RolloverCounts{{1, 13}}));
}

TEST_P(SrtpOracleTest, TruncatedDatagramsAreRefused) {
  SrtpSession session(keys_);
  for (const Bytes& packet : {draw_packet(1, 1), rtp::RtcpWriter(1, "").get_datagram()}) {
    for (Bytes datagram = protect_packet(*backend_, packet); !datagram.empty();) {
      datagram.pop_back();
      Bytes copy = datagram;
      EXPECT_EQ(session.unprotect_packet(copy), 0);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SrtpOracleTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace listcast::webrtc
