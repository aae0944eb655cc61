#include "tests/sim/fault_schedule.h"

#include "tests/sim/disturbance.h"

namespace listcast::sim {
namespace {

using Action = directory::AdminRequest::Action;

// After one fault has ended, the next one is a single failure again from this time on.
constexpr Duration kMinFaultSpacing = 2500ms;

Processes remove_processes(Processes processes, const Processes& removed) {
  std::erase_if(processes, [&](Process* process) { return std::ranges::count(removed, process); });
  return processes;
}

}  // namespace

FaultSchedule::FaultSchedule(Cluster& cluster, Faults& faults, Plan& plan)
    : cluster_(cluster),
      world_(cluster.world),
      plan_(plan),
      faults_(faults),
      relays_(list_processes(cluster.relays)),
      replicas_(list_processes(cluster.replicas)),
      clients_(list_processes(cluster.clients)) {
  for (const Processes* group : {&relays_, &replicas_, &clients_}) {
    all_processes_.insert(all_processes_.end(), group->begin(), group->end());
  }
  for (SimTime time = -5s; time < plan.fault_end; time += 2s * plan.time_scale) {
    world_.schedule_at(time, [this] { faults_.snapshot_disks(); });
  }
  if (world_.draw_chance(0.3)) {
    faults_.disturb_network(all_processes_, all_processes_,
                            {.duplication_chance = 0.05, .max_delay = 500ms}, 1h);
  }
  for (const Process* client : clients_) {
    for (const bool is_limited : {true, false}) {
      world_.schedule_at(is_limited ? 0s : plan.fault_end, [=, this] {
        cluster_.network.set_home_link_limits(client->get_host(), is_limited);
      });
    }
  }
  std::vector<Injector> injectors = {
      &FaultSchedule::inject_replica_fault,   &FaultSchedule::inject_replica_partition,
      &FaultSchedule::inject_majority_outage, &FaultSchedule::inject_power_loss,
      &FaultSchedule::inject_disk_rollback,   &FaultSchedule::inject_clock_step,
      &FaultSchedule::inject_relay_load};
  if (plan.profile == Profile::kRelayFaults) {
    if (world_.draw_chance(0.4)) {
      world_.schedule_at(0s, [this] { inject_majority_outage(plan_.fault_end); });
    }
    schedule_overlapping_faults(
        {&FaultSchedule::inject_clock_step, &FaultSchedule::inject_relay_load});
    schedule_single_faults(world_.draw_duration(0s, 2s), &FaultSchedule::inject_single_relay_fault);
    return;
  }
  if (plan.profile == Profile::kRelayPairs) {
    schedule_single_faults(world_.draw_duration(0s, 2s), &FaultSchedule::inject_relay_pair);
    return;
  }
  if (plan.profile == Profile::kFallback) {
    schedule_fallback();
    return;
  }
  if (plan.profile == Profile::kDisturbance) {
    schedule_disturbance(cluster, faults, plan);
    return;
  }
  if (plan.profile == Profile::kSiteFaults) {
    schedule_single_faults(world_.draw_duration(0s, 2s), &FaultSchedule::inject_site_fault);
    return;
  }
  if (plan.profile == Profile::kMixedFaults) {
    injectors.insert(injectors.end(),
                     {&FaultSchedule::inject_relay_fault, &FaultSchedule::inject_relay_outage,
                      &FaultSchedule::inject_slow_disk, &FaultSchedule::inject_client_fault,
                      &FaultSchedule::inject_nat_rebinding, &FaultSchedule::inject_site_fault,
                      &FaultSchedule::inject_random_partition, &FaultSchedule::inject_network_noise,
                      &FaultSchedule::inject_admin_request, &FaultSchedule::inject_slow_relay});
  }
  schedule_overlapping_faults(std::move(injectors));
}

// Each run uses a random subset of the kinds (swarm testing), so that some runs repeat a few kinds
// often enough to reach deep states.
void FaultSchedule::schedule_overlapping_faults(std::vector<Injector> injectors) {
  std::ranges::shuffle(injectors, world_.get_random());
  injectors.resize(world_.draw_integer(1, injectors.size()));
  for (size_t count = world_.draw_item<size_t>({2, 6, 20}); count > 0; --count) {
    world_.schedule_at(world_.draw_duration(0s, plan_.fault_end),
                       [this, injector = world_.draw_item(injectors)] {
                         (this->*injector)(draw_fault_duration());
                       });
  }
}

void FaultSchedule::schedule_single_faults(SimTime time, Injector injector) {
  if (time >= plan_.fault_end) return;
  world_.schedule_at(time, [this, injector] {
    const Duration duration = draw_fault_duration();
    (this->*injector)(duration);
    schedule_single_faults(world_.get_time() + duration + kMinFaultSpacing +
                               world_.draw_duration(0s, 1s * plan_.time_scale),
                           injector);
  });
}

void FaultSchedule::schedule_fallback() {
  const SimTime start_time = world_.draw_duration(0s, 4s);
  world_.schedule_at(start_time, [=, this] {
    faults_.partition_network(clients_, relays_, false, plan_.fault_end - start_time);
  });
  plan_.single_fault_start = start_time;
  plan_.single_fault_end = plan_.fault_end;
}

Duration FaultSchedule::draw_fault_duration() {
  const auto limit = world_.draw_item<Duration>({100ms, 1s, 3s, 8s * plan_.time_scale});
  return std::min(world_.draw_duration(1ms, limit), plan_.fault_end - world_.get_time());
}

Processes FaultSchedule::select_processes(
    const std::function<bool(const Process&)>& is_selected) const {
  Processes selected = all_processes_;
  std::erase_if(selected, [&](const Process* process) { return !is_selected(*process); });
  return selected;
}

Processes FaultSchedule::draw_subset(const Processes& processes) {
  Processes subset = processes;
  std::ranges::shuffle(subset, world_.get_random());
  subset.resize(std::min(subset.size(), world_.draw_integer(1, (subset.size() + 2) / 2)));
  return subset;
}

// Mostly a relay that carries some client's media.
RelayProcess& FaultSchedule::draw_relay() {
  const ClientProcess& client = cluster_.clients[world_.draw_integer(0, clients_.size() - 1)];
  const bool prefers_primary = world_.draw_chance(0.8);
  for (RelayProcess& relay : cluster_.relays) {
    if (prefers_primary && client.get_relays().primary == to_integer(relay.get_id())) return relay;
  }
  return cluster_.relays[world_.draw_integer(0, relays_.size() - 1)];
}

ReplicaProcess& FaultSchedule::draw_replica() {
  return cluster_.replicas[world_.draw_integer(0, replicas_.size() - 1)];
}

void FaultSchedule::stop_process(Process& process, Duration duration) {
  if (!faults_.is_available(process)) return;
  if (world_.draw_chance(0.3)) return faults_.pause_process(process, duration);
  auto* replica = dynamic_cast<ReplicaProcess*>(&process);
  if (replica == nullptr) return faults_.kill_process(process, duration);
  faults_.kill_replica(
      *replica, duration,
      world_.draw_item<DiskDamage>({DiskDamage::kNone, DiskDamage::kNone, DiskDamage::kPowerLoss,
                                    DiskDamage::kEmpty, DiskDamage::kOld}));
}

void FaultSchedule::inject_relay_fault(Duration duration) {
  RelayProcess& relay = draw_relay();
  if (!faults_.is_available(relay)) return;
  if (world_.draw_chance(0.45)) return stop_process(relay, duration);
  // A drain may take its whole timeout of 10 s.
  if (world_.draw_chance(0.2) && world_.get_time() + 5s < plan_.fault_end) {
    return faults_.drain_relay(relay, 100ms);
  }
  const Processes peers = remove_processes(relays_, {&relay});
  const auto others = world_.draw_item<Processes>({remove_processes(all_processes_, {&relay}),
                                                   peers,
                                                   clients_,
                                                   {world_.draw_item(peers)},
                                                   {world_.draw_item(clients_)}});
  const size_t direction = world_.draw_integer(0, 2);
  if (direction == 0) return faults_.partition_network(others, {&relay}, true, duration);
  faults_.partition_network({&relay}, others, direction == 1, duration);
}

// Some relays stay dead, so that failures follow each other without a repair.
void FaultSchedule::inject_single_relay_fault(Duration duration) {
  if (faults_.has_draining_relay()) return;
  RelayProcess& relay = draw_relay();
  if (world_.draw_chance(0.15) && relay.is_running() &&
      std::ranges::count_if(relays_, &Process::is_running) > 2) {
    return faults_.kill_process(relay, plan_.fault_end - world_.get_time());
  }
  world_.draw_chance(0.3) ? inject_slow_relay(duration) : inject_relay_fault(duration);
}

// The second fault usually hits the relay that the clients have just moved to.
void FaultSchedule::inject_relay_pair(Duration duration) {
  const Duration spacing = world_.draw_duration(0s, std::min(duration, kMaxPairSpacing));
  stop_process(draw_relay(), duration);
  world_.schedule_after(spacing, [=, this] { stop_process(draw_relay(), duration - spacing); });
}

void FaultSchedule::inject_slow_relay(Duration duration) {
  RelayProcess& relay = draw_relay();
  if (!faults_.is_available(relay)) return;
  if (world_.draw_chance(0.5)) {
    return faults_.stall_relay(relay, world_.draw_duration(20ms, 200ms),
                               world_.draw_duration(10ms, 200ms), duration);
  }
  faults_.disturb_network({&relay}, all_processes_,
                          {.added_delay = world_.draw_duration(10ms, 150ms)}, duration);
}

// Makes calls move to another relay, or to another site. That must lose nothing.
void FaultSchedule::inject_relay_load(Duration duration) {
  const RelayProcess& selected = draw_relay();
  const bool is_whole_site = world_.draw_chance(0.3);
  for (RelayProcess& relay : cluster_.relays) {
    if (is_whole_site ? relay.get_site() != selected.get_site() : &relay != &selected) continue;
    relay.set_background_utilization(world_.draw_item<double>({0.5, 0.95}));
    world_.schedule_after(duration, [&relay] { relay.set_background_utilization(0); });
  }
}

// Clients fall back to sending directly.
void FaultSchedule::inject_relay_outage(Duration duration) {
  faults_.partition_network(world_.draw_chance(0.5) ? clients_ : draw_subset(clients_), relays_,
                            false, duration);
}

void FaultSchedule::inject_replica_fault(Duration duration) {
  stop_process(draw_replica(), duration);
}

void FaultSchedule::inject_replica_partition(Duration duration) {
  Processes side_a = draw_subset(replicas_);
  Processes side_b = remove_processes(replicas_, side_a);
  if (world_.draw_chance(0.3)) {
    side_b = draw_subset(clients_);
  } else if (world_.draw_chance(0.5)) {
    side_b.insert(side_b.end(), clients_.begin(), clients_.end());
  }
  if (world_.draw_chance(0.5)) std::swap(side_a, side_b);
  faults_.partition_network(side_a, side_b, world_.draw_chance(0.3), duration);
}

void FaultSchedule::inject_majority_outage(Duration duration) {
  Processes targets = replicas_;
  std::erase_if(targets, [&](Process* replica) { return !faults_.is_available(*replica); });
  const size_t majority_size = replicas_.size() / 2 + 1;
  if (targets.size() < majority_size) return;
  std::ranges::shuffle(targets, world_.get_random());
  targets.resize(world_.draw_integer(majority_size, targets.size()));
  for (Process* replica : targets) stop_process(*replica, duration);
  const double from_s = to_seconds(world_.get_time());
  plan_.scenario.expect.push_back({"P8", lab::Metric::kJoinAckWithoutMajorityCount,
                                   lab::Comparison::kEqual, 0,
                                   lab::Window{from_s, from_s + to_seconds(duration)}});
}

void FaultSchedule::inject_power_loss(Duration duration) {
  for (ReplicaProcess& replica : cluster_.replicas) {
    if (!faults_.is_available(replica)) continue;
    faults_.kill_replica(replica, world_.draw_duration(0s, duration), DiskDamage::kPowerLoss);
  }
}

// While f replicas are cut off, changes reach only a bare majority. Then one of its members goes
// back to an old disk and the rest of it is cut off, so the replicas that remain are a majority
// that knows none of those changes.
void FaultSchedule::inject_disk_rollback(Duration duration) {
  Processes order = replicas_;
  std::ranges::shuffle(order, world_.get_random());
  const auto middle = order.begin() + static_cast<ptrdiff_t>(order.size() / 2);
  const Processes lagging(order.begin(), middle);
  const Processes current(middle + 1, order.end());
  auto& replica = dynamic_cast<ReplicaProcess&>(**middle);
  faults_.partition_network(lagging, remove_processes(all_processes_, lagging), false, duration);
  world_.schedule_after(duration, [this, current, &replica] {
    if (!faults_.is_available(replica)) return;
    faults_.kill_replica(replica, 0s, DiskDamage::kOld);
    faults_.partition_network(current, remove_processes(all_processes_, current), false,
                              draw_fault_duration());
  });
}

void FaultSchedule::inject_slow_disk(Duration duration) {
  faults_.slow_disk(draw_replica(), world_.draw_item<Duration>({100ms, 1s}), duration);
}

void FaultSchedule::inject_client_fault(Duration duration) {
  Process* client = world_.draw_item(clients_);
  if (world_.draw_chance(0.7)) return stop_process(*client, duration);
  faults_.partition_network({client}, remove_processes(all_processes_, {client}),
                            world_.draw_chance(0.3), duration);
}

void FaultSchedule::inject_nat_rebinding(Duration /*duration*/) {
  cluster_.clients[world_.draw_integer(0, clients_.size() - 1)].rebind_nat();
}

void FaultSchedule::inject_site_fault(Duration duration) {
  const auto draw_site_nodes = [&] {
    const size_t site = world_.draw_integer(0, plan_.scenario.sites.size() - 1);
    return remove_processes(
        select_processes([&](const Process& process) { return process.get_site() == site; }),
        clients_);
  };
  const Processes nodes = draw_site_nodes();
  if (world_.draw_chance(0.5)) {
    for (Process* node : nodes) stop_process(*node, duration);
  } else {
    faults_.partition_network(nodes, remove_processes(draw_site_nodes(), nodes),
                              world_.draw_chance(0.3), duration);
  }
}

void FaultSchedule::inject_random_partition(Duration duration) {
  const Processes side_a = draw_subset(all_processes_);
  const Processes rest = remove_processes(all_processes_, side_a);
  faults_.partition_network(side_a, world_.draw_chance(0.5) ? rest : draw_subset(rest),
                            world_.draw_chance(0.4), duration);
}

void FaultSchedule::inject_network_noise(Duration duration) {
  const NetworkRule rule{.loss_chance = world_.draw_item<double>({0, 0.02, 0.1, 0.4}),
                         .corruption_chance = world_.draw_item<double>({0, 0, 0.05}),
                         .duplication_chance = world_.draw_item<double>({0, 0.05, 0.5}),
                         .delay_chance = world_.draw_item<double>({0, 0.05, 0.5}),
                         .max_delay = world_.draw_item<Duration>({10ms, 200ms, 3s})};
  const SimTime now = world_.get_time();
  plan_.network_noise_time.add({now.count(), (now + duration + rule.max_delay).count()});
  faults_.disturb_network(world_.draw_chance(0.5) ? all_processes_ : draw_subset(all_processes_),
                          all_processes_, rule, duration);
}

void FaultSchedule::inject_clock_step(Duration /*duration*/) {
  Process* node = world_.draw_item(world_.draw_chance(0.5) ? relays_ : replicas_);
  node->step_wall_clock(world_.draw_chance(0.5) ? 1h : -1h);
}

void FaultSchedule::inject_admin_request(Duration /*duration*/) {
  const auto participant = static_cast<uint32_t>(world_.draw_integer(0, clients_.size() - 1));
  cluster_.submit_admin_request(
      draw_replica(), world_.draw_item<Action>({Action::kShow, Action::kKick, Action::kEnd}),
      plan_.clients[participant].call, participant);
}

}  // namespace listcast::sim
