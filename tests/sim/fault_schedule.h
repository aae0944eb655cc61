// Draws the faults of a plan's profile while the simulation runs.
#pragma once

#include "tests/sim/faults.h"

namespace listcast::sim {

class FaultSchedule {
 public:
  static constexpr Duration kMaxPairSpacing = 1s;

  // Schedules faults from time 0. Appends them to plan.scenario, with an expectation for each
  // period without a directory majority.
  FaultSchedule(Cluster& cluster, Faults& faults, Plan& plan);

 private:
  using Injector = void (FaultSchedule::*)(Duration duration);

  void schedule_overlapping_faults(std::vector<Injector> injectors);
  void schedule_single_faults(SimTime time, Injector injector);
  void schedule_fallback();
  Duration draw_fault_duration();

  Processes select_processes(const std::function<bool(const Process&)>& is_selected) const;
  Processes draw_subset(const Processes& processes);
  RelayProcess& draw_relay();
  ReplicaProcess& draw_replica();
  void stop_process(Process& process, Duration duration);

  void inject_relay_fault(Duration duration);
  void inject_single_relay_fault(Duration duration);
  void inject_relay_pair(Duration duration);
  void inject_slow_relay(Duration duration);
  void inject_relay_load(Duration duration);
  void inject_relay_outage(Duration duration);
  void inject_replica_fault(Duration duration);
  void inject_replica_partition(Duration duration);
  void inject_majority_outage(Duration duration);
  void inject_power_loss(Duration duration);
  void inject_disk_rollback(Duration duration);
  void inject_slow_disk(Duration duration);
  void inject_client_fault(Duration duration);
  void inject_nat_rebinding(Duration duration);
  void inject_site_fault(Duration duration);
  void inject_random_partition(Duration duration);
  void inject_network_noise(Duration duration);
  void inject_clock_step(Duration duration);
  void inject_admin_request(Duration duration);

  Cluster& cluster_;
  World& world_;
  Plan& plan_;
  Faults& faults_;
  Processes relays_;
  Processes replicas_;
  Processes clients_;
  Processes all_processes_;
};

}  // namespace listcast::sim
