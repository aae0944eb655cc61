#include "wire/records.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace listcast::wire {
namespace {

using ::testing::ElementsAreArray;

MediaHeader generate_header(Random& random, size_t receiver_count) {
  MediaHeader header{MediaClass(random.draw_below(3)),
                     random.draw_below(2) == 1,
                     TrackId(random()),
                     MemberId(random()),
                     CallId(random()),
                     static_cast<uint8_t>(random()),
                     random.draw_below(256) * 100us};
  for (size_t index = 0; index < receiver_count; ++index) {
    header.receivers.push_back({MemberId(index), RelayId(random()), RelayId(random())});
  }
  header.sequence = random() >> (2 + random.draw_below(62));
  header.is_keyframe = random.draw_below(2) == 1;
  header.is_end_of_frame = random.draw_below(2) == 1;
  header.dropped_count = 1 + random.draw_below(3);
  header.weight = random.draw_below(kMaxWeight + 1);
  return header;
}

Bytes encode_record(uint8_t type, const MediaHeader& header, size_t payload_size) {
  MediaHeaderBuffer buffer;
  const ByteView encoded = encode_media_header(type, header, buffer);
  Bytes record(encoded.begin(), encoded.end());
  record.resize(record.size() + payload_size, 7);
  return record;
}

TEST(MediaRecordTest, TransitRecordsRoundTrip) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const MediaHeader header = generate_header(random, 1 + random.draw_below(kMaxReceiverCount));
    const size_t payload_size = random.draw_below(kMaxMediaPayloadSize + 1);
    const Bytes record = encode_record(kTransitMediaRecord, header, payload_size);
    const MediaRecord parsed = parse_media_record(kTransitMediaRecord, record).value();
    const auto get_fields = [](const MediaHeader& source) {
      return std::tie(source.media_class, source.is_probe, source.track, source.sender, source.call,
                      source.hop_limit, source.held_time, source.sequence, source.is_keyframe,
                      source.is_end_of_frame, source.dropped_count, source.weight);
    };
    ASSERT_EQ(get_fields(parsed.header), get_fields(header));
    ASSERT_TRUE(std::ranges::equal(parsed.header.receivers, header.receivers));
    ASSERT_EQ(parsed.payload.size(), payload_size);
  }
}

TEST(MediaRecordTest, HeaderSizesMatchTheProtocolDocument) {
  SeededRandom random(1);
  MediaHeader header = generate_header(random, kMaxReceiverCount);
  header.sequence = 10'000;
  header.dropped_count = 1;
  EXPECT_EQ(encode_record(kUplinkMediaRecord, header, 0).size(), 125);
  EXPECT_EQ(encode_record(kTransitMediaRecord, header, 0).size(), 140);
  EXPECT_EQ(encode_record(kDownlinkMediaRecord, header, 0).size(), 8);
  EXPECT_EQ(encode_record(kSharedMediaRecord, header, 0).size(), 129);
  EXPECT_EQ(encode_record(kHeldMediaRecord, header, 0).size(), 130);
  header.sequence = kMaxSequence;
  header.dropped_count = 2;
  EXPECT_EQ(encode_record(kTransitMediaRecord, header, 0).size(), kMaxMediaHeaderSize);
}

TEST(MediaRecordTest, RejectsInvalidRecords) {
  SeededRandom random(1);
  const auto parses = [](const Bytes& record) {
    return parse_media_record(kUplinkMediaRecord, record).has_value();
  };
  MediaHeader header = generate_header(random, 2);
  Bytes record = encode_record(kUplinkMediaRecord, header, 0);
  EXPECT_TRUE(parses(record));
  while (!record.empty()) {
    record.pop_back();
    EXPECT_FALSE(parses(record)) << "truncated to " << record.size();
  }
  EXPECT_FALSE(parses(encode_record(kUplinkMediaRecord, header, kMaxMediaPayloadSize + 1)));
  EXPECT_FALSE(parses(encode_record(kUplinkMediaRecord, generate_header(random, 0), 10)));
  header.sequence = kMaxSequence + 1;
  EXPECT_FALSE(parses(encode_record(kUplinkMediaRecord, header, 10)));
  header.sequence = kMaxSequence;
  header.dropped_count = 0;
  EXPECT_FALSE(parses(encode_record(kUplinkMediaRecord, header, 0)));
  header.dropped_count = 1;
  EXPECT_TRUE(parses(encode_record(kUplinkMediaRecord, header, 0)));
  header.receivers.push_back({MemberId{0}, RelayId{9}, kNoRelay});
  EXPECT_FALSE(parses(encode_record(kUplinkMediaRecord, header, 10))) << "member listed twice";
}

TEST(ControlRecordTest, RoundTrips) {
  const SocketAddress address = SocketAddress::parse("[2001:db8::1]:9").value();
  const AttachmentStatus status{false, true, address, true, 42, RelayId{7}, true, true, {}, true};
  EXPECT_EQ(parse_attachment_status(encode_attachment_status(status)), status);
  DeniedSenders denied{std::vector(kMaxDeniedSenderCount, MemberId{70000})};
  EXPECT_EQ(parse_denied_senders(encode_denied_senders(denied)).value().members, denied.members);
  denied.members.push_back(MemberId{1});
  EXPECT_FALSE(parse_denied_senders(encode_denied_senders(denied)));
  const auto renewal = parse_ticket_renewal(encode_ticket_renewal({{1, 2}, {3}})).value();
  EXPECT_EQ(std::pair(renewal.credential, renewal.secret), (std::pair(Bytes{1, 2}, Key{3})));
  const auto offer =
      parse_placement(encode_placement({PlacementKind::kOffer, 1.5, CallId{9}, 0.001})).value();
  EXPECT_EQ(std::tie(offer.kind, offer.relay_load, offer.call),
            std::tuple(PlacementKind::kOffer, 1.0, CallId{9}));
  EXPECT_NEAR(offer.call_load, 0.001, 1e-5);
  Bytes urgent_offer = encode_placement({.kind = PlacementKind::kOffer, .is_urgent = true});
  EXPECT_TRUE(parse_placement(urgent_offer).value().is_urgent);
  urgent_offer.pop_back();
  EXPECT_FALSE(parse_placement(urgent_offer).value().is_urgent) << "as release 0.5.0 sends it";
  const auto control = parse_downlink_control(encode_downlink_control({4000, 9000, 100})).value();
  EXPECT_EQ(
      std::tuple(control.pacing_rate_kbps, control.probe_rate_kbps, control.probe_duration_ms),
      std::tuple(4000U, 9000U, uint16_t{100}));

  const RouteAdvertisement advertisement{7, {RelayId{1}, RelayId{600}}, {RelayId{2}}, 5000};
  Bytes record = encode_route_advertisement(advertisement);
  EXPECT_EQ(parse_route_advertisement(record).value().suspects, advertisement.suspects);
  EXPECT_THAT(parse_route_advertisement(record).value().neighbors,
              ElementsAreArray(advertisement.neighbors));
  EXPECT_EQ(parse_route_advertisement(record).value().idle_interval_ms, 5000);
  record.pop_back();
  EXPECT_FALSE(parse_route_advertisement(record));
}

TEST(RouteAdvertisementTest, CongestedNeighborsFollowTheFlags) {
  RouteAdvertisement advertisement{.neighbors = {RelayId{1}, RelayId{600}}};
  const Bytes prefix = encode_route_advertisement(advertisement);
  advertisement.congested_neighbors = {RelayId{600}};
  Bytes record = encode_route_advertisement(advertisement);
  EXPECT_THAT(std::span(record).first(prefix.size()), ElementsAreArray(prefix));
  EXPECT_FALSE(parse_route_advertisement(record).value().is_draining);
  EXPECT_EQ(parse_route_advertisement(record).value().congested_neighbors,
            advertisement.congested_neighbors);
  record.pop_back();
  EXPECT_FALSE(parse_route_advertisement(record));
}

TEST(MediaRankTest, HeavierSenderAlwaysHasTheHigherRank) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    MediaHeader light = generate_header(random, 1);
    MediaHeader heavy = generate_header(random, 1);
    light.weight = static_cast<uint8_t>(random.draw_below(kMaxWeight));
    heavy.weight = light.weight + 1;
    ASSERT_LT(light.get_rank(), heavy.get_rank());
  }
}

TEST(MediaRankTest, AudioIsSheddableOnlyFromAHeavySender) {
  MediaHeader header;
  header.media_class = MediaClass::kAudio;
  header.weight = kHeavyWeight - 1;
  EXPECT_FALSE(header.is_sheddable());
  header.weight = kHeavyWeight;
  EXPECT_TRUE(header.is_sheddable());
}

}  // namespace
}  // namespace listcast::wire
