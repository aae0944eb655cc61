#include <set>

#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

TEST_F(LinkTest, RefusesAWrongKeyWithoutAnswering) {
  Session& session = client.endpoint->connect(network.now, server.port.address, {}, Key{9});
  network.run_for(1s);
  EXPECT_FALSE(session.is_established());
  EXPECT_GT(server.endpoint->get_statistics().refused_handshake_count, 0);
  EXPECT_EQ(server.port.datagram_count, 0);
}

TEST_F(LinkTest, OneCredentialCannotUseUpTheHandshakeLimit) {
  SeededRandom random(1);
  const SocketAddress source = network.bind(9).address;
  for (uint32_t index = 0; index < 600; ++index) {
    const HandshakeInitiator handshake(Channel::kMedia, HandshakePattern::kPreSharedKey,
                                       as_bytes("other"), kKey, index, random);
    Bytes request(handshake.get_request().begin(), handshake.get_request().end());
    server.endpoint->handle_datagram(network.now, source, request);
  }
  EXPECT_EQ(server.endpoint->get_session_count(), 8);
  client.endpoint->connect(network.now, server.port.address, as_bytes("id"), kKey);
  network.run_for(4 * network.delay);
  EXPECT_NE(server.session, nullptr);
}

TEST_F(LinkTest, RetriesBackOffToALongIdleInterval) {
  connect();
  client.session->set_idle_interval(network.now, 20s);
  server.port.is_stopped = true;
  network.run_for(60s);
  const size_t initial_count = client.port.datagram_count;
  network.run_for(200s);
  EXPECT_LE(client.port.datagram_count - initial_count, 20);
}

TEST_F(LinkTest, ConnectsWithAServerKey) {
  const EndpointOptions options{.channel = Channel::kDirectory,
                                .pattern = HandshakePattern::kServerKey};
  Peer initiator(network, 3, options);
  Peer responder(network, 4, options);
  initiator.endpoint->connect(network.now, responder.port.address, {},
                              crypto::KeyPair::from_secret(kKey).public_key);
  network.run_for(100ms);
  EXPECT_NE(responder.session, nullptr);
}

TEST_F(LinkTest, ConnectsDespiteTheLossOfAnyEarlyDatagrams) {
  for (uint32_t loss_mask = 0; loss_mask < 64; ++loss_mask) {
    client.restart();
    server.restart();
    network.filter = [mask = loss_mask](const auto& /*datagram*/) mutable {
      return std::exchange(mask, mask / 2) % 2 == 0;
    };
    client.endpoint->connect(network.now, server.port.address, {}, kKey);
    network.run_for(20s);
    ASSERT_TRUE(server.session != nullptr && server.session->is_responsive()) << loss_mask;
    ASSERT_TRUE(client.session->is_responsive()) << loss_mask;
  }
}

TEST_F(LinkTest, ReplayedAndModifiedDatagramsHaveNoEffect) {
  std::vector<MemoryNetwork::Datagram> captured;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.source == client.port.address) captured.push_back(datagram);
    return true;
  };
  connect();
  run_stream(client, 200ms);
  network.filter = nullptr;
  const Session* original_session = server.session;
  const MemoryNetwork::Port& attacker = network.bind(9);
  SeededRandom random(1);
  for (MemoryNetwork::Datagram datagram : captured) {
    datagram.source = attacker.address;
    network.deliver_after(0ms, datagram);
    datagram.bytes[random.draw_below(datagram.bytes.size())] ^= 1 << random.draw_below(8);
    network.deliver_after(0ms, datagram);
    datagram.bytes.resize(random.draw_below(datagram.bytes.size()));
    network.deliver_after(0ms, datagram);
  }
  network.run_for(10s);
  EXPECT_EQ(server.records.size(), 10);
  EXPECT_EQ(server.session, original_session);
  EXPECT_EQ(server.session->get_peer_address(), client.port.address);
  EXPECT_EQ(server.endpoint->get_session_count(), 1);
}

class FailureTest : public LinkTest,
                    public ::testing::WithParamInterface<std::tuple<bool, bool, int>> {};

TEST_P(FailureTest, BothEndsDetectAOneWayFailureAndRecover) {
  const auto [is_client_sending, is_client_blocked, delay_ms] = GetParam();
  Peer& sender = is_client_sending ? client : server;
  network.delay = delay_ms * 1ms;
  connect();
  run_stream(sender, 2s);
  EXPECT_EQ(client.failure_count + server.failure_count, 0);

  block_from(is_client_blocked ? client : server);
  run_stream(sender, 160ms + 2 * network.delay);
  EXPECT_FALSE(client.session->is_responsive());
  EXPECT_FALSE(server.session->is_responsive());

  network.run_for(15s);
  EXPECT_EQ(client.failure_count + server.failure_count, 2);
  network.filter = nullptr;
  network.run_for(3s);
  EXPECT_TRUE(client.session->is_responsive());
  EXPECT_TRUE(server.session->is_responsive());
}

INSTANTIATE_TEST_SUITE_P(Directions, FailureTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool(),
                                            ::testing::Values(1, 170)));

TEST_F(LinkTest, ControlRecordsOfAnIdlePeerDoNotHideTheLossOfAllMedia) {
  connect();
  block_from(client);
  for (int round = 0; round < 2; ++round) {
    server.send(Bytes(10), {.probes_peer = true});
    run_stream(client, 100ms);
  }
  EXPECT_FALSE(client.session->is_responsive());
}

class FastDetectionTest : public LinkTest {
 protected:
  FastDetectionTest() : LinkTest({.failure_timeouts = {75ms, 220ms}}) { connect(); }
};

TEST_F(FastDetectionTest, SilenceTimeoutFollowsThePausesOfThePeer) {
  run_stream(client, 1s);
  client.port.is_stopped = true;
  network.run_for(70ms);
  EXPECT_EQ(server.failure_count, 1);

  client.port.is_stopped = false;
  run_stream(client, 1s);
  client.port.is_stopped = true;
  network.run_for(110ms);
  EXPECT_EQ(server.failure_count, 1);
}

TEST_F(FastDetectionTest, BacklogThatHasEndedDoesNotDelayTheDetection) {
  run_stream(client, 1s);
  Bytes datagram(1);
  server.endpoint->handle_datagram(network.now, client.port.address, datagram, /*read_delay=*/1s);
  run_stream(client, 1s);
  client.port.is_stopped = true;
  network.run_for(70ms);
  EXPECT_EQ(server.failure_count, 1);
}

TEST_F(FastDetectionTest, FirstRoundTripOfMediaDoesNotCountAsAPause) {
  network.delay = 46ms;
  network.run_for(30s);
  server.session->send_feedback(network.now);
  network.run_for(40ms);
  run_stream(client, 1s);
  ASSERT_FALSE(client.session->is_suspect());
  server.port.is_stopped = true;
  run_stream(client, network.delay + 110ms);
  EXPECT_NE(client.session->get_health(network.now).state, HealthState::kResponsive);
}

TEST_F(FastDetectionTest, FailsWithoutEchoesAlthoughThePeerKeepsSending) {
  network.delay = 170ms;
  network.run_for(300s);
  block_from(client);
  run_stream(client, 300ms);
  run_stream(server, 280ms);
  EXPECT_FALSE(client.session->is_responsive());
}

TEST_F(FastDetectionTest, RaisesNoFalseAlarmWhenMediaStartsAndStops) {
  SeededRandom random(1);
  for (int round = 0; round < 100; ++round) {
    run_stream(random.draw_below(2) == 0 ? client : server, random.draw_duration(1ms, 7s));
    network.run_for(random.draw_duration(0s, 3s));
  }
  EXPECT_EQ(client.suspicion_count + server.suspicion_count, 0);
  EXPECT_EQ(client.failure_count + server.failure_count, 0);
}

TEST_F(LinkTest, RaisesNoFalseAlarmWhenMediaStartsAndStops) {
  network.delay = 170ms;
  connect();
  SeededRandom random(1);
  for (int round = 0; round < 100; ++round) {
    run_stream(random.draw_below(2) == 0 ? client : server, random.draw_duration(1ms, 500ms));
    network.run_for(random.draw_duration(0s, 3s));
  }
  EXPECT_EQ(client.suspicion_count + server.suspicion_count, 0);
  EXPECT_EQ(client.failure_count + server.failure_count, 0);
}

TEST_F(LinkTest, IdleSessionCostsOneExchangePerInterval) {
  connect();
  const size_t initial_count = client.port.datagram_count + server.port.datagram_count;
  network.run_for(100s);
  EXPECT_EQ(client.port.datagram_count + server.port.datagram_count - initial_count, 20);
  EXPECT_EQ(client.failure_count + server.failure_count, 0);
}

// As a relay does to measure an avoided link.
TEST_F(LinkTest, UnansweredFeedbackDoesNotSuppressTheKeepalive) {
  connect();
  const size_t initial_count = server.port.datagram_count;
  for (Duration elapsed{}; elapsed < 101s; elapsed += 20ms) {
    client.session->send_feedback(network.now);
    network.run_for(20ms);
  }
  EXPECT_EQ(client.session->get_statistics().epoch, 1);
  EXPECT_EQ(client.failure_count + server.failure_count, 0);
  EXPECT_EQ(server.port.datagram_count - initial_count, 10);
}

TEST_F(LinkTest, AnsweredProbeCostsOneExchange) {
  connect();
  network.run_for(1s);
  const size_t initial_count = client.port.datagram_count + server.port.datagram_count;
  client.session->probe_peer(network.now);
  network.run_for(5s);
  EXPECT_EQ(client.port.datagram_count + server.port.datagram_count - initial_count, 2);
}

TEST_F(LinkTest, LateAnswerDoesNotMultiplyAProbe) {
  connect();
  network.run_for(1s);
  const size_t initial_count = client.port.datagram_count;
  network.delay = 300ms;
  client.session->probe_peer(network.now);
  network.run_for(590ms);
  EXPECT_LE(client.port.datagram_count - initial_count, 5);
}

TEST_F(LinkTest, RespondersControlRecordDetectsSilenceWithFewRequests) {
  connect();
  client.port.is_stopped = true;
  const size_t initial_count = server.port.datagram_count;
  server.send(Bytes(10), {.probes_peer = true});
  network.run_for(900ms);
  EXPECT_TRUE(server.session->is_responsive());
  network.run_for(400ms);
  EXPECT_FALSE(server.session->is_responsive());
  network.run_for(10s);
  EXPECT_LE(server.port.datagram_count - initial_count, 6);
}

TEST_F(LinkTest, IdleSessionForgetsASlowHandshake) {
  network.delay = 300ms;
  connect();
  network.delay = 10ms;
  network.run_for(11s);
  EXPECT_EQ(client.session->get_statistics().smoothed_rtt, 20ms);
}

TEST_F(LinkTest, SlowProbeUsesTheIdleTimeout) {
  connect();
  network.run_for(1s);
  client.session->set_retries_slowly(network.now, true);
  server.port.is_stopped = true;
  const size_t initial_count = client.port.datagram_count;
  client.session->probe_peer(network.now);
  network.run_for(900ms);
  EXPECT_TRUE(client.session->is_responsive());
  EXPECT_LE(client.port.datagram_count - initial_count, 5);
  network.run_for(400ms);
  EXPECT_FALSE(client.session->is_responsive());
}

TEST_F(LinkTest, SlowRetriesWaitForTheIdleIntervalOnceThePeerIsSilent) {
  connect();
  client.session->set_retries_slowly(network.now, true);
  server.port.is_stopped = true;
  network.run_for(12s);
  ASSERT_FALSE(client.session->is_responsive());
  const size_t initial_count = client.port.datagram_count;
  network.run_for(10s);
  EXPECT_EQ(client.port.datagram_count - initial_count, 1);

  server.port.is_stopped = false;
  network.run_for(10s);
  EXPECT_TRUE(client.session->is_responsive());
}

TEST_F(LinkTest, SlowRetriesEndWhenRecoveryBecomesUrgent) {
  connect();
  client.session->set_retries_slowly(network.now, true);
  server.port.is_stopped = true;
  network.run_for(100s);
  const size_t initial_count = client.port.datagram_count;
  network.run_for(100s);
  EXPECT_NEAR(client.port.datagram_count - initial_count, 10, 3);

  server.port.is_stopped = false;
  client.session->set_retries_slowly(network.now, false);
  network.run_for(500ms);
  EXPECT_TRUE(client.session->is_responsive());
}

TEST_F(LinkTest, OwnPauseIsNotMistakenForThePeersSilence) {
  connect();
  run_stream(server, 1s);
  client.port.is_stopped = true;
  run_stream(server, 300ms);
  client.port.is_stopped = false;
  client.endpoint->handle_timeout(network.now);
  EXPECT_TRUE(client.session->is_responsive());
}

TEST_F(LinkTest, ReconnectsWithinTwoRoundTripsAfterARestart) {
  connect();
  run_stream(client, 200ms);
  server.restart();
  server.records.clear();
  run_stream(client, 60ms);
  EXPECT_EQ(client.session->get_statistics().epoch, 2);
  EXPECT_FALSE(server.records.empty());
}

TEST_F(LinkTest, ReconnectsAfterARestartThatReusesItsSessionId) {
  connect();
  server.port.is_stopped = true;
  // The same seed gives the same first session id.
  Peer restarted(network, 2);
  Peer other(network, 3);
  other.endpoint->connect(network.now, restarted.port.address, {}, kKey);
  network.run_for(100ms);
  run_stream(client, 60ms);
  EXPECT_GT(restarted.endpoint->get_statistics().authentication_failure_count, 0);
  EXPECT_EQ(client.session->get_statistics().epoch, 2);
  EXPECT_EQ(other.session->get_statistics().epoch, 1);
}

TEST_F(LinkTest, FollowsAnAddressChangeOfAReceiveOnlyPeer) {
  connect();
  run_stream(server, 200ms);
  client.port.address.port = 2;
  run_stream(server, 100ms);
  client.records.clear();
  run_stream(server, 100ms);
  EXPECT_EQ(client.records.size(), 5);
  EXPECT_EQ(client.session->get_statistics().epoch, 1);
}

TEST_F(LinkTest, AddressChangeDuringTheHandshakeCostsOneRetry) {
  client.endpoint->connect(network.now, server.port.address, {}, kKey);
  network.run_for(network.delay + 1ms);
  client.port.address.port = 2;
  network.run_for(300ms);
  ASSERT_NE(server.session, nullptr);
  EXPECT_EQ(server.session->get_peer_address(), client.port.address);
}

TEST_F(LinkTest, CountsAVersion1PeerWithoutAnswering) {
  Bytes request(58);
  request[0] = 0x10;
  server.endpoint->handle_datagram(network.now, client.port.address, request);
  EXPECT_EQ(server.endpoint->get_statistics().unsupported_version_count, 1);
  EXPECT_EQ(server.port.datagram_count, 0);
}

TEST_F(LinkTest, EveryDatagramCarriesTheSlot) {
  std::set<DatagramType> types;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    EXPECT_EQ(datagram.bytes.at(kSlotOffset), 201);
    types.insert(get_datagram_type(datagram.bytes[0]));
    return true;
  };
  client.session = &client.endpoint->connect(network.now, server.port.address, {}, kKey, 201);
  run_stream(client, 200ms, 100, /*is_video=*/true);
  server.restart();
  run_stream(client, 200ms);
  EXPECT_EQ(types.size(), 5);
  EXPECT_EQ(server.session->get_slot(), 201);
}

TEST_F(LinkTest, TransferredSessionKeepsItsKeysAndRepairs) {
  connect();
  drop_from(server, 1);
  server.send(Bytes(100, 7), kAudio);
  network.run_for(1ms);
  Peer successor(network, 2);
  server.endpoint->transfer_sessions(network.now, 2, *successor.endpoint);
  EXPECT_EQ(server.endpoint->get_session_count(), 1);
  server.endpoint->transfer_sessions(network.now, 1, *successor.endpoint);
  server.restart();
  server.port.is_stopped = true;
  run_stream(client, 200ms);
  EXPECT_EQ(client.records, std::vector<Bytes>{Bytes(100, 7)});
  EXPECT_EQ(successor.records.size(), 10);
  EXPECT_EQ(client.session->get_statistics().epoch, 1);
}

TEST_F(LinkTest, BothEndsSuspectAShortOutageWithoutFailing) {
  connect();
  run_stream(server, 1s);
  EXPECT_EQ(client.suspicion_count + server.suspicion_count, 0);
  block_from(server);
  run_stream(server, 60ms);
  EXPECT_TRUE(client.session->is_suspect());
  EXPECT_EQ(server.session->get_health(network.now).state, HealthState::kSuspect);
  network.filter = nullptr;
  run_stream(server, 80ms);
  EXPECT_FALSE(client.session->is_suspect() || server.session->is_suspect());
  EXPECT_EQ(client.failure_count + server.failure_count, 0);
}

TEST_F(LinkTest, FirstMediaOnAnIdleSessionFindsADeadPeer) {
  connect();
  network.run_for(5s);
  server.port.is_stopped = true;
  run_stream(client, 2 * network.delay + 60ms);
  EXPECT_TRUE(client.session->is_suspect());
  run_stream(client, 100ms);
  EXPECT_FALSE(client.session->is_responsive());
}

TEST_F(LinkTest, CloseAndSilenceRemoveTheAcceptedSession) {
  connect();
  client.send(Bytes(5));
  client.endpoint->close(network.now, *client.session);
  network.run_for(network.delay);
  EXPECT_EQ(server.records.size(), 1);
  EXPECT_EQ(server.session, nullptr);

  connect();
  client.port.is_stopped = true;
  network.run_for(36s);
  EXPECT_EQ(server.endpoint->get_session_count(), 0);
}

}  // namespace
}  // namespace listcast::link
