// End-to-end repair, first packets and automatic keyframe requests.
#include "client/common/forwarding_signature.h"
#include "client/send/send_history.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class RepairTest : public CallFixture {
 protected:
  // Shares a screen that sends one keyframe now, and afterwards only on request.
  Participant& start_static_screen_share() {
    add_participants(2, 2);
    join_all();
    Participant& presenter = participants_[0];
    presenter.core.publish_track(now(), {.kind = TrackKind::kVideo});
    presenter.send_packet(0, 1000, {.is_keyframe = true});
    return presenter;
  }

  void answer_keyframe_requests(Participant& presenter, Duration duration) {
    for (const TimePoint end = now() + duration; now() < end; run_for(5ms)) {
      if (std::exchange(presenter.keyframe_request_count, 0) > 0) {
        presenter.send_packet(0, 1000, {.is_keyframe = true});
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RepairTest, ::testing::Values(1, 2));

TEST_P(RepairTest, JoinerGetsPictureFromStaticScreenShare) {
  Participant& presenter = start_static_screen_share();
  for (const Duration idle_duration : {10ms, 1000ms, 3000ms}) {
    answer_keyframe_requests(presenter, idle_duration);
    Participant& joiner = add_participant(2);
    joiner.core.join(now());
    answer_keyframe_requests(presenter, 600ms);
    EXPECT_FALSE(joiner.get_flow(presenter, 0).deliveries.empty());
  }
}

TEST_P(RepairTest, ResubscriberGetsPictureFromStaticScreenShare) {
  Participant& presenter = start_static_screen_share();
  Participant& viewer = participants_[1];
  viewer.core.leave_source(now(), presenter.core.get_identity());
  answer_keyframe_requests(presenter, 3s);
  EXPECT_TRUE(viewer.get_flow(presenter, 0).deliveries.empty());
  viewer.core.join_source(now(), presenter.core.get_identity());
  answer_keyframe_requests(presenter, 600ms);
  EXPECT_EQ(viewer.get_flow(presenter, 0).deliveries.size(), 1);
}

TEST_P(RepairTest, MembersThatJoinAndSpeakAtOnceLoseNoAudio) {
  add_participants(9, 3);
  for (Participant& participant : participants_) {
    participant.core.join(now());
    participant.start_media({});
    run_for(random_.draw_duration(0ms, 150ms));
  }
  run_for(3s);
  for (size_t index = 0; index < participants_.size(); ++index) {
    EXPECT_EQ(participants_[index].core.get_statistics().lost_packet_count, 0);
    for (Participant& receiver : participants_) {
      if (receiver.member_id >= participants_[index].member_id) continue;
      EXPECT_EQ(receiver.get_flow(participants_[index], kAudio).deliveries.at(0).sequence, 0);
    }
  }
}

TEST_P(RepairTest, ReceiverThatLimitsVideoGetsTheAudioThatPrecededItsPath) {
  add_participants(2, 2);
  Participant& receiver = participants_[0];
  Participant& sender = participants_[1];
  receiver.core.set_video_preference(now(), sender.core.get_identity(), {.is_enabled = false});
  sender.core.publish_track(now(), {});
  receiver.is_cut_off_from_relays = true;
  receiver.core.join(now());
  run_for(50ms);
  sender.core.join(now());
  while (sender.send_packet(kAudio, 100).error != ErrorCode::kOk) run_for(1ms);
  run_for(200ms);
  receiver.is_cut_off_from_relays = false;
  run_for(3s);
  EXPECT_EQ(receiver.get_flow(sender, kAudio).deliveries.size(), 1);
}

TEST_P(RepairTest, UnrepairableLossRequestsKeyframe) {
  add_participants(3, 1);
  start_call();
  Participant& sender = participants_[0];
  Participant& receiver = participants_[1];
  const size_t request_count = sender.keyframe_request_count;
  run_for(2s);
  EXPECT_EQ(sender.keyframe_request_count, request_count);
  EXPECT_EQ(receiver.core.set_repair_timeout(now(), sender.member_id, kVideo, 801ms),
            ErrorCode::kInvalidArgument);
  ASSERT_EQ(receiver.core.set_repair_timeout(now(), sender.member_id, kVideo, 0ms), ErrorCode::kOk);
  receiver.downlink.loss_ratio = 0.05;
  run_for(3s);
  EXPECT_GT(sender.keyframe_request_count, request_count);
  EXPECT_LE(sender.keyframe_request_count, request_count + 10);
}

TEST(ForwardingSignatureTest, CoversEveryEndToEndField) {
  const ForwardingSigner origin(Key{1});
  const wire::MediaHeader header{
      .media_class = wire::MediaClass::kVideo, .track = TrackId{1}, .sequence = 7};
  const Payload payload = origin.sign_payload(header, as_bytes("frame"));
  const auto is_accepted = [&](const wire::MediaHeader& claimed, ByteView bytes) {
    return verify_forwarded_payload(origin.get_public_key(), {claimed, bytes}).has_value();
  };
  EXPECT_TRUE(is_accepted(header, payload.get_bytes()));
  std::vector changed_headers(5, header);
  changed_headers[0].media_class = wire::MediaClass::kAudio;
  changed_headers[1].track = TrackId{0};
  changed_headers[2].sequence = wire::kMaxSequence;
  changed_headers[3].is_keyframe = true;
  changed_headers[4].is_end_of_frame = true;
  for (const wire::MediaHeader& changed : changed_headers)
    EXPECT_FALSE(is_accepted(changed, payload.get_bytes()));
  EXPECT_FALSE(is_accepted(header, payload.get_bytes().subspan(1)));
  EXPECT_FALSE(is_accepted(
      header, ForwardingSigner(Key{2}).sign_payload(header, as_bytes("frame")).get_bytes()));
}

TEST(SendHistoryTest, MergesRequestsAndBoundsRepairs) {
  SendHistory history;
  TimePoint now(10s);
  for (uint64_t sequence = 10; sequence < 20; ++sequence) {
    history.add_packet(now, {.receivers = 0b1111, .sequence = sequence});
  }
  std::vector<PeerMask> copies;
  const auto request = [&](SequenceRange range, PeerMask receiver) {
    return history.repair_range(now, range, receiver, 10ms,
                                [&](const auto& packet) { copies.push_back(packet.receivers); });
  };
  for (const PeerMask receiver : {1, 1, 2, 4}) EXPECT_EQ(request({5, 11}, receiver), 10);
  EXPECT_EQ(copies, (std::vector<PeerMask>{0b0001, 0b1110}));
  EXPECT_EQ(request({10, 20}, 0b10000), 20);
  for (int repetition = 0; repetition < 10; ++repetition, now += 10ms) request({10, 20}, 1);
  EXPECT_EQ(copies.size(), 20);
  EXPECT_EQ(request({10, 20}, 1), 20);
}

}  // namespace
}  // namespace listcast::client
