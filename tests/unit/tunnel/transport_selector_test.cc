#include "tunnel/transport_selector.h"

#include <gmock/gmock.h>

#include <list>
#include <set>

#include "auth/ticket.h"
#include "link/handshake.h"
#include "tests/support/known_issue.h"
#include "tests/unit/discovery/test_cluster.h"
#include "tests/unit/tunnel/simulated_socket.h"

namespace listcast::tunnel {
namespace {

constexpr Duration kDelay = 50ms;
constexpr Duration kConnectDuration = 6 * kDelay;

// A client, three gateways, and nodes that answer every datagram with a reset.
class TransportSelectorTest : public ::testing::Test, TransportSelector::Owner, DatagramSink {
 protected:
  struct Connection {
    TransportSelector::TunnelId id;
    std::string host;
    TimePoint open_time;
    std::shared_ptr<SimulatedSocket> uplink;
    std::shared_ptr<SimulatedSocket> downlink;
    std::unique_ptr<Channel> channel;
  };

  TransportSelectorTest() { selector.set_cluster(config, std::make_shared<NodeSet>(*config)); }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (; !udp_answers_.empty() && udp_answers_.front().first <= now; udp_answers_.pop_front())
        selector.observe_udp_batch(now, udp_answers_.front().second, reset_);
      for (Connection& connection : connections) run_connection(connection);
      if (now >= selector.get_next_deadline()) selector.handle_timeout(now);
      ASSERT_GT(selector.get_next_deadline(), now);
    }
  }

  // Returns how long it took. The client's relay answers again afterwards.
  Duration wait_for_transport(bool is_tunneled) {
    const TimePoint start_time = now;
    selector.set_is_cut_off(now, is_tunneled);
    while (selector.is_tunneled() != is_tunneled && now < start_time + 200s) run_for(1ms);
    selector.set_is_cut_off(now, false);
    return now - start_time;
  }

  size_t count_open_connections() const {
    return std::ranges::count_if(connections, [](const Connection& connection) {
      return connection.channel && !connection.uplink->is_closed;
    });
  }

  const std::shared_ptr<cluster::ClusterConfig> config =
      std::make_shared<cluster::ClusterConfig>(discovery::make_cluster(3, 2).config);
  TimePoint now{1h};
  SeededRandom random{1};
  TransportSelector selector{*this, *this, random};
  size_t max_udp_size = 0;
  bool are_nodes_alive = true;
  std::set<SocketAddress> udp_silent_nodes;
  // The client's own, so that each connection fails at once.
  bool is_link_down = false;
  std::string hosts = "abc";
  // The nodes that each gateway cannot reach.
  std::map<std::string, std::set<SocketAddress>> unreachable_nodes;
  std::vector<Bytes> tunneled_datagrams;
  std::set<std::string> silent_hosts;
  std::set<std::string> refusing_hosts;
  size_t udp_count = 0;
  std::list<Connection> connections;
  std::vector<std::string> reports;

 private:
  std::vector<http::Url> list_gateway_urls() override {
    std::vector<http::Url> urls;
    for (const char host : hosts) urls.push_back(http::Url::parse(std::string("https://") + host));
    return urls;
  }

  void open_tunnel(TransportSelector::TunnelId id, const http::Url& url) override {
    connections.push_back({id, url.host, now + (is_link_down ? 1ms : kConnectDuration),
                           std::make_shared<SimulatedSocket>(now, kDelay),
                           std::make_shared<SimulatedSocket>(now, kDelay)});
  }

  void report_transport(const std::string& message) override { reports.push_back(message); }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch, size_t) override {
    ++udp_count;
    if (are_nodes_alive && batch.size() <= max_udp_size && !udp_silent_nodes.contains(destination))
      udp_answers_.emplace_back(now + 2 * kDelay, destination);
  }

  void run_connection(Connection& connection) {
    if (silent_hosts.contains(connection.host)) return;
    if (now == connection.open_time) {
      if (is_link_down || refusing_hosts.contains(connection.host))
        return selector.handle_close(now, connection.id, "Connection refused");
      connection.channel = std::make_unique<Channel>(connection.downlink);
      selector.handle_open(now, connection.id, connection.uplink);
    }
    while (std::optional<std::string> bytes = connection.uplink->take_message()) {
      const Message message = connection.channel->receive_message(now, *bytes).value_or(Message());
      for (const Datagram& datagram : message.datagrams) {
        tunneled_datagrams.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
        if (are_nodes_alive && !unreachable_nodes[connection.host].contains(datagram.address))
          connection.channel->send_batch(now, datagram.address, reset_, reset_.size());
      }
    }
    while (std::optional<std::string> bytes = connection.downlink->take_message())
      selector.handle_message(now, connection.id, *bytes);
  }

  const Bytes reset_{link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kReset)};
  std::deque<std::pair<TimePoint, SocketAddress>> udp_answers_;
};

TEST_F(TransportSelectorTest, AClientWithARelaySendsNothing) {
  run_for(10s);
  EXPECT_EQ(udp_count, 0);
  EXPECT_EQ(selector.get_next_deadline(), kNever);
}

TEST_F(TransportSelectorTest, AClientWithoutRelaysButWithUdpPingsRarely) {
  max_udp_size = 1500;
  selector.set_is_cut_off(now, true);
  run_for(60s);
  EXPECT_THAT(connections, ::testing::IsEmpty());
  EXPECT_LE(udp_count, 12);
}

TEST_F(TransportSelectorTest, TunnelsToRelaysIfOnlyTheDirectoryAnswersOnUdp) {
  max_udp_size = 1500;
  for (const cluster::RelayNode& relay : config->relays)
    udp_silent_nodes.insert(relay.client_address.advertised);
  selector.set_is_cut_off(now, true);
  run_for(5s);
  testing::expect_known_issue([&] { EXPECT_TRUE(selector.is_tunneled()); });
}

TEST_F(TransportSelectorTest, TunnelsThroughTheFirstGatewayAndClosesTheOthers) {
  EXPECT_LT(wait_for_transport(true), 1100ms);
  run_for(2s);
  EXPECT_EQ(count_open_connections(), 1);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::EndsWith("tunnels through https://a")));
}

TEST_F(TransportSelectorTest, ATunnelThatConnectsAfterARefusedJoinServesTheNextOne) {
  selector.set_is_cut_off(now, true);
  run_for(700ms);
  selector.set_is_idle(now, true);
  selector.set_is_cut_off(now, false);
  run_for(1s);
  EXPECT_TRUE(selector.is_tunneled());
  EXPECT_EQ(connections.size(), 1);
}

TEST_F(TransportSelectorTest, AnIdleClientReplacesNoTunnel) {
  wait_for_transport(true);
  selector.set_is_idle(now, true);
  const size_t connection_count = connections.size();
  selector.handle_close(now, connections.front().id, "closed");
  run_for(10s);
  EXPECT_EQ(connections.size(), connection_count);
  EXPECT_EQ(selector.get_next_deadline(), kNever);
  selector.set_is_idle(now, false);
  EXPECT_LT(wait_for_transport(true), 1100ms);
}

TEST_F(TransportSelectorTest, SkipsGatewaysThatAreSilentOrRefuse) {
  silent_hosts = {"a"};
  refusing_hosts = {"b"};
  EXPECT_LT(wait_for_transport(true), 1800ms);
  EXPECT_THAT(reports.back(), ::testing::EndsWith("https://c"));
}

TEST_F(TransportSelectorTest, SilentGatewaysDoNotHoldUpTheOthers) {
  hosts = "abcde";
  silent_hosts = {"a", "b", "c", "d"};
  EXPECT_LT(wait_for_transport(true), 2500ms);
}

TEST_F(TransportSelectorTest, AnUnansweredHandshakeGoesWithATunnelsFirstPings) {
  const Bytes request = {
      link::encode_first_byte(link::Channel::kDirectory, link::DatagramType::kHandshakeRequest), 1};
  selector.send_batch(now, config->directories[0].client_address.advertised, request, 2);
  wait_for_transport(true);
  EXPECT_THAT(tunneled_datagrams, ::testing::Contains(request));
}

// A full gateway takes the tunnels without a handshake for those of one ticket.
TEST_F(TransportSelectorTest, AMemberThatMovesIntoATunnelShowsOnlyItsCurrentTicket) {
  const auto send_request = [&](MemberId member, size_t relay_index) {
    const auth::Ticket ticket = auth::issue_ticket({}, {CallId{1}, member});
    const link::HandshakeInitiator initiator(link::Channel::kMedia,
                                             link::HandshakePattern::kPreSharedKey,
                                             ticket.credential, ticket.secret, 1, random);
    const ByteView request = initiator.get_request();
    selector.send_batch(now, config->relays[relay_index].client_address.advertised, request,
                        request.size());
    return Bytes(request.begin(), request.end());
  };
  max_udp_size = 1500;
  const Bytes former_request = send_request(MemberId{1}, 0);
  const std::array requests{send_request(MemberId{2}, 1), send_request(MemberId{2}, 2)};
  run_for(10s);
  max_udp_size = 0;
  wait_for_transport(true);
  EXPECT_THAT(tunneled_datagrams, ::testing::IsSupersetOf(requests));
  EXPECT_THAT(tunneled_datagrams, ::testing::Not(::testing::Contains(former_request)));
}

TEST_F(TransportSelectorTest, LeavesAGatewayThatReachesOnlyTheDirectory) {
  wait_for_transport(true);
  for (const cluster::RelayNode& relay : config->relays) {
    for (const char* host : {"a", "b"})
      unreachable_nodes[host].insert(relay.client_address.advertised);
  }
  selector.set_is_cut_off(now, true);
  run_for(2s);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::_, ::testing::EndsWith("https://c")));
}

TEST_F(TransportSelectorTest, LeavesAGatewayThatReachesOnlyAnIsolatedSite) {
  wait_for_transport(true);
  const std::string site = config->relays[0].site;
  for (const cluster::RelayNode& relay : config->relays) {
    if (relay.site != site) unreachable_nodes["a"].insert(relay.client_address.advertised);
  }
  selector.set_is_cut_off(now, true, site);
  run_for(3s);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::_, ::testing::EndsWith("https://b")));
}

TEST_F(TransportSelectorTest, AJoinOrLeaveMovesOnlyToAGatewayThatReachesASilentReplica) {
  wait_for_transport(true);
  const SocketAddress replica = config->directories[0].client_address.advertised;
  for (const char* host : {"a", "b", "c"}) unreachable_nodes[host].insert(replica);
  selector.set_is_cut_off(now, true);
  selector.set_awaits_directory(true);
  selector.send_batch(now, replica, Bytes(100), 100);
  run_for(3s);
  EXPECT_THAT(reports, ::testing::SizeIs(1));
  unreachable_nodes.erase("c");
  run_for(1s);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::_, ::testing::EndsWith("https://c")));
  run_for(10s);
  EXPECT_EQ(count_open_connections(), 1);
}

TEST_F(TransportSelectorTest, PassesManyGatewaysThatReachNoNode) {
  hosts = "abcdefg";
  for (const char* host : {"a", "b", "c", "d", "e", "f"}) {
    for (const auto& node : config->relays)
      unreachable_nodes[host].insert(node.client_address.advertised);
    for (const auto& node : config->directories)
      unreachable_nodes[host].insert(node.client_address.advertised);
  }
  EXPECT_LE(wait_for_transport(true), 4s);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::EndsWith("https://g")));
}

TEST_F(TransportSelectorTest, AnOutageOfAllRelaysMovesNoTunnel) {
  wait_for_transport(true);
  for (const cluster::RelayNode& relay : config->relays) {
    for (const char* host : {"a", "b", "c"})
      unreachable_nodes[host].insert(relay.client_address.advertised);
  }
  selector.set_is_cut_off(now, true);
  run_for(20s);
  EXPECT_THAT(reports, ::testing::SizeIs(1));
}

TEST_F(TransportSelectorTest, AnOutageOfAllNodesMovesNobody) {
  max_udp_size = 1500;
  are_nodes_alive = false;
  selector.set_is_cut_off(now, true);
  run_for(20s);
  are_nodes_alive = true;
  run_for(1s);
  EXPECT_FALSE(selector.is_tunneled());
  EXPECT_EQ(count_open_connections(), 0);
}

TEST_F(TransportSelectorTest, RetriesSlowlyWhileAllGatewaysRefuse) {
  refusing_hosts = {"a", "b", "c"};
  selector.set_is_cut_off(now, true);
  run_for(60s);
  EXPECT_LE(connections.size(), 24);
  EXPECT_THAT(reports, ::testing::ElementsAre(::testing::HasSubstr("Connection refused")));
  refusing_hosts.clear();
  EXPECT_LT(wait_for_transport(true), 5s);
}

TEST_F(TransportSelectorTest, TunnelsPromptlyWhenItsOwnLinkReturns) {
  is_link_down = true;
  selector.set_is_cut_off(now, true);
  run_for(13s);
  EXPECT_LE(connections.size(), 13s / 300ms);
  is_link_down = false;
  EXPECT_LT(wait_for_transport(true), 800ms);
}

TEST_F(TransportSelectorTest, StaysWhileOnlySmallDatagramsPass) {
  wait_for_transport(true);
  max_udp_size = 512;
  run_for(30s);
  EXPECT_TRUE(selector.is_tunneled());
}

TEST_F(TransportSelectorTest, ReturnsLaterEachTimeThatUdpFailsAgain) {
  for (const Duration expected : {3s, 6s, 12s}) {
    max_udp_size = 0;
    wait_for_transport(true);
    max_udp_size = 1500;
    EXPECT_NEAR(to_seconds(wait_for_transport(false)), to_seconds(expected), 0.2);
    run_for(2s);
    EXPECT_EQ(count_open_connections(), 0);
  }
}

TEST_F(TransportSelectorTest, ReplacesAClosedTunnelWithoutWaitingForPings) {
  wait_for_transport(true);
  run_for(2s);
  selector.handle_close(now, connections.front().id, "the connection is closed");
  // The client notices the silence of its relays while the next connection is being opened.
  run_for(200ms);
  EXPECT_LE(200ms + wait_for_transport(true), kConnectDuration + 2 * kDelay + 10ms);
}

TEST_F(TransportSelectorTest, LeavesADrainingGatewayOnlyForAnother) {
  wait_for_transport(true);
  run_for(2s);
  refusing_hosts = {"a", "b", "c"};
  connections.front().channel->send_notice("the gateway is about to stop");
  run_for(3s);
  EXPECT_FALSE(connections.front().uplink->is_closed);
  refusing_hosts = {"a"};
  run_for(12s);
  EXPECT_TRUE(connections.front().uplink->is_closed);
  EXPECT_TRUE(selector.is_tunneled());
}

}  // namespace
}  // namespace listcast::tunnel
