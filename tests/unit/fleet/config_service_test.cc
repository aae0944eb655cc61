#include "fleet/config_service.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/periodic_task.h"
#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "fleet/config_client.h"
#include "fleet/config_codec.h"
#include "io/clock.h"
#include "tests/unit/discovery/test_cluster.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class MemoryRegisters final : public BlobRegisters {
 public:
  std::string peek_blob(const std::string& key) override { return read_blob(key); }
  std::string read_blob(const std::string& key) override {
    const std::lock_guard lock(mutex_);
    if (!has_majority) throw admin::HttpError(503, "no majority");
    return blobs.contains(key) ? blobs[key] : "";
  }
  bool replace_blob(const std::string& key, const std::string& expected,
                    const std::string& blob) override {
    const std::lock_guard lock(mutex_);
    if (blobs[key] == expected) blobs[key] = blob;
    const bool is_saved = blobs[key] == blob;
    if (blobs[key].empty()) blobs.erase(key);
    return is_saved;
  }

  std::atomic<bool> has_majority = true;
  std::map<std::string, std::string> blobs;

 private:
  std::mutex mutex_;
};

TEST(ConfigStoreTest, LargeFileTakesSeveralRegistersAndLeavesNoneBehind) {
  MemoryRegisters registers;
  SeededRandom random(1);
  ConfigStore writer(registers, random);
  ConfigStore reader(registers, random);
  ClusterConfig config = discovery::make_cluster(20, 100).config;
  ASSERT_TRUE(writer.write_config(config));
  const size_t register_count = registers.blobs.size();
  EXPECT_GT(register_count, 2);
  ++config.revision;
  EXPECT_FALSE(reader.write_config(config));
  ASSERT_TRUE(writer.write_config(config));
  EXPECT_EQ(registers.blobs.size(), register_count);
  EXPECT_TRUE(reader.may_have_changed());
  EXPECT_TRUE(*reader.read_config() == config);

  // As in a backup that has read the registers at different times.
  registers.blobs.erase(std::prev(registers.blobs.end()));
  ConfigStore restored(registers, random);
  EXPECT_EQ(restored.read_config(), nullptr);
  EXPECT_EQ(restored.get_revision(), config.revision);
  EXPECT_TRUE(restored.write_config(config));
}

// The services of three directory nodes, on common registers.
class ConfigServiceTest : public ::testing::Test {
 protected:
  struct Node {
    explicit Node(BlobRegisters& registers) : service(registers) {}

    ConfigService service;
    admin::AdminServer server{{}};
    // It runs ten times as fast as the clock.
    TimePoint now = io::read_clock();
    std::optional<admin::PeriodicTask> task;
  };

  ConfigServiceTest() {
    for (cluster::DirectoryNode& directory : config.directories) {
      directory.admin_address = {
          SocketAddress::from_ipv4(0x7f000001, nodes.emplace_back(registers).server.get_port())};
    }
    for (size_t index = 0; Node & node : nodes) {
      node.service.set_running_config(config.directories[index++].name,
                                      std::make_shared<ClusterConfig>(config), keys);
      node.server.set_tokens(keys.admin);
      node.server.set_gateway_tokens(cluster::list_gateway_keys(keys));
      node.server.set_privileged_tokens(cluster::list_peer_tokens(keys));
      node.service.add_routes(node.server);
      node.server.start();
      node.task.emplace(0s, 100ms, [&node] { node.service.run_batch(node.now += 1s); });
    }
  }

  static Registration describe_node(const std::string& name, uint32_t host) {
    return {
        .name = name, .site = "site-0", .host = {SocketAddress::from_ipv4(0x0b000000 + host, 0)}};
  }

  cluster::GeneratedCluster generated = discovery::make_cluster(3, 2);
  ClusterConfig& config = generated.config;
  const cluster::ClusterKeys& keys = generated.keys;
  MemoryRegisters registers;
  std::deque<Node> nodes;
};

TEST_F(ConfigServiceTest, ConcurrentRegistrationsAtAllNodesShareAFewRevisions) {
  std::vector<std::future<ClusterConfig>> results;
  for (uint32_t index = 0; index < 60; ++index) {
    // Each starts at another directory node.
    ClusterConfig view = config;
    for (cluster::DirectoryNode& node : view.directories)
      node.admin_address = config.directories[index % 3].admin_address;
    results.push_back(std::async(std::launch::async, [=, this] {
      return submit_registration(view, keys, describe_node("r" + std::to_string(index), index / 2));
    }));
  }
  for (auto& result : results) result.get();
  SeededRandom random(1);
  ConfigStore store(registers, random);
  EXPECT_EQ(store.read_config()->relays.size(), config.relays.size() + 60);
  EXPECT_LT(store.get_revision(), 30);
}

TEST_F(ConfigServiceTest, RelayKeepsItsIdOnANewHostAndItsOldProcessRemovesNothing) {
  const ClusterConfig first = submit_registration(config, keys, describe_node("r", 1));
  EXPECT_TRUE(submit_registration(config, keys, describe_node("r", 1)) == first);
  const ClusterConfig moved = submit_registration(config, keys, describe_node("r", 2));
  EXPECT_EQ(moved.relays.back().id, first.relays.back().id);
  EXPECT_EQ(moved.relays.back().peer_address.advertised.to_string(), "11.0.0.2:8000");
  EXPECT_TRUE(submit_deregistration(config, keys, describe_node("r", 1)) == moved);
  EXPECT_TRUE(submit_deregistration(config, keys, describe_node("r", 2)).relays == config.relays);
  EXPECT_GT(submit_registration(config, keys, describe_node("r", 2)).relays.back().id,
            first.relays.back().id);
}

TEST_F(ConfigServiceTest, RefusalsNameTheirCause) {
  const auto expect_refusal = [&](const Registration& registration, const char* cause) {
    EXPECT_THAT([&] { submit_registration(config, keys, registration); },
                ThrowsMessage<cluster::ConfigError>(HasSubstr(cause)));
  };
  Registration registration = describe_node("site-1-relay-0", 1);
  expect_refusal(registration, "is in site \"site-1\"");
  registration.name = "site-0-gateway-0";
  expect_refusal(registration, "is already used");
  registration.site = "atlantis";
  expect_refusal(registration, "has no site \"atlantis\"");
  ClusterConfig next = config;
  next.directory.shard_count = 1;
  EXPECT_THAT([&] { submit_file(config, keys, next); },
              ThrowsMessage<cluster::ConfigError>(HasSubstr("shard_count")));
  registers.has_majority = false;
  EXPECT_THAT([&] { submit_registration(config, keys, describe_node("r", 1)); },
              ThrowsMessage<admin::HttpError>(HasSubstr("no majority")));
  EXPECT_TRUE(registers.blobs.empty());
}

TEST_F(ConfigServiceTest, FileOfAnEarlierRevisionUndoesNoRegistration) {
  submit_registration(config, keys, describe_node("r", 1));
  ClusterConfig next = config;
  next.revision = 10;
  EXPECT_THAT([&] { submit_file(config, keys, next); },
              ThrowsMessage<admin::HttpError>(HasSubstr("has revision 1, not 0")));
}

TEST_F(ConfigServiceTest, GatewayKeyRegistersOnlyGateways) {
  const cluster::ClusterKeys gateway_keys = cluster::select_keys(keys, cluster::KeyRole::kGateway);
  Registration registration = describe_node("g", 1);
  EXPECT_THROW(submit_registration(config, {.admin = gateway_keys.gateway}, registration),
               admin::HttpError);
  registration.is_gateway = true;
  EXPECT_EQ(submit_registration(config, gateway_keys, registration).gateways.back().name, "g");
}

TEST(ConfigCodecTest, NeedsADirectoryKeyOrElseTheNodesOwnToken) {
  const auto [config, keys] = discovery::make_cluster(3, 2);
  SeededRandom random(2);
  cluster::ClusterKeys other_keys = cluster::generate_keys(random);
  const std::string bytes = sign_config(config, keys);
  EXPECT_TRUE(open_signed_config(bytes, &config, {}) == config);
  for (const auto role : {cluster::KeyRole::kRelay, cluster::KeyRole::kGateway})
    EXPECT_TRUE(open_signed_config(bytes, nullptr, cluster::select_keys(keys, role)) == config);
  EXPECT_THROW(open_signed_config(bytes, nullptr, other_keys), cluster::ConfigError);
  // A leaked admin token forges no file for a running node.
  other_keys.admin = keys.admin;
  EXPECT_THROW(open_signed_config(sign_config(config, other_keys), &config, keys),
               cluster::ConfigError);
}

TEST(ConfigCodecTest, DamagedBytesAreRefusedOrHarmless) {
  const auto [config, keys] = discovery::make_cluster(2, 1);
  const std::string bytes = sign_config(config, keys);
  const std::string compressed = compress_config(config);
  SeededRandom random(3);
  const auto damage_bytes = [&](std::string text) {
    text[random.draw_below(text.size())] = static_cast<char>(random());
    return random.draw_below(4) == 0 ? text.substr(0, random.draw_below(text.size())) : text;
  };
  for (int round = 0; round < 500; ++round) {
    try {
      EXPECT_TRUE((round % 2 == 0 ? open_signed_config(damage_bytes(bytes), &config, keys)
                                  : decompress_config(damage_bytes(compressed))) == config);
    } catch (const cluster::ConfigError& error) {
      EXPECT_THAT(error.what(), HasSubstr("cluster file"));
    }
  }
}

}  // namespace
}  // namespace listcast::fleet
