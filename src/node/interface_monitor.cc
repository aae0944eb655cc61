#include "node/interface_monitor.h"

#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/sockios.h>
#include <netlink/route/link.h>
#include <netlink/route/link/veth.h>
#include <netlink/route/qdisc.h>
#include <netlink/route/qdisc/tbf.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

namespace listcast::node {
namespace {

constexpr size_t kMaxRouteLookupCount = 32;
// At five samples per second, one rotation over 4,800 peers.
constexpr Duration kRouteTimeout = 30s;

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

void add_address(nl_msg* message, int attribute, const SocketAddress& address) {
  const auto bytes = std::span(address.ip).last(address.is_ipv4() ? 4 : 16);
  nla_put(message, attribute, static_cast<int>(bytes.size()), bytes.data());
}

}  // namespace

InterfaceMonitor::InterfaceMonitor(const SocketAddress& listen_address)
    : listen_address_(listen_address), netlink_(nl_socket_alloc(), nl_socket_free) {
  if (netlink_ && nl_connect(netlink_.get(), NETLINK_ROUTE) != 0) netlink_.reset();
  // Each request then has exactly one response: its result or an error.
  if (netlink_) nl_socket_disable_auto_ack(netlink_.get());
}

std::optional<int> InterfaceMonitor::find_route_interface(const SocketAddress& peer) const {
  const std::unique_ptr<nl_msg, void (*)(nl_msg*)> request(nlmsg_alloc_simple(RTM_GETROUTE, 0),
                                                           nlmsg_free);
  rtmsg header{.rtm_family = static_cast<uint8_t>(peer.is_ipv4() ? AF_INET : AF_INET6)};
  if (!request || nlmsg_append(request.get(), &header, sizeof(header), NLMSG_ALIGNTO) != 0) {
    return std::nullopt;
  }
  add_address(request.get(), RTA_DST, peer);
  if (!listen_address_.is_wildcard() && listen_address_.is_ipv4() == peer.is_ipv4()) {
    add_address(request.get(), RTA_SRC, listen_address_);
  }
  const auto read_interface = [](nl_msg* response, void* index) {
    if (nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(response), sizeof(rtmsg), RTA_OIF)) {
      *static_cast<std::optional<int>*>(index) = nla_get_s32(attribute);
    }
    return int{NL_OK};
  };
  std::optional<int> index;
  nl_socket_modify_cb(netlink_.get(), NL_CB_VALID, NL_CB_CUSTOM, read_interface, &index);
  if (nl_send_auto(netlink_.get(), request.get()) >= 0) nl_recvmsgs_default(netlink_.get());
  nl_socket_modify_cb(netlink_.get(), NL_CB_VALID, NL_CB_DEFAULT, nullptr, nullptr);
  return index;
}

void InterfaceMonitor::update_routed_interfaces(TimePoint now,
                                                std::span<const SocketAddress> peers) {
  for (size_t count = 0; netlink_ && count < std::min(peers.size(), kMaxRouteLookupCount);
       ++count) {
    if (const auto index = find_route_interface(peers[next_peer_index_++ % peers.size()])) {
      route_times_[*index] = now;
    }
  }
  std::erase_if(route_times_,
                [&](const auto& entry) { return now - entry.second > kRouteTimeout; });
}

std::vector<int> InterfaceMonitor::list_used_interfaces() const {
  std::vector<int> indexes;
  const auto add_interface = [&](int index) {
    if (counters_.contains(index) && std::ranges::count(indexes, index) == 0)
      indexes.push_back(index);
  };
  for (const auto& [index, time] : route_times_) add_interface(index);
  for (size_t visited_count = 0; visited_count < indexes.size();) {
    const int upper_index = indexes[visited_count++];
    add_interface(counters_.at(upper_index).parent_index);
    for (const auto& [index, counters] : counters_) {
      if (counters.master_index == upper_index) add_interface(index);
    }
  }
  return indexes;
}

std::map<int, InterfaceMonitor::Counters> InterfaceMonitor::read_counters() const {
  std::map<int, Counters> interfaces;
  nl_cache* cache = nullptr;
  if (!netlink_ || rtnl_link_alloc_cache(netlink_.get(), AF_UNSPEC, &cache) != 0) return counters_;
  consume_cache<rtnl_link>(cache, [&](rtnl_link* link) {
    int32_t namespace_id = 0;
    // The link of a veth is its other end.
    const bool has_parent =
        rtnl_link_is_veth(link) == 0 && rtnl_link_get_link_netnsid(link, &namespace_id) != 0;
    // RTNL_LINK_RX_DROPPED is left out: it counts frames of unknown protocols too.
    interfaces[rtnl_link_get_ifindex(link)] = {
        .device_drop_count = rtnl_link_get_stat(link, RTNL_LINK_TX_DROPPED),
        .receive_drop_count = rtnl_link_get_stat(link, RTNL_LINK_RX_MISSED_ERR) +
                              rtnl_link_get_stat(link, RTNL_LINK_RX_FIFO_ERR),
        .sent_bytes = rtnl_link_get_stat(link, RTNL_LINK_TX_BYTES),
        .received_bytes = rtnl_link_get_stat(link, RTNL_LINK_RX_BYTES),
        .line_rate = read_line_rate(nl_socket_get_fd(netlink_.get()), link),
        .parent_index = has_parent ? rtnl_link_get_link(link) : 0,
        .master_index = rtnl_link_get_master(link)};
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

InterfaceSample InterfaceMonitor::take_sample(TimePoint now, std::span<const SocketAddress> peers) {
  update_routed_interfaces(now, peers);
  const std::map<int, Counters> previous_counters = std::exchange(counters_, read_counters());
  const double elapsed_seconds = to_seconds(now - std::exchange(sample_time_, now));
  InterfaceSample sample;
  const auto add_rate = [&](uint64_t byte_count, double capacity) {
    if (capacity <= 0) return;
    sample.utilization =
        std::max(sample.utilization, static_cast<double>(byte_count) / elapsed_seconds / capacity);
  };
  for (const int index : list_used_interfaces()) {
    const Counters& current = counters_.at(index);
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
