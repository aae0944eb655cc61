#include "bench/directory/node_group.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cluster/cluster_file.h"
#include "cluster/keys_file.h"
#include "cluster/unused_keys.h"
#include "io/clock.h"
#include "lab/network/batch_sender.h"
#include "lab/network/socket_group.h"
#include "launch/cluster_startup.h"

namespace listcast::bench {
namespace {

constexpr Duration kReadinessTimeout = 60s;
constexpr uint16_t kListenPortOffset = 1000;

admin::AdminClient make_admin_client(const cluster::GeneratedCluster& cluster, size_t index) {
  const SocketAddress& address = cluster.config.directories[index].admin_address.advertised;
  return {address.get_host(), address.port, cluster.keys.admin.front(), 10s};
}

}  // namespace

NodeGroup::NodeGroup(uint32_t node_count, uint32_t replica_count, Duration round_trip_time) {
  cluster::ClusterSpec spec{.directory = {.replica_count = replica_count}};
  for (uint32_t index = 0; index < node_count; ++index) {
    spec.sites.push_back({fmt::format("site-{}", index), "", 1, 1});
  }
  SystemRandom random;
  cluster_ = cluster::generate_cluster(
      spec, cluster::make_host_per_node_allocator(addresses_.get_first_address() + 256), random);
  if (round_trip_time > 0s) {
    for (cluster::DirectoryNode& node : cluster_.config.directories) {
      const SocketAddress& address = node.peer_address.advertised;
      node.peer_address.listen = address.with_port(address.port + kListenPortOffset);
    }
    proxy_ = std::jthread([this, round_trip_time](const std::stop_token& stop_token) {
      forward_peer_traffic(stop_token, round_trip_time / 2);
    });
  }
  const std::filesystem::path& path = directory_.get_path();
  const lab::NodeSettings settings{{io::get_executable_path().replace_filename("listcast"),
                                    path / "cluster.toml", path / "keys.toml", path},
                                   path};
  cluster::save_cluster_config(settings.paths.cluster_file, cluster_.config);
  cluster::save_cluster_keys(settings.paths.keys_file, cluster_.keys);
  for (const cluster::DirectoryNode& node : cluster_.config.directories) {
    processes_.emplace_back(settings, "directory", node.name).start_process();
  }
  wait_until_ready();
}

void NodeGroup::set_paused(bool is_paused) {
  for (lab::NodeProcess& process : processes_) {
    is_paused ? process.pause_process() : process.resume_process();
  }
}

void NodeGroup::wait_until_ready() const {
  std::vector<cluster::NodeSummary> nodes = cluster::list_nodes(cluster_.config);
  nodes.resize(get_size());
  launch::ClusterStartup(nodes, cluster_.keys.admin.front(),
                         cluster::compute_unused_key_proof(cluster_.keys))
      .wait_until_ready(kReadinessTimeout);
}

bool NodeGroup::run_backup_command(const std::string& action, const std::string& flag) const {
  const std::filesystem::path& path = directory_.get_path();
  io::SpawnOptions options{.arguments = {io::get_executable_path().replace_filename("listcast"),
                                         "directory", action, path / "backup", "--cluster",
                                         path / "cluster.toml"}};
  if (!flag.empty()) options.arguments.push_back(flag);
  const TimePoint start_time = io::read_clock();
  const std::optional<int> exit_code = io::ChildProcess(options).wait_for_exit(5min);
  fmt::print("{}: {:.2f} s\n", action, to_seconds(io::read_clock() - start_time));
  std::fflush(stdout);
  return exit_code == 0;
}

uint64_t NodeGroup::sum_counter(const char* name) const {
  uint64_t sum = 0;
  for (size_t index = 0; index < get_size(); ++index) {
    if (!processes_[index].has_process()) continue;
    sum += make_admin_client(cluster_, index)
               .get_json("/v1/status")["counters"]
               .at(name)
               .get<uint64_t>();
  }
  return sum;
}

Duration NodeGroup::sum_cpu_time() const {
  Duration sum{};
  for (const auto& process : processes_) {
    sum += process.read_cpu_time().value_or(0s);
  }
  return sum;
}

size_t NodeGroup::get_max_resident_bytes() const {
  size_t max_bytes = 0;
  for (const auto& process : processes_) {
    max_bytes = std::max(max_bytes, process.read_resident_bytes().value_or(0));
  }
  return max_bytes;
}

// Forwards from the sender's advertised address to the receiver's listen address.
void NodeGroup::forward_peer_traffic(const std::stop_token& stop_token, Duration delay) const {
  const std::vector<cluster::DirectoryNode>& nodes = cluster_.config.directories;
  lab::SocketGroup sockets(/*uses_gro=*/true);
  std::map<SocketAddress, std::pair<SocketAddress, int>> senders;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const cluster::NodeAddress& address = nodes[index].peer_address;
    senders[address.get_listen_address()] = {
        address.advertised, sockets.open_socket(address.advertised, index).descriptor};
  }
  lab::DelayLine delay_line;
  lab::EmulatorStatistics emulator_statistics;
  while (!stop_token.stop_requested()) {
    const bool is_drained = sockets.poll_sockets([&](const lab::ReceivedDatagram& received) {
      const auto sender = senders.find(received.source);
      if (sender == senders.end() || received.bytes.size() > lab::kMaxDatagramSize) return;
      lab::Datagram& datagram =
          delay_line.add_datagram(received.arrival_time + delay, received.bytes);
      std::tie(datagram.source, datagram.descriptor) = sender->second;
      datagram.destination = nodes[received.socket_tag].peer_address.get_listen_address();
    });
    std::vector<lab::Datagram*> due;
    for (const TimePoint now = io::read_clock(); delay_line.get_next_due_time() <= now;) {
      due.push_back(&delay_line.take_datagram());
    }
    lab::send_as_batches(due, emulator_statistics);
    for (lab::Datagram* datagram : due) delay_line.release_datagram(*datagram);
    if (is_drained) std::this_thread::sleep_for(100us);
  }
}

}  // namespace listcast::bench
