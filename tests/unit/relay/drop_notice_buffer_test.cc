#include "relay/drop_notice_buffer.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

constexpr TimePoint kNow{100s};

PacketRun make_run(uint32_t sender, uint64_t sequence, uint32_t receiver = 9) {
  wire::MediaHeader header{
      .media_class = wire::MediaClass::kVideo, .sender = MemberId{sender}, .sequence = sequence};
  header.receivers.push_back({MemberId{receiver}, RelayId{1}, kNoRelay});
  const Bytes payload(100);
  return {kNow, telemetry::Hop::for_relay(RelayId{2}), {header, payload}};
}

TEST(DropNoticeBufferTest, MergesConsecutivePacketsPerStreamAndBranch) {
  DropNoticeBuffer buffer;
  for (uint64_t sequence = 10; sequence < 50; ++sequence) {
    buffer.add_run(kNow, make_run(1, sequence));
    buffer.add_run(kNow, make_run(1, sequence, 8));
    buffer.add_run(kNow + 10ms, make_run(2, sequence));
  }
  EXPECT_EQ(buffer.get_deadline(), kNow + 50ms);
  const std::vector<PacketRun> notices = buffer.take_notices();
  ASSERT_EQ(notices.size(), 3);
  for (const PacketRun& notice : notices) {
    EXPECT_TRUE(notice.is_drop_notice);
    EXPECT_EQ(notice.packets[0].sequence, 10);
    EXPECT_EQ(notice.packets[0].dropped_count, 40);
  }
  EXPECT_EQ(buffer.get_deadline(), kNever);
}

TEST(DropNoticeBufferTest, BoundsTheNoticesOfScatteredPacketsAndOfAllStreams) {
  DropNoticeBuffer buffer;
  for (uint64_t sequence = 0; sequence < 1000; sequence += 2) {
    buffer.add_run(kNow, make_run(1, sequence));
  }
  EXPECT_EQ(buffer.take_notices().size(), 4);
  for (uint32_t sender = 0; sender < 10'000; ++sender) buffer.add_run(kNow, make_run(sender, 0));
  EXPECT_EQ(buffer.take_notices().size(), 4096);
}

}  // namespace
}  // namespace listcast::relay
