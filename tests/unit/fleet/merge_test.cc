#include "cluster/merge.h"

#include <gmock/gmock.h>

#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "cluster/reload.h"
#include "tests/unit/discovery/test_cluster.h"

namespace listcast::cluster {
namespace {

class MergeTest : public ::testing::Test {
 protected:
  RelayId add_named_relay(ClusterConfig& config, const std::string& name) {
    const Host host{SocketAddress::from_ipv4(++last_host, 0)};
    RelayNode& relay = add_relay(config, "site-0", make_next_port_allocator(config, host));
    relay.name = name;
    ++config.revision;
    return relay.id;
  }

  const ClusterConfig base = discovery::make_cluster(3, 2).config;
  ClusterConfig edited = base;
  ClusterConfig current = base;
  uint32_t last_host = 0x0b000000;
};

TEST_F(MergeTest, KeepsTheChangesOfBothSides) {
  add_named_relay(current, "registered");
  current.gateways.pop_back();
  edited.relay.drain_timeout = 30s;
  edited.relays[1].weight = 2;
  remove_relay(edited, edited.relays[0].name);
  const ClusterConfig merged = merge_changes(base, edited, current);
  check_reload(current, merged);
  EXPECT_GT(merged.revision, current.revision);
  EXPECT_EQ(merged.relay.drain_timeout, 30s);
  EXPECT_TRUE(merged.relays.front() == edited.relays.front());
  EXPECT_TRUE(merged.relays.back() == current.relays.back());
  EXPECT_TRUE(merged.gateways == current.gateways);
  EXPECT_TRUE(merge_changes(base, edited, merged) == merged);
}

TEST_F(MergeTest, AddedRelayGetsNoIdThatTheClusterHasUsed) {
  const RelayId used_id = add_named_relay(current, "gone");
  remove_relay(current, "gone");
  ASSERT_EQ(add_named_relay(edited, "added"), used_id);
  const ClusterConfig merged = merge_changes(base, edited, current);
  EXPECT_GT(merged.relays.back().id, used_id);
  // The operator's file keeps its own id.
  ClusterConfig next = edited;
  next.relays.back().weight = 3;
  const RelayNode relay = merge_changes(edited, next, merged).relays.back();
  EXPECT_EQ(std::pair(relay.id, relay.weight), std::pair(merged.relays.back().id, 3U));
}

TEST_F(MergeTest, RefusesDifferentChangesOfOneNode) {
  edited.relays[0].weight = 2;
  current.relays[0].weight = 3;
  EXPECT_THAT(
      [&] { merge_changes(base, edited, current); },
      ::testing::ThrowsMessage<ConfigError>(::testing::HasSubstr("site-0-relay-0 has changed")));
}

}  // namespace
}  // namespace listcast::cluster
