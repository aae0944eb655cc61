// The network of a seed: delays between sites, home links, and rules that disturb some traffic.
#pragma once

#include <bitset>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "emulation/link.h"
#include "tests/sim/plan.h"
#include "tests/sim/process.h"

namespace listcast::sim {

using HostSet = std::bitset<128>;

// Applies to datagrams from any of `sources` to any of `destinations`. Each chance is per datagram.
struct NetworkRule {
  HostSet sources;
  HostSet destinations;
  double loss_chance = 0;
  double corruption_chance = 0;
  double duplication_chance = 0;
  double delay_chance = 0;
  Duration max_delay{};    // Of a delayed datagram or a duplicate.
  Duration added_delay{};  // Of every datagram.
  // Datagrams wait until this time, in order.
  SimTime stall_end = SimTime::min();
  // A FIFO that all these datagrams share when they have crossed the sites.
  std::shared_ptr<emulation::Link> bottleneck;
};

class FaultyNetwork final : public Network {
 public:
  using RuleHandle = std::list<NetworkRule>::iterator;

  FaultyNetwork(World& world, const Plan& plan) : world_(world), plan_(plan) {}

  SocketAddress get_address(size_t host, uint16_t port) const;
  static size_t get_host(const SocketAddress& address) { return address.ip.back() - 1U; }
  // `rewrite` may change every datagram from now on.
  void set_rewrite(std::function<void(Bytes&)> rewrite) { rewrite_ = std::move(rewrite); }
  size_t add_host(Process& process) override;
  void add_home_links(size_t host, size_t class_index);
  // Home links have the rate and loss of their class only while they are limited. The uplinks of
  // the fallback profile always have their rate.
  void set_home_link_limits(size_t host, bool is_limited);
  RuleHandle add_rule(const NetworkRule& rule) { return rules_.insert(rules_.end(), rule); }
  void remove_rule(RuleHandle rule) {
    removed_rules_.emplace_back(world_.get_time(), *rule);
    rules_.erase(rule);
  }
  // Whether a rule that does more than duplicate datagrams from host `from` to host `to` has
  // existed at or after `time`.
  bool has_rule(size_t from, size_t to, SimTime time) const;

  void send_datagram(size_t host, uint16_t port, const SocketAddress& destination,
                     ByteView bytes) override;

  // Returns the wire size of the datagrams that `sources` sent to `destinations` in this period.
  uint64_t count_sent_bytes(const HostSet& sources, const HostSet& destinations, SimTime from,
                            SimTime to) const;
  // Returns when the host's uplink first dropped a datagram from `time` on, or SimTime::max().
  SimTime find_uplink_drop(size_t host, SimTime time) const;

  // Whether a datagram from host `from` to host `to` was dropped or corrupted at or after `time`,
  // or reordered by more than a receiver waits.
  bool has_drop(size_t from, size_t to, SimTime time) const;
  void record_drop(const SocketAddress& source, size_t to) override;
  // Whether that direction of the host's home link has dropped any peer's datagram at or after
  // `time`, or has had a queue of one feedback interval.
  bool has_congestion(size_t host, lab::Direction direction, SimTime time) const {
    return hosts_[host].home_links[static_cast<size_t>(direction)].congestion_time >= time;
  }

  struct SentDatagram {
    SimTime time;
    uint32_t destination_host;
    uint32_t wire_size;
  };
  // Empty unless the profile checks traffic.
  const std::vector<SentDatagram>& get_sent_datagrams(size_t host) const {
    return hosts_[host].sent_datagrams;
  }

  // Depends on the time, destination and content of every datagram sent so far.
  uint64_t get_traffic_hash() const { return traffic_hash_; }

 private:
  struct HomeLink {
    emulation::Link link;
    TimePoint timer_time = kNever;
    SimTime congestion_time = SimTime::min();
  };
  struct Host {
    Process* process;
    // By lab::Direction. A node has none.
    std::vector<HomeLink> home_links;
    size_t home_link_class = 0;
    std::vector<SentDatagram> sent_datagrams;
    std::vector<SimTime> uplink_drop_times;
  };

  // The emulator's time has to be positive.
  TimePoint read_clock() const { return TimePoint(world_.get_time() - World::kStartTime); }
  // Without `packet`, only serves the link's queue.
  void run_home_link(size_t host, lab::Direction direction, const emulation::Packet* packet);
  void cross_sites(const emulation::Packet& packet, Duration delay);
  void cross_bottleneck(size_t from, size_t to, Datagram datagram);
  void receive_datagram(size_t host, Datagram datagram);

  World& world_;
  const Plan& plan_;
  std::function<void(Bytes&)> rewrite_;
  std::vector<Host> hosts_;
  std::list<NetworkRule> rules_;
  std::vector<std::pair<SimTime, NetworkRule>> removed_rules_;
  // The latest drop, by source and destination host.
  std::map<std::pair<size_t, size_t>, SimTime> drop_times_;
  // When the latest datagram leaves a bottleneck, by the same key.
  std::map<std::pair<size_t, size_t>, TimePoint> bottleneck_exit_times_;
  uint64_t traffic_hash_ = 0;
};

}  // namespace listcast::sim
