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

std::vector<SocketAddress> resolve_test_name(const std::string& name) {
  const std::map<std::string, std::vector<std::string>> records = {
      {"dual.test", {"2001:db8::7", "192.0.2.7", "192.0.2.7"}},
      {"six.test", {"2001:db8::6"}},
      {"pool.test", {"192.0.2.8", "192.0.2.9"}},
      {"self.test", {"127.0.1.1"}},
      {"group.test", {"239.1.1.1"}},
      {"localhost", {"::1", "127.0.0.1"}}};
  if (!records.contains(name)) throw std::runtime_error("no such name");
  std::vector<SocketAddress> addresses;
  for (const std::string& text : records.at(name)) {
    addresses.push_back(SocketAddress::parse_host(text, 0).value());
  }
  return addresses;
}

Host parse_test_host(const std::string& text, const ClusterConfig& config = {}) {
  return parse_host("host", text, config, resolve_test_name);
}

ClusterConfig generate_config(const std::string& hosts_text) {
  SeededRandom random(1);
  return generate_from_hosts(hosts_text, "f", random, resolve_test_name).config;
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
              throws_config_error("f:8: sites[0].relays: cannot resolve \"host2\": no such name"));
  EXPECT_THAT(generate_with("= 4", "= 0"), throws_config_error("f:5: relay.max_thread_count"));
  EXPECT_THAT(generate_with("= 4", "= 100000"), throws_config_error("f:5: relay.max_thread_count"));
  EXPECT_THAT(generate_with("[relay]", "[directory]\nreplica_count = 5\n[relay]"),
              throws_config_error("f:5: directory.replica_count: 5 replicas"));
}

TEST(HostsFileTest, SyntaxErrorsNameInvisibleCauses) {
  const std::string text = kHostsFile;
  for (const auto& entry : std::map<std::string, std::string>{
           {"\xff\xfe" + text, "UTF-16"},
           {"```toml\n" + text, "Markdown"},
           {replace_text(text, "\n", "\r"), "CR alone"},
           {replace_text(text, "= ", "=\u00a0"), "no-break space"},
           {replace_text(text, "= 4", "= \"4\""), "without quotes"}}) {
    EXPECT_THAT([&] { generate_config(entry.first); }, throws_config_error(entry.second));
  }
}

TEST(HostsFileTest, RefusesARegionThatIsSpelledTwoWays) {
  const std::string text = R"(name = "test"
[[sites]]
name = "a"
region = "europe"
relays = ["192.0.2.1"]
directories = ["192.0.2.1"]
[[sites]]
name = "b"
region = "Europe."
relays = ["192.0.2.2"]
)";
  EXPECT_THAT([&] { generate_config(text); }, throws_config_error("f:9: sites[1].region"));
  EXPECT_NO_THROW(generate_config(replace_text(text, "Europe.", "europe")));
}

TEST(HostTest, NamesResolveToTheIpVersionOfTheRelays) {
  for (const auto& [text, expected] :
       std::map<std::string, std::string>{{"dual.test", "192.0.2.7"},
                                          {"six.test", "2001:db8::6"},
                                          {"localhost", "127.0.0.1"},
                                          {"[2001:db8::1]", "2001:db8::1"},
                                          {"dual.test/10.0.0.1", "192.0.2.7"}}) {
    EXPECT_EQ(parse_test_host(text).advertised.get_host(), expected);
  }
  ClusterConfig config;
  add_relay(config, "a", make_next_port_allocator(config, parse_test_host("six.test")));
  EXPECT_EQ(parse_test_host("dual.test", config).advertised.get_host(), "2001:db8::7");
}

TEST(HostTest, RefusesWhatIsNotOneMachine) {
  for (const auto& [text, message] :
       std::map<std::string, std::string>{{"224.0.0.1", "multicast"},
                                          {"::ffff:239.0.0.1", "multicast"},
                                          {"ff02::1", "multicast"},
                                          {"group.test", "multicast"},
                                          {"192.0.2.1/224.0.0.1", "multicast"},
                                          {"255.255.255.255", "broadcast"},
                                          {"0.1.2.3", "reserved"},
                                          {"fe80::1", "link-local"},
                                          {"0.0.0.0", "cannot reach"},
                                          {"::", "cannot reach"},
                                          {"self.test", "loopback"},
                                          {"pool.test", "192.0.2.8, 192.0.2.9"},
                                          {"010.0.0.1", "expected a host"},
                                          {"192.0.2", "expected a host"},
                                          {"0x7f.1", "expected a host"},
                                          {"", "expected a host"},
                                          {"192.0.2.256", "expected a host"},
                                          {"192.0.2.1:7000", "without a port"},
                                          {"192.0.2.1/24", "found \"24\""}}) {
    const std::string& host_text = text;
    EXPECT_THAT([&] { parse_test_host(host_text); }, throws_config_error(message)) << text;
  }
}

TEST(EditTest, NewNodesInheritNatFromTheirHostOrSite) {
  ClusterConfig config = generate_config(R"(name = "test"
[[sites]]
name = "nat"
relays = ["192.0.2.1/10.0.0.1"]
directories = ["192.0.2.2/10.0.0.2"]
[[sites]]
name = "plain"
relays = ["198.51.100.1"]
)");
  const auto make_allocator = [&](const std::string& host) {
    return inherit_listen_addresses(config,
                                    make_next_port_allocator(config, parse_test_host(host)));
  };
  const auto format_listen = [](const NodeAddress& address) {
    return address.listen ? address.listen->to_string() : "none";
  };
  EXPECT_EQ(format_listen(add_relay(config, "nat", make_allocator("192.0.2.1")).peer_address),
            "10.0.0.1:8001");
  EXPECT_EQ(format_listen(add_relay(config, "nat", make_allocator("192.0.2.3")).peer_address),
            "0.0.0.0:8000");
  EXPECT_EQ(format_listen(add_relay(config, "plain", make_allocator("198.51.100.2")).peer_address),
            "none");
  EXPECT_EQ(format_listen(add_gateway(config, "nat", make_allocator("six.test")).http_address),
            "[::]:10000");
  move_directory(config.directories[0], make_allocator("192.0.2.4"));
  EXPECT_EQ(format_listen(config.directories[0].admin_address), "0.0.0.0:9000");
}

TEST(EditTest, NewRelayDoesNotTakeTheIdOfARemovedOne) {
  ClusterConfig config = make_test_cluster().config;
  remove_relay(config, "a-relay-0");
  const RelayNode& relay =
      add_relay(config, "a", make_next_port_allocator(config, parse_test_host("10.0.0.2")));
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
  ClusterConfig config =
      generate_from_hosts(kGatewayHosts, "hosts.toml", random, resolve_test_name).config;
  config.gateways.at(0).url = "https://east.example.com";
  const GatewayNode gateway =
      parse_cluster_config(format_cluster_config(config), "cluster.toml").gateways.at(0);
  EXPECT_EQ(gateway.name, "east-gateway-0");
  EXPECT_EQ(gateway.media_address.advertised.to_string(), "192.0.2.1:7002");
  EXPECT_EQ(gateway.http_address.advertised.to_string(), "192.0.2.1:10000");
  EXPECT_EQ(gateway.url, "https://east.example.com");
  for (const char* url : {"east.example.com", "https://", "https://east example.com",
                          "https://a.com/b c", "https://a.com?b", "https://a.com#b",
                          "https://b@a.com", "https://a.com:65536", "https://a.com/"}) {
    config.gateways[0].url = url;
    EXPECT_THROW(parse_cluster_config(format_cluster_config(config), "cluster.toml"), ConfigError)
        << url;
  }
  config.gateways[0].url = "http://[2001:db8::1]:8080/listcast";
  EXPECT_NO_THROW(parse_cluster_config(format_cluster_config(config), "cluster.toml"));
}

}  // namespace
}  // namespace listcast::cluster
