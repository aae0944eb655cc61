// Whatever makes a video undecodable leads to a keyframe request, also with a static source.
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

// The presenter sends a frame only when a test tells it to, or when a keyframe is requested.
class KeyframeTest : public CallFixture {
 protected:
  static constexpr uint8_t kScreen = 0;

  void SetUp() override {
    add_participants(2, 2);
    join_all();
    ASSERT_EQ(get_presenter().core.publish_track(now(), {TrackKind::kVideo}).track_id, kScreen);
    run_source(500ms);
    send_frame(true);
    run_source(500ms);
  }

  Participant& get_presenter() { return participants_[0]; }
  Participant& get_viewer() { return participants_[1]; }

  void send_frame(bool is_keyframe, size_t packet_count = 10) {
    for (size_t index = 0; index < packet_count; ++index) {
      last_sequence_ = get_presenter()
                           .send_packet(kScreen, 1100, {is_keyframe, index + 1 == packet_count})
                           .sequence;
    }
  }

  // With `frame_packet_count` 0 the source is static.
  void run_source(Duration duration, size_t frame_packet_count = 0) {
    for (const TimePoint end_time = now() + duration; now() < end_time; run_for(33ms)) {
      const size_t request_count = get_presenter().keyframe_request_count;
      if (std::exchange(answered_request_count_, request_count) != request_count) {
        send_frame(true, keyframe_packet_count_);
      } else {
        send_frame(false, frame_packet_count);
      }
      if (audio_track_id_) get_presenter().send_packet(*audio_track_id_, 100, {false, true});
    }
  }

  // The viewer has every packet from the start of a keyframe to the last one sent, and the requests
  // have ended.
  void expect_current_picture(Participant& viewer) {
    const auto& deliveries = viewer.get_flow(get_presenter(), kScreen).deliveries;
    ASSERT_FALSE(deliveries.empty());
    ASSERT_EQ(deliveries.back().sequence, last_sequence_);
    size_t keyframe_packet_count = 0;
    uint64_t sequence = last_sequence_;
    for (auto it = deliveries.rbegin(); it != deliveries.rend() && it->sequence == sequence--; ++it)
      keyframe_packet_count += it->flags.is_keyframe ? 1 : 0;
    EXPECT_GE(keyframe_packet_count, keyframe_packet_count_);
    const size_t request_count = get_presenter().keyframe_request_count;
    run_source(10s);
    EXPECT_EQ(get_presenter().keyframe_request_count, request_count);
  }

  void rejoin_presenter() {
    get_presenter().core.leave(now());
    run_for(500ms);
    get_presenter().core.join(now());
    run_for(1s);
  }

  std::vector<uint8_t> publish_layers() {
    std::vector<uint8_t> layers;
    for (const uint8_t layer : {0, 1}) {
      layers.push_back(
          get_presenter()
              .core.publish_track(now(), {TrackKind::kVideo, "vp8", "slides", 1, layer})
              .track_id);
    }
    return layers;
  }

  void police_link(std::optional<emulation::Link>& link, double bits_per_second) {
    link.emplace(emulation::LinkConfig{.bits_per_second = bits_per_second,
                                       .burst_bytes = 64 << 10,
                                       .queue = emulation::QueueDiscipline::kPolicer},
                 random_());
  }

  // The first keyframe overflows the link, and no later slide does.
  void expect_slide_show() {
    keyframe_packet_count_ = 100;
    send_frame(true, keyframe_packet_count_);
    run_source(5s);
    const size_t request_count = get_presenter().keyframe_request_count;
    for (int slide = 0; slide < 3; ++slide, run_source(3s)) send_frame(false, 90);
    expect_current_picture(get_viewer());
    EXPECT_EQ(get_presenter().keyframe_request_count, request_count);
  }

  size_t keyframe_packet_count_ = 10;
  std::optional<uint8_t> audio_track_id_;
  uint64_t last_sequence_ = 0;
  size_t answered_request_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, KeyframeTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(KeyframeTest, UndisturbedSourceGetsNoRequest) {
  run_source(2s, 3);
  run_source(5s);
  run_source(1s, 3);
  run_source(500ms);
  expect_current_picture(get_viewer());
  EXPECT_EQ(get_presenter().keyframe_request_count, 0);
}

TEST_P(KeyframeTest, RequestsEndIfNoKeyframeFitsTheDownlink) {
  get_viewer().downlink = {.bits_per_second = 1e6, .queue_limit = 100ms};
  send_frame(true, 200);
  for (const TimePoint end_time = now() + 30s; now() < end_time; run_for(33ms)) {
    const size_t request_count = get_presenter().keyframe_request_count;
    if (std::exchange(answered_request_count_, request_count) != request_count)
      send_frame(true, 200);
  }
  EXPECT_LE(get_presenter().keyframe_request_count, 2 * link::kAttemptCount);
}

TEST_P(KeyframeTest, RequestsAreRareIfAKeyframeExceedsTheLongestQueueDelay) {
  get_viewer().downlink = {.bits_per_second = 1e6, .queue_limit = 100ms};
  keyframe_packet_count_ = 500;
  send_frame(true, keyframe_packet_count_);
  run_source(30s);
  EXPECT_LE(get_presenter().keyframe_request_count, 2 * link::kAttemptCount);
}

TEST_P(KeyframeTest, RequestsForAnOversizedKeyframeAreRareBesideLoss) {
  get_viewer().downlink = {.bits_per_second = 1.5e6, .loss_ratio = 0.01, .queue_limit = 100ms};
  keyframe_packet_count_ = 550;
  send_frame(true, keyframe_packet_count_);
  run_source(60s);
  EXPECT_LE(get_presenter().keyframe_request_count, 2 * link::kAttemptCount);
}

TEST_P(KeyframeTest, KeyframeThatCannotFitOccupiesTheDownlinkOnlyBriefly) {
  get_viewer().downlink = {.bits_per_second = 1.5e6, .queue_limit = 100ms};
  keyframe_packet_count_ = 550;
  send_frame(true, keyframe_packet_count_);
  run_source(30s);
  for (const auto& delivery : get_viewer().get_flow(get_presenter(), kScreen).deliveries)
    ASSERT_LT(delivery.receive_time - delivery.send_time, 2s);
}

TEST_P(KeyframeTest, KeyframeThatAMuteRefusedIsRequestedAfterIt) {
  Participant& presenter = get_presenter();
  const size_t request_count = presenter.keyframe_request_count;
  const uint8_t track_id = presenter.core.publish_track(now(), {TrackKind::kVideo}).track_id;
  presenter.core.set_track_muted(now(), track_id, true);
  ASSERT_EQ(presenter.send_packet(track_id, 100, {true, true}).error, ErrorCode::kTrackMuted);
  run_for(1s);
  EXPECT_EQ(presenter.keyframe_request_count, request_count);
  presenter.core.set_track_muted(now(), track_id, false);
  run_for(1s);
  EXPECT_EQ(presenter.keyframe_request_count, request_count + 1);
}

TEST_P(KeyframeTest, KeyframeWithoutPermissionIsRequestedAfterTheGrant) {
  Participant& listener = add_participant(0, {.can_publish = false});
  listener.core.join(now());
  run_source(2s);
  const uint8_t track_id = listener.core.publish_track(now(), {TrackKind::kVideo}).track_id;
  ASSERT_EQ(listener.send_packet(track_id, 100, {true, true}).error, ErrorCode::kPermissionDenied);
  run_for(1s);
  EXPECT_EQ(listener.keyframe_request_count, 0);
  listener.core.refresh_token(now(), create_token(listener.core.get_identity()));
  run_for(1s);
  EXPECT_EQ(listener.keyframe_request_count, 1);
}

TEST_P(KeyframeTest, MemberThatJoinsDuringAMuteGetsAStaticScreenAfterIt) {
  get_presenter().core.set_track_muted(now(), kScreen, true);
  Participant& joiner = add_participant(0);
  joiner.core.join(now());
  run_source(3s);
  get_presenter().core.set_track_muted(now(), kScreen, false);
  run_source(1s);
  expect_current_picture(joiner);
}

TEST_P(KeyframeTest, SlideThatChangesDuringUplinkLossArrivesSoonAfterIt) {
  get_viewer().downlink = {.bits_per_second = 20e6};
  for (const size_t packet_count : {100, 250, 100, 250}) {
    get_presenter().uplink.loss_ratio = 0.3;
    keyframe_packet_count_ = packet_count;
    send_frame(true, packet_count);
    run_source(4s);
    get_presenter().uplink.loss_ratio = 0;
    run_source(8s);
    expect_current_picture(get_viewer());
    run_source(30s);
  }
}

TEST_P(KeyframeTest, LargeSlidesReachAVerySlowDownlink) {
  get_viewer().downlink = {.bits_per_second = 0.5e6, .queue_limit = 100ms};
  for (const size_t packet_count : {62, 100, 100, 100}) {
    keyframe_packet_count_ = packet_count;
    send_frame(true, packet_count);
    run_source(20s);
    expect_current_picture(get_viewer());
  }
}

TEST_P(KeyframeTest, LargeSlidesOfASpeakerReachAVerySlowDownlink) {
  audio_track_id_ = get_presenter().core.publish_track(now(), {TrackKind::kAudio}).track_id;
  get_viewer().downlink = {.bits_per_second = 0.5e6, .queue_limit = 100ms};
  for (const size_t packet_count : {100, 62, 100}) {
    keyframe_packet_count_ = packet_count;
    send_frame(true, packet_count);
    run_source(20s);
    expect_current_picture(get_viewer());
  }
}

TEST_P(KeyframeTest, LostKeyframeOfAStaticSourceIsReplacedAtTheFirstRequest) {
  run_source(5s);
  network_.filter = [this, end_time = now() + 350ms,
                     route_datagram = network_.filter](const auto& datagram) {
    const bool is_lost = now() < end_time && datagram.bytes.size() > 500 &&
                         datagram.destination == get_viewer().port.address;
    return !is_lost && route_datagram(datagram);
  };
  send_frame(true);
  run_source(800ms);
  expect_current_picture(get_viewer());
}

class DistantKeyframeTest : public KeyframeTest {
 protected:
  DistantKeyframeTest() {
    site_delay_ = 100ms;
    run_for(40s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DistantKeyframeTest, ::testing::Values(1));

TEST_P(DistantKeyframeTest, SlideThatFollowsARelayFailureArrivesWithinOneSecond) {
  for (Participant& participant : participants_) {
    run_source(8s);
    kill_relay(get_relay(participant.core.get_statistics().relays.primary));
    const auto& deliveries = get_viewer().get_flow(get_presenter(), kScreen).deliveries;
    const size_t delivery_count = deliveries.size();
    send_frame(true);
    run_source(950ms);
    EXPECT_GE(deliveries.size(), delivery_count + keyframe_packet_count_);
    run_source(500ms);
    expect_current_picture(get_viewer());
  }
}

class SlideShowTest : public KeyframeTest {
 protected:
  // The first viewer starts a camera, which the returned one watches.
  Participant& add_camera_viewer(double downlink_bits_per_second) {
    audio_track_id_ = get_presenter().core.publish_track(now(), {TrackKind::kAudio}).track_id;
    Participant& camera = get_viewer();
    Participant& viewer = add_participant(1);
    viewer.downlink = {.bits_per_second = downlink_bits_per_second, .queue_limit = 100ms};
    viewer.core.join(now());
    run_source(1s);
    camera.start_media({500e3});
    run_source(5s);
    return viewer;
  }

  void schedule_camera_pause(Duration delay, Duration duration) {
    Participant& camera = get_viewer();
    camera.timers.emplace(now() + delay, [&] { camera.is_video_paused = true; });
    camera.timers.emplace(now() + delay + duration, [&] { camera.is_video_paused = false; });
  }

  void expect_slides_to_yield(Participant& viewer) {
    Participant& camera = get_viewer();
    keyframe_packet_count_ = 150;
    for (int slide = 0; slide < 12; ++slide) {
      if (slide == 6) window_start_ = now();
      window_end_ = now();
      send_frame(true, keyframe_packet_count_);
      run_source(2500ms);
    }
    const FlowSummary video = summarize_flow(camera, viewer, kVideo);
    EXPECT_EQ(video.delivery_ratio, 1);
    EXPECT_LT(video.delay_p99, 800ms);
    run_source(20s);
    expect_current_picture(viewer);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlideShowTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(SlideShowTest, SlideShowAboveTheDownlinkIsDeclinedUntilItEnds) {
  expect_slides_to_yield(add_camera_viewer(1e6));
}

TEST_P(SlideShowTest, SlidesThatNearlyFitBesideACameraArrive) {
  Participant& viewer = add_camera_viewer(0.8e6);
  keyframe_packet_count_ = 150;
  testing::expect_known_issue([&] {
    for (int slide = 0; slide < 6; ++slide) {
      send_frame(true, keyframe_packet_count_);
      run_source(8s);
      expect_current_picture(viewer);
    }
  });
}

TEST_P(SlideShowTest, SlideShowYieldsToACameraThatHasPausedOnce) {
  Participant& viewer = add_camera_viewer(1e6);
  schedule_camera_pause(0s, 500ms);
  run_source(5500ms);
  expect_slides_to_yield(viewer);
}

TEST_P(SlideShowTest, SlideShowYieldsToACameraThatPausesDuringItsStart) {
  Participant& viewer = add_camera_viewer(1e6);
  for (const Duration delay : {1s, 3s, 5s}) schedule_camera_pause(delay, 500ms);
  expect_slides_to_yield(viewer);
}

TEST_P(SlideShowTest, SlideShowYieldsToACameraAtTwoFramesPerSecond) {
  get_viewer().frames_per_second = 2;
  get_viewer().keyframe_size_ratio = 1;
  expect_slides_to_yield(add_camera_viewer(1e6));
}

TEST_P(SlideShowTest, SlideShowYieldsToACameraThatWasBrieflyDeclined) {
  get_viewer().frames_per_second = 2;
  get_viewer().keyframe_size_ratio = 1;
  Participant& viewer = add_camera_viewer(1e6);
  // This stands for an estimate that has dipped below the camera's rate.
  const std::string camera_identity(get_viewer().core.get_identity());
  viewer.core.set_video_preference(now(), camera_identity, {.is_enabled = false});
  viewer.timers.emplace(now() + 6s,
                        [&] { viewer.core.set_video_preference(now(), camera_identity, {}); });
  testing::expect_known_issue([&] { expect_slides_to_yield(viewer); });
}

TEST_P(KeyframeTest, KeyframeOfOverOneMegabyteReachesAPacedDownlink) {
  get_viewer().downlink = {.bits_per_second = 10e6, .queue_limit = 100ms};
  keyframe_packet_count_ = 1400;
  send_frame(true, keyframe_packet_count_);
  run_source(15s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, KeyframeTakesTwoSecondsOnTheDownlink) {
  get_viewer().downlink = {.bits_per_second = 1e6, .queue_limit = 100ms};
  keyframe_packet_count_ = 200;
  send_frame(true, keyframe_packet_count_);
  run_source(10s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, SlidesAreTimelyAgainAfterASlowPeriodOfTheDownlink) {
  keyframe_packet_count_ = 50;
  for (const double bits_per_second : {0.5e6, 0.5e6, 500e6, 500e6, 500e6, 500e6}) {
    get_viewer().downlink.bits_per_second = bits_per_second;
    send_frame(false, 50);
    run_source(3s);
  }
  send_frame(false, 50);
  run_source(900ms);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, SlidesExceedTheBucketOfTheUplink) {
  police_link(get_presenter().port.uplink, 5e6);
  expect_slide_show();
}

TEST_P(KeyframeTest, SlidesExceedTheBucketOfTheDownlink) {
  police_link(get_viewer().port.downlink, 20e6);
  expect_slide_show();
}

TEST_P(KeyframeTest, SlidesExceedTheQueueOfTheUplink) {
  get_presenter().uplink.bits_per_second = 2e6;
  expect_slide_show();
}

TEST_P(KeyframeTest, MovingSourceRejoins) {
  rejoin_presenter();
  run_source(1s, 3);
  run_source(500ms);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, StaticSourceRejoins) {
  rejoin_presenter();
  run_source(1s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, KeyframeIsRefusedBeforeTheJoin) {
  Participant& joiner = add_participant(0);
  joiner.core.publish_track(now(), {TrackKind::kVideo});
  ASSERT_EQ(joiner.send_packet(kScreen, 1000, {true, true}).error, ErrorCode::kNotJoined);
  joiner.core.join(now());
  run_for(1s);
  EXPECT_GE(joiner.keyframe_request_count, 1);
}

TEST_P(KeyframeTest, SourceFilterMakesAShortGap) {
  send_frame(false);
  get_viewer().core.leave_source(now(), get_presenter().core.get_identity());
  get_viewer().is_cut_off_from_directory = true;
  run_source(100ms, 3);
  get_viewer().core.join_source(now(), get_presenter().core.get_identity());
  get_viewer().is_cut_off_from_directory = false;
  run_source(1500ms);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, StaticSourceChangesWhileItIsFilteredOrDeclined) {
  const std::string identity = get_presenter().core.get_identity();
  get_viewer().core.leave_source(now(), identity);
  run_source(1s, 3);
  run_source(3s);
  get_viewer().core.join_source(now(), identity);
  run_source(1s);
  expect_current_picture(get_viewer());

  get_viewer().core.set_video_preference(now(), identity, {.is_enabled = false});
  run_source(1s, 3);
  run_source(3s);
  get_viewer().core.set_video_preference(now(), identity, {});
  run_source(1s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, LastFramesAreDroppedForTheBacklog) {
  get_presenter().uplink.bits_per_second = 2e6;
  run_source(2s, 20);
  for (const uint64_t count = get_presenter().core.get_statistics().withheld_packet_count;
       get_presenter().core.get_statistics().withheld_packet_count == count;) {
    send_frame(false, 40);
    run_for(33ms);
  }
  run_source(4s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, LastFramesAreLostInAnOutageOfTheViewer) {
  get_viewer().downlink.loss_ratio = 1;
  run_source(200ms, 3);
  run_source(1s + (GetParam() % 2) * 4s);
  get_viewer().downlink.loss_ratio = 0;
  run_source(5s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, OutageOfTheViewerSetsNoDownlinkLimit) {
  site_delay_ = 10ms;
  const uint8_t audio = get_presenter().core.publish_track(now(), {TrackKind::kAudio}).track_id;
  for (Duration delay = 0s; delay < 120s; delay += 20ms)
    get_presenter().timers.emplace(now() + delay, [&] { get_presenter().send_packet(audio, 80); });
  run_source(6s);
  for (const Duration duration : {9s, 12s, 15s, 18s, 24s}) {
    get_viewer().uplink.loss_ratio = get_viewer().downlink.loss_ratio = 1;
    run_source(2s);
    send_frame(false);
    run_source(duration - 2s);
    get_viewer().uplink.loss_ratio = get_viewer().downlink.loss_ratio = 0;
    run_source(6s);
    EXPECT_EQ(get_viewer().core.get_statistics().downlink_estimate_bps, std::nullopt);
  }
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, RequestsAreLostInAnOutageOfTheViewersUplink) {
  get_viewer().uplink.mtu = 0;
  get_viewer().downlink.mtu = 1000;
  send_frame(false);
  run_source(5s);
  get_viewer().uplink.mtu = get_viewer().downlink.mtu = 1500;
  run_source(5s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, RequestedKeyframesAreLostForSeveralSeconds) {
  get_viewer().downlink.mtu = 1000;
  send_frame(false);
  run_source(6s);
  get_viewer().downlink.mtu = 1500;
  run_source(5s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, LastFramesAreLostWithAllRelays) {
  kill_all_relays();
  run_source(100ms, 3);
  run_source(6s);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, LastFrameIsLostWithThePresentersRelay) {
  run_source(3s);
  kill_relay(get_relay(get_presenter().core.get_relays().primary));
  send_frame(false, 90);
  run_source(1500ms);
  expect_current_picture(get_viewer());
}

TEST_P(KeyframeTest, SlowSimulcastSourceKeepsItsLayer) {
  const std::vector<uint8_t> layers = publish_layers();
  const auto send_slide = [&](bool is_keyframe) {
    for (const uint8_t track_id : layers)
      get_presenter().send_packet(track_id, 1000, {is_keyframe, true});
  };
  for (int index = 0; index < 2; ++index, run_for(500ms)) send_slide(true);
  window_start_ = now();
  get_presenter().keyframe_request_count = 0;
  for (int index = 0; index < 5; ++index, run_for(2500ms)) send_slide(false);
  window_end_ = now();
  EXPECT_EQ(summarize_flow(get_presenter(), get_viewer(), layers[0]).delivery_ratio, 0);
  EXPECT_EQ(summarize_flow(get_presenter(), get_viewer(), layers[1]).delivery_ratio, 1);
  EXPECT_EQ(get_presenter().keyframe_request_count, 0);
}

TEST_P(KeyframeTest, RequestedKeyframeOfOneLayerStopsNoOtherLayer) {
  Participant& thumbnail_viewer = add_participant(0);
  thumbnail_viewer.core.join(now());
  const std::vector<uint8_t> layers = publish_layers();
  run_source(2s);
  for (int index = 0; index < 2; ++index, run_for(500ms)) {
    for (const uint8_t track_id : layers) get_presenter().send_packet(track_id, 1000, {true, true});
  }
  run_for(4s);
  get_presenter().keyframe_request_count = 0;
  thumbnail_viewer.core.set_video_preference(now(), get_presenter().core.get_identity(),
                                             {.max_layer = 0});
  run_for(1s);
  ASSERT_GE(get_presenter().keyframe_request_count, 1);
  get_presenter().send_packet(layers[0], 1000, {true, true});
  run_for(1s);
  get_presenter().keyframe_request_count = 0;
  run_for(5s);
  EXPECT_EQ(get_presenter().keyframe_request_count, 0);
}

TEST_P(KeyframeTest, JoinerWithoutARelayGetsAStaticSource) {
  run_source(3s);
  Participant& joiner = add_participant(0);
  joiner.is_cut_off_from_relays = true;
  joiner.core.join(now());
  run_source(8s);
  expect_current_picture(joiner);
}

}  // namespace
}  // namespace listcast::client
