#include "tests/sim/faults.h"

namespace listcast::sim {
namespace {

using lab::FaultAction;

std::string format_names(const Processes& processes) {
  std::string text;
  for (const Process* process : processes) text += " " + process->get_name();
  return text;
}

}  // namespace

HostSet to_host_set(const Processes& processes) {
  HostSet hosts;
  for (const Process* process : processes) hosts.set(process->get_host());
  return hosts;
}

size_t Faults::record_fault(lab::Fault fault, const Processes& target, const Processes& side_b) {
  history::AppliedFault event{cluster_.world.get_time().count(), scenario_.faults.size()};
  for (const Process* process : target) process->add_to_endpoints(event.target);
  for (const Process* process : side_b) process->add_to_endpoints(event.side_b);
  scenario_.faults.push_back(std::move(fault));
  cluster_.world.get_history().add_event(event);
  return event.fault;
}

void Faults::kill_process(Process& process, Duration duration) {
  record_fault({.action = FaultAction::kKill}, {&process});
  process.kill_process();
  cluster_.world.schedule_after(duration, [this, &process] {
    record_fault({.action = FaultAction::kRestart}, {&process});
    process.start_process();
  });
}

// A replica counts as down until it has recovered, because it must not vote before then.
void Faults::kill_replica(ReplicaProcess& replica, Duration duration, DiskDamage damage) {
  World& world = cluster_.world;
  record_fault({.action = FaultAction::kKill}, {&replica});
  replica.kill_process();
  const bool can_lose_disk = damaged_replicas_.contains(&replica) ||
                             damaged_replicas_.size() < cluster_.replicas.size() / 2;
  if (damage > DiskDamage::kPowerLoss && can_lose_disk) {
    const bool is_old = damage == DiskDamage::kOld && !snapshots_[&replica].empty();
    world.print_trace("{} gets an {} disk", replica.get_name(), is_old ? "old" : "empty");
    replica.get_disk().replace_entries(is_old ? world.draw_item(snapshots_[&replica])
                                              : Disk::Entries());
    if (damaged_replicas_.insert(&replica).second) supervise_disk(replica);
  } else if (damage != DiskDamage::kNone) {
    world.print_trace("{} loses power", replica.get_name());
    replica.get_disk().lose_power();
  }
  replica.watch_recovery([this, &replica] {
    damaged_replicas_.erase(&replica);
    record_fault({.action = FaultAction::kRestart}, {&replica});
  });
  world.schedule_after(duration, [&replica] { replica.start_process(); });
}

// A disk from before the latest cold start stops the next one, until the operator empties it.
void Faults::supervise_disk(ReplicaProcess& replica) {
  if (!damaged_replicas_.contains(&replica)) return;
  const auto names_disk = [&](const directory::StoppedShard& shard) {
    return shard.reason == directory::StopReason::kTimelinesDiffer &&
           std::ranges::count(shard.node_names, replica.get_name()) > 0;
  };
  if (std::ranges::any_of(replica.list_stopped_shards(), names_disk)) {
    cluster_.world.print_trace("the operator empties the disk of {}", replica.get_name());
    replica.kill_process();
    replica.get_disk().replace_entries({});
    replica.start_process();
  }
  cluster_.world.schedule_after(200ms, [this, &replica] { supervise_disk(replica); });
}

void Faults::pause_process(Process& process, Duration duration) {
  record_fault({.action = FaultAction::kPause}, {&process});
  process.pause_process();
  cluster_.world.schedule_after(duration, [this, &process] {
    record_fault({.action = FaultAction::kResume}, {&process});
    process.resume_process();
  });
}

void Faults::stall_relay(RelayProcess& relay, Duration pause_duration, Duration run_duration,
                         Duration duration) {
  for (Duration offset{}; offset < duration; offset += pause_duration + run_duration) {
    cluster_.world.schedule_after(offset, [=, this, &relay] {
      if (is_available(relay)) pause_process(relay, std::min(pause_duration, duration - offset));
    });
  }
}

void Faults::drain_relay(RelayProcess& relay, Duration downtime) {
  draining_relays_.insert(&relay);
  relay.start_drain([this, &relay, downtime] {
    draining_relays_.erase(&relay);
    kill_process(relay, downtime);
  });
}

void Faults::add_rule(const Processes& sources, const Processes& destinations, NetworkRule rule,
                      Duration duration) {
  rule.sources = to_host_set(sources);
  rule.destinations = to_host_set(destinations);
  cluster_.world.schedule_after(duration, [this, handle = cluster_.network.add_rule(rule)] {
    cluster_.network.remove_rule(handle);
  });
}

void Faults::partition_network(const Processes& side_a, const Processes& side_b, bool is_one_way,
                               Duration duration) {
  World& world = cluster_.world;
  world.print_trace("partition for {:.3f} s:{} {}{}", to_seconds(duration), format_names(side_a),
                    is_one_way ? "-/->" : "<-/->", format_names(side_b));
  const size_t fault = record_fault({.action = FaultAction::kPartition}, side_a, side_b);
  add_rule(side_a, side_b, {.loss_chance = 1}, duration);
  if (!is_one_way) add_rule(side_b, side_a, {.loss_chance = 1}, duration);
  world.schedule_after(duration, [this, fault] {
    cluster_.world.print_trace("a partition heals");
    record_fault({.action = FaultAction::kHeal, .healed_fault = fault}, {});
  });
}

void Faults::disturb_network(const Processes& side_a, const Processes& side_b, NetworkRule rule,
                             Duration duration) {
  cluster_.world.print_trace(
      "loss {}, corruption {}, duplication {}, delay {} of up to {} ms, plus {} ms, for {:.3f} "
      "s:{} <->{}",
      rule.loss_chance, rule.corruption_chance, rule.duplication_chance, rule.delay_chance,
      to_milliseconds(rule.max_delay), to_milliseconds(rule.added_delay), to_seconds(duration),
      format_names(side_a), format_names(side_b));
  add_rule(side_a, side_b, rule, duration);
  if (side_a != side_b) add_rule(side_b, side_a, rule, duration);
}

void Faults::stall_link(const Processes& sources, const Processes& destinations,
                        bool drops_datagrams, Duration duration) {
  cluster_.world.print_trace("a link {} datagrams for {:.3f} s:{} ->{}",
                             drops_datagrams ? "drops" : "holds", to_seconds(duration),
                             format_names(sources), format_names(destinations));
  add_rule(sources, destinations,
           {.loss_chance = drops_datagrams ? 1.0 : 0.0,
            .stall_end = cluster_.world.get_time() + duration},
           duration);
}

void Faults::add_bottleneck(const Processes& sources, const Processes& destinations,
                            double bits_per_second, Duration duration) {
  cluster_.world.print_trace("a bottleneck of {:.0f} kbps for {:.3f} s:{} ->{}",
                             bits_per_second / 1000, to_seconds(duration), format_names(sources),
                             format_names(destinations));
  const emulation::LinkConfig config{
      .bits_per_second = bits_per_second,
      .queue_limit = from_seconds(scenario_.home_links.queue_limit_ms / 1000)};
  add_rule(sources, destinations, {.bottleneck = std::make_shared<emulation::Link>(config, 0)},
           duration);
}

void Faults::slow_disk(ReplicaProcess& replica, Duration max_sync_duration, Duration duration) {
  cluster_.world.print_trace("{} syncs in up to {} ms for {:.3f} s", replica.get_name(),
                             to_milliseconds(max_sync_duration), to_seconds(duration));
  replica.get_disk().set_max_sync_duration(max_sync_duration);
  cluster_.world.schedule_after(
      duration, [&replica] { replica.get_disk().set_max_sync_duration(Disk::kMaxSyncDuration); });
}

void Faults::snapshot_disks() {
  for (ReplicaProcess& replica : cluster_.replicas) {
    snapshots_[&replica].push_back(replica.get_disk().get_entries());
  }
}

}  // namespace listcast::sim
