#pragma once

#include "lab/load/load_generator.h"
#include "lab/timeline/population.h"

namespace listcast::lab {

// Makes each membership request both in the population and on the participant's client.
class ParticipantDriver {
 public:
  // `events` receives each call's description.
  ParticipantDriver(Population& population, LoadGenerator& generator, EventRecorder& events)
      : population_(population), generator_(generator), events_(events) {}

  // Gives the generator the calls and participants that the population has gained.
  void register_newcomers();

  void join_call(uint32_t participant, uint32_t call);
  void leave_call(uint32_t participant);
  void leave_source(uint32_t participant, uint32_t source);
  void join_source(uint32_t participant, uint32_t source);

  // Requests a join to the call that the population already lists the participant in, if any.
  void request_join(uint32_t participant);
  void run_operation(uint32_t participant, Participant::Operation operation);

 private:
  Population& population_;
  LoadGenerator& generator_;
  EventRecorder& events_;
  size_t call_count_ = 0;
  size_t participant_count_ = 0;
};

}  // namespace listcast::lab
