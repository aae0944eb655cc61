#include "client/receive/reorder_buffer.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/random.h"

namespace listcast::client {
namespace {

using ::testing::ElementsAre;

class ReorderBufferTest : public ::testing::Test, protected ReorderBuffer::Output {
 protected:
  bool insert(uint64_t sequence, Duration arrival_time = {}) {
    return buffer_.insert_packet(TimePoint(arrival_time), {sequence},
                                 as_bytes(std::to_string(sequence)), *this);
  }

  void abandon_ranges(Duration arrival_time) {
    while (buffer_.is_waiting() && buffer_.get_first_arrival_time() <= TimePoint(arrival_time)) {
      buffer_.abandon_first_range(*this);
    }
  }

  void deliver_packet(const PacketHeader& header, ByteView payload,
                      const Payload& /*storage*/) override {
    const uint64_t sequence = header.sequence;
    EXPECT_EQ(as_text(payload), std::to_string(sequence));
    EXPECT_EQ(sequence, std::exchange(next_sequence_, sequence + 1));
    events_.push_back(std::to_string(sequence));
  }

  void report_gap(SequenceRange range, GapReason reason) override {
    EXPECT_EQ(range.begin, std::exchange(next_sequence_, range.end));
    events_.push_back((reason == GapReason::kLost ? "lost " : "skipped ") +
                      std::to_string(range.end - range.begin));
  }

  ReorderBuffer buffer_;
  uint64_t next_sequence_ = 0;
  std::vector<std::string> events_;
};

TEST_F(ReorderBufferTest, ReordersAndRemovesDuplicates) {
  EXPECT_TRUE(insert(1));
  EXPECT_FALSE(insert(1));
  EXPECT_TRUE(insert(0));
  EXPECT_FALSE(insert(0));
  EXPECT_THAT(events_, ElementsAre("0", "1"));
  EXPECT_FALSE(buffer_.is_waiting());
}

TEST_F(ReorderBufferTest, ReportsLossWhenAbandonedAndDropsTheLatePacket) {
  insert(2, 25ms);
  insert(4, 40ms);
  abandon_ranges(25ms);
  EXPECT_FALSE(insert(1));
  EXPECT_THAT(events_, ElementsAre("lost 2", "2"));
  EXPECT_EQ(buffer_.get_first_arrival_time(), TimePoint(40ms));
}

TEST_F(ReorderBufferTest, DoesNotWaitForSkippedRange) {
  buffer_.add_gap({0, 1000}, GapReason::kSkipped, *this);
  insert(1000);
  EXPECT_THAT(events_, ElementsAre("skipped 1000", "1000"));
}

TEST_F(ReorderBufferTest, EpochsBeforeTheFirstPacketAreNotLostWithoutTheSendersAnswer) {
  insert(0x1'0000'0003);
  abandon_ranges(0ms);
  EXPECT_THAT(events_, ElementsAre("skipped 4294967296", "lost 3", "4294967299"));
}

TEST_F(ReorderBufferTest, SeparatesLossFromSkippingInOneHole) {
  buffer_.add_gap({2, 7}, GapReason::kSkipped, *this);
  insert(8);
  EXPECT_THAT(buffer_.list_missing_ranges(), ElementsAre(SequenceRange{0, 2}, SequenceRange{7, 8}));
  abandon_ranges(25ms);
  EXPECT_THAT(events_, ElementsAre("lost 2", "skipped 5", "lost 1", "8"));
}

TEST_F(ReorderBufferTest, BoundsHeldPackets) {
  for (uint64_t sequence = 1; sequence <= kMaxRepairPacketCount; ++sequence) {
    insert(sequence);
  }
  EXPECT_TRUE(events_.empty());
  insert(2 * kMaxRepairPacketCount);
  EXPECT_EQ(next_sequence_, kMaxRepairPacketCount + 1);
}

TEST_F(ReorderBufferTest, DeliversExactlyThePacketsThatArriveWithinTheWaitAcrossPowersOfTwo) {
  SeededRandom random(1);
  Duration now{};
  for (const int exponent : {7, 16, 24, 32, 62}) {
    const uint64_t first = (uint64_t{1} << exponent) - 100;
    buffer_.add_gap({next_sequence_, first}, GapReason::kSkipped, *this);
    std::multimap<Duration, uint64_t> arrivals;
    std::set<std::string> expected;
    for (uint64_t offset = 0; offset < 200; ++offset) {
      for (uint64_t copy_count = random.draw_below(3); copy_count > 0; --copy_count) {
        arrivals.emplace(now + offset * 1ms + random.draw_duration(0ms, 24ms), first + offset);
        expected.insert(std::to_string(first + offset));
      }
    }
    events_.clear();
    for (const auto& [time, sequence] : arrivals) {
      abandon_ranges(time - 25ms);
      insert(sequence, time);
    }
    now += 1s;
    abandon_ranges(now);
    std::erase_if(events_, [](const std::string& event) { return std::isalpha(event[0]); });
    EXPECT_EQ(std::set(events_.begin(), events_.end()), expected);
  }
}

}  // namespace
}  // namespace listcast::client
