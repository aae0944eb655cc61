#include "tests/sim/network.h"

#include "tests/sim/process.h"

namespace listcast::sim {

// The last byte of the address is the host's index plus 1.
SocketAddress Network::get_address(size_t host, uint16_t port) const {
  SocketAddress address = SocketAddress::from_ipv4(0x0a000001 + host, port);
  if (plan_.uses_ipv6) address.ip.front() = 0xfd;
  return address;
}

size_t Network::add_host(Process& process, size_t site, Duration access_delay) {
  hosts_.push_back({&process, site, access_delay});
  return hosts_.size() - 1;
}

void Network::send_datagram(const SocketAddress& source, const SocketAddress& destination,
                            ByteView bytes) {
  const size_t from = source.ip.back() - 1U;
  const size_t to = destination.ip.back() - 1U;
  if (to >= hosts_.size()) return world_.add_failure("datagram to " + destination.to_string());
  traffic_hash_ = traffic_hash_ * 31 + std::hash<std::string_view>()(as_text(bytes)) +
                  world_.get_time().count() + to;
  if (bytes.size() + (plan_.uses_ipv6 ? 48 : 28) > plan_.mtu_bytes) return;

  Datagram datagram{source, destination.port, Bytes(bytes.begin(), bytes.end())};
  if (rewrite_) rewrite_(datagram.bytes);
  Duration delay =
      hosts_[from].access_delay + hosts_[to].access_delay +
      from_seconds(plan_.scenario.inter_site_one_way_delay_ms[hosts_[from].site][hosts_[to].site] /
                   1000);
  const auto schedule_arrival = [&](Duration after, Datagram arriving) {
    world_.schedule_after(after,
                          [process = hosts_[to].process, arriving = std::move(arriving)]() mutable {
                            process->receive_datagram(std::move(arriving));
                          });
  };
  // Loss comes first, so that no duplicate crosses a partition.
  for (const NetworkRule& rule : rules_) {
    if (rule.sources[from] && rule.destinations[to] && world_.draw_chance(rule.loss_chance)) return;
  }
  for (const NetworkRule& rule : rules_) {
    if (!rule.sources[from] || !rule.destinations[to]) continue;
    if (world_.draw_chance(rule.duplication_chance)) {
      schedule_arrival(delay + world_.draw_duration(0s, rule.max_delay), datagram);
    }
    if (world_.draw_chance(rule.corruption_chance) && !datagram.bytes.empty()) {
      datagram.bytes[world_.draw_integer(0, datagram.bytes.size() - 1)] ^=
          1 << world_.draw_integer(0, 7);
    }
    if (world_.draw_chance(rule.delay_chance)) delay += world_.draw_duration(0s, rule.max_delay);
  }
  schedule_arrival(delay, std::move(datagram));
}

}  // namespace listcast::sim
