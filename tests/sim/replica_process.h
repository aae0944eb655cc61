#pragma once

#include <memory>

#include "directory/replica.h"
#include "tests/sim/disk.h"
#include "tests/sim/process.h"

namespace listcast::sim {

class ReplicaProcess final : public Process, private directory::Storage {
 public:
  ReplicaProcess(World& world, Network& network, const cluster::DirectoryNode& node, size_t site,
                 directory::ReplicaOptions options, DiskDefect defect);

  Disk& get_disk() { return disk_; }
  bool is_recovered() const;
  std::vector<directory::StoppedShard> list_stopped_shards() const;
  // Calls `handle_recovery` once, when this or a later process has recovered every shard.
  void watch_recovery(std::function<void()> handle_recovery);
  // `handle_result` is not called if the process dies first.
  void submit_admin_request(directory::AdminRequest request,
                            std::function<void(const directory::AdminResult&)> handle_result);

 private:
  void create_core() override;
  void destroy_core() override;
  void handle_datagram(Datagram& datagram) override;
  void handle_timeout() override;
  TimePoint get_next_deadline() const override { return core_->get_next_deadline(); }
  void handle_wall_clock_step() override { core_->set_wall_time(read_clock(), read_wall_clock()); }
  void write_batch(uint64_t sequence, std::vector<directory::StorageWrite> writes) override;
  void check_recovery();

  directory::ReplicaOptions options_;
  Socket client_socket_;
  Socket peer_socket_;
  Disk disk_;
  bool is_first_start_ = true;
  std::unique_ptr<directory::Replica> core_;
  std::vector<std::function<void()>> recovery_handlers_;
};

}  // namespace listcast::sim
