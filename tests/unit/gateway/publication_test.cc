// A browser's video on its way from a gateway into a call.
#include "gateway/call_member.h"
#include "tests/unit/client/call_fixture.h"
#include "tests/unit/webrtc/browser_stub.h"

namespace listcast::gateway {
namespace {

class PublicationTest : public client::CallFixture,
                        public CallMember::Handler,
                        public VideoScheduler::Receiver {
 protected:
  PublicationTest() {
    add_port_owner(0);
    add_participant(1);
    join_all();
    const rtp::Codec* codec = rtp::find_codec("vp8");
    const webrtc::Offer offer{.sections = {{.mid = "0", .formats = {{codec, 96}}, .ssrcs = {1}}}};
    browser_.connect(offer);
    browser_.apply_offer(offer, {"0"});
    tracks_.set_publications({{"0", {.label = "screen", .codec = codec}}});
    tracks_.update_tracks(now(), participants_[0].core);
    run_for(1s);
  }

  size_t count_keyframe_requests() {
    size_t count = 0;
    for (const Bytes& packet : browser_.receive_packets())
      count += rtp::parse_rtcp(packet).value_or(rtp::RtcpContent{}).keyframe_request_ssrcs.size();
    return count;
  }

  void send_event(const Event&) override {}
  // The participant takes the rosters of the core, so a member has nothing to report.
  bool is_backlogged() const override { return true; }
  void handle_media_output(TimePoint, TimePoint) override {}
  void deliver_video(TimePoint, const rtp::SourcePacket&, bool) override {}
  void deliver_gap(const Gap&) override {}
  void handle_joined() override {}
  void handle_left() override {}
  void handle_state(const std::string&) override {}
  void send_record(const std::string& /*state*/) override {}
  void send_error(const SignalingError&, std::string_view, bool) override {}

  webrtc::BrowserStub browser_;
  LocalTracks tracks_{browser_.connection};
};
INSTANTIATE_TEST_SUITE_P(Seeds, PublicationTest, ::testing::Values(1));

TEST_P(PublicationTest, OnlyAnUnmuteRequestsAKeyframe) {
  browser_.send_packet(rtp::encode_packet({true, 96, 1, 0, 1, {}, {}, Bytes{0x10, 0}}));
  for (const std::set<std::string>& labels :
       std::vector<std::set<std::string>>{{}, {"microphone"}, {}, {"screen"}, {"screen"}}) {
    tracks_.set_muted_labels(browser_.now, labels);
    EXPECT_EQ(count_keyframe_requests(), 0);
  }
  tracks_.set_muted_labels(browser_.now, {});
  EXPECT_EQ(count_keyframe_requests(), 1);
}

TEST_P(PublicationTest, OfferedTrackIdsReplaceThoseOfAnOlderRecord) {
  client::ClientCore& core = participants_[0].core;
  const rtp::Codec* codec = rtp::find_codec("vp8");
  const Publications publications{
      {"0", {.label = "screen", .codec = codec, .track_ids = {5}}},
      {"1", {.label = "camera", .codec = codec, .layer_count = 2, .track_ids = {0, 15}}}};
  LocalTracks::check_publications(publications);
  tracks_.set_publications(publications);
  tracks_.update_tracks(now(), core);
  std::map<int, std::string> labels;
  for (const TrackInfo& track : core.list_local_tracks())
    labels[track.track_id] = track.config.label;
  EXPECT_EQ(labels, (std::map<int, std::string>{{0, "camera"}, {5, "screen"}, {15, "camera"}}));
}

TEST_P(PublicationTest, TrackIdsMustBeDistinctAndComplete) {
  for (const std::vector<uint8_t>& track_ids : std::vector<std::vector<uint8_t>>{{}, {1}, {1, 5}}) {
    EXPECT_THROW(
        LocalTracks::check_publications(
            {{"0", {.track_ids = {5}}}, {"1", {.layer_count = 2, .track_ids = track_ids}}}),
        SignalingError);
  }
}

TEST_P(PublicationTest, SenderReportBehindAFrameOfASlowSourceDiscardsNothing) {
  client::Participant& sender = participants_[0];
  VideoScheduler scheduler;
  SourcePacketCache source_packets;
  CallMember member(sender.core, "", browser_.connection, tracks_, scheduler, *this, source_packets,
                    *this);
  for (int index = 0; index < 20; ++index) {
    member.send_media(now(), 0, Bytes(300), {index == 0, true});
    if (index >= 10) member.send_media(now(), 0, Bytes(28), {false, true});
    run_for(1s);
  }
  EXPECT_EQ(participants_[1].get_flow(sender, 0).deliveries.size(), 30);
}

TEST_P(PublicationTest, LeaveOfALiveKitClientFollowsItsReliableMessages) {
  client::Participant& sender = participants_[0];
  VideoScheduler scheduler;
  SourcePacketCache source_packets;
  CallMember member(sender.core, "", browser_.connection, tracks_, scheduler, *this, source_packets,
                    *this);
  for (int index = 0; index < 20; ++index) sender.core.send_data(now(), Bytes(kMaxDataBytes), {});
  member.leave_call(now(), /*awaits_data=*/true);
  for (int step = 0; step < 50; ++step) {
    run_for(100ms);
    member.handle_timeout(now());
  }
  EXPECT_EQ(participants_[1].data_messages.size(), 20);
  EXPECT_EQ(participants_[1].core.get_roster().members.size(), 1);
}

}  // namespace
}  // namespace listcast::gateway
