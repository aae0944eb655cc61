#include "tests/sim/disturbance.h"

namespace listcast::sim {
namespace {

// What one flow of the plan's audio needs at most, with headers and feedback.
constexpr double kAudioFlowBitsPerSecond = 60e3;
constexpr Duration kLoadPeriod = 3s;

struct Path {
  Processes sources;
  Processes destinations;
};

// One direction of one client's link, of a link that all clients share, or out of a site's relays.
Path draw_path(Cluster& cluster) {
  World& world = cluster.world;
  const Processes relays = list_processes(cluster.relays);
  const Processes clients = list_processes(cluster.clients);
  Process* client = world.draw_item(clients);
  if (world.draw_chance(0.3)) {
    Path path;
    for (Process* relay : relays) {
      (relay->get_site() == client->get_site() ? path.sources : path.destinations).push_back(relay);
    }
    if (!path.destinations.empty()) return path;
  }
  Path path{world.draw_chance(0.5) ? clients : Processes{client}, relays};
  for (const Processes& others : {list_processes(cluster.replicas), clients}) {
    path.destinations.insert(path.destinations.end(), others.begin(), others.end());
  }
  if (world.draw_chance(0.5)) std::swap(path.sources, path.destinations);
  return path;
}

// One client's host, one host with all clients, or one with all clients and relays.
Processes draw_host(Cluster& cluster) {
  const Processes clients = list_processes(cluster.clients);
  Processes all = list_processes(cluster.relays);
  all.insert(all.end(), clients.begin(), clients.end());
  return cluster.world.draw_item<Processes>({{cluster.world.draw_item(clients)}, clients, all});
}

void add_bottleneck(Cluster& cluster, Faults& faults, Duration duration) {
  const Path path = draw_path(cluster);
  const SimTime now = cluster.world.get_time();
  const double load_bits_per_second =
      8.0 *
      cluster.network.count_sent_bytes(to_host_set(path.sources), to_host_set(path.destinations),
                                       now - kLoadPeriod, now) /
      to_seconds(kLoadPeriod);
  const size_t flow_count = cluster.clients.size() * (cluster.clients.size() - 1);
  faults.add_bottleneck(
      path.sources, path.destinations,
      std::max(cluster.world.draw_item<double>({0.5, 0.95}) * load_bits_per_second,
               flow_count * kAudioFlowBitsPerSecond),
      duration);
}

}  // namespace

void schedule_disturbance(Cluster& cluster, Faults& faults, Plan& plan) {
  World& world = cluster.world;
  plan.has_bottleneck = world.draw_chance(0.4);
  const Duration duration =
      plan.has_bottleneck ? world.draw_duration(2s, 4s) : world.draw_duration(100ms, 2s);
  plan.single_fault_start = world.draw_duration(4s, 5s);
  plan.single_fault_end = plan.single_fault_start + duration;
  world.schedule_at(plan.single_fault_start, [&, duration] {
    if (plan.has_bottleneck) return add_bottleneck(cluster, faults, duration);
    if (world.draw_chance(0.5)) {
      const Path path = draw_path(cluster);
      return faults.stall_link(path.sources, path.destinations, world.draw_chance(0.3), duration);
    }
    for (Process* process : draw_host(cluster)) faults.pause_process(*process, duration);
  });
}

}  // namespace listcast::sim
