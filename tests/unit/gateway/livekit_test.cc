// LiveKit's signaling against a gateway core. tests/e2e/test_livekit.py has the real SDKs.
#include "tests/support/known_issue.h"
#include "tests/unit/gateway/livekit_fixture.h"

namespace listcast::gateway::livekit_testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

class LiveKitTest : public LiveKitFixture {};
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

TEST_P(LiveKitTest, ResumesElsewhereWithItsSectionsAndKeysAndWithNewSsrcs) {
  add_browser(1);
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(first, 2);
  ClientTransport& transport = add_transport();
  connect_transport(transport, answer.sdp());
  directory_port_->is_stopped = true;
  livekit::AccessToken token = first.take_token();
  for (const size_t gateway_index : {0, 1}) {
    const Client second = connect_client(token, true, gateway_index);
    EXPECT_EQ(second.take_token().state.use_count(), gateway_index + 1);
    lk::SignalRequest request;
    *request.mutable_sync_state()->mutable_answer() = answer;
    second.send_request(request);
    const lk::SessionDescription next_answer = negotiate_sections(second, 2);
    for (const char* mid : {"1", "2"})
      EXPECT_EQ(next_answer.mid_to_track_id().at(mid), answer.mid_to_track_id().at(mid));
    EXPECT_EQ(webrtc::parse_offer(next_answer.sdp()).fingerprint,
              webrtc::parse_offer(answer.sdp()).fingerprint);
    const std::set<uint32_t> previous_ssrcs = std::exchange(transport.ssrcs, {});
    connect_transport(transport, next_answer.sdp(), gateway_index);
    ASSERT_THAT(transport.ssrcs, SizeIs(4));
    EXPECT_GT(*transport.ssrcs.begin(), *previous_ssrcs.rbegin());
    token = second.take_token();
  }
  const std::vector<uint16_t>& sequences = transport.transport_sequences;
  EXPECT_TRUE(std::ranges::is_sorted(sequences));
  EXPECT_GT(sequences.back(), 1 << 15);
}

// Android's SDK repeats one token for all attempts. A repeated SSRC would repeat SRTP's nonces.
TEST_P(LiveKitTest, EachUseOfOneTokenGetsHigherSsrcs) {
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(first, 1);
  connect_transport(add_transport(), answer.sdp());
  livekit::AccessToken token = first.take_token();
  uint32_t highest_ssrc = 0;
  for (uint32_t attempt = 0; attempt < 6; ++attempt) {
    token.state.set_use_count(attempt);
    const Client second = connect_client(token, true, attempt % 2);
    lk::SignalRequest request;
    *request.mutable_sync_state()->mutable_answer() = answer;
    second.send_request(request);
    const std::vector<uint32_t> ssrcs =
        webrtc::parse_offer(negotiate_sections(second, 1).sdp()).sections.at(1).ssrcs;
    EXPECT_GT(ssrcs.at(0), std::exchange(highest_ssrc, ssrcs.at(1)) + 100);
  }
}

TEST_P(LiveKitTest, SimultaneousUsesOfOneTokenGetDifferentSsrcs) {
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  const livekit::AccessToken token = first.take_token();
  const std::array clients{connect_client(token, true, 0), connect_client(token, true, 1)};
  for (const Client& client : clients) client.send_offer(1);
  run_for(500ms);
  std::set<uint32_t> ssrcs;
  for (const Client& client : clients) {
    const std::string sdp = client.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp();
    ssrcs.insert(webrtc::parse_offer(sdp).sections.at(1).ssrcs.at(0));
  }
  testing::expect_known_issue([&] { EXPECT_THAT(ssrcs, SizeIs(2)); });
}

TEST_P(LiveKitTest, BrowsersTokenAndTheGatewayKeyDoNotOpenItsTransport) {
  sdk_ = lk::ClientInfo::JS;
  add_browser(1);
  Client client = connect_client({create_token("ann")});
  lk::SessionDescription answer = negotiate_sections(client, 1);
  ClientTransport& transport = add_transport();
  connect_transport(transport, answer.sdp());
  for (const size_t gateway_index : {1, 0}) {
    const livekit::AccessToken token = client.take_token();
    EXPECT_FALSE(open_transport(token, /*secret=*/""));
    client = connect_client(token, true, gateway_index);
    lk::SignalRequest request;
    request.mutable_track_setting();
    client.send_request(request);
    *request.mutable_sync_state()->mutable_answer() = answer;
    client.send_request(request);
    answer = negotiate_sections(client, 1);
    transport.ssrcs.clear();
    connect_transport(transport, answer.sdp(), gateway_index);
    EXPECT_THAT(transport.ssrcs, SizeIs(2));
  }
}

TEST_P(LiveKitTest, NativeTokenAndTheGatewayKeyDoNotOpenItsTransport) {
  const Client client = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(client, 1).sdp());
  EXPECT_FALSE(open_transport(client.take_token(), /*secret=*/""));
}

TEST_P(LiveKitTest, NativeTokenContinuesNoTransportWithoutItsSessionId) {
  const Client first = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  const Client thief = connect_client(first.take_token(), true, 1);
  lk::SignalRequest offer = make_publishing_offer("cid");
  offer.mutable_offer()->set_sdp(
      std::regex_replace(offer.offer().sdp(), std::regex("o=- 1"), "o=- 7"));
  thief.send_request(offer);
  run_for(1s);
  EXPECT_THAT(thief.take_responses(lk::SignalResponse::kAnswer), IsEmpty());
  EXPECT_EQ(thief.take_responses(lk::SignalResponse::kLeave).at(0).leave().action(),
            lk::LeaveRequest::RECONNECT);
}

TEST_P(LiveKitTest, ConnectsAsTheDtlsClientOfAPassiveOffer) {
  const Client client = connect_client({create_token("ann")});
  lk::SignalRequest request = make_publishing_offer("cid");
  *request.mutable_offer()->mutable_sdp() += "a=setup:passive\r\n";
  client.send_request(request);
  run_for(100ms);
  const std::string sdp = client.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp();
  EXPECT_EQ(find_attribute(sdp, "setup:"), "active");
  ClientTransport& transport = add_transport(webrtc::DtlsRole::kServer);
  connect_transport(transport, sdp);
  EXPECT_TRUE(transport.transport.is_connected());
}

// A client binds a track to a section only when an answer adds it there.
TEST_P(LiveKitTest, TrackThatReturnsDuringAnInterruptionLeavesItsSectionFirst) {
  client::Participant& sender = add_participant(0);
  sender.core.join(now());
  const TrackConfig camera{TrackKind::kVideo, "vp8", "camera"};
  const uint8_t track_id = sender.core.publish_track(now(), camera).track_id;
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription answer = negotiate_sections(first, 1);
  connect_transport(add_transport(), answer.sdp());
  ASSERT_TRUE(answer.mid_to_track_id().contains("1"));
  sender.core.unpublish_track(now(), track_id);
  run_for(1s);
  const livekit::AccessToken token = first.take_token();
  sender.core.publish_track(now(), camera);
  const Client second = connect_client(token, true, 1);
  lk::SignalRequest request;
  *request.mutable_sync_state()->mutable_answer() = answer;
  second.send_request(request);
  run_for(1s);
  EXPECT_FALSE(negotiate_sections(second, 1).mid_to_track_id().contains("1"));
  EXPECT_THAT(second.take_responses(lk::SignalResponse::kMediaSectionsRequirement), SizeIs(1));
  EXPECT_TRUE(negotiate_sections(second, 1).mid_to_track_id().contains("1"));
}

TEST_P(LiveKitTest, LiftedMuteThatABrowserHasNotAnsweredLeavesItsTrackMuted) {
  sdk_ = lk::ClientInfo::JS;
  const Client client = connect_client({create_token("ann")});
  const std::string sid = add_track(client, lk::CAMERA).track_published().track().sid();
  client.send_request(make_publishing_offer("cid"));
  const std::string call_name =
      client.take_responses(lk::SignalResponse::kJoin).at(0).join().room().name();
  for (const directory::MemberUpdate& update :
       {directory::MemberUpdate{.muted_sources = to_mask(TrackSource::kCamera)},
        directory::MemberUpdate{.unmuted_sources = kAllSources}}) {
    run_for(1s);
    replica_->submit_admin_request(
        now(), {directory::AdminRequest::Action::kUpdateMember, call_name, "ann", {update}},
        [](const directory::AdminResult& /*result*/) {});
  }
  EXPECT_TRUE(list_tracks("ann").at(0).muted());
  lk::SignalRequest request;
  request.mutable_mute()->set_sid(sid);
  client.send_request(request);
  EXPECT_FALSE(list_tracks("ann").at(0).muted());
}

TEST_P(LiveKitTest, RepublishedTrackHasAnotherSid) {
  const Client client = connect_client({create_token("ann")});
  const std::string sid = add_track(client, lk::CAMERA).track_published().track().sid();
  client.send_request(make_publishing_offer("cid"));
  lk::SignalRequest offer = make_publishing_offer("cid");
  offer.mutable_offer()->set_sdp(
      std::regex_replace(offer.offer().sdp(), std::regex("a=sendonly"), "a=inactive"));
  client.send_request(offer);
  run_for(1s);
  const std::string next_sid = add_track(client, lk::CAMERA).track_published().track().sid();
  testing::expect_known_issue([&] { EXPECT_NE(next_sid, sid); });
}

// Go's SDK names tracks only in this way.
TEST_P(LiveKitTest, SubscriptionAppliesToTheTracksOfParticipants) {
  add_browser(1);
  const Client client = connect_client({create_token("ann")});
  lk::SignalRequest request;
  request.mutable_subscription()->add_participant_tracks()->add_track_sids(
      negotiate_sections(client, 1).mid_to_track_id().at("1"));
  client.send_request(request);
  EXPECT_FALSE(negotiate_sections(client, 1).mid_to_track_id().contains("1"));
}

// Flutter's SDK sends both concurrently.
TEST_P(LiveKitTest, OfferThatOvertakesTheSyncStateKeepsTheClientsTracks) {
  const Client first = connect_client({create_token("ann")});
  lk::SignalRequest sync_request;
  *sync_request.mutable_sync_state()->add_publish_tracks() =
      add_track(first, lk::CAMERA).track_published();
  const lk::SignalRequest offer = make_publishing_offer("cid");
  first.send_request(offer);
  run_for(100ms);
  connect_transport(add_transport(),
                    first.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp());
  const Client second = connect_client(first.take_token(), true, 1);
  for (const lk::SignalRequest& request : {offer, sync_request}) {
    second.send_request(request);
    run_for(100ms);
  }
  EXPECT_THAT(second.take_responses(lk::SignalResponse::kAnswer), SizeIs(1));
  EXPECT_THAT(list_tracks("ann"), SizeIs(1));
}

// The Rust SDK does that if it was negotiating.
TEST_P(LiveKitTest, SyncStateThatFollowsTheAnswerRestoresTheClientsTracks) {
  for (const bool has_two_connections : {false, true}) {
    has_two_connections_ = has_two_connections;
    const Client first = connect_client({create_token("ann")});
    if (has_two_connections) connect_transport(add_transport(), answer_offers(first).sdp());
    lk::SignalRequest sync_request;
    *sync_request.mutable_sync_state()->add_publish_tracks() =
        add_track(first, lk::CAMERA).track_published();
    first.send_request(make_publishing_offer("cid"));
    run_for(100ms);
    connect_transport(add_transport(),
                      first.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp());
    const Client second = connect_client(first.take_token(), true, 1);
    second.send_request(make_publishing_offer("cid"));
    run_for(1s);
    EXPECT_THAT(second.take_responses(lk::SignalResponse::kAnswer), SizeIs(1));
    second.send_request(sync_request);
    EXPECT_THAT(list_tracks("ann"), SizeIs(1)) << has_two_connections;
  }
}

// libwebrtc invents an id for a track whose earlier sender still exists.
TEST_P(LiveKitTest, PublishesATrackAgainUnderAnotherId) {
  const Client first = connect_client({create_token("ann")});
  add_track(first, lk::CAMERA);
  first.send_request(make_publishing_offer("cid"));
  run_for(100ms);
  connect_transport(add_transport(),
                    first.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp());
  lk::SignalRequest offer = make_publishing_offer("invented");
  // Android stops the first sender.
  offer.mutable_offer()->set_sdp(
      std::regex_replace(offer.offer().sdp(), std::regex("a=mid:0"), "a=mid:2"));
  add_track(first, lk::CAMERA);
  first.send_request(offer);
  run_for(1s);
  EXPECT_THAT(list_tracks("ann"), SizeIs(1));

  lk::SignalRequest request;
  const auto updates = first.take_responses(lk::SignalResponse::kUpdate);
  for (const lk::SignalResponse& response : updates) {
    for (const lk::ParticipantInfo& info : response.update().participants()) {
      if (info.identity() != "ann" || info.tracks_size() != 1) continue;
      request.mutable_sync_state()->clear_publish_tracks();
      *request.mutable_sync_state()->add_publish_tracks()->mutable_track() = info.tracks(0);
    }
  }
  const Client second = connect_client(first.take_token(), true, 1);
  second.send_request(request);
  second.send_request(offer);
  run_for(1s);
  EXPECT_THAT(list_tracks("ann"), SizeIs(1));
}

TEST_P(LiveKitTest, RecordThatPrecedesATrackDoesNotUnpublishIt) {
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const std::string first_record =
      livekit::parse_access_token(
          first.take_responses(lk::SignalResponse::kRefreshToken).at(0).refresh_token())
          .record;
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  livekit::AccessToken token = first.take_token();
  token.record = first_record;
  const Client second = connect_client(token, true);
  second.send_offer(1);
  run_for(1s);
  std::vector<int> track_counts;
  for (const lk::SignalResponse& response : second.take_responses(lk::SignalResponse::kUpdate)) {
    for (const lk::ParticipantInfo& info : response.update().participants()) {
      if (info.identity() != "ann") track_counts.push_back(info.tracks_size());
    }
  }
  EXPECT_THAT(track_counts, ::testing::AllOf(Not(IsEmpty()), ::testing::Each(2)));
}

TEST_P(LiveKitTest, RecordThatPrecedesALeaveDoesNotRevertIt) {
  testing::MemoryBrowser& browser = add_browser(1);
  const Client first = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  const std::string first_record = first.take_token().record;
  browser.session.leave_call(now());
  run_for(1s);
  livekit::AccessToken token = first.take_token();
  token.record = first_record;
  const Client second = connect_client(token, true);
  second.send_offer(1);
  run_for(4s);
  for (const lk::SignalResponse& response : second.take_responses(lk::SignalResponse::kUpdate)) {
    for (const lk::ParticipantInfo& info : response.update().participants())
      EXPECT_EQ(info.state() == lk::ParticipantInfo::ACTIVE, info.identity() == "ann");
  }
  const auto room_updates = second.take_responses(lk::SignalResponse::kRoomUpdate);
  ASSERT_THAT(room_updates, SizeIs(1));
  EXPECT_EQ(room_updates[0].room_update().room().num_participants(), 1);
}

// The Rust SDK would take it for one that has left.
TEST_P(LiveKitTest, ResumptionReportsASilentMemberAtOnce) {
  client::Participant& silent = add_participant(0);
  silent.core.join(now());
  const Client first = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  silent.port.is_stopped = true;
  const Client second = connect_client(first.take_token(), true, 1);
  second.send_offer(1);
  run_for(100ms);
  EXPECT_THAT(second.take_responses(lk::SignalResponse::kUpdate).at(0).update().participants(),
              SizeIs(2));
}

TEST_P(LiveKitTest, ResumptionWithoutAUsableTransportLeadsToANewConnection) {
  const Client first = connect_client({create_token("ann")});
  const livekit::AccessToken early_token = first.take_token();
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  livekit::AccessToken forged_token = first.take_token();
  livekit::AccessToken repairing_token = forged_token;
  repairing_token.state.mutable_data()->set_has_gap_blocks(true);
  (*forged_token.state.mutable_transports())[0].set_sealed_keys(forged_token.record);
  for (const livekit::AccessToken& token : {early_token, repairing_token, forged_token}) {
    const Client second = connect_client(token, true);
    second.send_offer(1);
    run_for(100ms);
    EXPECT_THAT(second.take_responses(lk::SignalResponse::kAnswer), IsEmpty());
    EXPECT_EQ(second.take_responses(lk::SignalResponse::kLeave).at(0).leave().action(),
              lk::LeaveRequest::RECONNECT);
  }
}

TEST_P(LiveKitTest, ReconnectionThatItsClientHasAbandonedTakesNothingOver) {
  const Client client = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(client, 1).sdp());
  EXPECT_FALSE(connect_client(client.take_token(), true).websocket->is_closed);
  EXPECT_FALSE(client.websocket->is_closed);
}

TEST_P(LiveKitTest, OffersTracksAndReusesTheirSectionsOnASecondConnection) {
  has_two_connections_ = true;
  const Client client = connect_client({create_token("ann")});
  EXPECT_TRUE(client.take_responses(lk::SignalResponse::kJoin).at(0).join().subscriber_primary());
  ClientTransport& transport = add_transport();
  connect_transport(transport, answer_offers(client).sdp());
  for (size_t round = 1; round <= 3; ++round) {
    testing::MemoryBrowser& browser = add_browser(1);
    run_for(2s);
    const lk::SessionDescription offer = answer_offers(client);
    EXPECT_THAT(offer.sdp(), HasSubstr("a=setup:actpass"));
    EXPECT_THAT(webrtc::parse_offer(offer.sdp()).sections, SizeIs(3));
    run_for(1s);
    EXPECT_THAT(transport.ssrcs, SizeIs(2 * round));
    browser.session.leave_call(now());
    run_for(1s);
    EXPECT_THAT(answer_offers(client).mid_to_track_id(), IsEmpty());
  }
}

// Swift's SDK waits for its peer connection before it sends a SyncState.
TEST_P(LiveKitTest, OffersTheEarlierSectionsToAResumingClientThatSendsNothing) {
  has_two_connections_ = true;
  add_browser(1);
  const Client first = connect_client({create_token("ann")});
  const lk::SessionDescription offer = answer_offers(first);
  ClientTransport& transport = add_transport();
  connect_transport(transport, offer.sdp());
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  const Client second = connect_client(first.take_token(), true, 1);
  const lk::SessionDescription next_offer = answer_offers(second);
  for (const char* mid : {"1", "2"})
    EXPECT_EQ(next_offer.mid_to_track_id().at(mid), offer.mid_to_track_id().at(mid));
  transport.ssrcs.clear();
  connect_transport(transport, next_offer.sdp(), 1);
  EXPECT_THAT(transport.ssrcs, SizeIs(2));
}

// The SDKs of phones negotiate while they request the track.
TEST_P(LiveKitTest, PublishesATrackThatIsRequestedAfterItsOffer) {
  has_two_connections_ = true;
  const Client observer = connect_client({create_token("bob")});
  const Client client = connect_client({create_token("ann")});
  client.send_request(make_publishing_offer("cid"));
  run_for(100ms);
  EXPECT_THAT(client.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp(),
              HasSubstr("a=recvonly"));
  const std::string sid = add_track(client, lk::CAMERA).track_published().track().sid();
  run_for(1s);
  EXPECT_EQ(answer_offers(observer).mid_to_track_id().at("1"), sid);
}

// Flutter's SDK had protocol 12 until 2026, and would take a LeaveRequest for the end of the call.
TEST_P(LiveKitTest, DrainClosesTheWebSocketOfAClientThatKnowsNoLeaveActions) {
  has_two_connections_ = true;
  const Client current = connect_client({create_token("ann")});
  protocol_ = 12;
  const Client old = connect_client({create_token("bob")});
  protocol_ = 13;
  sdk_ = lk::ClientInfo::ANDROID;
  const Client android = connect_client({create_token("cat")});
  gateways_[0].get_core().start_drain(now());
  run_for(3s);
  EXPECT_EQ(current.take_responses(lk::SignalResponse::kLeave).at(0).leave().action(),
            lk::LeaveRequest::RESUME);
  EXPECT_THAT(old.take_responses(lk::SignalResponse::kLeave), IsEmpty());
  EXPECT_TRUE(old.websocket->is_closed);
  EXPECT_TRUE(android.websocket->is_closed);
}

TEST_P(LiveKitTest, DamagedRecordLeadsToANewJoin) {
  const Client first = connect_client({create_token("ann")});
  connect_transport(add_transport(), negotiate_sections(first, 1).sdp());
  const Client resuming =
      connect_client({create_token("ann"), "damaged", first.take_token().state}, true);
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

TEST_P(LiveKitTest, TracksThatEndBeforeTheirOfferUseUpNeitherTheLimitNorSections) {
  const Client client = connect_client({create_token("ann")});
  std::string sdp = testing::kWebRtcOffer;
  for (size_t mid = 2; mid < 2 * kMaxTracksPerMember; ++mid) {
    ASSERT_TRUE(add_track(client, lk::CAMERA).has_track_published());
    sdp += fmt::format(
        "m=video 9 UDP/TLS/RTP/SAVPF 96\r\nc=IN IP4 0.0.0.0\r\na=inactive\r\n"
        "a=rtpmap:96 VP8/90000\r\na=mid:{}\r\n",
        mid);
    lk::SignalRequest request;
    request.mutable_offer()->set_sdp(sdp);
    client.send_request(request);
    run_for(100ms);
    const std::string answer =
        client.take_responses(lk::SignalResponse::kAnswer).at(0).answer().sdp();
    EXPECT_EQ(webrtc::parse_offer(answer).sections.back().is_stopped, mid >= 10);
  }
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
}  // namespace listcast::gateway::livekit_testing
