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
#include <array>
#include <fstream>
#include <limits>
#include <utility>

#include "base/datagram_sink.h"

namespace listcast::node {
namespace {

constexpr size_t kMaxRouteLookupCount = 32;
// In every network namespace of Linux.
constexpr int kLoopbackInterfaceIndex = 1;
// At five samples per second, one rotation over 4,800 peers.
constexpr Duration kRouteTimeout = 30s;

// Queues that drop only the packet that is being added, and then fail its send.
constexpr std::array<std::string_view, 9> kTailDropQueueKinds = {
    "bfifo", "fq", "htb", "mq", "mqprio", "pfifo", "pfifo_fast", "prio", "tbf"};
// Queues that may drop any waiting packet, but split no batch.
constexpr std::array<std::string_view, 6> kActiveQueueKinds = {"codel", "fq_codel", "fq_pie",
                                                               "pie",   "red",      "sfq"};
// Rarer drops leave enough time in which a link's loss is the link's.
constexpr Duration kSilentDropRecurrenceInterval = 3s;
// A peer with media finds a lower MTU within seconds, and one without it at its next video.
constexpr Duration kFormerMtuTimeout = 60s;
// More than an interface receives between two samples.
constexpr uint64_t kOutageDropCount = 1'000'000;

// Calls `visitor` with each entry of `cache`, and frees it.
template <typename Object>
void consume_cache(nl_cache* cache, const auto& visitor) {
  const std::unique_ptr<nl_cache, void (*)(nl_cache*)> owner(cache, nl_cache_free);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr;
       object = nl_cache_get_next(object)) {
    visitor(reinterpret_cast<Object*>(object));
  }
}

bool call_ethtool(int descriptor, std::string_view interface_name, void* command) {
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = command;
  return ioctl(descriptor, SIOCETHTOOL, &request) == 0;
}

// Returns bytes per second, or 0. The speed that a virtual device such as veth reports is no limit.
double read_line_rate(int descriptor, rtnl_link* link) {
  if (rtnl_link_get_type(link) != nullptr) return 0;
  ethtool_cmd command{.cmd = ETHTOOL_GSET};
  if (!call_ethtool(descriptor, rtnl_link_get_name(link), &command)) return 0;
  return std::max(0, static_cast<int32_t>(ethtool_cmd_speed(&command))) * 1e6 / 8;
}

// Returns the positions of `names` among the kernel's device features.
std::vector<size_t> find_feature_indexes(int descriptor, std::span<const std::string_view> names) {
  constexpr size_t kMaxFeatureCount = 256;
  std::vector<uint32_t> buffer((sizeof(ethtool_gstrings) + kMaxFeatureCount * ETH_GSTRING_LEN) / 4);
  auto* strings = new (buffer.data()) ethtool_gstrings{ETHTOOL_GSTRINGS, ETH_SS_FEATURES};
  std::vector<size_t> indexes;
  if (!call_ethtool(descriptor, "lo", strings)) return indexes;
  for (size_t index = 0; index < strings->len; ++index) {
    const std::string_view name(reinterpret_cast<char*>(strings->data) + index * ETH_GSTRING_LEN);
    if (std::ranges::count(names, name) > 0) indexes.push_back(index);
  }
  return indexes;
}

bool sends_without_copies(int descriptor, rtnl_link* link) {
  constexpr std::array<std::string_view, 2> kNames{"tx-scatter-gather", "tx-udp-segmentation"};
  static const std::vector<size_t> kIndexes = find_feature_indexes(descriptor, kNames);
  constexpr size_t kBlockCount = 8;
  std::array<uint32_t,
             (sizeof(ethtool_gfeatures) + kBlockCount * sizeof(ethtool_get_features_block)) / 4>
      buffer{};
  auto* features = new (buffer.data()) ethtool_gfeatures{ETHTOOL_GFEATURES, kBlockCount};
  return (rtnl_link_get_flags(link) & IFF_LOOPBACK) == 0 && kIndexes.size() == kNames.size() &&
         call_ethtool(descriptor, rtnl_link_get_name(link), features) &&
         std::ranges::all_of(kIndexes, [&](size_t index) {
           return (features->features[index / 32].active >> index % 32 & 1) != 0;
         });
}

// A counter restarts when its queue is replaced.
uint64_t get_increase(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

// The file has a row of hexadecimal counters per processor. The second is that of drops.
uint64_t read_backlog_drop_count() {
  std::ifstream file("/proc/net/softnet_stat");
  uint64_t sum = 0;
  for (uint64_t processed_count = 0, count = 0; file >> std::hex >> processed_count >> count;) {
    sum += count;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return sum;
}

// tbf cuts a batch above its bucket into datagrams, and reports no drop unless it drops them all.
size_t get_reported_batch_size(rtnl_qdisc* queue) {
  const std::string_view kind = rtnl_tc_get_kind(TC_CAST(queue));
  if (std::ranges::count(kTailDropQueueKinds, kind) == 0) return 0;
  if (kind != "tbf") return kMaxBatchSize;
  const int peak_bucket = rtnl_qdisc_tbf_get_peakrate_bucket(queue);
  const int bucket = peak_bucket > 0 ? peak_bucket : rtnl_qdisc_tbf_get_rate_bucket(queue);
  // The bucket also holds each datagram's headers.
  return std::min<size_t>(std::max(bucket, 0) / 8 * 7, kMaxBatchSize);
}

void add_address(nl_msg* message, int attribute, const SocketAddress& address) {
  const auto bytes = std::span(address.ip).last(address.is_ipv4() ? 4 : 16);
  nla_put(message, attribute, static_cast<int>(bytes.size()), bytes.data());
}

}  // namespace

void add_interface_drops(TimePoint now, const InterfaceCounters& previous,
                         const InterfaceCounters& current, InterfaceSample& sample) {
  const auto get_counter_increase = [&](uint64_t InterfaceCounters::*counter) {
    return get_increase(previous.*counter, current.*counter);
  };
  const uint64_t queue_drop_count = get_counter_increase(&InterfaceCounters::queue_drop_count);
  const uint64_t device_drop_count = get_counter_increase(&InterfaceCounters::device_drop_count);
  // A socket applies a sample's `reported_batch_size` only after that reading.
  const bool is_reported = previous.is_reporting_stable && current.is_reporting_stable;
  sample.has_send_drops |= queue_drop_count + device_drop_count > 0;
  sample.send_drop_count += device_drop_count;
  sample.silent_queue_drop_count += is_reported ? 0 : queue_drop_count;
  // An entry of the backlog may be a batch.
  sample.receive_drop_count +=
      get_counter_increase(&InterfaceCounters::missed_count) +
      kMaxBatchDatagramCount *
          std::min(get_counter_increase(&InterfaceCounters::receive_drop_count),
                   get_counter_increase(&InterfaceCounters::backlog_drop_count));
  // At other times these are MTU probes, or frames of other protocols.
  if (now < current.former_mtu_expiry_time) {
    sample.receive_drop_count += get_counter_increase(&InterfaceCounters::length_error_count) +
                                 get_counter_increase(&InterfaceCounters::receive_drop_count);
  }
  if (current.carrier_change_count != previous.carrier_change_count) {
    sample.receive_drop_count += kOutageDropCount;
    sample.send_drop_count += kOutageDropCount;
  }
}

InterfaceMonitor::InterfaceMonitor(const SocketAddress& listen_address)
    : listen_address_(listen_address), netlink_(nl_socket_alloc(), nl_socket_free) {
  if (netlink_ && nl_connect(netlink_.get(), NETLINK_ROUTE) != 0) netlink_.reset();
  // Each request then has exactly one response: its result or an error.
  if (netlink_) nl_socket_disable_auto_ack(netlink_.get());
}

std::optional<int> InterfaceMonitor::find_route_interface(const SocketAddress& peer) const {
  if (peer.is_loopback()) return kLoopbackInterfaceIndex;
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
  if (next_peer_index_ >= peers.size()) next_peer_index_ = 0;
  const size_t count = std::min(peers.size() - next_peer_index_, kMaxRouteLookupCount);
  for (const SocketAddress& peer : peers.subspan(next_peer_index_, count)) {
    if (const auto index = find_route_interface(peer)) route_times_[*index] = now;
  }
  next_peer_index_ = next_peer_index_ + count == peers.size() ? 0 : next_peer_index_ + count;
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

std::map<int, InterfaceCounters> InterfaceMonitor::read_counters() const {
  std::map<int, InterfaceCounters> interfaces;
  nl_cache* cache = nullptr;
  if (rtnl_link_alloc_cache(netlink_.get(), AF_UNSPEC, &cache) != 0) return counters_;
  const uint64_t backlog_drop_count = read_backlog_drop_count();
  consume_cache<rtnl_link>(cache, [&](rtnl_link* link) {
    int32_t namespace_id = 0;
    // The link of a veth is its other end.
    const bool has_parent =
        rtnl_link_is_veth(link) == 0 && rtnl_link_get_link_netnsid(link, &namespace_id) != 0;
    uint32_t carrier_change_count = 0;
    rtnl_link_get_carrier_changes(link, &carrier_change_count);
    interfaces[rtnl_link_get_ifindex(link)] = {
        .device_drop_count = rtnl_link_get_stat(link, RTNL_LINK_TX_DROPPED),
        .missed_count = rtnl_link_get_stat(link, RTNL_LINK_RX_MISSED_ERR) +
                        rtnl_link_get_stat(link, RTNL_LINK_RX_FIFO_ERR),
        .receive_drop_count = rtnl_link_get_stat(link, RTNL_LINK_RX_DROPPED),
        .backlog_drop_count = backlog_drop_count,
        .carrier_change_count = carrier_change_count,
        .length_error_count = rtnl_link_get_stat(link, RTNL_LINK_RX_LEN_ERR),
        .mtu = rtnl_link_get_mtu(link),
        .sent_bytes = rtnl_link_get_stat(link, RTNL_LINK_TX_BYTES),
        .received_bytes = rtnl_link_get_stat(link, RTNL_LINK_RX_BYTES),
        .line_rate = read_line_rate(nl_socket_get_fd(netlink_.get()), link),
        .reported_batch_size = SIZE_MAX,
        .whole_batch_size = kMaxBatchSize,
        .parent_index = has_parent ? rtnl_link_get_link(link) : 0,
        .master_index = rtnl_link_get_master(link),
        .sends_without_copies = sends_without_copies(nl_socket_get_fd(netlink_.get()), link)};
  });

  if (rtnl_qdisc_alloc_cache(netlink_.get(), &cache) != 0) return counters_;
  consume_cache<rtnl_qdisc>(cache, [&](rtnl_qdisc* queue) {
    rtnl_tc* attributes = TC_CAST(queue);
    const auto interface = interfaces.find(rtnl_tc_get_ifindex(attributes));
    if (interface == interfaces.end()) return;
    const std::string_view kind = rtnl_tc_get_kind(attributes);
    if (rtnl_tc_get_parent(attributes) != TC_H_INGRESS) {
      InterfaceCounters& counters = interface->second;
      const size_t size = get_reported_batch_size(queue);
      counters.reported_batch_size = std::min(counters.reported_batch_size, size);
      if (kind != "noqueue" && std::ranges::count(kActiveQueueKinds, kind) == 0) {
        counters.whole_batch_size = std::clamp<size_t>(size, 1, counters.whole_batch_size);
      }
    }
    // The root includes the drops of its children. netem stands for a link, not for the host.
    if (rtnl_tc_get_parent(attributes) == TC_H_ROOT && kind != "netem") {
      interface->second.queue_drop_count = rtnl_tc_get_stat(attributes, RTNL_TC_DROPS);
      interface->second.queue_size = rtnl_tc_get_stat(attributes, RTNL_TC_BACKLOG);
    }
    if (rtnl_tc_get_parent(attributes) == TC_H_ROOT && kind == "tbf") {
      interface->second.shaper_rate = std::max(0, rtnl_qdisc_tbf_get_rate(queue));
    }
  });
  for (auto& [index, counters] : interfaces) {
    // A bridge does not pass the result of its port's send on. The first peer may be anywhere.
    const bool is_routed = route_times_.empty() || route_times_.contains(index);
    if (counters.reported_batch_size == SIZE_MAX || !is_routed) {
      counters.reported_batch_size = 0;
    }
    // The device above it may split a batch, of which only the first datagram is confirmed.
    if (!is_routed) counters.whole_batch_size = 1;
  }
  return interfaces;
}

// A socket may count a dropped batch as unconfirmed only after the sample that has the drop.
void InterfaceMonitor::match_silent_drops(TimePoint now, uint64_t unconfirmed_batch_count,
                                          InterfaceSample& sample) {
  const uint64_t drop_count = sample.silent_queue_drop_count;
  const uint64_t matched_count =
      std::min(unconfirmed_batch_count, unmatched_drop_count_ + drop_count);
  sample.send_drop_count += matched_count;
  unmatched_drop_count_ = std::min(drop_count, unmatched_drop_count_ + drop_count - matched_count);
  if (drop_count > 0 &&
      std::exchange(silent_drop_time_, now) > now - kSilentDropRecurrenceInterval) {
    confirmation_end_time_ = now + kSilentDropRecurrenceInterval;
  }
}

InterfaceSample InterfaceMonitor::take_sample(TimePoint now, std::span<const SocketAddress> peers,
                                              uint64_t unconfirmed_batch_count) {
  // The socket still learns of the drops of a tail-drop queue.
  if (!netlink_) return {.reported_batch_size = kMaxBatchSize};
  update_routed_interfaces(now, peers);
  const std::map<int, InterfaceCounters> previous_counters =
      std::exchange(counters_, read_counters());
  const double elapsed_seconds = to_seconds(now - std::exchange(sample_time_, now));
  InterfaceSample sample;
  const auto add_rate = [&](uint64_t byte_count, double capacity) {
    if (capacity <= 0) return;
    sample.utilization =
        std::max(sample.utilization, static_cast<double>(byte_count) / elapsed_seconds / capacity);
  };
  for (auto& [index, counters] : counters_) {
    const size_t size = counters.reported_batch_size;
    if (const auto entry = previous_counters.find(index); entry != previous_counters.end()) {
      const InterfaceCounters& previous = entry->second;
      counters.is_reporting_stable =
          previous.reported_batch_size > 0 && previous.reported_batch_size <= size;
      counters.former_mtu_expiry_time =
          counters.mtu < previous.mtu ? now + kFormerMtuTimeout : previous.former_mtu_expiry_time;
    }
    if (size > 0 && (sample.reported_batch_size == 0 || size < sample.reported_batch_size)) {
      sample.reported_batch_size = size;
    }
  }
  size_t whole_batch_size = kMaxBatchSize;
  const std::vector<int> used_indexes = list_used_interfaces();
  sample.sends_without_copies =
      !used_indexes.empty() && std::ranges::all_of(used_indexes, [&](int index) {
        return counters_.at(index).sends_without_copies;
      });
  for (const int index : used_indexes) {
    const InterfaceCounters& current = counters_.at(index);
    const auto entry = previous_counters.find(index);
    if (entry == previous_counters.end()) continue;
    const InterfaceCounters& previous = entry->second;
    add_interface_drops(now, previous, current, sample);
    sample.queue_size = std::max(sample.queue_size, current.queue_size);
    whole_batch_size = std::min(whole_batch_size, current.whole_batch_size);
    add_rate(get_increase(previous.sent_bytes, current.sent_bytes), current.shaper_rate);
    add_rate(get_increase(previous.sent_bytes, current.sent_bytes), current.line_rate);
    add_rate(get_increase(previous.received_bytes, current.received_bytes), current.line_rate);
  }
  match_silent_drops(now, unconfirmed_batch_count, sample);
  if (now < confirmation_end_time_) sample.confirmed_batch_size = whole_batch_size;
  return sample;
}

}  // namespace listcast::node
