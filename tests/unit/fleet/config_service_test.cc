#include "fleet/config_service.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/periodic_task.h"
#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "fleet/config.pb.h"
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
  bool has_majority() override { return is_available; }
  std::string peek_blob(const std::string& key) override { return read_blob(key); }
  std::string read_blob(const std::string& key) override {
    const std::lock_guard lock(mutex_);
    if (!is_available) throw admin::HttpError(503, "no majority");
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

  std::atomic<bool> is_available = true;
  std::map<std::string, std::string> blobs;

 private:
  std::mutex mutex_;
};

TEST(ConfigStoreTest, LargeFileTakesSeveralRegistersAndLeavesNoneBehind) {
  MemoryRegisters registers;
  SeededRandom random(1);
  ConfigStore writer(registers, random);
  ConfigStore reader(registers, random);
  StoredState state{cluster::make_base_config(discovery::make_cluster(20, 100).config),
                    {.owners = {{1, 2}}, .former_relays = {{3, RelayId{4}}}}};
  ASSERT_TRUE(writer.write_state(state));
  const size_t register_count = registers.blobs.size();
  EXPECT_GT(register_count, 2);
  state.file.base.revision = ++state.file.config.revision;
  EXPECT_FALSE(reader.write_state(state));
  ASSERT_TRUE(writer.write_state(state));
  EXPECT_EQ(registers.blobs.size(), register_count);
  EXPECT_TRUE(reader.may_have_changed());
  EXPECT_TRUE(*reader.read_state() == state);

  // As in a backup that has read the registers at different times.
  registers.blobs.erase(std::prev(registers.blobs.end()));
  ConfigStore restored(registers, random);
  EXPECT_EQ(restored.read_state(), nullptr);
  EXPECT_EQ(restored.get_revision(), state.file.config.revision);
  EXPECT_TRUE(restored.write_state(state));
}

// The services of three directory nodes, on common registers.
class ConfigServiceTest : public ::testing::Test {
 protected:
  struct Node {
    explicit Node(BlobRegisters& registers) : service(registers, source) {}

    cluster::ConfigSource source{"", "", ""};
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

  static Registration describe_gateway(const std::string& name, uint32_t host,
                                       const std::string& secret) {
    Registration registration = describe_node(name, host);
    registration.is_gateway = true;
    registration.secret = secret;
    return registration;
  }

  ClusterConfig add_node(const Registration& registration) {
    return submit_registration(config, keys, registration).config;
  }

  ClusterConfig remove_node(const Registration& registration) {
    return submit_deregistration(config, keys, registration).config;
  }

  ClusterConfig apply_file(const ClusterConfig& base, const ClusterConfig& next) {
    return submit_file(config, keys, {{{base}}, next}).config;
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
      return submit_registration(view, keys, describe_node("r" + std::to_string(index), index / 2))
          .config;
    }));
  }
  for (auto& result : results) result.get();
  SeededRandom random(1);
  ConfigStore store(registers, random);
  EXPECT_EQ(store.read_state()->file.config.relays.size(), config.relays.size() + 60);
  EXPECT_LT(store.get_revision(), 30);
}

TEST_F(ConfigServiceTest, RelayKeepsItsIdOnANewHostAndItsOldProcessRemovesNothing) {
  const ClusterConfig first = add_node(describe_node("r", 1));
  EXPECT_TRUE(add_node(describe_node("r", 1)) == first);
  const ClusterConfig moved = add_node(describe_node("r", 2));
  EXPECT_EQ(moved.relays.back().id, first.relays.back().id);
  EXPECT_EQ(moved.relays.back().peer_address.advertised.to_string(), "11.0.0.2:8000");
  EXPECT_TRUE(remove_node(describe_node("r", 1)) == moved);
  EXPECT_TRUE(remove_node(describe_node("r", 2)).relays == config.relays);
  EXPECT_GT(add_node(describe_node("other", 3)).relays.back().id, first.relays.back().id);
  EXPECT_EQ(add_node(describe_node("r", 2)).relays.back().id, first.relays.back().id);
}

TEST_F(ConfigServiceTest, IdOfARemovedRelayStaysReservedAfterTheIdsHaveWrapped) {
  const ClusterConfig first = add_node(describe_node("r", 1));
  const RelayId id = first.relays.back().id;
  ClusterConfig next = first;
  next.revision = kMaxRelayId + to_integer(id) - 2;
  apply_file(first, next);
  remove_node(describe_node("r", 1));
  EXPECT_NE(add_node(describe_node("other", 2)).relays.back().id, id);
}

TEST_F(ConfigServiceTest, LateDeregistrationKeepsTheNextProcess) {
  Registration first = describe_node("r", 1);
  Registration second = first;
  first.secret = "first";
  second.secret = "second";
  const ClusterConfig registered = add_node(first);
  // A new process is no new revision.
  EXPECT_TRUE(add_node(second) == registered);
  EXPECT_THAT([&] { remove_node(first); },
              ThrowsMessage<cluster::ConfigError>(HasSubstr("another process")));
  EXPECT_TRUE(remove_node(second).relays == config.relays);
}

TEST_F(ConfigServiceTest, RequestThatItsSenderHasAbandonedHasNoEffect) {
  const Registration registration = describe_node("late", 1);
  admin::QueryParameters query = registration.format_query(admin::Method::kPost);
  query["request_id"] = "1";
  for (const Node& node : nodes) {
    const admin::AdminClient client{"127.0.0.1", node.server.get_port(), keys.admin.front()};
    ASSERT_EQ(client.send_request(admin::Method::kPost, registration.format_path(), query).status,
              202);
  }
  EXPECT_EQ(cluster::find_node(add_node(describe_node("r", 2)).relays, "late"), nullptr);
}

TEST_F(ConfigServiceTest, OnlyAFileReplacesAnUnreadableOne) {
  proto::StoredConfig head;
  head.set_revision(7);
  head.set_first_part("of a later release");
  registers.replace_blob("cluster", "", head.SerializeAsString());
  EXPECT_THAT([&] { add_node(describe_node("r", 1)); },
              ThrowsMessage<admin::HttpError>(HasSubstr("is unreadable")));
  EXPECT_FALSE(fetch_revisions(list_config_nodes(config)).front().report.is_confirmed);
  EXPECT_EQ(apply_file(config, config).revision, 8);
  EXPECT_EQ(add_node(describe_node("r", 1)).revision, 9);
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
  EXPECT_THAT([&] { apply_file(config, next); },
              ThrowsMessage<cluster::ConfigError>(HasSubstr("shard_count")));
  registers.is_available = false;
  EXPECT_THAT([&] { submit_registration(config, keys, describe_node("r", 1)); },
              ThrowsMessage<admin::HttpError>(HasSubstr("no majority")));
  EXPECT_TRUE(registers.blobs.empty());
}

TEST_F(ConfigServiceTest, FileOfAnEarlierRevisionUndoesNoRegistration) {
  submit_registration(config, keys, describe_node("r", 1));
  ClusterConfig next = config;
  next.revision = 10;
  EXPECT_THAT([&] { apply_file(config, next); },
              ThrowsMessage<admin::HttpError>(HasSubstr("has revision 1, not 0")));
  // Neither the number alone, nor the belief that nothing is stored, names the base.
  ClusterConfig base = config;
  base.revision = 1;
  EXPECT_THROW(apply_file(base, next), admin::HttpError);
  EXPECT_THROW(submit_file(config, keys, {{{config}, /*is_stored=*/false}, next}),
               admin::HttpError);
}

TEST_F(ConfigServiceTest, GatewayKeyRegistersOnlyGateways) {
  const cluster::ClusterKeys gateway_keys = cluster::select_keys(keys, cluster::KeyRole::kGateway);
  Registration registration = describe_node("g", 1);
  EXPECT_THROW(submit_registration(config, {.admin = gateway_keys.gateway}, registration),
               admin::HttpError);
  registration.is_gateway = true;
  EXPECT_EQ(submit_registration(config, gateway_keys, registration).config.gateways.back().name,
            "g");
}

TEST_F(ConfigServiceTest, GatewayChangesNoOtherGateway) {
  // It stands for the media port of a running gateway.
  admin::AdminServer listener({});
  Registration running = describe_gateway("running", 0, "secret");
  running.host = {SocketAddress::from_ipv4(0x7f000001, 0)};
  running.first_port = listener.get_port();
  const ClusterConfig expected = add_node(running);
  const auto expect_refusal = [](const auto& submit, const char* cause) {
    EXPECT_THAT(submit, ThrowsMessage<cluster::ConfigError>(HasSubstr(cause)));
  };
  expect_refusal([&] { add_node(describe_gateway("running", 9, "other")); }, "already runs");
  Registration intruder = running;
  intruder.secret = "other";
  EXPECT_TRUE(add_node(intruder) == expected);
  expect_refusal([&] { remove_node(intruder); }, "another process");

  intruder = describe_gateway("site-0-gateway-0", 9, "other");
  expect_refusal([&] { add_node(intruder); }, "listed by an operator");
  intruder.host = {config.gateways[0].media_address.advertised.with_port(0)};
  intruder.first_port = config.gateways[0].media_address.advertised.port;
  EXPECT_TRUE(add_node(intruder) == expected);
  expect_refusal([&] { remove_node(intruder); }, "another host");
  EXPECT_TRUE(remove_node(running).gateways == config.gateways);
}

TEST_F(ConfigServiceTest, GatewaysLeaveRoomForOtherChanges) {
  SeededRandom random(4);
  std::vector<ConfigChange> changes;
  for (uint32_t index = 0; index < 70; ++index) {
    Registration gateway = describe_gateway("g" + std::to_string(index), index + 1, "secret");
    gateway.url = "http://example.com/";
    while (gateway.url.size() < 2000) gateway.url += std::to_string(random());
    changes.emplace_back(NodeChange{.registration = gateway});
  }
  changes.emplace_back(NodeChange{.registration = describe_node("r", 100)});
  StoredState state{cluster::make_base_config(config)};
  const std::vector<ChangeOutcome> outcomes =
      apply_changes(changes, {std::make_shared<ClusterConfig>(config), keys}, state);
  EXPECT_FALSE(outcomes.front());
  EXPECT_THAT(outcomes[69].value().what(), HasSubstr("too large"));
  EXPECT_FALSE(outcomes.back());
  EXPECT_LT(compress_config(state.file).size(), kMaxCompressedSize);
}

TEST(ConfigCodecTest, NeedsADirectoryKeyOrElseTheNodesOwnToken) {
  const auto [config, keys] = discovery::make_cluster(3, 2);
  SeededRandom random(2);
  cluster::ClusterKeys other_keys = cluster::generate_keys(random);
  const std::string bytes = sign_config({{config}}, keys);
  EXPECT_TRUE(open_signed_config(bytes, &config, {}).file.config == config);
  for (const auto role : {cluster::KeyRole::kRelay, cluster::KeyRole::kGateway})
    EXPECT_TRUE(open_signed_config(bytes, nullptr, cluster::select_keys(keys, role)).file.config ==
                config);
  EXPECT_THROW(open_signed_config(bytes, nullptr, other_keys), cluster::ConfigError);
  // A leaked admin token forges no file for a running node.
  other_keys.admin = keys.admin;
  EXPECT_THROW(open_signed_config(sign_config({{config}}, other_keys), &config, keys),
               cluster::ConfigError);
}

TEST(ConfigCodecTest, DamagedBytesAreRefusedOrHarmless) {
  const auto [config, keys] = discovery::make_cluster(2, 1);
  const std::string bytes = sign_config({{config}}, keys);
  const std::string compressed = compress_config({config});
  SeededRandom random(3);
  const auto damage_bytes = [&](std::string text) {
    text[random.draw_below(text.size())] = static_cast<char>(random());
    return random.draw_below(4) == 0 ? text.substr(0, random.draw_below(text.size())) : text;
  };
  for (int round = 0; round < 500; ++round) {
    try {
      EXPECT_TRUE((round % 2 == 0 ? open_signed_config(damage_bytes(bytes), &config, keys).file
                                  : decompress_config(damage_bytes(compressed)))
                      .config == config);
    } catch (const cluster::ConfigError& error) {
      EXPECT_THAT(error.what(), HasSubstr("cluster file"));
    }
  }
}

}  // namespace
}  // namespace listcast::fleet
