#include "cluster/cluster_file.h"
#include "cluster/edit.h"
#include "cluster/hosts_file.h"
#include "cluster/validate.h"
#include "test_cluster.h"

namespace listcast::cluster {
namespace {

constexpr const char* kHostsFile = R"(name = "test"
listen_host = "0.0.0.0"
monitors = ["192.0.2.1"]
[relay]
max_thread_count = 4
[[sites]]
name = "paris"
relays = ["192.0.2.1", "192.0.2.1", "192.0.2.2"]
directories = ["192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"]
)";

ClusterConfig generate_config(const std::string& hosts_text) {
  SeededRandom random(1);
  return generate_from_hosts(hosts_text, "f", random).config;
}

TEST(HostsFileTest, NodesOnOneHostGetDistinctPortsInTheRangeOfTheirKind) {
  const ClusterConfig config = generate_config(kHostsFile);
  EXPECT_EQ(config.relays.at(1).name, "paris-relay-1");
  EXPECT_EQ(config.relays.at(1).client_address.advertised.to_string(), "192.0.2.1:7001");
  EXPECT_EQ(config.relays.at(1).peer_address.get_listen_address().to_string(), "0.0.0.0:8001");
  EXPECT_EQ(config.relays.at(2).client_address.advertised.to_string(), "192.0.2.2:7000");
  EXPECT_EQ(config.directories.at(0).client_address.advertised.to_string(), "192.0.2.1:7002");
  EXPECT_EQ(config.monitors.at(0).admin_address.advertised.to_string(), "192.0.2.1:9003");
  EXPECT_EQ(config.directory.replica_count, 3);
}

TEST(HostsFileTest, ErrorsNameTheLine) {
  const auto generate_with = [](const char* old_text, const char* new_text) {
    return [=] { generate_config(replace_text(kHostsFile, old_text, new_text)); };
  };
  EXPECT_THAT(generate_with("192.0.2.2", "host2"),
              throws_config_error("f:8: sites[0].relays: expected an IP address"));
  EXPECT_THAT(generate_with("= 4", "= 0"), throws_config_error("f:5: relay.max_thread_count"));
  EXPECT_THAT(generate_with("= 4", "= 100000"), throws_config_error("f:5: relay.max_thread_count"));
  EXPECT_THAT(generate_with("[relay]", "[directory]\nreplica_count = 5\n[relay]"),
              throws_config_error("f:5: directory.replica_count: 5 replicas"));
}

TEST(EditTest, NewRelayDoesNotTakeTheIdOfARemovedOne) {
  ClusterConfig config = make_test_cluster().config;
  remove_relay(config, "a-relay-0");
  const RelayNode& relay =
      add_relay(config, "a", make_next_port_allocator(config, parse_host("host", "10.0.0.2")));
  EXPECT_EQ(relay.id, RelayId{7});
  EXPECT_EQ(relay.client_address.advertised.port, 7001);
  EXPECT_NO_THROW(validate_cluster_config(config));
}

TEST(EditTest, IdsWrapToTheLowestUnused) {
  ClusterConfig config = make_test_cluster().config;
  config.relays[2].id = RelayId{kMaxRelayId};
  EXPECT_EQ(add_relay(config, "a", make_host_per_node_allocator(1)).id, RelayId{3});
}

TEST(EditTest, SiteWithADirectoryNodeCannotBeRemoved) {
  ClusterConfig config = make_test_cluster().config;
  EXPECT_THAT([&] { remove_site(config, "b"); }, throws_config_error("b-directory-0"));
}

TEST(HostsFileTest, GatewaysSurviveRewritingTheClusterFile) {
  SeededRandom random(1);
  constexpr std::string_view kGatewayHosts = R"(name = "test"
[[sites]]
name = "east"
relays = ["192.0.2.1"]
directories = ["192.0.2.1"]
gateways = ["192.0.2.1"]
)";
  ClusterConfig config = generate_from_hosts(kGatewayHosts, "hosts.toml", random).config;
  config.gateways.at(0).url = "https://east.example.com";
  const GatewayNode gateway =
      parse_cluster_config(format_cluster_config(config), "cluster.toml").gateways.at(0);
  EXPECT_EQ(gateway.name, "east-gateway-0");
  EXPECT_EQ(gateway.media_address.advertised.to_string(), "192.0.2.1:7002");
  EXPECT_EQ(gateway.http_address.advertised.to_string(), "192.0.2.1:10000");
  EXPECT_EQ(gateway.url, "https://east.example.com");
  config.gateways[0].url = "east.example.com";
  EXPECT_THROW(parse_cluster_config(format_cluster_config(config), "cluster.toml"), ConfigError);
}

}  // namespace
}  // namespace listcast::cluster
