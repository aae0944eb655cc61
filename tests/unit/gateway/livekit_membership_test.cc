// When a LiveKit client's membership ends, and what a rebuilt connection keeps.
#include "tests/support/known_issue.h"
#include "tests/unit/gateway/livekit_fixture.h"
#include "webrtc/dtls_records.h"

namespace listcast::gateway::livekit_testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class LiveKitMembershipTest : public LiveKitFixture {
 protected:
  std::string create_short_token() const {
    return auth::create_token(cluster_.keys.token.front(), {"call 1",
                                                            "ann",
                                                            {.can_update_profile = true},
                                                            get_wall_time() + 2s,
                                                            get_wall_time(),
                                                            {"Ann"}});
  }

  Client connect_fully(const std::string& jwt) {
    const Client client = connect_client({jwt});
    connect_transport(add_transport(), negotiate_sections(client, 1).sdp());
    return client;
  }

  void send_leave(const Client& client) {
    lk::SignalRequest request;
    request.mutable_leave();
    client.send_request(request);
    client.websocket->close();
    run_for(300ms);
  }

  // The directory receives nothing for `pause`, and then all that was sent to it meanwhile.
  Client rebuild_during_directory_pause(Duration pause, size_t gateway_index) {
    const Client first = connect_fully(create_short_token());
    const auto filter = network_.filter;
    const TimePoint end_time = now() + pause;
    network_.filter = [&](const testing::MemoryNetwork::Datagram& datagram) {
      if (datagram.destination != directory_port_->address || now() >= end_time)
        return filter(datagram);
      network_.deliver_after(end_time - now(), datagram);
      return false;
    };
    send_leave(first);
    const Client second = connect_client(first.take_token(), false, gateway_index);
    run_for(pause + 1s);
    network_.filter = filter;
    return second;
  }

  // Sends the close_notify of the connection that `token` continues.
  void close_transport(const livekit::AccessToken& token) {
    const std::string state = open_transport(token, /*secret=*/"1").value().state;
    ByteReader reader(as_bytes(state));
    reader.read<webrtc::SrtpKeys>();
    const auto [inbound, outbound] = reader.read<webrtc::RecordKeys>();
    ClientTransport& transport = transports_.back();
    transport.port.send_datagram(
        transport.gateway_address,
        webrtc::DtlsRecordLayer({outbound, inbound}, 0, 1).seal_close_notice());
  }

  std::vector<std::string> list_identities() {
    client::Participant& observer = add_participant(0, {.can_publish = false, .is_hidden = true});
    observer.core.join(now());
    run_for(1s);
    std::vector<std::string> identities;
    for (const MemberInfo& member : observer.core.get_roster().members) {
      if (!member.grants.is_hidden) identities.push_back(member.identity);
    }
    return identities;
  }

  static lk::JoinResponse take_join(const Client& client) {
    EXPECT_THAT(client.take_responses(lk::SignalResponse::kLeave), IsEmpty());
    return client.take_responses(lk::SignalResponse::kJoin).at(0).join();
  }

  static std::vector<std::string> take_departures(const Client& client) {
    std::vector<std::string> identities;
    for (const lk::SignalResponse& response : client.take_responses(lk::SignalResponse::kUpdate)) {
      for (const lk::ParticipantInfo& info : response.update().participants()) {
        if (info.state() == lk::ParticipantInfo::DISCONNECTED)
          identities.push_back(info.identity());
      }
    }
    return identities;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LiveKitMembershipTest, ::testing::Values(1));

TEST_P(LiveKitMembershipTest, LeaveOnAWorkingConnectionEndsTheMembershipAtOnce) {
  send_leave(connect_fully(create_token("ann")));
  EXPECT_THAT(list_identities(), IsEmpty());
}

TEST_P(LiveKitMembershipTest, RebuildAfterAFailedResumptionKeepsTheMembership) {
  for (const size_t gateway_index : {0, 1}) {
    const Client first = connect_fully(create_short_token());
    const std::string sid = take_join(first).participant().sid();
    const Client second = connect_client(first.take_token(), true);
    lk::SignalRequest request;
    request.mutable_sync_state();
    second.send_request(request);
    run_for(300ms);
    send_leave(second);
    const Client third = connect_client(second.take_token(), false, gateway_index);
    run_for(10s);
    EXPECT_EQ(take_join(third).participant().sid(), sid);
    EXPECT_FALSE(third.websocket->is_closed);
  }
}

TEST_P(LiveKitMembershipTest, LeaveDuringAResumptionEndsTheMembershipUnlessARebuildFollows) {
  send_leave(connect_client(connect_fully(create_token("ann")).take_token(), true, 1));
  run_for(5s);
  EXPECT_THAT(list_identities(), IsEmpty());
}

TEST_P(LiveKitMembershipTest, RebuildAfterASavedLeaveJoinsWithTheExpiredTokenAndTheProfile) {
  const Client first = connect_fully(create_short_token());
  lk::SignalRequest request;
  request.mutable_update_metadata()->set_name("Annie");
  first.send_request(request);
  run_for(500ms);
  send_leave(first);
  const Client second = connect_client(first.take_token(), false, 1);
  EXPECT_EQ(take_join(second).participant().name(), "Annie");
  EXPECT_THAT(list_identities(), ElementsAre("ann"));
}

TEST_P(LiveKitMembershipTest, RebuildWaitsForThePendingLeaveOfItsMember) {
  for (const Duration pause : {500ms, 1500ms, 2500ms}) {
    const Client client = rebuild_during_directory_pause(pause, 0);
    EXPECT_EQ(take_join(client).participant().identity(), "ann");
    EXPECT_FALSE(client.websocket->is_closed) << pause / 1ms;
  }
}

TEST_P(LiveKitMembershipTest, KnownIssueRebuildOutlastsALeaveThatIsPendingAtAnotherGateway) {
  const Client client = rebuild_during_directory_pause(1500ms, 1);
  ASSERT_EQ(client.take_responses(lk::SignalResponse::kJoin).size(), 1);
  testing::expect_known_issue([&] { EXPECT_FALSE(client.websocket->is_closed); });
}

TEST_P(LiveKitMembershipTest, KnownIssueRebuildOutlastsALeaveThatIsPendingForLong) {
  const Client client = rebuild_during_directory_pause(4s, 0);
  ASSERT_EQ(client.take_responses(lk::SignalResponse::kJoin).size(), 1);
  testing::expect_known_issue([&] { EXPECT_FALSE(client.websocket->is_closed); });
}

TEST_P(LiveKitMembershipTest, RebuildNeedsNoDirectoryAndStartsFromTheRosterThatTheClientHas) {
  const Client first = connect_fully(create_token("ann"));
  testing::MemoryBrowser& browser = add_browser(1);
  run_for(400ms);
  browser.session.leave_call(now());
  run_for(400ms);
  directory_port_->is_stopped = true;
  const lk::JoinResponse response = take_join(connect_client(first.take_token(), false, 1));
  EXPECT_THAT(response.other_participants(), IsEmpty());
}

TEST_P(LiveKitMembershipTest, CancelledFirstConnectionEndsTheMembership) {
  connect_client({create_token("ann")}).websocket->close();
  run_for(5500ms);
  EXPECT_THAT(list_identities(), IsEmpty());
}

TEST_P(LiveKitMembershipTest, ClosedWebSocketEndsTheMembershipOnlyWithAClosedPeerConnection) {
  connect_fully(create_token("bob")).websocket->close();
  const Client client = connect_fully(create_token("ann"));
  client.websocket->close();
  run_for(100ms);
  close_transport(client.take_token());
  run_for(6s);
  EXPECT_THAT(list_identities(), ElementsAre("bob"));
}

TEST_P(LiveKitMembershipTest, ResumptionReportsTheDepartureOfAMemberThatTheRecordLacks) {
  const Client first = connect_fully(create_token("ann"));
  const std::string first_record = first.take_token().record;
  testing::MemoryBrowser& browser = add_browser(1);
  run_for(1s);
  livekit::AccessToken token = first.take_token();
  token.record = first_record;
  browser.session.leave_call(now());
  run_for(1s);
  const Client second = connect_client(token, true, 1);
  second.send_offer(1);
  run_for(2s);
  EXPECT_THAT(take_departures(second), ElementsAre("browser 0"));
}

// The WebSocket can fail after any message.
TEST_P(LiveKitMembershipTest, TokenListsAMemberUntilItsDepartureHasBeenSent) {
  const Client client = connect_fully(create_token("ann"));
  testing::MemoryBrowser& browser = add_browser(1);
  run_for(2s);
  client.websocket->to_browser.clear();
  browser.session.leave_call(now());
  run_for(1s);
  const Client prefix;
  for (const std::string& message : client.websocket->to_browser) {
    prefix.websocket->to_browser = {message};
    if (!take_departures(prefix).empty()) return;
    for (const lk::SignalResponse& response :
         prefix.take_responses(lk::SignalResponse::kRefreshToken))
      EXPECT_EQ(livekit::parse_access_token(response.refresh_token()).state.track_hashes_size(), 1);
  }
  FAIL() << "no message reports the departure";
}

}  // namespace
}  // namespace listcast::gateway::livekit_testing
