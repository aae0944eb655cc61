#include <gmock/gmock.h>

#include "base/random.h"
#include "rtp/inbound_translator.h"
#include "rtp/outbound_translator.h"
#include "tests/support/known_issue.h"

namespace listcast::rtp {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

const Bytes kVp8Keyframe = {0x10, 0x00};

// An encoder's datagrams pass both translators and reach a player.
struct Chain {
  explicit Chain(std::string_view codec)
      : outbound(*find_codec(codec), "ann"),
        inbound(*find_codec(codec), [this](ByteView payload, PacketFlags flags) {
          track_flags.push_back(flags);
          if (gap_reason) return outbound.handle_gap({.count = 1, .reason = *gap_reason});
          deliver_packet({.flags = flags, .payload = payload});
        }) {}

  void deliver_packet(const PacketView& packet) {
    auto datagrams = outbound.translate_packet(now, packet).value();
    if (!datagrams.rtp.empty()) played.push_back(std::move(datagrams.rtp));
    if (!datagrams.rtcp.empty()) reports.push_back(std::move(datagrams.rtcp));
  }

  void send_frame(uint16_t sequence, uint32_t timestamp, uint32_t ssrc = 1,
                  const Bytes& payload = kVp8Keyframe, uint8_t payload_type = 100) {
    inbound.handle_datagram(
        now, encode_packet(
                 {!payload.empty(), payload_type, sequence, timestamp, ssrc, {}, {}, payload}));
  }

  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    while (inbound.get_next_deadline() <= end) {
      inbound.handle_timeout(now = std::max(now, inbound.get_next_deadline()));
    }
    now = end;
  }

  template <typename Value>
  std::vector<Value> list_values(Value Packet::*field) const {
    std::vector<Value> values;
    values.reserve(played.size());
    for (const Bytes& datagram : played) values.push_back(parse_packet(datagram).value().*field);
    return values;
  }

  TimePoint now;
  std::optional<GapReason> gap_reason;
  std::vector<PacketFlags> track_flags;
  std::vector<Bytes> played;
  std::vector<Bytes> reports;
  OutboundTranslator outbound;
  InboundTranslator inbound;
};

TEST(Translator, ContinuesStreamAndReportsAcrossEncoderRestart) {
  for (const uint32_t second_ssrc : {1, 2}) {
    Chain chain("vp8");
    chain.send_frame(2500, 1000);
    chain.advance_time(1s);
    chain.inbound.handle_datagram(
        chain.now, RtcpWriter({second_ssrc, 77, 9'000'000}, "encoder").get_datagram());
    chain.send_frame(500, 9'000'000, second_ssrc);
    chain.advance_time(0s);
    chain.send_frame(501, 9'003'000, second_ssrc);
    EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(2500, 2501, 2502));
    EXPECT_THAT(chain.list_values(&Packet::timestamp), ElementsAre(1000, 91'000, 94'000));
    EXPECT_THAT(chain.list_values(&Packet::ssrc), Each(1));
    EXPECT_THAT(chain.reports,
                ElementsAre(RtcpWriter({1, 77, 91'000, 2, 4}, "ann").get_datagram()));
  }
}

TEST(Translator, KeepsFirstOfTwoConcurrentSources) {
  Chain chain("vp8");
  for (uint16_t index = 0; index < 30; ++index) {
    chain.send_frame(index, index * 3000, 1);
    chain.send_frame(index + 100, index * 3000, 2, {0x10, 0x01});
    chain.advance_time(33ms);
  }
  EXPECT_EQ(chain.played.size(), 30U);
  EXPECT_EQ(chain.inbound.get_statistics().competing_packet_count, 29U);
}

TEST(Translator, RemovesPaddingAndOtherPayloadTypesWithoutGap) {
  Chain chain("vp8");
  chain.send_frame(1, 0);
  chain.send_frame(2, 0, 1, {});
  chain.send_frame(3, 0, 1, {7}, 101);
  chain.send_frame(4, 3000);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(1, 2));
  EXPECT_THAT(chain.track_flags, Each(::testing::Field(&PacketFlags::is_end_of_frame, true)));
  EXPECT_EQ(chain.inbound.get_statistics().other_payload_type_count, 1U);
}

TEST(Translator, CarriesMarkedPacketsOfPayloadTypesThatResembleRtcp) {
  for (uint8_t payload_type = 64; payload_type < 96; ++payload_type) {
    Chain chain("vp8");
    // Sequence number 6 equals the length field of an RTCP packet of this size.
    for (uint16_t sequence = 4; sequence < 8; ++sequence) {
      chain.send_frame(sequence, sequence, 1, Bytes(16, 0x10), payload_type);
    }
    EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(4, 5, 6, 7));
  }
}

TEST(Translator, GivesEveryH264KeyframeParameterSets) {
  Chain chain("h264");
  chain.send_frame(0, 0, 1, {0x65, 1});
  EXPECT_EQ(chain.inbound.get_statistics().undecodable_keyframe_count, 1U);
  chain.send_frame(1, 3000, 1, {0x18, 0, 2, 0x67, 1, 0, 2, 0x68, 1, 0, 2, 0x65, 1});
  chain.send_frame(2, 6000, 1, {0x7c, 0x85, 1});
  chain.send_frame(3, 9000, 1, {0x41, 1});
  std::vector<uint8_t> unit_headers;
  for (const ByteView payload : chain.list_values(&Packet::payload))
    unit_headers.push_back(payload[0]);
  EXPECT_THAT(unit_headers, ElementsAre(0x65, 0x18, 0x67, 0x68, 0x7c, 0x41));
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_TRUE(chain.track_flags[2].is_keyframe);
}

TEST(Translator, ShowsLossButNotWithheldVideoToPlayer) {
  Chain chain("vp8");
  for (uint16_t sequence = 0; sequence < 7; ++sequence) {
    chain.gap_reason.reset();
    if (sequence >= 1 && sequence <= 3) chain.gap_reason = GapReason::kSkipped;
    if (sequence == 5) chain.gap_reason = GapReason::kLost;
    chain.send_frame(sequence, sequence * 3000);
  }
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 3));
  EXPECT_THAT(chain.list_values(&Packet::timestamp), ElementsAre(0, 12'000, 18'000));
}

TEST(Translator, WithheldVideoResumesAtAKeyframeOrShowsAGap) {
  Chain chain("vp8");
  const auto deliver_packet = [&](uint16_t sequence, bool is_keyframe, const Bytes& payload) {
    chain.deliver_packet(
        {.flags = {is_keyframe, true},
         .payload = encode_packet({true, 96, sequence, sequence * 3000U, 1, {}, {}, payload})});
  };
  deliver_packet(0, true, {0x10, 0});
  chain.outbound.handle_gap({.reason = GapReason::kSkipped});
  deliver_packet(5, false, {0x10, 1});
  EXPECT_EQ(chain.outbound.get_waiting_track_id(), 0);
  deliver_packet(6, true, {0x10, 0});
  EXPECT_EQ(chain.outbound.get_waiting_track_id(), std::nullopt);
  chain.outbound.handle_gap({.reason = GapReason::kSkipped});
  deliver_packet(9, true, {0, 0});  // Not the first packet of its keyframe
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 4));
  EXPECT_THAT(chain.list_values(&Packet::timestamp), ElementsAre(0, 18'000, 27'000));
}

// A sender skips audio while it has no path.
TEST(Translator, ShowsSkippedAudioAsLoss) {
  Chain chain("opus");
  for (uint16_t sequence = 0; sequence < 4; ++sequence) {
    chain.gap_reason.reset();
    if (sequence == 1 || sequence == 2) chain.gap_reason = GapReason::kSkipped;
    chain.send_frame(sequence, sequence * 960);
  }
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 3));
}

TEST(Translator, SwitchesLayerAtKeyframe) {
  Chain chain("vp8");
  const auto deliver_frame = [&](uint8_t track_id, uint16_t sequence, bool is_keyframe) {
    chain.deliver_packet(
        {.track_id = track_id,
         .flags = {is_keyframe},
         .payload = encode_packet({true, 96, sequence, sequence, track_id, {}, {}, kVp8Keyframe})});
  };
  deliver_frame(1, 10, true);
  deliver_frame(2, 900, true);
  deliver_frame(1, 11, false);
  deliver_frame(2, 901, false);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(10, 11, 12));
  EXPECT_THAT(chain.list_values(&Packet::ssrc), Each(1));
}

TEST(Translator, RestoresRandomlyReorderedDuplicatedAndRestartedInput) {
  SeededRandom random(1);
  Chain chain("vp8");
  uint8_t frame_number = 0;
  for (int run = 0; run < 100; ++run) {
    const uint32_t ssrc = random();
    const uint32_t first_timestamp = random();
    const uint16_t first_sequence = random.draw_below(2) ? random() : 65500;
    std::vector<uint8_t> indexes;
    for (uint8_t index = 0; index < 100; ++index) {
      indexes.insert(indexes.end() - random.draw_below(std::clamp<size_t>(index, 1, 4)), index);
      if (random.draw_below(10) == 0) indexes.push_back(random.draw_below(index + 1));
    }
    for (const uint8_t index : indexes) {
      chain.send_frame(first_sequence + index, first_timestamp + index * 90, ssrc,
                       {0x10, 0, static_cast<uint8_t>(frame_number + index)});
      chain.advance_time(500us);
    }
    frame_number += 100;
    chain.advance_time(SourceSequencer::kSourceTimeout);
  }
  ASSERT_EQ(chain.played.size(), 10'000U);
  for (size_t index = 1; index < chain.played.size(); ++index) {
    const Packet previous = parse_packet(chain.played[index - 1]).value();
    const Packet packet = parse_packet(chain.played[index]).value();
    ASSERT_EQ(packet.payload[2], static_cast<uint8_t>(index));
    ASSERT_EQ(packet.sequence, static_cast<uint16_t>(previous.sequence + 1));
    ASSERT_LT(packet.timestamp - previous.timestamp - 1, 90'000U);
    ASSERT_EQ(packet.ssrc, previous.ssrc);
  }
}

TEST(StreamRewriterTest, LongPauseWhoseSequenceWrapsIsNoStepBackwards) {
  for (const uint16_t missing_count : {62'536, 63'000, 65'534, 65'535}) {
    StreamRewriter rewriter(90'000);
    rewriter.rewrite_packet({}, {.sequence = 100, .timestamp = 0, .ssrc = 1});
    const auto sequence = static_cast<uint16_t>(101 + missing_count);
    const Packet packet{.sequence = sequence, .timestamp = 2100 * 90'000, .ssrc = 1};
    EXPECT_EQ(rewriter.rewrite_packet(TimePoint{2100s}, packet).sequence, 101) << missing_count;
  }
}

TEST(StreamRewriterTest, LossOfThousandsOfPacketsStaysVisible) {
  for (const uint16_t missing_count : {2'999, 3'000, 30'000, 40'000}) {
    StreamRewriter rewriter(90'000);
    rewriter.rewrite_packet({}, {.sequence = 100, .timestamp = 0, .ssrc = 1});
    const auto sequence = static_cast<uint16_t>(101 + missing_count);
    const Packet packet{.sequence = sequence, .timestamp = 20 * 90'000, .ssrc = 1};
    EXPECT_EQ(rewriter.rewrite_packet(TimePoint{20s}, packet).sequence, 102) << missing_count;
  }
}

TEST(StreamRewriterTest, LossStaysVisibleWhenTheDelayChangesBySeconds) {
  // Ten seconds of audio are lost, while a queue of 8 s drains or builds.
  for (const Duration elapsed : {2s, 18s}) {
    StreamRewriter rewriter(48'000);
    const TimePoint now{100s};
    rewriter.rewrite_packet(now, {.sequence = 7, .timestamp = 0, .ssrc = 1});
    const Packet packet =
        rewriter.rewrite_packet(now + elapsed, {.sequence = 507, .timestamp = 480'000, .ssrc = 1});
    EXPECT_GT(packet.sequence, 8);
  }
}

TEST(Translator, ContinuesAfterARestartWithTheSameNumbers) {
  for (const Duration silence : {0ms, 1000ms}) {
    Chain chain("opus");
    for (int run = 0; run < 2; ++run) {
      for (uint16_t sequence = 0; sequence < 100; ++sequence) {
        chain.send_frame(sequence, sequence * 960);
        chain.advance_time(20ms);
      }
      chain.advance_time(silence);
    }
    ASSERT_EQ(chain.played.size(), 200U);
    EXPECT_EQ(chain.list_values(&Packet::sequence).back(), 199);
  }
}

TEST(Translator, ContinuesAfterARestartWithinThePreviousSequenceNumbers) {
  for (const Duration silence : {50ms, 1000ms}) {
    for (const uint32_t second_base : {0, 200 * 960}) {
      Chain chain("opus");
      for (uint32_t run = 0; run < 2; ++run) {
        for (uint32_t index = 0; index < 200; ++index) {
          chain.send_frame(run * 20 + index, run * second_base + index * 960);
          chain.advance_time(20ms);
        }
        chain.advance_time(silence);
      }
      EXPECT_EQ(chain.played.size(), 400U);
      EXPECT_EQ(chain.list_values(&Packet::sequence).back(), 399);
    }
  }
}

TEST(Translator, QuickRestartThatResetsOnlyTheTimestampKeepsTheTimeline) {
  Chain chain("opus");
  chain.send_frame(100, 96'000);
  chain.advance_time(50ms);
  chain.send_frame(101, 0);
  EXPECT_THAT(chain.list_values(&Packet::timestamp), ElementsAre(96'000, 98'400));
}

TEST(Translator, ContinuesAfterARestartWithALaterSequenceNumberAndAnEarlierTimestamp) {
  for (const auto& [silence, sequence, timestamp] :
       {std::tuple(500ms, 2000, 95'000), std::tuple(500ms, 101, 0), std::tuple(50ms, 2000, 0)}) {
    Chain chain("opus");
    chain.send_frame(100, 96'000);
    chain.advance_time(silence);
    chain.send_frame(sequence, timestamp);
    chain.send_frame(sequence + 1, timestamp + 960);
    chain.advance_time(1s);
    const uint32_t expected = 96'000 + 48 * silence.count();
    EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(100, 101, 102));
    EXPECT_THAT(chain.list_values(&Packet::timestamp),
                ElementsAre(96'000, expected, expected + 960));
  }
}

TEST(Translator, OnlyAKeyframeRestartsASourceWithBFrames) {
  const Bytes keyframe = {0x65, 0x88};
  const Bytes delta_frame = {0x01, 0x9e};
  for (const Duration silence : {200ms, 500ms}) {
    Chain chain("h264");
    chain.send_frame(100, 0, 1, keyframe);
    chain.send_frame(101, 90'000, 1, delta_frame);
    chain.advance_time(silence);
    for (const uint16_t sequence : {103, 102}) chain.send_frame(sequence, 45'000, 1, delta_frame);
    chain.advance_time(1s);
    chain.send_frame(500, 0, 1, keyframe);
    EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(100, 101, 102, 103, 104));
    EXPECT_THAT(chain.list_values(&Packet::timestamp),
                ElementsAre(0, 90'000, 45'000, 45'000, ::testing::Gt(90'000)));
  }
}

TEST(Translator, LongDtmfEventAfterALossIsNoRestart) {
  Chain chain("opus");
  chain.send_frame(100, 96'000);
  chain.send_frame(102, 48'000, 1, {1, 10, 0, 160}, 101);
  chain.send_frame(103, 97'920);
  chain.advance_time(100ms);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(100, 102));
  EXPECT_THAT(chain.list_values(&Packet::timestamp), ElementsAre(96'000, 97'920));
}

TEST(Translator, DuplicatesBeforeOrDuringAPauseAreNoRestart) {
  Chain chain("opus");
  for (const uint16_t sequence : {0, 1, 2, 3, 1, 2, 3}) chain.send_frame(sequence, sequence * 960);
  chain.advance_time(1s);
  chain.send_frame(2, 2 * 960);
  chain.advance_time(1s);
  chain.send_frame(4, 4 * 960);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Translator, ConsecutiveDuplicatesDuringAPauseAreNoRestart) {
  Chain chain("opus");
  for (const uint16_t sequence : {0, 1, 2, 3}) chain.send_frame(sequence, sequence * 960);
  chain.advance_time(300ms);
  for (const uint16_t sequence : {1, 2, 4}) chain.send_frame(sequence, sequence * 960);
  chain.advance_time(1s);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Translator, LeadingComfortNoiseOrDtmfDoesNotSelectThePayloadType) {
  const Bytes opus_payload = {0xf8, 0xff, 0xfe};
  const std::pair<uint8_t, Bytes> cases[] = {{13, {0x40}}, {118, {0x40}}, {101, {1, 10, 0, 160}}};
  for (const auto& [payload_type, payload] : cases) {
    Chain chain("opus");
    for (uint16_t sequence = 0; sequence < 200; ++sequence) {
      const bool is_opus = sequence / 50 % 2 == 1;
      if (sequence == 50) chain.played.clear();
      chain.send_frame(sequence, sequence * 960, 1, is_opus ? opus_payload : payload,
                       is_opus ? 111 : payload_type);
    }
    EXPECT_EQ(chain.played.size(), 100U);
    EXPECT_THAT(chain.list_values(&Packet::payload),
                Each(::testing::ElementsAreArray(opus_payload)));
  }
}

TEST(Translator, LeadingErrorCorrectionDoesNotSelectThePayloadType) {
  Chain chain("vp8");
  for (uint16_t sequence = 0; sequence < 100; ++sequence)
    chain.send_frame(sequence, sequence * 3000, 1, Bytes(100, 0x10), sequence == 0 ? 117 : 100);
  EXPECT_GT(chain.played.size(), 90U);
}

TEST(Translator, InputThatAPausedBridgeHasLostLeavesAGap) {
  Chain chain("opus");
  const auto send_frame = [&](uint16_t sequence) { chain.send_frame(sequence, sequence * 960); };
  send_frame(0);
  chain.advance_time(10s);
  // The socket has held the first two packets of the pause.
  for (const uint16_t sequence : {1, 2, 500}) send_frame(sequence);
  chain.advance_time(1s);
  EXPECT_THAT(chain.list_values(&Packet::sequence), ElementsAre(0, 1, 2, 500));
}

TEST(Translator, KnownIssueLossOfThousandsOfPacketsLeavesAGap) {
  Chain chain("opus");
  chain.send_frame(0, 0);
  chain.advance_time(4000 * 20ms);
  for (const uint16_t sequence : {4000, 4001}) chain.send_frame(sequence, sequence * 960);
  chain.advance_time(1s);
  const std::vector<uint16_t> sequences = chain.list_values(&Packet::sequence);
  ASSERT_EQ(sequences.size(), 3);
  testing::expect_known_issue([&] { EXPECT_GT(sequences[1], 1); });
}

TEST(StreamRewriterTest, KnownIssueRestartWithTheSameSsrcLeavesNoGap) {
  StreamRewriter rewriter(48'000);
  const TimePoint now{100s};
  rewriter.rewrite_packet(now, {.sequence = 7, .timestamp = 0, .ssrc = 1});
  const Packet packet =
      rewriter.rewrite_packet(now + 1s, {.sequence = 507, .timestamp = 900'000'000, .ssrc = 1});
  testing::expect_known_issue([&] { EXPECT_EQ(packet.sequence, 8); });
}

}  // namespace
}  // namespace listcast::rtp
