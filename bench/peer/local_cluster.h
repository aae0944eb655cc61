#pragma once

#include <csignal>

#include "admin/admin_client.h"
#include "bench/peer/forwarder.h"
#include "cluster/generate.h"
#include "io/child_process.h"

namespace listcast::bench {

// The processes of one relay and one directory node, on loopback.
class LocalCluster {
 public:
  static constexpr const char* kSite = "site";

  // The cluster file lists `gateway_count` gateways, which start_node starts.
  LocalCluster(const TrialOptions& options, uint32_t gateway_count);
  // Lets the relay exit normally, so that an instrumented one writes its profile.
  ~LocalCluster() { relay_.stop_process(SIGINT, 5s); }

  // Returns once the node is ready.
  io::ChildProcess start_node(const std::string& name, const std::vector<int>& cpus,
                              const std::vector<std::string>& extra_arguments = {}) const;
  admin::AdminClient create_admin_client(const cluster::NodeAddress& address) const {
    return {address.advertised.get_host(), address.advertised.port, cluster_.keys.admin.front()};
  }
  std::string create_token(const TransportOptions& participant) const;
  const cluster::ClusterConfig& get_config() const { return cluster_.config; }
  pid_t get_relay_pid() const { return relay_.get_pid(); }

 private:
  const TrialOptions& options_;
  cluster::GeneratedCluster cluster_;
  io::ChildProcess relay_;
  io::ChildProcess directory_;
};

}  // namespace listcast::bench
