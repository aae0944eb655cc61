#pragma once

#include <map>

#include "lab/load/generator_thread.h"

namespace listcast::lab {

// The participants of this machine, spread over threads. One thread calls all functions, with
// every participant of the scenario; those of other machines are ignored.
class LoadGenerator {
 public:
  // `participant_capacity` bounds the number of add_participant calls.
  LoadGenerator(Platform& platform, const Scenario& scenario, const ClusterLayout& layout,
                std::shared_ptr<const topology::Topology> topology, cluster::TokenKey token_key,
                size_t participant_capacity, const GeneratorOptions& options);
  ~LoadGenerator();

  // Participants are added in index order.
  void add_participant(const PlannedParticipant& plan);
  // Runs `command` soon, on the participant's thread.
  void command_participant(uint32_t participant, std::function<void(Participant&)> command);
  bool is_local(uint32_t participant) const;
  // Returns everyone on the home links of `participants`, in ascending order.
  std::vector<uint32_t> list_link_users(const std::vector<uint32_t>& participants) const;

  void start_media(TimePoint origin);
  void stop_media();
  // See GeneratorThread.
  void emulate_host_stall(Duration duration, double utilization);
  void set_node_silent(EndpointIndex node, bool is_silent) {
    context_.silent_nodes[node] = is_silent;
  }
  // Stops the threads and completes their history files.
  void finish_run();

  std::vector<EmulatorThread*> list_threads() const;
  const ParticipantAddresses& get_addresses() const { return addresses_; }
  uint32_t get_saved_join_count() const;
  // Returns a wrapping count of a relay's media packets or a directory node's acknowledged changes.
  uint32_t get_node_load(EndpointIndex node) const;
  // Returns the primary relay of an SDK participant, or the active gateway of a WebRTC one.
  std::optional<EndpointIndex> find_attachment(uint32_t participant) const;

 private:
  GeneratorThread& get_thread(uint32_t participant) const;

  ParticipantAddresses addresses_;
  MachineContext context_;
  std::vector<ParticipantSlot> slots_;
  // By participant: the first participant of its home link.
  std::vector<uint32_t> link_owners_;
  // By machine, site and link class: the participants of the newest home link.
  std::map<std::array<size_t, 3>, std::vector<uint32_t>> newest_link_users_;
  std::vector<std::unique_ptr<GeneratorThread>> threads_;
};

}  // namespace listcast::lab
