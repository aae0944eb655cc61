#include "lab/timeline/churn_events.h"

namespace listcast::lab {
namespace {

constexpr uint64_t kEventRandomStream = 4;

}  // namespace

ChurnEvents::ChurnEvents(const Scenario& scenario, Population& population,
                         ParticipantDriver& driver, TargetResolver& resolver, Timeline& timeline)
    : scenario_(scenario),
      population_(population),
      driver_(driver),
      resolver_(resolver),
      timeline_(timeline),
      random_(scenario.seed, kEventRandomStream) {}

void ChurnEvents::start_event(const ChurnEvent& event) {
  const std::vector<uint32_t> participants = resolver_.resolve_target(event.target).participants;
  if (participants.empty()) throw StepError("its target is not a set of participants");
  const auto named_sources = std::make_shared<std::set<uint32_t>>();
  if (event.sources) {
    const std::vector<uint32_t> sources = resolver_.resolve_target(*event.sources).participants;
    named_sources->insert(sources.begin(), sources.end());
  }
  for (size_t i = 0; i < event.request_count.value_or(participants.size()); ++i) {
    const double time_s = event.at_s + random_.draw_fraction() * event.spread_s;
    const uint32_t participant = participants[i % participants.size()];
    timeline_.add_step(time_s, [this, &event, time_s, participant, named_sources] {
      run_operation(event, time_s, participant, *named_sources);
    });
  }
}

void ChurnEvents::run_operation(const ChurnEvent& event, double time_s, uint32_t participant,
                                const std::set<uint32_t>& named_sources) {
  Population::ParticipantState& state = population_.participants[participant];
  if (!state.call) return;
  switch (event.operation) {
    case ChurnOperation::kSourceSpecificLeave:
      return leave_sources(event, participant, named_sources);
    case ChurnOperation::kLeaveAndRejoin:
      if (state.is_suspended) return;
      state.is_suspended = true;
      driver_.run_operation(participant, &Client::leave_call);
      return timeline_.add_step(time_s + event.interval_ms / 1000, [this, participant] {
        population_.participants[participant].is_suspended = false;
        driver_.request_join(participant);
      });
    case ChurnOperation::kMoveToOtherCall:
      if (!state.is_suspended) move_to_other_call(participant, *state.call);
      return;
    case ChurnOperation::kRepeatJoin:
      return driver_.run_operation(participant, &Client::repeat_join);
    case ChurnOperation::kReadMembership:
      return driver_.run_operation(participant, &Client::read_membership);
  }
}

void ChurnEvents::leave_sources(const ChurnEvent& event, uint32_t participant,
                                const std::set<uint32_t>& named_sources) {
  std::vector<uint32_t> sources = population_.list_sources(participant);
  if (event.source_count) {
    keep_random_sample(sources, *event.source_count, random_);
  } else if (event.remaining_source_count) {
    const size_t remaining_count = std::min(*event.remaining_source_count, sources.size());
    keep_random_sample(sources, sources.size() - remaining_count, random_);
  } else {
    std::erase_if(sources, [&](uint32_t source) { return !named_sources.contains(source); });
  }
  for (const uint32_t source : sources) driver_.leave_source(participant, source);
}

void ChurnEvents::move_to_other_call(uint32_t participant, uint32_t old_call) {
  const auto has_room = [&](uint32_t call) {
    return call != old_call && population_.calls[call].members.size() < kMaxCallSize;
  };
  std::optional<uint32_t> call =
      population_.draw_call({population_.get_group(old_call)}, random_, has_room);
  if (!call) {
    std::vector<size_t> groups(scenario_.calls.size());
    std::iota(groups.begin(), groups.end(), 0);
    call = population_.draw_call(groups, random_, has_room);
  }
  if (!call) return;
  driver_.leave_call(participant);
  driver_.join_call(participant, *call);
}

}  // namespace listcast::lab
