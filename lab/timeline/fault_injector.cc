#include "lab/timeline/fault_injector.h"

#include "lab/timeline/link_rules.h"

namespace listcast::lab {

history::AppliedFault FaultInjector::apply_fault(size_t fault_index) {
  const Fault& fault = run_.scenario.faults[fault_index];
  ResolvedTarget target;
  ResolvedTarget side_b;
  if (fault.action == FaultAction::kHeal) {
    const auto healed = applied_targets_.find(fault.healed_fault);
    if (healed == applied_targets_.end()) throw StepError("the fault that it heals has not begun");
    target = healed->second;
  } else if (fault.action == FaultAction::kPartition) {
    std::array<std::vector<ResolvedTarget>, 2> sides;
    for (const Target& part : fault.side_a) sides[0].push_back(run_.resolver.resolve_target(part));
    for (const Target& part : fault.side_b) sides[1].push_back(run_.resolver.resolve_target(part));
    std::tie(target, side_b) = separate_sides(sides[0], sides[1]);
  } else if (fault.action != FaultAction::kHostStall) {
    target = run_.resolver.resolve_target(fault.target);
    if (target.home_link_direction) {
      target.participants = run_.generator.list_link_users(target.participants);
    }
  }

  history::AppliedFault record{to_event_time(run_.platform.read_clock()), fault_index,
                               describe_endpoints(run_.layout, target),
                               describe_endpoints(run_.layout, side_b),
                               describe_hops(run_.layout, target)};
  if (fault.action == FaultAction::kPartition) {
    add_link_rule(create_partition_rule(run_.layout, fault_index, target, side_b));
    if (!fault.one_way)
      add_link_rule(create_partition_rule(run_.layout, fault_index, side_b, target));
  } else {
    apply_action(fault_index, target);
  }
  applied_targets_[fault_index] = std::move(target);
  return record;
}

void FaultInjector::apply_action(size_t fault_index, const ResolvedTarget& target) {
  const Fault& fault = run_.scenario.faults[fault_index];
  if (fault.action == FaultAction::kHeal) return heal_fault(fault.healed_fault, target);
  if (fault.action == FaultAction::kLinkLoss || fault.action == FaultAction::kLinkDelay) {
    return add_link_rule(create_link_rule(run_.layout, fault_index, fault, target));
  }
  if (fault.action == FaultAction::kLinkRate) {
    return target.home_link_direction ? set_rate_fault(fault_index, target, true)
                                      : add_bottleneck(fault_index, target);
  }
  if (!target.links.empty() || target.home_link_direction) {
    throw StepError("its target is a link, but its action needs processes");
  }
  switch (fault.action) {
    case FaultAction::kPause:
    case FaultAction::kResume:
      return set_paused(target, fault.action == FaultAction::kPause);
    case FaultAction::kRelayOverload:
      return visit_local_nodes(target, [&](EndpointIndex node, Node& process) {
        if (node >= run_.layout.server_count) return;
        process.set_cpu_limit(fault.cpu_quota_fraction * run_.sampler.get_recent_core_count(node));
      });
    case FaultAction::kDrain:
      visit_local_nodes(target, [&](EndpointIndex node, Node& process) {
        if (node >= run_.layout.server_count) throw StepError("only relays and gateways drain");
        process.start_drain();
      });
      return set_stopped(target, true);
    case FaultAction::kHostStall:
      return run_.stall_host(fault);
    case FaultAction::kRelayStall:
      return stall_relays(fault_index, fault.at_s);
    default:
      break;
  }
  // The remaining actions begin with a kill.
  if (fault.silent) {
    for (const EndpointIndex node : target.nodes) run_.generator.set_node_silent(node, true);
    command_participants(target, &Participant::kill_process_silently);
  }
  kill_target(target);
  visit_local_nodes(target, [&](EndpointIndex node, Node& process) {
    if (fault.silent) process.hold_ports(run_.layout.nodes[node]);
    if (fault.drop_unsynced_writes) process.discard_unsynced_writes();
    if (fault.action == FaultAction::kRestartWithEmptyDisk) process.erase_disk();
    if (fault.action == FaultAction::kRestartWithOldDisk) {
      process.restore_snapshot(std::to_string(fault_index));
    }
  });
  if (fault.action != FaultAction::kKill) start_target(target);
}

void FaultInjector::heal_fault(size_t fault_index, const ResolvedTarget& target) {
  healed_faults_.insert(fault_index);
  switch (run_.scenario.faults[fault_index].action) {
    case FaultAction::kRelayStall:
      return set_stalled(target, false);
    case FaultAction::kDrain:
    case FaultAction::kKill:
      kill_target(target);
      return start_target(target);
    case FaultAction::kPause:
      return set_paused(target, false);
    case FaultAction::kRelayOverload:
      return visit_local_nodes(target,
                               [](EndpointIndex, Node& process) { process.set_cpu_limit({}); });
    case FaultAction::kLinkRate:
      set_rate_fault(fault_index, target, false);
      [[fallthrough]];
    default:
      for (EmulatorThread* thread : run_.emulator_threads) thread->remove_link_rules(fault_index);
  }
}

void FaultInjector::save_snapshots(size_t fault_index) {
  for (EndpointIndex node = 0; node < run_.layout.nodes.size(); ++node) {
    Node* process = run_.cluster.find_process(node);
    if (process != nullptr) process->save_snapshot(std::to_string(fault_index));
  }
}

void FaultInjector::restore_directory() {
  for (const auto& [fault_index, target] : applied_targets_) {
    for (EmulatorThread* thread : run_.emulator_threads) thread->remove_link_rules(fault_index);
  }
  for (EndpointIndex node = run_.layout.server_count; node < run_.layout.nodes.size(); ++node) {
    Node* process = run_.cluster.find_process(node);
    if (process == nullptr || !run_.resolver.stopped_nodes.contains(node)) continue;
    process->resume_process();
    process->start_process();
  }
}

void FaultInjector::add_link_rule(LinkRule rule) {
  const auto shared_rule = std::make_shared<const LinkRule>(std::move(rule));
  for (EmulatorThread* thread : run_.emulator_threads) thread->add_link_rule(shared_rule);
}

void FaultInjector::set_rate_fault(size_t fault_index, const ResolvedTarget& target,
                                   bool is_active) {
  if (!target.home_link_direction) return;
  const Direction direction = *target.home_link_direction;
  for (const uint32_t participant : target.participants) {
    run_.generator.command_participant(participant, [=](Participant& self) {
      self.get_network().set_rate_fault(direction, fault_index, is_active);
    });
  }
}

void FaultInjector::add_bottleneck(size_t fault_index, const ResolvedTarget& target) {
  const Fault& fault = run_.scenario.faults[fault_index];
  LinkRule rule = create_link_rule(run_.layout, fault_index, fault, target);
  // A machine emulates the links from its own relays and of its gateways, with their share of the
  // rate.
  const double local_count = std::ranges::count_if(target.links, [&](const Link& link) {
    const NodeLayout& destination = run_.layout.nodes[link.second];
    return run_.layout.is_local(
        destination.role == NodeRole::kGateway ? destination : run_.layout.nodes[link.first]);
  });
  if (local_count == 0) return;
  const double bits_per_second =
      fault.rate_fraction ? *fault.rate_fraction * run_.sampler.get_recent_bits_per_second(
                                                       fault.target.from_site, fault.target.to_site)
                          : 1e6 * fault.rate_mbps * local_count / target.links.size();
  if (bits_per_second == 0) throw StepError("rate_fraction needs traffic on the site link");
  rule.bottleneck = std::make_shared<Bottleneck>(
      bits_per_second, from_seconds(run_.scenario.home_links.queue_limit_ms / 1000));
  sample_bottleneck(fault_index, rule.bottleneck, fault.at_s + TrafficSampler::kIntervalS);
  add_link_rule(std::move(rule));
}

void FaultInjector::sample_bottleneck(size_t fault_index,
                                      const std::shared_ptr<Bottleneck>& bottleneck,
                                      double time_s) {
  run_.timeline.add_step(time_s, [=, this, start_time = run_.platform.read_clock()] {
    if (healed_faults_.contains(fault_index)) return;
    const TimePoint now = run_.platform.read_clock();
    run_.events.record_event(
        history::BottleneckSample{to_event_time(now), fault_index, bottleneck->take_offered_bytes(),
                                  static_cast<uint64_t>(bottleneck->get_bits_per_second() / 8 *
                                                        to_seconds(now - start_time))});
    sample_bottleneck(fault_index, bottleneck, time_s + TrafficSampler::kIntervalS);
  });
}

void FaultInjector::stall_relays(size_t fault_index, double time_s) {
  run_.timeline.add_step(time_s, [=, this] {
    if (healed_faults_.contains(fault_index)) return;
    const Fault& fault = run_.scenario.faults[fault_index];
    set_stalled(applied_targets_.at(fault_index), true);
    run_.timeline.add_step(time_s + fault.pause_ms / 1000,
                           [=, this] { set_stalled(applied_targets_.at(fault_index), false); });
    stall_relays(fault_index, time_s + fault.period_ms / 1000);
  });
}

void FaultInjector::set_stalled(const ResolvedTarget& target, bool is_stalled) {
  visit_local_nodes(target, [&](EndpointIndex node, Node& process) {
    if (node >= run_.layout.server_count || run_.resolver.stopped_nodes.contains(node)) return;
    is_stalled ? process.pause_process() : process.resume_process();
  });
}

void FaultInjector::kill_target(const ResolvedTarget& target) {
  visit_local_nodes(target, [](EndpointIndex, Node& process) { process.begin_kill(); });
  command_participants(target, &Participant::kill_process);
  visit_local_nodes(target, [](EndpointIndex, Node& process) { process.kill_process(); });
  set_stopped(target, true);
}

void FaultInjector::start_target(const ResolvedTarget& target) {
  command_participants(target, &Participant::restart_process);
  for (const uint32_t participant : target.participants) run_.driver.request_join(participant);
  visit_local_nodes(target, [](EndpointIndex, Node& process) { process.start_process(); });
  for (const EndpointIndex node : target.nodes) run_.generator.set_node_silent(node, false);
  set_stopped(target, false);
}

void FaultInjector::set_paused(const ResolvedTarget& target, bool is_paused) {
  visit_local_nodes(target, [&](EndpointIndex, Node& process) {
    is_paused ? process.pause_process() : process.resume_process();
  });
  command_participants(target,
                       is_paused ? &Participant::pause_process : &Participant::resume_process);
  set_stopped(target, is_paused);
}

void FaultInjector::set_stopped(const ResolvedTarget& target, bool is_stopped) {
  for (const uint32_t participant : target.participants) {
    run_.population.participants[participant].is_suspended = is_stopped;
  }
  for (const EndpointIndex node : target.nodes) {
    if (is_stopped) {
      run_.resolver.stopped_nodes.insert(node);
    } else {
      run_.resolver.stopped_nodes.erase(node);
    }
  }
}

void FaultInjector::visit_local_nodes(const ResolvedTarget& target,
                                      const std::function<void(EndpointIndex, Node&)>& visit_node) {
  for (const EndpointIndex node : target.nodes) {
    if (Node* process = run_.cluster.find_process(node)) visit_node(node, *process);
  }
}

void FaultInjector::command_participants(const ResolvedTarget& target,
                                         void (Participant::*command)()) {
  for (const uint32_t participant : target.participants) {
    run_.generator.command_participant(participant, command);
  }
}

}  // namespace listcast::lab
