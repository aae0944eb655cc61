#include "tests/sim/faulty_network.h"

#include <utility>

#include "link/loss_counter.h"
#include "link/timing.h"

namespace listcast::sim {
namespace {

using lab::Direction;

Datagram copy_packet(const emulation::Packet& packet) {
  return {packet.source, packet.destination.port, Bytes(packet.bytes.begin(), packet.bytes.end())};
}

}  // namespace

// The last byte of the address is the host's index plus 1.
SocketAddress FaultyNetwork::get_address(size_t host, uint16_t port) const {
  SocketAddress address = SocketAddress::from_ipv4(0x0a000001 + host, port);
  if (plan_.uses_ipv6) address.ip.front() = 0xfd;
  return address;
}

size_t FaultyNetwork::add_host(Process& process) {
  hosts_.push_back({&process});
  return hosts_.size() - 1;
}

void FaultyNetwork::add_home_links(size_t host, size_t class_index) {
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    hosts_[host].home_links.push_back(
        {{lab::get_link_config(plan_.scenario.home_links, class_index, direction),
          world_.get_random()()}});
  }
  hosts_[host].home_link_class = class_index;
  set_home_link_limits(host, plan_.profile == Profile::kFallback);
}

void FaultyNetwork::set_home_link_limits(size_t host, bool is_limited) {
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    const emulation::LinkConfig config =
        is_limited ? lab::get_link_config(plan_.scenario.home_links, hosts_[host].home_link_class,
                                          direction)
                   : emulation::LinkConfig();
    emulation::Link& link = hosts_[host].home_links[static_cast<size_t>(direction)].link;
    // C5 judges a fallback's uplinks until the end of the run.
    const bool keeps_rate =
        !is_limited && direction == Direction::kUp && plan_.profile == Profile::kFallback;
    if (!keeps_rate) link.set_rate(read_clock(), config.bits_per_second);
    link.set_loss(config.loss_percent, config.mean_burst_packets);
    run_home_link(host, direction, nullptr);
  }
}

void FaultyNetwork::send_datagram(size_t host, uint16_t port, const SocketAddress& destination,
                                  ByteView bytes) {
  const size_t to = get_host(destination);
  if (to >= hosts_.size()) return world_.add_failure("datagram to " + destination.to_string());
  traffic_hash_ = hash_datagram(traffic_hash_, world_.get_time(), to, bytes);
  if (bytes.size() + (plan_.uses_ipv6 ? 48 : 28) > plan_.mtu_bytes) return;
  const emulation::Packet packet{get_address(host, port), destination, bytes};
  if (plan_.profile >= Profile::kFallback) {
    hosts_[host].sent_datagrams.push_back({world_.get_time(), static_cast<uint32_t>(to),
                                           static_cast<uint32_t>(packet.get_wire_size())});
  }
  if (hosts_[host].home_links.empty()) return cross_sites(packet, 0s);
  run_home_link(host, Direction::kUp, &packet);
}

void FaultyNetwork::run_home_link(size_t host, Direction direction,
                                  const emulation::Packet* packet) {
  HomeLink& home_link = hosts_[host].home_links[static_cast<size_t>(direction)];
  const TimePoint now = read_clock();
  const auto forward_packet = [&](const emulation::Packet& output,
                                  std::optional<TimePoint> arrival_time) {
    if (!arrival_time) {
      home_link.congestion_time = world_.get_time();
      if (direction == Direction::kUp) hosts_[host].uplink_drop_times.push_back(world_.get_time());
      return record_drop(output.source, get_host(output.destination));
    }
    if (direction == Direction::kUp) return cross_sites(output, *arrival_time - now);
    world_.schedule_after(*arrival_time - now, [process = hosts_[host].process,
                                                datagram = copy_packet(output)]() mutable {
      process->receive_datagram(std::move(datagram));
    });
  };
  if (packet != nullptr) {
    home_link.link.send_packet(now, *packet, forward_packet);
  } else {
    home_link.link.handle_timeout(now, forward_packet);
  }
  const Duration queue_delay = home_link.link.get_queue_delay(now);
  if (queue_delay >= link::kMaxFeedbackInterval) home_link.congestion_time = world_.get_time();
  const TimePoint deadline = home_link.link.get_next_deadline();
  if (deadline == kNever || std::exchange(home_link.timer_time, deadline) == deadline) return;
  world_.schedule_after(deadline - now, [=, this] { run_home_link(host, direction, nullptr); });
}

void FaultyNetwork::cross_bottleneck(size_t from, size_t to, Datagram datagram) {
  const auto rule = std::ranges::find_if(rules_, [&](const NetworkRule& candidate) {
    return candidate.bottleneck && candidate.sources[from] && candidate.destinations[to];
  });
  const TimePoint now = read_clock();
  if (rule == rules_.end()) {
    // This datagram overtakes those that a removed bottleneck still holds.
    if (const auto queued = bottleneck_exit_times_.find({from, to});
        queued != bottleneck_exit_times_.end() &&
        queued->second - now >= link::LossCounter::kReorderAllowance) {
      record_drop(datagram.source, to);
    }
    return receive_datagram(to, std::move(datagram));
  }
  rule->bottleneck->send_packet(
      now, {.bytes = datagram.bytes},
      [&](const emulation::Packet& /*packet*/, std::optional<TimePoint> time) {
        if (!time) return record_drop(datagram.source, to);
        bottleneck_exit_times_[{from, to}] = *time;
        world_.schedule_after(*time - now, [this, to, datagram]() mutable {
          receive_datagram(to, std::move(datagram));
        });
      });
}

uint64_t FaultyNetwork::count_sent_bytes(const HostSet& sources, const HostSet& destinations,
                                         SimTime from, SimTime to) const {
  uint64_t byte_count = 0;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (!sources[host]) continue;
    for (const SentDatagram& datagram : hosts_[host].sent_datagrams) {
      if (datagram.time >= from && datagram.time < to && destinations[datagram.destination_host])
        byte_count += datagram.wire_size;
    }
  }
  return byte_count;
}

SimTime FaultyNetwork::find_uplink_drop(size_t host, SimTime time) const {
  const auto drop = std::ranges::lower_bound(hosts_[host].uplink_drop_times, time);
  return drop == hosts_[host].uplink_drop_times.end() ? SimTime::max() : *drop;
}

void FaultyNetwork::record_drop(const SocketAddress& source, size_t to) {
  drop_times_[{get_host(source), to}] = world_.get_time();
}

bool FaultyNetwork::has_rule(size_t from, size_t to, SimTime time) const {
  const auto applies = [&](const NetworkRule& rule) {
    return rule.sources[from] && rule.destinations[to] &&
           (rule.duplication_chance == 0 ||
            rule.loss_chance + rule.corruption_chance + rule.delay_chance > 0);
  };
  return std::ranges::any_of(rules_, applies) ||
         std::ranges::any_of(removed_rules_, [&](const auto& entry) {
           return entry.first >= time && applies(entry.second);
         });
}

bool FaultyNetwork::has_drop(size_t from, size_t to, SimTime time) const {
  const auto entry = drop_times_.find({from, to});
  return entry != drop_times_.end() && entry->second >= time;
}

void FaultyNetwork::receive_datagram(size_t host, Datagram datagram) {
  if (hosts_[host].home_links.empty()) {
    return hosts_[host].process->receive_datagram(std::move(datagram));
  }
  const emulation::Packet packet{datagram.source, get_address(host, datagram.destination_port),
                                 datagram.bytes};
  run_home_link(host, Direction::kDown, &packet);
}

void FaultyNetwork::cross_sites(const emulation::Packet& packet, Duration delay) {
  const size_t from = get_host(packet.source);
  const size_t to = get_host(packet.destination);
  Datagram datagram = copy_packet(packet);
  if (rewrite_) rewrite_(datagram.bytes);
  const auto& delays_ms = plan_.scenario.inter_site_one_way_delay_ms;
  delay += from_seconds(
      delays_ms[hosts_[from].process->get_site()][hosts_[to].process->get_site()] / 1000);
  const auto schedule_arrival = [&](Duration after, Datagram arriving) {
    world_.schedule_after(after, [this, from, to, arriving = std::move(arriving)]() mutable {
      cross_bottleneck(from, to, std::move(arriving));
    });
  };
  // Loss comes first, so that no duplicate crosses a partition.
  for (const NetworkRule& rule : rules_) {
    if (rule.sources[from] && rule.destinations[to] && world_.draw_chance(rule.loss_chance)) {
      return record_drop(packet.source, to);
    }
  }
  // Of the copies that overtake this datagram. A duplicate escapes the later rules.
  Duration min_delay = Duration::max();
  Duration reorder_delay{};
  for (const NetworkRule& rule : rules_) {
    if (!rule.sources[from] || !rule.destinations[to]) continue;
    delay += rule.added_delay;
    if (rule.stall_end > world_.get_time() + delay) delay = rule.stall_end - world_.get_time();
    if (world_.draw_chance(rule.duplication_chance)) {
      const Duration duplicate_delay = delay + world_.draw_duration(0s, rule.max_delay);
      min_delay = std::min(min_delay, duplicate_delay);
      schedule_arrival(duplicate_delay, datagram);
    }
    if (world_.draw_chance(rule.corruption_chance) && !datagram.bytes.empty()) {
      datagram.bytes[world_.draw_integer(0, datagram.bytes.size() - 1)] ^=
          1 << world_.draw_integer(0, 7);
      record_drop(packet.source, to);
    }
    if (world_.draw_chance(rule.delay_chance)) {
      const Duration added_delay = world_.draw_duration(0s, rule.max_delay);
      delay += added_delay;
      reorder_delay += added_delay;
    }
  }
  if (std::max(reorder_delay, delay - std::min(delay, min_delay)) >=
      link::LossCounter::kReorderAllowance) {
    record_drop(packet.source, to);
  }
  schedule_arrival(delay, std::move(datagram));
}

}  // namespace listcast::sim
