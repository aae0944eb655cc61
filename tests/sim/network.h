// The simulated network: fixed delays between hosts, and rules that disturb some of the traffic.
#pragma once

#include <bitset>
#include <list>
#include <vector>

#include "base/socket_address.h"
#include "tests/sim/plan.h"

namespace listcast::sim {

class Process;

// Each host runs one process.
using HostSet = std::bitset<64>;

// Applies to datagrams from any of `sources` to any of `destinations`. Each chance is per datagram.
struct NetworkRule {
  HostSet sources;
  HostSet destinations;
  double loss_chance = 0;
  double corruption_chance = 0;
  double duplication_chance = 0;
  double delay_chance = 0;
  Duration max_delay{};  // Of a delayed datagram or a duplicate.
};

class Network {
 public:
  using RuleHandle = std::list<NetworkRule>::iterator;

  Network(World& world, const Plan& plan) : world_(world), plan_(plan) {}

  SocketAddress get_address(size_t host, uint16_t port) const;
  // `rewrite` may change every datagram from now on.
  void set_rewrite(std::function<void(Bytes&)> rewrite) { rewrite_ = std::move(rewrite); }
  // Returns the host's index. `process` outlives the network's use.
  size_t add_host(Process& process, size_t site, Duration access_delay);
  RuleHandle add_rule(const NetworkRule& rule) { return rules_.insert(rules_.end(), rule); }
  void remove_rule(RuleHandle rule) { rules_.erase(rule); }

  void send_datagram(const SocketAddress& source, const SocketAddress& destination, ByteView bytes);

  // Depends on the time, destination and content of every datagram sent so far.
  uint64_t get_traffic_hash() const { return traffic_hash_; }

 private:
  struct Host {
    Process* process;
    size_t site;
    Duration access_delay;
  };

  World& world_;
  const Plan& plan_;
  std::function<void(Bytes&)> rewrite_;
  std::vector<Host> hosts_;
  std::list<NetworkRule> rules_;
  uint64_t traffic_hash_ = 0;
};

}  // namespace listcast::sim
