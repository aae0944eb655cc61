#pragma once

#include "lab/timeline/participant_driver.h"
#include "lab/timeline/target_resolver.h"
#include "lab/timeline/timeline.h"

namespace listcast::lab {

// Carries out the entries of churn.events.
class ChurnEvents {
 public:
  ChurnEvents(const Scenario& scenario, Population& population, ParticipantDriver& driver,
              TargetResolver& resolver, Timeline& timeline);

  // Resolves the target and schedules each participant's operation. Throws StepError.
  void start_event(const ChurnEvent& event);

 private:
  void run_operation(const ChurnEvent& event, double time_s, uint32_t participant,
                     const std::set<uint32_t>& named_sources);
  void leave_sources(const ChurnEvent& event, uint32_t participant,
                     const std::set<uint32_t>& named_sources);
  void move_to_other_call(uint32_t participant, uint32_t old_call);

  const Scenario& scenario_;
  Population& population_;
  ParticipantDriver& driver_;
  TargetResolver& resolver_;
  Timeline& timeline_;
  emulation::FastRandom random_;
};

}  // namespace listcast::lab
