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
  bool insert(uint64_t sequence, Duration release_time = 25ms) {
    return buffer_.insert_packet({sequence}, as_bytes(std::to_string(sequence)),
                                 {TimePoint(release_time)}, *this);
  }

  void deliver_packet(uint64_t sequence, PacketFlags /*flags*/, ByteView payload) override {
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
  EXPECT_EQ(buffer_.get_next_deadline(), kNever);
}

TEST_F(ReorderBufferTest, ReportsLossAtReleaseTimeAndDropsTheLatePacket) {
  insert(2, 25ms);
  insert(4, 40ms);
  buffer_.handle_timeout(TimePoint(25ms), *this);
  EXPECT_FALSE(insert(1));
  EXPECT_THAT(events_, ElementsAre("lost 2", "2"));
  EXPECT_EQ(buffer_.get_next_deadline(), TimePoint(40ms));
}

TEST_F(ReorderBufferTest, DoesNotWaitForSkippedRange) {
  buffer_.add_skipped_range({0, 1000});
  insert(1000);
  EXPECT_THAT(events_, ElementsAre("skipped 1000", "1000"));
}

TEST_F(ReorderBufferTest, SeparatesLossFromSkippingInOneHole) {
  buffer_.add_skipped_range({2, 7});
  insert(8);
  buffer_.handle_timeout(TimePoint(25ms), *this);
  EXPECT_THAT(events_, ElementsAre("lost 2", "skipped 5", "lost 1", "8"));
}

TEST_F(ReorderBufferTest, BoundsHeldPackets) {
  for (uint64_t sequence = 1; sequence <= ReorderBuffer::kMaxHeldPacketCount; ++sequence) {
    insert(sequence);
  }
  EXPECT_TRUE(events_.empty());
  insert(1000);
  EXPECT_EQ(next_sequence_, ReorderBuffer::kMaxHeldPacketCount + 1);
}

TEST_F(ReorderBufferTest, DeliversExactlyThePacketsThatArriveWithinTheWaitAcrossPowersOfTwo) {
  SeededRandom random(1);
  Duration now{};
  for (const int exponent : {7, 16, 24, 32, 62}) {
    const uint64_t first = (uint64_t{1} << exponent) - 100;
    buffer_.add_skipped_range({next_sequence_, first});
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
      buffer_.handle_timeout(TimePoint(time), *this);
      insert(sequence, time + 25ms);
    }
    now += 1s;
    buffer_.handle_timeout(TimePoint(now), *this);
    std::erase_if(events_, [](const std::string& event) { return std::isalpha(event[0]); });
    EXPECT_EQ(std::set(events_.begin(), events_.end()), expected);
  }
}

}  // namespace
}  // namespace listcast::client
