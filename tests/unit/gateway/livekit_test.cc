// LiveKit's signaling against a gateway core. tests/e2e/test_livekit.py has the real SDKs.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client/control/data_stream.h"
#include "gateway/livekit/livekit_signaling.h"
#include "tests/support/webrtc_offer.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

struct Client {
  void send_request(const lk::SignalRequest& request) const {
    websocket->to_gateway.push_back(request.SerializeAsString());
  }

  // With `count` sections that receive video, and three that receive audio.
  void send_offer(size_t count) const {
    std::string sdp = testing::kWebRtcOffer;
    for (size_t mid = 2; mid <= count + 3; ++mid) {
      const bool is_video = mid <= count;
      sdp += fmt::format(
          "m={} 9 UDP/TLS/RTP/SAVPF {}\r\nc=IN IP4 0.0.0.0\r\na=recvonly\r\n"
          "a=rtpmap:96 VP8/90000\r\na=rtpmap:111 opus/48000/2\r\na=mid:{}\r\n",
          is_video ? "video" : "audio", is_video ? 96 : 111, is_video ? mid : 100 + mid - count);
    }
    lk::SignalRequest request;
    request.mutable_offer()->set_sdp(sdp);
    send_request(request);
  }

  // Removes and returns the responses of one type.
  std::vector<lk::SignalResponse> take_responses(lk::SignalResponse::MessageCase type) const {
    std::vector<lk::SignalResponse> responses;
    std::erase_if(websocket->to_browser, [&](const std::string& bytes) {
      lk::SignalResponse response;
      EXPECT_TRUE(response.ParseFromString(bytes));
      if (response.message_case() == type) responses.push_back(response);
      return response.message_case() == type;
    });
    return responses;
  }

  livekit::AccessToken take_token() const {
    const auto responses = take_responses(lk::SignalResponse::kRefreshToken);
    return livekit::parse_access_token(responses.at(responses.size() - 1).refresh_token());
  }

  std::shared_ptr<testing::MemoryWebSocket> websocket =
      std::make_shared<testing::MemoryWebSocket>();
};

class LiveKitTest : public GatewayFixture {
 protected:
  Client connect_client(livekit::AccessToken token, bool reconnects = false,
                        size_t gateway_index = 0) {
    Client client;
    lk::JoinRequest request;
    request.mutable_connection_settings()->set_auto_subscribe(true);
    request.set_reconnect(reconnects);
    gateways_[gateway_index].open_session(
        client.websocket,
        std::make_unique<LiveKitSignaling>(client.websocket, std::move(token), request));
    run_for(2s);
    return client;
  }

  lk::SessionDescription negotiate_sections(const Client& client, size_t count) {
    client.send_offer(count);
    run_for(100ms);
    return client.take_responses(lk::SignalResponse::kAnswer).at(0).answer();
  }

  // Returns the response to the request for a track.
  lk::SignalResponse add_track(const Client& client, lk::TrackSource source) {
    lk::SignalRequest request;
    request.mutable_add_track()->set_source(source);
    request.mutable_add_track()->set_type(lk::VIDEO);
    client.send_request(request);
    run_for(10ms);
    const auto published = client.take_responses(lk::SignalResponse::kTrackPublished);
    return published.empty() ? client.take_responses(lk::SignalResponse::kRequestResponse).at(0)
                             : published.at(0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LiveKitTest, ::testing::Values(1));

TEST_P(LiveKitTest, AsksOnceForMissingSectionsAlsoIfAnOfferCrosses) {
  const Client client = connect_client({create_token("ann")});
  negotiate_sections(client, 1);
  add_browser(0);
  add_browser(1);
  add_browser(1);
  run_for(2s);
  size_t count = 1;
  for (size_t round = 0; round < 4; ++round) {
    const size_t previous_count = count;
    for (const auto& response :
         client.take_responses(lk::SignalResponse::kMediaSectionsRequirement))
      count += response.media_sections_requirement().num_videos();
    negotiate_sections(client, previous_count);
  }
  EXPECT_EQ(count, 3);
  EXPECT_THAT(negotiate_sections(client, count).mid_to_track_id(), SizeIs(6));
}

TEST_P(LiveKitTest, ResumesElsewhereWithItsSectionsAndWithNewSsrcsAndCertificate) {
  add_browser(1);
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(first, 2);
  directory_port_->is_stopped = true;
  livekit::AccessToken token = first.take_token();
  for (const size_t gateway_index : {0, 1}) {
    const Client second = connect_client(token, true, gateway_index);
    token = second.take_token();
    EXPECT_EQ(token.state.use_count(), gateway_index + 1);
    lk::SignalRequest request;
    *request.mutable_sync_state()->mutable_answer() = answer;
    second.send_request(request);
    const lk::SessionDescription next_answer = negotiate_sections(second, 2);
    for (const char* mid : {"1", "2"})
      EXPECT_EQ(next_answer.mid_to_track_id().at(mid), answer.mid_to_track_id().at(mid));
    const webrtc::Offer previous = webrtc::parse_offer(answer.sdp());
    const webrtc::Offer next = webrtc::parse_offer(next_answer.sdp());
    EXPECT_NE(next.fingerprint, previous.fingerprint);
    EXPECT_GT(next.sections[1].ssrcs.front(), previous.sections[2].ssrcs.back());
  }
}

TEST_P(LiveKitTest, ReconnectionThatItsClientHasAbandonedTakesNothingOver) {
  const Client client = connect_client({create_token("ann")});
  connect_client(client.take_token(), true);
  EXPECT_FALSE(client.websocket->is_closed);
}

TEST_P(LiveKitTest, RecordOfALeftMemberLeadsToANewJoinWithTheBackendsToken) {
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const livekit::AccessToken token = first.take_token();
  lk::SignalRequest request;
  request.mutable_leave();
  first.send_request(request);
  run_for(1s);
  const Client second = connect_client(token);
  EXPECT_EQ(second.take_responses(lk::SignalResponse::kLeave).at(0).leave().action(),
            lk::LeaveRequest::RECONNECT);
  EXPECT_THAT(second.take_token().record, IsEmpty());
}

TEST_P(LiveKitTest, DamagedRecordLeadsToANewJoin) {
  const Client resuming = connect_client({create_token("ann"), "damaged"}, true);
  resuming.send_offer(1);
  run_for(100ms);
  EXPECT_TRUE(resuming.websocket->is_closed);
  EXPECT_THAT(resuming.take_token().record, IsEmpty());
}

TEST_P(LiveKitTest, RefusesATrackThatTheTokenOrTheLimitForbids) {
  const Client client =
      connect_client({create_token("ann", {.publish_sources = to_mask(TrackSource::kCamera)})});
  EXPECT_EQ(add_track(client, lk::SCREEN_SHARE).request_response().reason(),
            lk::RequestResponse::NOT_ALLOWED);
  std::set<std::string> sids;
  for (size_t index = 0; index < kMaxTracksPerMember; ++index)
    sids.insert(add_track(client, lk::CAMERA).track_published().track().sid());
  EXPECT_THAT(sids, SizeIs(kMaxTracksPerMember));
  EXPECT_THAT(add_track(client, lk::CAMERA).request_response().message(),
              HasSubstr("the limit is 16"));
}

TEST_P(LiveKitTest, KeepsOneWindowPerSenderForAClientWithoutDataChannels) {
  LiveKitDataBridge bridge(add_participant(0).core, 0, [](ByteView) {});
  for (uint64_t id = 1; id <= 1000; ++id) {
    for (const uint32_t sender_id : {1, 2})
      bridge.deliver_message(now(), {.sender_id = sender_id, .message_id = id});
  }
  EXPECT_EQ(bridge.get_waiting_count(), 2 * client::kDataWindowSize);
}

TEST_P(LiveKitTest, AnswersAnUnsupportedRequest) {
  const Client client = connect_client({create_token("ann")});
  lk::SignalRequest request;
  request.mutable_get_data_blob_request()->set_request_id(7);
  client.send_request(request);
  run_for(10ms);
  EXPECT_EQ(client.take_responses(lk::SignalResponse::kRequestResponse)
                .at(0)
                .request_response()
                .request_id(),
            7);
  EXPECT_FALSE(client.websocket->is_closed);
}

TEST_P(LiveKitTest, MalformedMessageOrOfferEndsTheMembership) {
  add_browser(1);
  const Client observer = connect_client({create_token("bob")});
  lk::SignalRequest offer;
  offer.mutable_offer()->set_sdp("no SDP");
  for (const std::string& message : {std::string("\xff\xff"), offer.SerializeAsString()}) {
    const Client client = connect_client({create_token("ann")});
    observer.websocket->to_browser.clear();
    client.websocket->to_gateway.push_back(message);
    run_for(1s);
    EXPECT_TRUE(client.websocket->is_closed);
    EXPECT_THAT(client.take_responses(lk::SignalResponse::kLeave), Not(IsEmpty()));
    EXPECT_EQ(
        observer.take_responses(lk::SignalResponse::kUpdate).at(0).update().participants(0).state(),
        lk::ParticipantInfo::DISCONNECTED);
  }
}

}  // namespace
}  // namespace listcast::gateway
