#include "tests/unit/directory/test_directory.h"

#include "auth/attachment_query.h"
#include "cluster/edit.h"
#include "cluster/key_roles.h"
#include "membership/placement.h"

namespace listcast::directory {

std::optional<RequestResult> TestClient::find_result(RequestId id) const {
  for (auto result = results.rbegin(); result != results.rend(); ++result) {
    if (result->request_id == id) return *result;
  }
  return std::nullopt;
}

std::vector<std::string> TestClient::list_identities() const {
  std::vector<std::string> identities;
  for (const auto& member : core->get_roster().members) identities.push_back(member.identity);
  return identities;
}

void TestClient::drain_events(TimePoint now) {
  while (const std::optional<membership::DirectoryEvent> event = core->poll_event()) {
    if (const auto* result = std::get_if<RequestResult>(&*event)) results.push_back(*result);
    if (const auto* removed = std::get_if<membership::MemberRemoved>(&*event))
      removal = removed->reason;
    if (const auto* message = std::get_if<membership::BackendMessage>(&*event)) {
      payloads.push_back(message->payload);
      core->confirm_backend_message(now, message->id);
    }
    ticket_change_count += std::holds_alternative<membership::TicketChanged>(*event);
    if (std::holds_alternative<membership::DirectoryUnreachable>(*event)) peer_report_time = now;
  }
}

void DirectoryTest::start_cluster(uint32_t node_count, uint32_t replica_count,
                                  uint32_t shard_count) {
  cluster::ClusterSpec spec{
      .directory = {shard_count, replica_count != 0 ? replica_count : node_count}};
  for (uint32_t index = 0; index < node_count; ++index) {
    spec.sites.push_back({"site" + std::to_string(index), "", 1, 1});
  }
  cluster::GeneratedCluster generated =
      cluster::generate_cluster(spec, cluster::make_host_per_node_allocator(0x0a010001), random);
  config = std::make_shared<cluster::ClusterConfig>(std::move(generated.config));
  keys = std::move(generated.keys);
  network.filter = [this](const MemoryNetwork::Datagram& datagram) {
    return !isolated_hosts.contains(datagram.source.get_ipv4()) &&
           !isolated_hosts.contains(datagram.destination.get_ipv4()) &&
           !(should_drop && should_drop(datagram));
  };

  // No client is attached to a relay.
  for (const cluster::RelayNode& relay : config->relays) {
    MemoryNetwork::Port& port = network.bind(relay.client_address.advertised);
    port.handle_datagram = [this, &port](const SocketAddress& source, MutableBytes datagram) {
      std::optional<auth::AttachmentQuery> query =
          auth::decode_attachment_query(keys.ticket, datagram);
      if (!query) return;
      query->is_answer = true;
      port.send_datagram(source, auth::encode_attachment_query(keys.ticket.front(), *query));
    };
  }
  for (const cluster::DirectoryNode& node : config->directories) create_node(node);
  initialize_disks();
  for (size_t index = 0; index < nodes.size(); ++index) {
    ASSERT_TRUE(wait_until([&] { return is_available(index); }, 10s));
  }
  run_for(500ms);
}

void DirectoryTest::initialize_disks() {
  for (TestNode& node : nodes)
    node.replica->initialize_disk(network.now, [](bool is_accepted) { EXPECT_TRUE(is_accepted); });
}

void DirectoryTest::create_node(const cluster::DirectoryNode& description) {
  TestNode& node = nodes.emplace_back();
  node.name = description.name;
  node.now = &network.now;
  node.client_port = &network.bind(description.client_address.advertised);
  node.peer_port = &network.bind(description.peer_address.advertised);
  node.client_port->handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
    node.replica->handle_client_datagram(network.now, source, bytes);
  };
  node.peer_port->handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
    node.replica->handle_peer_datagram(network.now, source, bytes);
  };
  node.peer_port->get_next_deadline = [&] {
    return std::min(node.replica->get_next_deadline(),
                    node.batches.empty() ? kNever : node.batches.front().completion_time);
  };
  node.peer_port->handle_timeout = [&, index = nodes.size() - 1] {
    while (!node.batches.empty() && node.batches.front().completion_time <= network.now) {
      const TestNode::Batch batch = std::move(node.batches.front());
      node.batches.pop_front();
      for (const auto& [key, value] : batch.writes) {
        node.disk.entries.erase(key);
        if (value) node.disk.entries[key] = *value;
      }
      node.disk.is_current = true;
      node.replica->handle_write_completion(network.now, batch.sequence);
    }
    node.replica->handle_timeout(network.now);
    if (!node.replica->is_restart_requested()) return;
    const ReplicaOptions options = node.options;
    kill_node(index);
    start_node(index, options);
  };
  start_node(nodes.size() - 1);
}

void DirectoryTest::add_node(const std::string& site) {
  auto next_config = std::make_shared<cluster::ClusterConfig>(*config);
  cluster::add_directory(*next_config, site,
                         cluster::make_host_per_node_allocator(0x0a020001 + (nodes.size() << 8)));
  config = next_config;
  create_node(config->directories.back());
}

ReplicaOptions DirectoryTest::make_options(size_t index) const {
  return {config, keys, nodes[index].name, purge_interval, webhook_nodes.contains(index)};
}

void DirectoryTest::start_node(size_t index, const ReplicaOptions& options) {
  TestNode& node = nodes[index];
  node.options = options;
  node.replica = std::make_unique<Replica>(
      network.now, get_wall_time(), options, node.disk,
      ReplicaEnvironment{*node.client_port, *node.peer_port, *node.client_port, node, random});
  node.client_port->is_stopped = node.peer_port->is_stopped = false;
}

void DirectoryTest::kill_node(size_t index) {
  TestNode& node = nodes[index];
  node.client_port->is_stopped = node.peer_port->is_stopped = true;
  node.replica.reset();
  node.batches.clear();
}

void DirectoryTest::cut_power(size_t index) {
  kill_node(index);
  nodes[index].disk.is_current = false;
}

void DirectoryTest::erase_disk(size_t index) {
  kill_node(index);
  nodes[index].disk = {};
}

std::vector<StoredState> DirectoryTest::copy_disks() const {
  std::vector<StoredState> backups;
  backups.reserve(nodes.size());
  for (const TestNode& node : nodes) backups.push_back({node.disk.entries});
  return backups;
}

void DirectoryTest::restore_disks(const std::vector<StoredState>& backups) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    kill_node(index);
    nodes[index].disk = backups[index];
    start_node(index);
  }
  for (size_t index = 0; index < nodes.size(); ++index)
    ASSERT_TRUE(wait_until([&] { return is_available(index); }, 10s));
}

void DirectoryTest::restore_disks_without_witness(std::vector<StoredState> backups) {
  const uint64_t mask = random();
  for (StoredState& backup : backups) {
    for (auto& [key, bytes] : backup.entries) {
      proto::StoredShard shard;
      if (!key.starts_with("shard/") || !shard.ParseFromString(bytes)) continue;
      for (uint64_t& id : *shard.mutable_timeline()->mutable_ids()) id ^= mask;
      shard.mutable_timeline()->set_origin_id(mask);
      bytes = shard.SerializeAsString();
    }
  }
  restore_disks(backups);
}

void DirectoryTest::reload_nodes() {
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].replica) nodes[index].replica->reload_config(network.now, make_options(index));
  }
}

size_t DirectoryTest::get_node(size_t rank, const std::string& call_name) const {
  const std::string& name =
      config->directories[membership::get_call_nodes(*config, call_name).at(rank)].name;
  return std::ranges::find(nodes, name, &TestNode::name) - nodes.begin();
}

bool DirectoryTest::is_available(size_t index) const {
  const ReplicaStatus status = get_status(index);
  return status.available_shard_count == status.shard_count;
}

uint64_t DirectoryTest::sum_counter(uint64_t ReplicaCounters::*counter) const {
  uint64_t sum = 0;
  for (const TestNode& node : nodes) {
    if (node.replica) sum += node.replica->get_status().counters.*counter;
  }
  return sum;
}

WallTime DirectoryTest::get_wall_time() const {
  return WallTime(1'800'000'000s) + network.now.time_since_epoch();
}

std::string DirectoryTest::make_token(const std::string& identity, const std::string& call_name,
                                      Duration lifetime, auth::Grants grants) const {
  return auth::create_token(keys.token.front(), {call_name, identity, grants,
                                                 get_wall_time() + lifetime, get_wall_time()});
}

TestGateway& DirectoryTest::add_gateway(const std::optional<std::string>& gateway_key) {
  gateway = &gateways.emplace_back(network.bind(0x8000 + gateways.size()), random);
  network.connect(gateway->port, gateway->sessions);
  gateway->sessions.set_cluster(network.now, *config,
                                gateway_key.value_or(cluster::list_gateway_keys(keys).front()));
  run_for(5 * network.delay);
  return *gateway;
}

TestClient& DirectoryTest::add_client() {
  TestClient& client = clients.emplace_back();
  membership::SharedAccess access;
  if (gateway == nullptr) {
    client.port = &network.bind(clients.size());
  } else {
    client.port = &network.bind(gateway->port.address.with_port(1 + clients.size()));
    access = {&gateway->sessions, client.port->address.port, [] {}};
  }
  client.core = std::make_unique<membership::DirectoryClient>(config, *client.port, random, access);
  network.connect(*client.port, *client.core);
  return client;
}

TestClient& DirectoryTest::start_join(const std::string& token, uint64_t clock_id,
                                      uint64_t join_order) {
  TestClient& client = add_client();
  client.join_id =
      client.core->join(network.now, {token,
                                      random.generate_key(),
                                      {.version = 1, .relays = {RelayId{1}, RelayId{2}}},
                                      {},
                                      clock_id,
                                      join_order});
  return client;
}

TestClient& DirectoryTest::join(const std::string& identity, const std::string& call_name) {
  TestClient& client = start_join(make_token(identity, call_name));
  const RequestResult result = wait_for_result(client, client.join_id);
  EXPECT_EQ(result.outcome, Outcome::kSaved) << identity << ": " << result.message;
  run_for(4 * network.delay);
  return client;
}

TestClient& DirectoryTest::resume_member(const TestClient& member) {
  TestClient& client = add_client();
  EXPECT_TRUE(client.core->resume(network.now, member.core->get_credentials()));
  return client;
}

void DirectoryTest::leave(TestClient& client) {
  EXPECT_EQ(wait_for_result(client, client.core->leave(network.now)).outcome, Outcome::kSaved);
}

void DirectoryTest::hear_continuously(TestClient& witness, const TestClient& member) {
  witness.core->set_heard_member_source([this, &member] {
    return std::vector<membership::HeardMember>{{member.core->get_member_id(), network.now}};
  });
}

RequestResult DirectoryTest::wait_for_result(TestClient& client, RequestId id, bool is_final) {
  RequestResult result{.outcome = Outcome::kUnknown};
  const auto has_result = [&] {
    const std::optional<RequestResult> latest = client.find_result(id);
    if (latest) result = *latest;
    return latest && !(is_final && latest->outcome == Outcome::kUnknown);
  };
  EXPECT_TRUE(wait_until(has_result, is_final ? 20s : 3010ms)) << "request " << id;
  return result;
}

AdminResult DirectoryTest::run_admin_request(size_t node_index, const AdminRequest& request) {
  std::optional<AdminResult> result;
  nodes[node_index].replica->submit_admin_request(
      network.now, request, [&](const AdminResult& answer) { result = answer; });
  EXPECT_TRUE(wait_until([&] { return result.has_value(); }, 5s));
  return result.value_or(AdminResult{AdminResult::Status::kUnknown});
}

std::vector<std::string> DirectoryTest::read_identities(size_t node_index,
                                                        const std::string& call_name) {
  EXPECT_TRUE(wait_until([&] { return is_available(node_index); }, 10s));
  const AdminResult result =
      run_admin_request(node_index, {AdminRequest::Action::kShow, call_name});
  EXPECT_NE(result.roster.version, 0) << "status " << int{to_integer(result.status)};
  std::vector<std::string> identities;
  identities.reserve(result.roster.members.size());
  for (const auto& member : result.roster.members) identities.push_back(member.identity);
  return identities;
}

void DirectoryTest::run_for(Duration duration) {
  network.run_for(duration);
  for (TestClient& client : clients) client.drain_events(network.now);
}

size_t DirectoryTest::count_client_datagrams(Duration duration) {
  const auto sum_counts = [this] {
    size_t sum = 0;
    for (const TestClient& client : clients) sum += client.port->datagram_count;
    for (const TestGateway& host : gateways) sum += host.port.datagram_count;
    return sum;
  };
  const size_t count = sum_counts();
  run_for(duration);
  return sum_counts() - count;
}

bool DirectoryTest::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint end = network.now + timeout;
  for (run_for(0s); !condition(); run_for(1ms)) {
    if (network.now >= end) return false;
  }
  return true;
}

}  // namespace listcast::directory
