#pragma once

#include <vector>

#include "emulation/link.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

class HomeNetwork;

// The emulated access link of one or more participants, which all run on one thread.
class HomeLink {
 public:
  // `plan` is that of the first participant.
  HomeLink(const Scenario& scenario, const PlannedParticipant& plan)
      : scenario_(scenario),
        class_index_(plan.home_link_class),
        directions_{create_direction(plan, Direction::kUp),
                    create_direction(plan, Direction::kDown)} {}

  emulation::Link& get_link(Direction direction) { return get_state(direction).link; }

  // Starts or ends the link_rate fault Scenario::faults[fault_index]. The latest one sets the rate.
  // Repeating a call changes nothing.
  void set_rate_fault(TimePoint now, Direction direction, size_t fault_index, bool is_active) {
    DirectionState& state = get_state(direction);
    std::erase(state.rate_faults, fault_index);
    if (is_active) state.rate_faults.push_back(fault_index);
    state.link.set_rate(
        now, state.rate_faults.empty()
                 ? get_link_config(scenario_.home_links, class_index_, direction).bits_per_second
                 : scenario_.faults[state.rate_faults.back()].rate_mbps * 1e6);
  }

  std::vector<HomeNetwork*> users;

 private:
  struct DirectionState {
    emulation::Link link;
    // The link_rate faults in force, oldest first.
    std::vector<size_t> rate_faults;
  };

  DirectionState create_direction(const PlannedParticipant& plan, Direction direction) const {
    return {{get_link_config(scenario_.home_links, class_index_, direction),
             emulation::FastRandom(plan.seed, static_cast<uint64_t>(direction))()}};
  }
  DirectionState& get_state(Direction direction) {
    return directions_[static_cast<size_t>(direction)];
  }

  const Scenario& scenario_;
  size_t class_index_;
  std::array<DirectionState, 2> directions_;
};

}  // namespace listcast::lab
