#include "telemetry/receiver_log.h"

#include <gmock/gmock.h>

namespace listcast::telemetry {
namespace {

class ReceiverLogTest : public ::testing::Test {
 protected:
  void add_report(uint64_t episode, const LossCount& count) {
    log.add_report(now, receiver,
                   {episode, count.lost, {{stream.sender, stream.track, count, count, count, 1s}}});
  }

  DegradationDetail get_detail() const { return log.list_degradations(now, {}).at(0).detail; }

  const StreamId stream{CallId{7}, MemberId{1}};
  const Hop receiver = Hop::for_client(CallId{7}, MemberId{2});
  const PathHop link{HopType::kRelayLink, RelayId{1}, Hop::for_relay(RelayId{2})};
  const PathHop downlink{HopType::kDownlink, RelayId{1}, receiver};
  TimePoint now{100s};
  ReceiverLog log{RelayId{1}};
};

TEST_F(ReceiverLogTest, RepeatedAndReorderedReportsCountOnce) {
  for (const uint64_t lost_count : {10, 30, 30, 20}) add_report(0, {600, lost_count});
  EXPECT_EQ(log.list_degradations(now, {}).size(), 1);
  EXPECT_EQ(get_detail().worst_flow.count, (LossCount{600, 30}));
}

TEST_F(ReceiverLogTest, LossBelowOnePercentShowsOnlyInTraces) {
  add_report(0, {600, 5});
  EXPECT_THAT(log.list_degradations(now, {}), ::testing::IsEmpty());
  EXPECT_EQ(log.find_recent_loss(stream, receiver), (LossCount{600, 5}));
}

TEST_F(ReceiverLogTest, ForgedEpisodesDoNotFillTheLog) {
  for (uint64_t episode = 0; episode < 100; ++episode) add_report(episode, {600, 60});
  EXPECT_EQ(log.list_degradations(now, {}).size(), 2);
}

TEST_F(ReceiverLogTest, ReportEndsWithItsAttachmentOrItsRepetitions) {
  add_report(0, {600, 60});
  log.remove_receiver(receiver);
  EXPECT_FALSE(log.has_report(receiver));
  add_report(0, {600, 60});
  log.handle_timeout(now + 7s);
  EXPECT_FALSE(log.has_report(receiver));
}

TEST_F(ReceiverLogTest, NamesAHopOnlyIfItsCountersExplainTheLoss) {
  add_report(0, {600, 120});
  log.add_path(stream, receiver, std::vector<HopMeasurement>{{link}, {downlink, {1000, 20}}});
  EXPECT_EQ(get_detail().find_lossy_hop(), std::nullopt);
  log.add_path(stream, receiver, std::vector<HopMeasurement>{{link}, {downlink, {1000, 300}}});
  EXPECT_EQ(get_detail().find_lossy_hop(), downlink);
  log.add_path(
      stream, receiver,
      std::vector<HopMeasurement>{{link, {600, 120}, {600, 120}}, {downlink, {1000, 300}}});
  EXPECT_EQ(get_detail().find_lossy_hop(), link);
  add_report(0, {600, 590});
  EXPECT_EQ(get_detail().find_lossy_hop(), std::nullopt);
}

}  // namespace
}  // namespace listcast::telemetry
