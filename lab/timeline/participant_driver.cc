#include "lab/timeline/participant_driver.h"

namespace listcast::lab {

void ParticipantDriver::register_newcomers() {
  const Workload& workload = population_.get_workload();
  for (; call_count_ < workload.get_calls().size(); ++call_count_) {
    const PlannedCall& call = workload.get_calls()[call_count_];
    events_.record_event(history::Call{call.index, call.name, call.group});
  }
  for (; participant_count_ < workload.get_participants().size(); ++participant_count_) {
    generator_.add_participant(workload.get_participants()[participant_count_]);
  }
}

void ParticipantDriver::join_call(uint32_t participant, uint32_t call) {
  population_.add_member(participant, call);
  request_join(participant);
}

void ParticipantDriver::leave_call(uint32_t participant) {
  population_.remove_member(participant);
  run_operation(participant, &Client::leave_call);
}

void ParticipantDriver::leave_source(uint32_t participant, uint32_t source) {
  population_.participants[participant].excluded_sources.push_back(source);
  run_operation(participant, [source](Client& client) { client.leave_source(source); });
}

void ParticipantDriver::join_source(uint32_t participant, uint32_t source) {
  std::erase(population_.participants[participant].excluded_sources, source);
  run_operation(participant, [source](Client& client) { client.join_source(source); });
}

void ParticipantDriver::request_join(uint32_t participant) {
  Population::ParticipantState& state = population_.participants[participant];
  if (!state.call) return;
  const CallReference call{*state.call, population_.get_workload().get_calls()[*state.call].name};
  state.excluded_sources.clear();
  generator_.command_participant(participant, [call](Participant& self) { self.join_call(call); });
}

void ParticipantDriver::run_operation(uint32_t participant, Participant::Operation operation) {
  generator_.command_participant(
      participant,
      [operation = std::move(operation)](Participant& self) { self.run_operation(operation); });
}

}  // namespace listcast::lab
