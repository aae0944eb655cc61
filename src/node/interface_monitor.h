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
  // Batches that a queue or a device dropped on the way out, and that may be the socket's, apart
  // from the drops that it has learned of through `reported_batch_size`.
  uint64_t send_drop_count = 0;
  // The drops of any process in the queues that tell no sender.
  uint64_t silent_queue_drop_count = 0;
  // Of any kind and process.
  bool has_send_drops = false;
  // The bytes that wait in the fullest queue.
  uint64_t queue_size = 0;
  // At least the datagrams that were dropped on the way in because the host did not keep up, or
  // because an interface was down.
  uint64_t receive_drop_count = 0;
  // For UdpSocket::set_queue_drop_reporting. 0 if no queue reports all its drops to the sender.
  size_t reported_batch_size = 0;
  // For UdpSocket::set_transmit_confirmation. 0 unless silent queue drops recur.
  size_t confirmed_batch_size = 0;
  // The highest ratio of an interface's rate to its capacity, or 0 if no capacity is known.
  double utilization = 0;
  // Every used interface takes a batch whole and in the sender's pages. On any other, the kernel
  // copies or splits it, and a zero-copy send costs more than a plain one.
  bool sends_without_copies = false;
};

// One interface's cumulative counters and its settings.
struct InterfaceCounters {
  uint64_t queue_drop_count = 0;
  uint64_t device_drop_count = 0;
  uint64_t missed_count = 0;
  // Received frames that overflowed the input backlog, or had an unknown protocol.
  uint64_t receive_drop_count = 0;
  // The backlog drops of the whole host.
  uint64_t backlog_drop_count = 0;
  uint32_t carrier_change_count = 0;
  // Received frames that exceeded the MTU. A virtual device counts them in `receive_drop_count`.
  uint64_t length_error_count = 0;
  uint32_t mtu = 0;
  // Peers may still send datagrams for a higher MTU until then.
  TimePoint former_mtu_expiry_time = TimePoint::min();
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  // The bytes that wait in its queue.
  uint64_t queue_size = 0;
  // In bytes per second, or 0 if unknown.
  double line_rate = 0;
  double shaper_rate = 0;
  // Up to this size, the queue drops a batch only whole and during its send. 0 if it may not.
  size_t reported_batch_size = 0;
  // The previous reading has had the same `reported_batch_size` or a lower one, so sockets use it.
  bool is_reporting_stable = false;
  // Up to this size, the queue drops a batch only whole. A single datagram always fits.
  size_t whole_batch_size = 1;
  // The device below a VLAN, and the bond or bridge above a port. 0 if there is none.
  int parent_index = 0;
  int master_index = 0;
  // See InterfaceSample.
  bool sends_without_copies = false;
};

// Adds what one interface has dropped between two readings to `sample`.
void add_interface_drops(TimePoint now, const InterfaceCounters& previous,
                         const InterfaceCounters& current, InterfaceSample& sample);

// Reads the counters of the interfaces that lead to a socket's peers. A queue with active queue
// management, a device or the input backlog tells no socket of its drops.
class InterfaceMonitor {
 public:
  // `listen_address` is the source of the route lookups, unless it is a wildcard.
  explicit InterfaceMonitor(const SocketAddress& listen_address);

  // False if netlink is forbidden, in which case a sample has no counts.
  bool is_available() const { return netlink_ != nullptr; }
  // Whether the last sample has ended a rotation. Until then, `peers` need not be current.
  bool has_visited_all_peers() const { return next_peer_index_ == 0; }
  // Looks up the routes to a few of `peers`, in rotation. The first sample is empty.
  // `unconfirmed_batch_count` is the sum of the sockets' take_unconfirmed_batch_count since the
  // previous sample.
  InterfaceSample take_sample(TimePoint now, std::span<const SocketAddress> peers,
                              uint64_t unconfirmed_batch_count = UINT64_MAX);

 private:
  // Returns the counters by interface index.
  std::map<int, InterfaceCounters> read_counters() const;
  std::optional<int> find_route_interface(const SocketAddress& peer) const;
  void update_routed_interfaces(TimePoint now, std::span<const SocketAddress> peers);
  // Returns the interfaces of recent routes, and the devices below them.
  std::vector<int> list_used_interfaces() const;
  // Adds the silent queue drops that may be the socket's to `sample.send_drop_count`.
  void match_silent_drops(TimePoint now, uint64_t unconfirmed_batch_count, InterfaceSample& sample);

  SocketAddress listen_address_;
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> netlink_;
  std::map<int, InterfaceCounters> counters_;
  // When a route last used each interface.
  std::map<int, TimePoint> route_times_;
  size_t next_peer_index_ = 0;
  TimePoint sample_time_;
  // The previous sample's silent queue drops that no unconfirmed batch has matched.
  uint64_t unmatched_drop_count_ = 0;
  TimePoint silent_drop_time_ = TimePoint::min();
  TimePoint confirmation_end_time_ = TimePoint::min();
};

}  // namespace listcast::node
