#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"

struct nl_sock;

namespace listcast::node {

// What the network interfaces of a socket's traffic did between two samples.
struct InterfaceSample {
  // Packets of any process that a queue or a device dropped on the way out.
  uint64_t send_drop_count = 0;
  // Packets that a device dropped on the way in because the host did not keep up.
  uint64_t receive_drop_count = 0;
  // The highest ratio of an interface's rate to its capacity, or 0 if no capacity is known.
  double utilization = 0;
};

// Reads the counters of the interfaces that lead to a socket's peers. Linux does not report a drop
// in an interface queue to the sender, except partly through IP_RECVERR, which would also let
// forged ICMP messages fail unrelated sends.
class InterfaceMonitor {
 public:
  // `listen_address` is the source of the route lookups, unless it is a wildcard.
  explicit InterfaceMonitor(const SocketAddress& listen_address);

  // False if netlink is forbidden, in which case every sample is empty.
  bool is_available() const { return netlink_ != nullptr; }
  // Looks up the routes to a few of `peers`, in rotation. The first sample is empty.
  InterfaceSample take_sample(TimePoint now, std::span<const SocketAddress> peers);

 private:
  struct Counters {
    uint64_t queue_drop_count = 0;
    uint64_t device_drop_count = 0;
    uint64_t receive_drop_count = 0;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    // In bytes per second, or 0 if unknown.
    double line_rate = 0;
    double shaper_rate = 0;
    // The device below a VLAN, and the bond or bridge above a port. 0 if there is none.
    int parent_index = 0;
    int master_index = 0;
  };

  // Returns the counters by interface index.
  std::map<int, Counters> read_counters() const;
  std::optional<int> find_route_interface(const SocketAddress& peer) const;
  void update_routed_interfaces(TimePoint now, std::span<const SocketAddress> peers);
  // Returns the interfaces of recent routes, and the devices below them.
  std::vector<int> list_used_interfaces() const;

  SocketAddress listen_address_;
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> netlink_;
  std::map<int, Counters> counters_;
  // When a route last used each interface.
  std::map<int, TimePoint> route_times_;
  size_t next_peer_index_ = 0;
  TimePoint sample_time_;
};

}  // namespace listcast::node
