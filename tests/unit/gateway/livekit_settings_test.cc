// What a LiveKit client has set holds at each of its gateways, also if its SDK does not repeat it.
#include "tests/unit/gateway/livekit_fixture.h"

namespace listcast::gateway::livekit_testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Property;
using ::testing::SizeIs;

class LiveKitSettingsTest : public LiveKitFixture {
 protected:
  Client publish_camera(bool is_restricted) {
    const Client client = connect_client({create_token("ann")});
    if (has_two_connections_) connect_transport(add_transport(), answer_offers(client).sdp());
    *sync_request_.mutable_sync_state()->add_publish_tracks() =
        add_track(client, lk::CAMERA).track_published();
    client.send_request(make_publishing_offer("cid"));
    set_restriction(client, is_restricted);
    connect_transport(add_transport(),
                      client.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp());
    run_for(1s);
    return client;
  }

  void set_restriction(const Client& client, bool is_restricted) {
    lk::SignalRequest request;
    request.mutable_subscription_permission()->set_all_participants(!is_restricted);
    client.send_request(request);
    run_for(100ms);
  }

  Client resume_camera(const livekit::AccessToken& token) {
    const Client client = connect_client(token, true, 1);
    client.send_request(sync_request_);
    client.send_request(make_publishing_offer("cid"));
    return client;
  }

  void expect_camera(bool is_muted) {
    EXPECT_THAT(list_tracks("ann"), ElementsAre(Property(&lk::TrackInfo::muted, is_muted)));
  }

  void set_disabled(const Client& client, const std::string& sid, bool is_disabled) {
    lk::SignalRequest request;
    request.mutable_track_setting()->add_track_sids(sid);
    request.mutable_track_setting()->set_disabled(is_disabled);
    client.send_request(request);
    run_for(300ms);
  }

  std::set<uint32_t> collect_ssrcs(ClientTransport& transport) {
    transport.ssrcs.clear();
    run_for(1s);
    return transport.ssrcs;
  }

  lk::SignalRequest sync_request_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LiveKitSettingsTest, ::testing::Values(1));

TEST_P(LiveKitSettingsTest, RestrictionOutlastsAResumptionUntilTheClientLiftsIt) {
  const Client second = resume_camera(publish_camera(true).take_token());
  expect_camera(true);
  set_restriction(second, false);
  expect_camera(false);
}

TEST_P(LiveKitSettingsTest, RestrictionOutlastsARebuild) {
  const Client second = connect_client(publish_camera(true).take_token(), false, 1);
  add_track(second, lk::CAMERA);
  second.send_request(make_publishing_offer("cid"));
  expect_camera(true);
}

TEST_P(LiveKitSettingsTest, RestrictionCoversATrackThatPrecedesTheSyncState) {
  has_two_connections_ = true;
  const Client second = connect_client(publish_camera(true).take_token(), true, 1);
  add_track(second, lk::SCREEN_SHARE);
  second.send_request(make_publishing_offer("cid"));
  expect_camera(true);
}

TEST_P(LiveKitSettingsTest, RestrictionFollowsFromTheRecordIfTheTokenLacksIt) {
  for (const bool is_restricted : {true, false}) {
    sync_request_.Clear();
    livekit::AccessToken token = publish_camera(is_restricted).take_token();
    token.state.clear_restricts_subscribers();
    resume_camera(token);
    expect_camera(is_restricted);
  }
}

TEST_P(LiveKitSettingsTest, DisabledAudioStopsAndContinuesWithoutASequenceGap) {
  add_browser(1);
  const Client client = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(client, 1);
  ClientTransport& transport = add_transport();
  connect_transport(transport, answer.sdp());
  const uint32_t ssrc = webrtc::parse_offer(answer.sdp()).get_section("101").ssrcs.at(0);
  for (const bool is_disabled : {true, false}) {
    set_disabled(client, answer.mid_to_track_id().at("101"), is_disabled);
    const std::set<uint32_t> ssrcs = collect_ssrcs(transport);
    EXPECT_EQ(ssrcs.contains(ssrc), !is_disabled);
    EXPECT_THAT(ssrcs, SizeIs(is_disabled ? 1 : 2));
  }
  const std::vector<uint16_t>& sequences = transport.sequences.at(ssrc);
  EXPECT_EQ(sequences.back() - sequences.front() + 1,
            std::set(sequences.begin(), sequences.end()).size());
}

TEST_P(LiveKitSettingsTest, DisabledTracksStayDisabledAfterAResumption) {
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(first, 1);
  ClientTransport& transport = add_transport();
  connect_transport(transport, answer.sdp());
  for (const auto& [mid, sid] : answer.mid_to_track_id()) set_disabled(first, sid, true);
  const Client second = connect_client(first.take_token(), true, 1);
  *sync_request_.mutable_sync_state()->mutable_answer() = answer;
  second.send_request(sync_request_);
  connect_transport(transport, negotiate_sections(second, 1).sdp(), 1);
  EXPECT_THAT(collect_ssrcs(transport), IsEmpty());
  for (const auto& [mid, sid] : answer.mid_to_track_id()) set_disabled(second, sid, false);
  EXPECT_THAT(collect_ssrcs(transport), SizeIs(2));
}

}  // namespace
}  // namespace listcast::gateway::livekit_testing
