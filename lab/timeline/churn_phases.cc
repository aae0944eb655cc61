#include "lab/timeline/churn_phases.h"

#include <cmath>

namespace listcast::lab {
namespace {

// The scenario format's limit on the time in which a whole call starts or ends.
constexpr double kWholeCallSpreadS = 2;
constexpr uint64_t kArrivalRandomStream = 2;
constexpr uint64_t kSelectionRandomStream = 3;

std::vector<size_t> list_groups(const Scenario& scenario, const ChurnPhase& phase) {
  if (phase.group) return {*phase.group};
  std::vector<size_t> groups;
  for (size_t group = 0; group < scenario.calls.size(); ++group) {
    if (!scenario.calls[group].excluded_from_churn_phases) groups.push_back(group);
  }
  return groups;
}

// New calls follow the groups' initial counts. A group with no initial call still gets some.
std::vector<double> list_group_weights(const Scenario& scenario,
                                       const std::vector<size_t>& groups) {
  std::vector<double> weights;
  weights.reserve(groups.size());
  for (const size_t group : groups)
    weights.push_back(std::max<size_t>(scenario.calls[group].count, 1));
  return weights;
}

double get_mean_call_size(const Scenario& scenario, const std::vector<size_t>& groups) {
  const std::vector<double> weights = list_group_weights(scenario, groups);
  double weighted_size = 0;
  for (size_t i = 0; i < groups.size(); ++i) {
    for (const Share& size : scenario.calls[groups[i]].size_distribution) {
      weighted_size += weights[i] * size.share * size.value;
    }
  }
  return weighted_size / std::accumulate(weights.begin(), weights.end(), 0.0);
}

}  // namespace

std::vector<ChurnArrival> draw_churn_arrivals(const Scenario& scenario) {
  using Kind = ChurnArrival::Kind;
  emulation::FastRandom random(scenario.seed, kArrivalRandomStream);
  std::vector<ChurnArrival> arrivals;
  for (const ChurnPhase& phase : scenario.churn_phases) {
    const std::vector<size_t> groups = list_groups(scenario, phase);
    if (groups.empty()) continue;
    const double unit_size = phase.whole_calls ? get_mean_call_size(scenario, groups) : 1;
    for (const auto& [kind, rate] : {std::pair(Kind::kJoin, phase.joins_per_s / unit_size),
                                     {Kind::kLeave, phase.leaves_per_s / unit_size},
                                     {Kind::kSourceLeave, phase.source_specific_leaves_per_s},
                                     {Kind::kSourceJoin, phase.source_specific_joins_per_s}}) {
      for (double time_s = phase.from_s; rate > 0;) {
        time_s -= std::log1p(-random.draw_fraction()) / rate;
        if (time_s >= std::min(phase.to_s, scenario.duration_s)) break;
        arrivals.push_back({time_s, kind, &phase});
      }
    }
  }
  return arrivals;
}

size_t count_possible_newcomers(const std::vector<ChurnArrival>& arrivals) {
  size_t count = 0;
  for (const ChurnArrival& arrival : arrivals) {
    if (arrival.kind != ChurnArrival::Kind::kJoin) continue;
    count += arrival.phase->whole_calls ? kMaxCallSize : 1;
  }
  return count;
}

ChurnPhases::ChurnPhases(const Scenario& scenario, Population& population,
                         ParticipantDriver& driver, Timeline& timeline)
    : scenario_(scenario),
      population_(population),
      driver_(driver),
      timeline_(timeline),
      random_(scenario.seed, kSelectionRandomStream) {}

void ChurnPhases::handle_arrival(const ChurnArrival& arrival) {
  const std::vector<size_t> groups = list_groups(scenario_, *arrival.phase);
  const bool is_whole_call = arrival.phase->whole_calls;
  switch (arrival.kind) {
    case ChurnArrival::Kind::kJoin:
      return is_whole_call ? start_call(arrival.time_s, groups) : add_member(groups);
    case ChurnArrival::Kind::kLeave:
      return is_whole_call ? end_call(arrival.time_s, groups) : remove_member(groups);
    case ChurnArrival::Kind::kSourceLeave:
      return leave_source(groups);
    case ChurnArrival::Kind::kSourceJoin:
      return join_source(groups);
  }
}

std::optional<uint32_t> ChurnPhases::draw_member(const std::vector<size_t>& groups,
                                                 const MemberTest& is_suitable) {
  std::vector<uint32_t> candidates;
  const auto has_candidates = [&](uint32_t call) {
    for (const uint32_t member : population_.calls[call].members) {
      if (!population_.participants[member].is_suspended && is_suitable(member)) {
        candidates.push_back(member);
      }
    }
    return !candidates.empty();
  };
  if (!population_.draw_call(groups, random_, has_candidates)) return {};
  return candidates[random_.draw_below(candidates.size())];
}

void ChurnPhases::start_call(double time_s, const std::vector<size_t>& groups) {
  const std::vector<double> weights = list_group_weights(scenario_, groups);
  const uint32_t call = population_.create_call(
      groups[std::discrete_distribution<size_t>(weights.begin(), weights.end())(random_)]);
  driver_.register_newcomers();
  for (const uint32_t participant : population_.get_workload().get_calls()[call].participants) {
    timeline_.add_step(time_s + random_.draw_fraction() * kWholeCallSpreadS,
                       [=, this] { driver_.join_call(participant, call); });
  }
  timeline_.add_step(time_s + kWholeCallSpreadS,
                     [=, this] { population_.calls[call].is_established = true; });
}

void ChurnPhases::end_call(double time_s, const std::vector<size_t>& groups) {
  const std::optional<uint32_t> call = population_.draw_call(groups, random_, [&](uint32_t index) {
    return std::ranges::none_of(population_.calls[index].members, [&](uint32_t member) {
      return population_.participants[member].is_suspended;
    });
  });
  if (!call) return;
  population_.calls[*call].is_established = false;
  for (const uint32_t participant : population_.calls[*call].members) {
    timeline_.add_step(time_s + random_.draw_fraction() * kWholeCallSpreadS,
                       [=, this] { driver_.leave_call(participant); });
  }
}

void ChurnPhases::add_member(const std::vector<size_t>& groups) {
  const std::optional<uint32_t> call = population_.draw_call(groups, random_, [&](uint32_t index) {
    return population_.calls[index].members.size() < kMaxCallSize;
  });
  if (!call) return;
  const uint32_t participant = population_.create_participant(*call);
  driver_.register_newcomers();
  driver_.join_call(participant, *call);
}

void ChurnPhases::remove_member(const std::vector<size_t>& groups) {
  const std::optional<uint32_t> member = draw_member(groups, [&](uint32_t participant) {
    const std::optional<uint32_t> call = population_.participants[participant].call;
    return call && population_.calls[*call].members.size() > kMinCallSize;
  });
  if (member) driver_.leave_call(*member);
}

void ChurnPhases::leave_source(const std::vector<size_t>& groups) {
  const std::optional<uint32_t> member = draw_member(
      groups, [&](uint32_t participant) { return !population_.list_sources(participant).empty(); });
  if (!member) return;
  const std::vector<uint32_t> sources = population_.list_sources(*member);
  driver_.leave_source(*member, sources[random_.draw_below(sources.size())]);
}

void ChurnPhases::join_source(const std::vector<size_t>& groups) {
  const std::optional<uint32_t> member = draw_member(groups, [&](uint32_t participant) {
    return !population_.participants[participant].excluded_sources.empty();
  });
  if (!member) return;
  const std::vector<uint32_t>& sources = population_.participants[*member].excluded_sources;
  driver_.join_source(*member, sources[random_.draw_below(sources.size())]);
}

}  // namespace listcast::lab
