#include "node/interface_monitor.h"

#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/sockios.h>
#include <netlink/route/link.h>
#include <netlink/route/qdisc.h>
#include <netlink/route/qdisc/tbf.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

namespace listcast::node {
namespace {

// Calls `visitor` with each entry of `cache`, and frees it.
template <typename Object>
void consume_cache(nl_cache* cache, const auto& visitor) {
  const std::unique_ptr<nl_cache, void (*)(nl_cache*)> owner(cache, nl_cache_free);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr;
       object = nl_cache_get_next(object)) {
    visitor(reinterpret_cast<Object*>(object));
  }
}

// Returns bytes per second, or 0. The speed that a virtual device such as veth reports is no limit.
double read_line_rate(int descriptor, rtnl_link* link) {
  if (rtnl_link_get_type(link) != nullptr) return 0;
  ethtool_cmd command{.cmd = ETHTOOL_GSET};
  ifreq request{};
  std::string_view(rtnl_link_get_name(link)).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = &command;
  if (ioctl(descriptor, SIOCETHTOOL, &request) != 0) return 0;
  return std::max(0, static_cast<int32_t>(ethtool_cmd_speed(&command))) * 1e6 / 8;
}

// A counter restarts when its queue is replaced.
uint64_t get_increase(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

bool is_loopback(const SocketAddress& address) {
  return address.is_ipv4() ? address.get_ipv4() >> 24 == 127 : address.get_host() == "::1";
}

}  // namespace

InterfaceMonitor::InterfaceMonitor(const SocketAddress& address)
    : watches_loopback_(is_loopback(address)), netlink_(nl_socket_alloc(), nl_socket_free) {
  if (netlink_ && nl_connect(netlink_.get(), NETLINK_ROUTE) != 0) netlink_.reset();
}

std::map<int, InterfaceMonitor::Counters> InterfaceMonitor::read_counters() const {
  std::map<int, Counters> interfaces;
  nl_cache* cache = nullptr;
  if (!netlink_ || rtnl_link_alloc_cache(netlink_.get(), AF_UNSPEC, &cache) != 0) return counters_;
  consume_cache<rtnl_link>(cache, [&](rtnl_link* link) {
    if (((rtnl_link_get_flags(link) & IFF_LOOPBACK) != 0) != watches_loopback_) return;
    // RTNL_LINK_RX_DROPPED is left out: it counts frames of unknown protocols too.
    interfaces[rtnl_link_get_ifindex(link)] = {
        .device_drop_count = rtnl_link_get_stat(link, RTNL_LINK_TX_DROPPED),
        .receive_drop_count = rtnl_link_get_stat(link, RTNL_LINK_RX_MISSED_ERR) +
                              rtnl_link_get_stat(link, RTNL_LINK_RX_FIFO_ERR),
        .sent_bytes = rtnl_link_get_stat(link, RTNL_LINK_TX_BYTES),
        .received_bytes = rtnl_link_get_stat(link, RTNL_LINK_RX_BYTES),
        .line_rate = read_line_rate(nl_socket_get_fd(netlink_.get()), link)};
  });

  if (rtnl_qdisc_alloc_cache(netlink_.get(), &cache) != 0) return counters_;
  consume_cache<rtnl_qdisc>(cache, [&](rtnl_qdisc* queue) {
    rtnl_tc* attributes = TC_CAST(queue);
    const auto interface = interfaces.find(rtnl_tc_get_ifindex(attributes));
    if (interface == interfaces.end()) return;
    const std::string_view kind = rtnl_tc_get_kind(attributes);
    // The root includes the drops of its children. netem stands for a link, not for the host.
    if (rtnl_tc_get_parent(attributes) == TC_H_ROOT && kind != "netem") {
      interface->second.queue_drop_count = rtnl_tc_get_stat(attributes, RTNL_TC_DROPS);
    }
    if (rtnl_tc_get_parent(attributes) == TC_H_ROOT && kind == "tbf") {
      interface->second.shaper_rate = std::max(0, rtnl_qdisc_tbf_get_rate(queue));
    }
  });
  return interfaces;
}

InterfaceSample InterfaceMonitor::take_sample(TimePoint now) {
  const std::map<int, Counters> previous_counters = std::exchange(counters_, read_counters());
  const double elapsed_seconds = to_seconds(now - std::exchange(sample_time_, now));
  InterfaceSample sample;
  const auto add_rate = [&](uint64_t byte_count, double capacity) {
    if (capacity <= 0) return;
    sample.utilization =
        std::max(sample.utilization, static_cast<double>(byte_count) / elapsed_seconds / capacity);
  };
  for (const auto& [index, current] : counters_) {
    const auto entry = previous_counters.find(index);
    if (entry == previous_counters.end()) continue;
    const Counters& previous = entry->second;
    sample.send_drop_count += get_increase(previous.queue_drop_count, current.queue_drop_count) +
                              get_increase(previous.device_drop_count, current.device_drop_count);
    sample.receive_drop_count +=
        get_increase(previous.receive_drop_count, current.receive_drop_count);
    add_rate(get_increase(previous.sent_bytes, current.sent_bytes), current.shaper_rate);
    add_rate(get_increase(previous.sent_bytes, current.sent_bytes), current.line_rate);
    add_rate(get_increase(previous.received_bytes, current.received_bytes), current.line_rate);
  }
  return sample;
}

}  // namespace listcast::node
