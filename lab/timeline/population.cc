#include "lab/timeline/population.h"

#include <algorithm>

namespace listcast::lab {
namespace {

// After this many unsuitable draws, a scan decides whether any suitable call is left.
constexpr size_t kMaxDrawCount = 32;

}  // namespace

Population::Population(const Scenario& scenario)
    : workload_(scenario), calls_by_group_(scenario.calls.size()) {
  for (const PlannedCall& call : workload_.get_calls()) {
    register_call(call.index);
    for (const uint32_t participant : call.participants) add_member(participant, call.index);
  }
}

void Population::register_call(uint32_t call) {
  calls.resize(workload_.get_calls().size());
  participants.resize(workload_.get_participants().size());
  calls_by_group_[get_group(call)].push_back(call);
}

uint32_t Population::create_call(size_t group) {
  const uint32_t call = workload_.add_call(group);
  register_call(call);
  calls[call].is_established = false;
  return call;
}

uint32_t Population::create_participant(uint32_t call) {
  participants.emplace_back();
  return workload_.add_participant(call);
}

void Population::add_member(uint32_t participant, uint32_t call) {
  participants[participant].call = call;
  calls[call].members.push_back(participant);
}

void Population::remove_member(uint32_t participant) {
  ParticipantState& state = participants[participant];
  if (state.call) std::erase(calls[*state.call].members, participant);
  state.call.reset();
  state.excluded_sources.clear();
}

std::optional<uint32_t> Population::draw_call(
    const std::vector<size_t>& groups, emulation::FastRandom& random,
    const std::function<bool(uint32_t)>& is_suitable) const {
  size_t call_count = 0;
  for (const size_t group : groups) call_count += calls_by_group_[group].size();
  if (call_count == 0) return {};
  size_t position = 0;
  for (size_t attempt = 0; attempt < kMaxDrawCount + call_count; ++attempt) {
    position =
        attempt < kMaxDrawCount ? random.draw_below(call_count) : (position + 1) % call_count;
    size_t index = position;
    auto group = groups.begin();
    for (; index >= calls_by_group_[*group].size(); ++group)
      index -= calls_by_group_[*group].size();
    const uint32_t call = calls_by_group_[*group][index];
    if (calls[call].is_established && is_suitable(call)) return call;
  }
  return {};
}

std::vector<uint32_t> Population::list_sources(uint32_t participant) const {
  const ParticipantState& state = participants[participant];
  if (!state.call) return {};
  std::vector<uint32_t> sources = calls[*state.call].members;
  std::erase_if(sources, [&](uint32_t member) {
    return member == participant || std::ranges::count(state.excluded_sources, member) > 0;
  });
  return sources;
}

void keep_random_sample(std::vector<uint32_t>& values, size_t count,
                        emulation::FastRandom& random) {
  count = std::min(count, values.size());
  for (size_t i = 0; i < count; ++i) {
    std::swap(values[i], values[i + random.draw_below(values.size() - i)]);
  }
  values.resize(count);
}

}  // namespace listcast::lab
