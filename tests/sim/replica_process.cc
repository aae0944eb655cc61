#include "tests/sim/replica_process.h"

#include <utility>

namespace listcast::sim {

ReplicaProcess::ReplicaProcess(World& world, Network& network, const cluster::DirectoryNode& node,
                               size_t site, directory::ReplicaOptions options, DiskDefect defect)
    : Process(world, network, node.name, site),
      options_(std::move(options)),
      client_socket_(*this, node.client_address.advertised.port),
      peer_socket_(*this, node.peer_address.advertised.port),
      disk_(world, defect) {}

void ReplicaProcess::create_core() {
  core_ = std::make_unique<directory::Replica>(
      read_clock(), read_wall_clock(), options_, disk_.read_state(),
      directory::ReplicaEnvironment{client_socket_, peer_socket_, client_socket_, *this,
                                    get_world().get_random()});
  // The operator runs `listcast directory init` once.
  if (std::exchange(is_first_start_, false)) core_->initialize_disk(read_clock(), [](bool) {});
}

void ReplicaProcess::destroy_core() {
  core_.reset();
  disk_.abandon_writes();
}

void ReplicaProcess::handle_datagram(Datagram& datagram) {
  if (datagram.destination_port == client_socket_.get_port()) {
    core_->handle_client_datagram(read_clock(), datagram.source, datagram.bytes);
  } else if (datagram.destination_port == peer_socket_.get_port()) {
    core_->handle_peer_datagram(read_clock(), datagram.source, datagram.bytes);
  }
}

void ReplicaProcess::handle_timeout() {
  core_->handle_timeout(read_clock());
  check_recovery();
}

void ReplicaProcess::write_batch(uint64_t sequence, std::vector<directory::StorageWrite> writes) {
  post_input(disk_.start_write(std::move(writes)), [this, sequence] {
    disk_.complete_write();
    core_->handle_write_completion(read_clock(), sequence);
    check_recovery();
  });
}

bool ReplicaProcess::is_recovered() const {
  if (!core_) return false;
  const directory::ReplicaStatus status = core_->get_status();
  return status.recovered_shard_count == status.shard_count;
}

std::vector<directory::StoppedShard> ReplicaProcess::list_stopped_shards() const {
  return is_running() ? core_->get_status().stopped_shards : std::vector<directory::StoppedShard>{};
}

void ReplicaProcess::watch_recovery(std::function<void()> handle_recovery) {
  recovery_handlers_.push_back(std::move(handle_recovery));
}

void ReplicaProcess::check_recovery() {
  if (recovery_handlers_.empty() || !is_recovered()) return;
  get_world().print_trace("{} has recovered", get_name());
  for (const auto& handler : std::exchange(recovery_handlers_, {})) handler();
}

void ReplicaProcess::submit_admin_request(
    directory::AdminRequest request,
    std::function<void(const directory::AdminResult&)> handle_result) {
  post_input(0s, [this, request = std::move(request), handle_result = std::move(handle_result)] {
    core_->submit_admin_request(read_clock(), request, handle_result);
  });
}

}  // namespace listcast::sim
