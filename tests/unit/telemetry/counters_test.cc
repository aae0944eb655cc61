#include <gtest/gtest.h>

#include <random>

#include "telemetry/loss_period.h"
#include "telemetry/probe.h"
#include "telemetry/stream_path.h"
#include "telemetry/stream_table.h"

namespace listcast::telemetry {
namespace {

TEST(LossWindowTest, MatchesASumOverAllAdditions) {
  std::mt19937_64 random(1);
  LossWindow window;
  std::vector<std::pair<TimePoint, LossCount>> additions;
  TimePoint now;
  for (int step = 0; step < 2000; ++step) {
    now += random() % 20 == 0 ? random() % 30 * 1000ms : random() % 900 * 1ms;
    if (random() % 4 != 0) {
      additions.emplace_back(now, LossCount{random() % 1000, random() % 10});
      window.add(now, additions.back().second.sent, additions.back().second.lost);
    }
    const auto second_count = static_cast<int64_t>(1 + random() % kWindowSeconds);
    LossCount expected;
    for (const auto& [time, count] : additions) {
      if (now.time_since_epoch() / 1s - time.time_since_epoch() / 1s < second_count)
        expected += count;
    }
    ASSERT_EQ(window.get_sum(now, second_count), expected) << step;
  }
}

TEST(StreamTableTest, ReplacesOnlyIdleStreams) {
  StreamTable table(2);
  table.find_or_insert({CallId{1}})->received_count = 5;
  const uint16_t generation = table.find_or_insert({CallId{2}})->generation;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(table.find_or_insert({CallId{3}}), nullptr);
    EXPECT_EQ(table.find_or_insert({CallId{1}})->received_count, 5);
    table.remove_idle_streams();
  }
  EXPECT_EQ(table.find_or_insert({CallId{1}})->received_count, 5);
  EXPECT_NE(table.find_or_insert({CallId{2}})->generation, generation);
}

TEST(StreamTableTest, StartsANewGenerationWhenLinkCountersRunOut) {
  StreamTable table(1);
  StreamCounters& stream = *table.find_or_insert({CallId{1}});
  const uint16_t generation = stream.generation;
  for (uint16_t relay = 1; relay <= kMaxCallSize; ++relay) {
    ++stream.get_link_counter(RelayId{relay}, Direction::kOutbound);
  }
  EXPECT_EQ(stream.generation, generation);
  EXPECT_EQ(stream.get_link_counter(RelayId{1}, Direction::kInbound), 0);
  EXPECT_NE(stream.generation, generation);
}

TEST(StreamPathTest, HandlesWraparoundAndIgnoresChangedGenerations) {
  StreamPath path;
  const auto add_reading = [&](uint32_t sent_count, uint32_t received_count, uint16_t generation) {
    path.add_reading({}, {{sent_count, generation, true}, 1, 0, received_count});
  };
  add_reading(UINT32_MAX - 9, UINT32_MAX - 19, 1);
  add_reading(90, 77, 1);
  add_reading(190, 177, 1);
  add_reading(5000, 277, 2);
  add_reading(5100, 377, 2);
  EXPECT_EQ(path.link->residual.get_sum({}), (LossCount{300, 3}));
}

TEST(StreamPathTest, DoesNotCountAPacketThatIsRepairedAfterItsProbe) {
  StreamPath path;
  uint32_t sent_count = 0;
  for (const uint32_t received_count : {0, 96, 200, 303, 400, 500}) {
    path.add_reading({}, {{sent_count, 1, true}, 1, 0, received_count});
    sent_count += 100;
  }
  EXPECT_EQ(path.link->residual.get_sum({}), (LossCount{500, 0}));
}

TEST(StreamPathTest, DoesNotCountPacketsWhoseDetourOvertakesALateProbe) {
  StreamPath path;
  // Each has the packets that were sent, received on the link, and received in all.
  for (const auto& [sent_count, link_count, total_count] :
       std::vector<std::array<uint32_t, 3>>{{0, 0, 0},
                                            {100, 100, 175},
                                            {132, 125, 200},
                                            {232, 225, 300},
                                            {332, 322, 397},
                                            {432, 422, 497}}) {
    path.add_reading({}, {{sent_count, 1, true}, 1, 0, link_count, total_count});
  }
  EXPECT_EQ(path.link->residual.get_sum({}), (LossCount{432, 3}));
}

TEST(LossPeriodTest, LeavesOutSporadicDropsBeforeAndAfterTheLoss) {
  LossPeriodTracker tracker;
  for (int index = 1; index <= 70; ++index) {
    const uint64_t sporadic_count = index % 8 == 0 ? 2 : 0;
    tracker.add_sample(TimePoint(index * kSampleInterval),
                       {1000, index > 44 && index <= 52 ? 50 : sporadic_count}, {2000, 0});
  }
  const LossPeriod& loss = tracker.get_latest();
  EXPECT_EQ(loss.period.start, TimePoint(22s));
  EXPECT_EQ(loss.period.end, TimePoint(26s));
  EXPECT_EQ(loss.count, (LossCount{8000, 400}));
  EXPECT_EQ(loss.residual, (LossCount{16000, 0}));
}

TEST(ProbeTest, RoundTripsAndRefusesEveryOtherSize) {
  std::mt19937 random(1);
  std::vector<ProbeBlock> blocks;
  while (blocks.size() < kMaxProbeBlockCount) {
    blocks.push_back({RelayId(random()),
                      {random(), random()},
                      random() % 60000 * 50us,
                      {random(), random()},
                      {random(), random()},
                      random() % 256 * 100ms});
    const BranchCounters branch{uint32_t(random()), uint16_t(random()), random() % 2 == 0,
                                random() % 2 == 0};
    ProbeBuffer buffer;
    const ByteView bytes = encode_probe(branch, blocks, buffer);
    const ProbePayload probe = parse_probe(bytes).value_or(ProbePayload{});
    EXPECT_EQ(probe.branch, branch);
    EXPECT_TRUE(std::ranges::equal(std::span(probe.blocks).first(probe.block_count), blocks));
  }
  size_t valid_size_count = 0;
  for (size_t size = 0; size < 2 * kMaxProbeSize; ++size) {
    valid_size_count += parse_probe(Bytes(size, 0xff)) ? 1 : 0;
  }
  EXPECT_EQ(valid_size_count, kMaxProbeBlockCount);
}

}  // namespace
}  // namespace listcast::telemetry
