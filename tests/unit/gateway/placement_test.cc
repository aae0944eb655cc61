#include "gateway/placement.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/health_monitor.h"
#include "gateway/near_site_monitor.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

// Twenty sites of 200 gateways, four per machine.
GatewayConfig create_fleet(size_t name_size) {
  cluster::ClusterConfig config;
  for (uint16_t site = 0; site < 20; ++site) {
    const std::string site_name = std::to_string(site) + std::string(name_size, 's');
    config.sites.push_back({site_name, site < 5 ? "near" : "far"});
    config.relays.push_back({.id = RelayId(site + 1), .site = site_name});
    config.relays.back().client_address.advertised = SocketAddress::from_ipv4(site, 1);
    for (int index = 0; index < 200; ++index) {
      const std::string name = std::to_string(config.gateways.size()) + std::string(name_size, 'g');
      config.gateways.push_back({.name = name,
                                 .site = site_name,
                                 .url = "https://" + name + ".example.com",
                                 .machine = site_name + std::to_string(index / 4)});
    }
  }
  return {std::make_shared<topology::Topology>(config), {}, config.gateways[7]};
}

TEST(GatewayListTest, HasUnder4KilobytesWithThePreferredGatewayFirstAndOtherSites) {
  for (const size_t name_size : {8, 58}) {
    const GatewayConfig config = create_fleet(name_size);
    const auto gateways = list_gateways(config, "call");
    EXPECT_LT(describe_gateways(gateways).dump().size(), 3500);
    EXPECT_EQ(gateways[0], &find_preferred_gateway(config, "call"));
    EXPECT_EQ(gateways[1]->site, config.node.site);
    EXPECT_NE(gateways[1]->machine, gateways[0]->machine);
    EXPECT_EQ(std::ranges::count(gateways, config.node.name, &cluster::GatewayNode::name), 1);
    std::set<std::string> sites;
    for (const cluster::GatewayNode* node : gateways) sites.insert(node->site);
    EXPECT_GE(sites.size(), 5);
  }
}

TEST(GatewayListTest, OneFailureActivatesTheStandbysOfOneMachine) {
  EXPECT_EQ(count_standby_peers(create_fleet(1)), 49);
}

TEST(GatewayListTest, NearSitesGetStandbysByTheirSizeAndNoMoreThanTheyHaveGateways) {
  GatewayConfig config = create_fleet(1);
  cluster::ClusterConfig cluster = config.topology->get_config();
  // Site 0 keeps its 200 gateways, site 1 keeps 100 and site 2 keeps 50.
  cluster.gateways.resize(450);
  cluster.gateways.erase(cluster.gateways.begin() + 200, cluster.gateways.begin() + 300);
  config.topology = std::make_shared<topology::Topology>(cluster);
  std::array<int, 3> counts{};
  const std::vector<topology::SiteIndex> near_sites{1, 2, 3};
  for (int call = 0; call < 2000; ++call) {
    const auto sites = rank_standby_sites(config, std::to_string(call), near_sites);
    ++counts.at(sites.empty() ? 0 : sites[0]);
  }
  EXPECT_NEAR(counts[0], 500, 80);
  EXPECT_NEAR(counts[1], 1000, 80);
  EXPECT_NEAR(counts[2], 500, 80);
}

TEST(GatewayListTest, HasAGatewayOfEachStandbySite) {
  const std::vector<topology::SiteIndex> sites{19, 7, 12};
  const GatewayConfig config = create_fleet(58);
  const auto gateways = list_gateways(config, "call", sites);
  for (const topology::SiteIndex site : sites) {
    EXPECT_EQ(std::ranges::count(gateways, config.topology->get_config().sites[site].name,
                                 &cluster::GatewayNode::site),
              1);
  }
}

class GatewayPlacementTest : public GatewayFixture {
 protected:
  size_t count_members(size_t index) {
    return gateways_[index].get_core().get_status().member_count;
  }

  // Drops the datagrams between the relays and the gateways up to `last_index`.
  void cut_relay_links(uint32_t last_index) {
    network_.filter = [=, this, route_datagram = network_.filter](const auto& datagram) {
      const auto [lower, higher] = std::minmax(datagram.source, datagram.destination);
      const bool is_cut =
          higher.get_ipv4() >= kFirstGatewayHost &&
          higher.get_ipv4() <= kFirstGatewayHost + last_index &&
          std::ranges::any_of(cluster_.config.relays, [&, &address = lower](const auto& relay) {
            return relay.client_address.advertised == address;
          });
      return !is_cut && route_datagram(datagram);
    };
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, GatewayPlacementTest, ::testing::Values(1));

TEST_P(GatewayPlacementTest, BrowsersOfACallGatherOnOneGatewayAndCallsSpread) {
  accepts_redirect_ = true;
  for (size_t index = 0; index < 16; ++index) add_browser(index % 2, std::to_string(index / 2));
  run_for(2s);
  for (size_t index = 0; index < 16; index += 2) {
    EXPECT_NE(browsers_[index].member_id, 0);
    EXPECT_EQ(browsers_[index].gateway_url, browsers_[index + 1].gateway_url);
  }
  EXPECT_GT(std::min(count_members(0), count_members(1)), 0);
}

TEST_P(GatewayPlacementTest, BrowsersLeaveAGatewayWithoutRelaysWithinOneSecond) {
  const std::vector browsers{&add_browser(0), &add_browser(0), &add_browser(1)};
  run_for(4s);
  cut_relay_links(0);
  run_for(1s);
  EXPECT_EQ(count_members(1), 3);
  run_for(1s);
  expect_complete_media(browsers);
}

TEST_P(GatewayPlacementTest, BrowsersStayIfNoGatewayHasARelay) {
  add_browser(0);
  add_browser(1);
  run_for(4s);
  cut_relay_links(1);
  run_for(1500ms);
  for (auto& gateway : gateways_) EXPECT_EQ(gateway.get_core().get_status().resumption_count, 0);
}

class UnusedHost : public Host {
  WallTime get_wall_time() const override { return {}; }
  std::unique_ptr<ClusterPort> open_cluster_port(bool, ClusterPort::Handler) override { return {}; }
  DatagramSink& get_browser_sink(bool) override { throw std::logic_error("unused"); }
  std::unique_ptr<JobQueue> create_job_queue() override { return {}; }
};

// Its one port answers nothing by itself.
class PingHost final : public UnusedHost {
 public:
  std::vector<SocketAddress> destinations;
  ClusterPort::Handler handler;

 private:
  struct Port final : ClusterPort {
    uint16_t get_local_port() const override { return 0; }
    explicit Port(PingHost& owner) : host(owner) {}
    void send_datagram_batch(const SocketAddress& destination, ByteView, size_t) override {
      host.destinations.push_back(destination);
    }
    PingHost& host;
  };

  std::unique_ptr<ClusterPort> open_cluster_port(bool, ClusterPort::Handler new_handler) override {
    handler = std::move(new_handler);
    return std::make_unique<Port>(*this);
  }
};

TEST(NearSiteMonitorTest, ListsTheSitesOfTheRegionThatHaveAnsweredFastAndStillAnswer) {
  const GatewayConfig config = create_fleet(1);
  PingHost host;
  NearSiteMonitor monitor(host);
  TimePoint now{1h};
  // By site. The others do not answer.
  const auto run_pings = [&](const std::map<uint32_t, Duration>& round_trips) {
    for (int tick = 0; tick < 100; ++tick) {
      monitor.handle_tick(now += 100ms, config);
      for (const SocketAddress& relay : std::exchange(host.destinations, {})) {
        const ReceivedBatch batch{.source = relay};
        if (const auto entry = round_trips.find(relay.get_ipv4()); entry != round_trips.end())
          host.handler(now + entry->second, std::span(&batch, 1));
      }
    }
    return monitor.list_sites(now, config);
  };
  EXPECT_THAT(run_pings({{0, 1ms}, {1, 30ms}, {2, 30ms}, {3, 50ms}, {5, 1ms}}),
              ::testing::ElementsAre(1, 2));
  EXPECT_THAT(run_pings({{1, 90ms}, {3, 50ms}}), ::testing::ElementsAre(1));
}

TEST(HealthMonitorTest, RepeatedStallsAreSlowAndOneIsNot) {
  UnusedHost host;
  SeededRandom random(1);
  HealthMonitor monitor(host, random);
  TimePoint now{1h};
  const auto run_tick = [&](Duration interval, Duration read_delay = {}) {
    monitor.note_read_delay(read_delay);
    monitor.handle_tick(now += interval, {}, /*has_browsers=*/false);
    return monitor.get_health(now) == Health::kSlow;
  };
  const auto run_normally = [&] {
    for (int tick = 0; tick < 6; ++tick) run_tick(100ms);
    return run_tick(100ms);
  };
  EXPECT_FALSE(run_normally());
  EXPECT_FALSE(run_tick(2s));
  EXPECT_FALSE(run_tick(100ms, 2s));
  EXPECT_FALSE(run_normally());
  EXPECT_FALSE(run_tick(300ms));
  EXPECT_FALSE(run_tick(300ms));
  EXPECT_TRUE(run_tick(300ms));
  EXPECT_FALSE(run_normally());
}

}  // namespace
}  // namespace listcast::gateway
