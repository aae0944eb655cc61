#pragma once

#include "lab/timeline/participant_driver.h"
#include "lab/timeline/target_resolver.h"
#include "lab/timeline/timeline.h"
#include "lab/timeline/traffic_sampler.h"

namespace listcast::lab {

// Applies the scenario's faults to this machine's processes, participants and emulated links.
class FaultInjector {
 public:
  struct Dependencies {
    const Platform& platform;
    const Scenario& scenario;
    const ClusterLayout& layout;
    Cluster& cluster;
    LoadGenerator& generator;
    std::vector<EmulatorThread*> emulator_threads;
    const TrafficSampler& sampler;
    Population& population;
    ParticipantDriver& driver;
    TargetResolver& resolver;
    Timeline& timeline;
    EventRecorder& events;
    std::function<void(const Fault&)> stall_host;
  };

  explicit FaultInjector(Dependencies dependencies) : run_(std::move(dependencies)) {}

  // Applies Scenario::faults[fault_index] and returns its record. Throws StepError.
  history::AppliedFault apply_fault(size_t fault_index);
  // Copies every local disk for a restart_with_old_disk, whose target is not yet resolved.
  void save_snapshots(size_t fault_index);
  // Ends every link fault and starts every directory node, so that the final state can be read.
  void restore_directory();

 private:
  void apply_action(size_t fault_index, const ResolvedTarget& target);
  void heal_fault(size_t fault_index, const ResolvedTarget& target);
  void add_link_rule(LinkRule rule);
  void set_rate_fault(size_t fault_index, const ResolvedTarget& target, bool is_active);
  void add_bottleneck(size_t fault_index, const ResolvedTarget& target);
  void sample_bottleneck(size_t fault_index, const std::shared_ptr<Bottleneck>& bottleneck,
                         double time_s);
  void stall_relays(size_t fault_index, double time_s);
  void set_stalled(const ResolvedTarget& target, bool is_stalled);
  void kill_target(const ResolvedTarget& target);
  void start_target(const ResolvedTarget& target);
  void set_paused(const ResolvedTarget& target, bool is_paused);
  void set_stopped(const ResolvedTarget& target, bool is_stopped);
  void visit_local_nodes(const ResolvedTarget& target,
                         const std::function<void(EndpointIndex, Node&)>& visit_node);
  void command_participants(const ResolvedTarget& target, void (Participant::*command)());

  Dependencies run_;
  // By fault index.
  std::map<size_t, ResolvedTarget> applied_targets_;
  std::set<size_t> healed_faults_;
};

}  // namespace listcast::lab
