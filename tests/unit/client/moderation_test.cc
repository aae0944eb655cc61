// The backend's mutes, and calls with hidden members.
#include <gmock/gmock.h>

#include "client/common/track_restrictions.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

constexpr SourceMask kMicrophone = to_mask(TrackSource::kMicrophone);

class ModerationTest : public CallFixture {
 protected:
  void update_member(const Participant& participant, const directory::MemberUpdate& update) {
    replica_->submit_admin_request(now(),
                                   {directory::AdminRequest::Action::kUpdateMember,
                                    participant.core.get_call_name(),
                                    participant.core.get_identity(),
                                    {update}},
                                   [](const directory::AdminResult& result) {
                                     EXPECT_EQ(result.status,
                                               directory::AdminResult::Status::kSaved);
                                   });
  }

  static bool is_reported_muted(const Participant& receiver, uint8_t track_id) {
    bool is_muted = false;
    for (const auto& [event, track] : receiver.track_events) {
      if (track.member_id == 1 && track.track_id == track_id) is_muted = track.is_muted;
    }
    return is_muted;
  }

  // The first twelve send, and the other four are hidden.
  void start_full_call(const std::vector<double>& video_rates) {
    add_participants(kMaxVisibleMemberCount, 3);
    start_call(video_rates);
    for (size_t index = 0; index < kMaxHiddenMemberCount; ++index)
      add_participant(index % 3, {.is_hidden = true}).core.join(now());
    run_for(4s);
  }

  size_t count_audio_flows() {
    size_t count = 0;
    for (size_t sender = 0; sender < kMaxVisibleMemberCount; ++sender)
      count += count_complete_flows(&participants_[sender], nullptr, kAudio);
    return count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ModerationTest, ::testing::Values(1));

TEST_P(ModerationTest, KeyframeThatOvertakesTheAnnouncementOfAPermittedSourceIsRequestedAgain) {
  Participant& sender = add_participant(0);
  Participant& receiver = add_participant(1);
  sender.core.join(now());
  receiver.core.join(now());
  run_for(2s);
  update_member(sender, {.muted_sources = to_mask(TrackSource::kScreen)});
  run_for(1s);
  sender.uplink.loss_ratio = 1;
  const uint8_t track_id =
      sender.core.publish_track(now(), {TrackKind::kVideo, "vp8", "camera"}).track_id;
  run_for(1ms);
  sender.uplink.loss_ratio = 0;
  sender.send_packet(track_id, 100, {.is_keyframe = true, .is_end_of_frame = true});
  run_for(1s);
  ASSERT_THAT(receiver.get_flow(sender, track_id).deliveries, ::testing::IsEmpty());
  EXPECT_GT(sender.keyframe_request_count, 0);
}

TEST_P(ModerationTest, MuteStopsOneSourceAtItsSenderUntilItIsLifted) {
  Participant& sender = add_participant(0);
  sender.core.join(now());
  run_for(1s);
  Participant& receiver = add_participant(1);
  start_call();
  update_member(sender, {.muted_sources = kMicrophone});
  run_for(500ms);
  sender.core.set_track_muted(now(), kAudio, false);
  EXPECT_EQ(sender.send_packet(kAudio, 100).error, ErrorCode::kTrackMuted);
  EXPECT_TRUE(is_reported_muted(receiver, kAudio));
  measure_for(2s);
  EXPECT_EQ(summarize_flow(sender, receiver, kVideo).delivery_ratio, 1);

  update_member(sender,
                {.muted_sources = to_mask(TrackSource::kCamera), .unmuted_sources = kMicrophone});
  run_for(1s);
  EXPECT_FALSE(is_reported_muted(receiver, kAudio));
  EXPECT_TRUE(is_reported_muted(receiver, kVideo));
  update_member(sender, {.unmuted_sources = kAllSources});
  run_for(1s);
  measure_for(2s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

// The sender never learns of the change, so it keeps sending as one that ignores it would.
TEST_P(ModerationTest, ReceiverEnforcesAMuteThatTheSenderIgnores) {
  Participant& sender = add_participant(0);
  sender.core.join(now());
  run_for(1s);
  Participant& receiver = add_participant(1);
  start_call({});
  sender.downlink.loss_ratio = 1;
  update_member(sender, {.muted_sources = kMicrophone});
  run_for(200ms);
  const ClientStatistics before = receiver.core.get_statistics();
  // Another track of the same source is no way around it.
  const uint8_t track_id = sender.core.publish_track(now(), {.label = "other"}).track_id;
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(sender.send_packet(track_id, 100).error, ErrorCode::kOk);
    run_for(20ms);
  }
  const ClientStatistics after = receiver.core.get_statistics();
  EXPECT_EQ(after.delivered_packet_count, before.delivered_packet_count);
  EXPECT_GT(after.filtered_packet_count, before.filtered_packet_count);
  EXPECT_TRUE(is_reported_muted(receiver, kAudio));
}

TEST(TrackRestrictionsTest, NeitherTheAnnouncedKindNorThePacketsKindEscapes) {
  TrackRestrictions restrictions;
  TrackRestrictions::Tracks tracks;
  for (const auto& [label, is_video] :
       {std::pair("voice", false), {"camera", true}, {"screen-audio", false}}) {
    proto::Track& track = *tracks.Add();
    track.set_id(tracks.size() - 1);
    track.set_label(label);
    track.set_is_video(is_video);
  }
  ASSERT_TRUE(restrictions.set_member({.muted_sources = kMicrophone}));
  restrictions.restrict_tracks(tracks);
  EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kVideo, 0));
  EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kAudio, 1));
  EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kAudio, 15));
  EXPECT_FALSE(restrictions.blocks_packet(TrackKind::kVideo, 1));
  // A sender could label its microphone so.
  EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kAudio, 2));
  EXPECT_FALSE(restrictions.get_announced_tracks()[0].is_muted());
  ASSERT_TRUE(restrictions.set_member({.muted_sources = to_mask(TrackSource::kScreenAudio)}));
  restrictions.restrict_tracks(tracks);
  EXPECT_FALSE(restrictions.blocks_packet(TrackKind::kAudio, 0));
  EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kAudio, 2));
}

TEST(TrackRestrictionsTest, KnownIssueMutedCameraPassesWithTheLabelOfAScreen) {
  TrackRestrictions restrictions;
  TrackRestrictions::Tracks tracks;
  ASSERT_TRUE(restrictions.set_member({.muted_sources = to_mask(TrackSource::kCamera)}));
  proto::Track& track = *tracks.Add();
  track.set_label("screen");
  track.set_is_video(true);
  restrictions.restrict_tracks(tracks);
  testing::expect_known_issue(
      [&] { EXPECT_TRUE(restrictions.blocks_packet(TrackKind::kVideo, 0)); });
}

TEST_P(ModerationTest, HiddenMembersOfAFullCallReceiveEverythingAndAreSeenByNobody) {
  start_full_call({200e3});
  Participant& hidden = participants_.back();
  hidden.start_media({});
  measure_for(1s);
  EXPECT_EQ(count_audio_flows(), kMaxVisibleMemberCount * (kMaxCallSize - 1));
  EXPECT_EQ(count_complete_flows(nullptr, &hidden, kVideo), kMaxVisibleMemberCount);
  EXPECT_EQ(hidden.core.get_roster().members.size(), kMaxVisibleMemberCount + 1);
  for (size_t index = 0; index < kMaxVisibleMemberCount; ++index) {
    Participant& visible = participants_[index];
    EXPECT_EQ(visible.core.get_roster().members.size(), kMaxVisibleMemberCount);
    EXPECT_TRUE(visible.get_flow(hidden, kAudio).deliveries.empty());
    for (const auto& [event, track] : visible.track_events)
      EXPECT_NE(track.member_id, hidden.member_id);
  }
}

TEST_P(ModerationTest, FullCallWithHiddenMembersSurvivesTheLossOfARelayAndOfAllRelays) {
  start_full_call({});
  kill_relay(get_relay(participants_.back().core.get_relays().primary));
  run_for(1s);
  measure_for(1s);
  EXPECT_EQ(count_audio_flows(), kMaxVisibleMemberCount * (kMaxCallSize - 1));
  kill_all_relays();
  run_for(4s);
  measure_for(1s);
  EXPECT_EQ(count_audio_flows(), kMaxVisibleMemberCount * (kMaxCallSize - 1));
}

}  // namespace
}  // namespace listcast::client
