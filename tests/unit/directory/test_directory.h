// Real replicas and directory clients on an in-memory network, clock and disk.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "cluster/generate.h"
#include "directory/replica.h"
#include "membership/directory_client.h"
#include "membership/shared_sessions.h"
#include "tests/support/memory_network.h"

namespace listcast::directory {

using membership::Outcome;
using membership::RefusalReason;
using membership::RemovalReason;
using membership::RequestId;
using membership::RequestResult;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using testing::MemoryNetwork;

struct TestNode final : Storage {
  struct Batch {
    TimePoint completion_time;
    uint64_t sequence = 0;
    std::vector<StorageWrite> writes;
  };

  void write_batch(uint64_t sequence, std::vector<StorageWrite> writes) override {
    batches.push_back({*now + write_delay, sequence, std::move(writes)});
  }

  std::string name;
  const TimePoint* now = nullptr;
  Duration write_delay = 2ms;
  // Those of the latest start.
  ReplicaOptions options;
  StoredState disk;
  std::deque<Batch> batches;
  MemoryNetwork::Port* client_port = nullptr;
  MemoryNetwork::Port* peer_port = nullptr;
  std::unique_ptr<Replica> replica;
};

struct TestClient {
  // Returns the latest result of `id`.
  std::optional<RequestResult> find_result(RequestId id) const;
  std::vector<std::string> list_identities() const;
  void drain_events(TimePoint now);

  MemoryNetwork::Port* port = nullptr;
  std::unique_ptr<membership::DirectoryClient> core;
  RequestId join_id = 0;
  std::vector<RequestResult> results;
  std::optional<RemovalReason> removal;
  size_t ticket_change_count = 0;
  // Of the backend messages.
  std::vector<std::string> payloads;
  // When the client last had to send its state to its peers.
  TimePoint peer_report_time = TimePoint::min();
};

// The directory sessions of a gateway's thread.
struct TestGateway {
  TestGateway(MemoryNetwork::Port& gateway_port, Random& random)
      : port(gateway_port), sessions(port, random, [] {}) {}

  MemoryNetwork::Port& port;
  membership::SharedSessions sessions;
};

class DirectoryTest : public ::testing::Test {
 protected:
  // Starts `node_count` nodes, each in its own site, and waits until all are available.
  void start_cluster(uint32_t node_count = 3, uint32_t replica_count = 0, uint32_t shard_count = 4);
  void initialize_disks();
  void create_node(const cluster::DirectoryNode& description);
  // Starts a new node. The others adopt the new cluster file when they restart.
  void add_node(const std::string& site);
  void start_node(size_t index, const ReplicaOptions& options);
  void start_node(size_t index) { start_node(index, make_options(index)); }
  // Loses the batches that are not durable yet. The restart marker stays.
  void kill_node(size_t index);
  void cut_power(size_t index);
  void erase_disk(size_t index);
  std::vector<StoredState> copy_disks() const;
  // Restarts all nodes on `backups`, and waits until they are available.
  void restore_disks(const std::vector<StoredState>& backups);
  // The same where the members' receipts prove nothing, as with clients of release 0.5.0.
  void restore_disks_without_witness(std::vector<StoredState> backups);
  void reload_nodes();
  ReplicaOptions make_options(size_t index) const;
  // Returns the node that the clients of `call_name` prefer in `rank`-th position.
  size_t get_node(size_t rank, const std::string& call_name = "call") const;
  ReplicaStatus get_status(size_t index) const { return nodes[index].replica->get_status(); }
  bool is_available(size_t index) const;
  uint64_t sum_counter(uint64_t ReplicaCounters::*counter) const;

  WallTime get_wall_time() const;
  std::string make_token(const std::string& identity, const std::string& call_name = "call",
                         Duration lifetime = 1h, auth::Grants grants = {}) const;
  // Waits until it is connected. Later clients run on it, until `gateway` changes.
  TestGateway& add_gateway(const std::optional<std::string>& gateway_key = std::nullopt);
  TestClient& add_client();
  TestClient& start_join(const std::string& token, uint64_t clock_id = 0, uint64_t join_order = 0);
  // Expects the join to be saved, and waits until the client watches.
  TestClient& join(const std::string& identity, const std::string& call_name = "call");
  // Continues the membership of `member` on a new host.
  TestClient& resume_member(const TestClient& member);
  void leave(TestClient& client);
  // Makes the polls of `witness` report that it has just heard `member`.
  void hear_continuously(TestClient& witness, const TestClient& member);
  // Waits for the first outcome of `id` or, with `is_final`, for one that is not unknown.
  RequestResult wait_for_result(TestClient& client, RequestId id, bool is_final = false);
  AdminResult run_admin_request(size_t node_index, const AdminRequest& request);
  std::vector<std::string> read_identities(size_t node_index,
                                           const std::string& call_name = "call");

  void run_for(Duration duration);
  // Runs for `duration`. The count includes the datagrams that are dropped.
  size_t count_client_datagrams(Duration duration);
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  // Drops all datagrams to and from the host of `port`.
  void isolate_host(const MemoryNetwork::Port* port) {
    isolated_hosts.insert(port->address.get_ipv4());
  }
  void heal_network() { isolated_hosts.clear(); }

  MemoryNetwork network;
  SeededRandom random{1};
  std::shared_ptr<const cluster::ClusterConfig> config;
  cluster::ClusterKeys keys;
  Duration purge_interval = membership::kPurgeInterval;
  // The nodes that are started with a webhook.
  std::set<size_t> webhook_nodes;
  std::deque<TestNode> nodes;
  std::deque<TestGateway> gateways;
  TestGateway* gateway = nullptr;
  std::deque<TestClient> clients;
  std::set<uint32_t> isolated_hosts;
  // Returns true to drop a datagram.
  std::function<bool(const MemoryNetwork::Datagram&)> should_drop;
};

}  // namespace listcast::directory
