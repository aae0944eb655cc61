#pragma once

#include <map>
#include <memory>

#include "base/socket_address.h"
#include "base/time.h"

struct nl_sock;

namespace listcast::node {

// What the host's network interfaces did between two samples.
struct InterfaceSample {
  // Packets of any process that a queue or a device dropped on the way out.
  uint64_t send_drop_count = 0;
  // Packets that a device dropped on the way in because the host did not keep up.
  uint64_t receive_drop_count = 0;
  // The highest ratio of an interface's rate to its capacity, or 0 if no capacity is known.
  double utilization = 0;
};

// Reads the counters of the interfaces that can carry a socket's traffic. Linux does not report a
// drop in an interface queue to the sender, except partly through IP_RECVERR, which would also let
// forged ICMP messages fail unrelated sends.
class InterfaceMonitor {
 public:
  // Watches the loopback interface if `address` is a loopback address, and otherwise all others.
  explicit InterfaceMonitor(const SocketAddress& address);

  // False if netlink is forbidden, in which case every sample is empty.
  bool is_available() const { return netlink_ != nullptr; }
  // The first sample is empty.
  InterfaceSample take_sample(TimePoint now);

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
  };

  // Returns the counters by interface index.
  std::map<int, Counters> read_counters() const;

  bool watches_loopback_;
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> netlink_;
  std::map<int, Counters> counters_;
  TimePoint sample_time_;
};

}  // namespace listcast::node
