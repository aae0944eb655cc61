#pragma once

#include "lab/timeline/participant_driver.h"
#include "lab/timeline/timeline.h"

namespace listcast::lab {

// One Poisson arrival of a churn phase.
struct ChurnArrival {
  enum class Kind : uint8_t { kJoin, kLeave, kSourceLeave, kSourceJoin };

  double time_s = 0;
  Kind kind = Kind::kJoin;
  const ChurnPhase* phase = nullptr;
};

std::vector<ChurnArrival> draw_churn_arrivals(const Scenario& scenario);

// Returns an upper bound on the participants that `arrivals` add.
size_t count_possible_newcomers(const std::vector<ChurnArrival>& arrivals);

// Carries out arrivals. One for which no call is suitable does nothing.
class ChurnPhases {
 public:
  ChurnPhases(const Scenario& scenario, Population& population, ParticipantDriver& driver,
              Timeline& timeline);

  void handle_arrival(const ChurnArrival& arrival);

 private:
  using MemberTest = std::function<bool(uint32_t)>;

  // Returns a random member that is not suspended and passes `is_suitable`.
  std::optional<uint32_t> draw_member(const std::vector<size_t>& groups,
                                      const MemberTest& is_suitable);
  void start_call(double time_s, const std::vector<size_t>& groups);
  void end_call(double time_s, const std::vector<size_t>& groups);
  void add_member(const std::vector<size_t>& groups);
  void remove_member(const std::vector<size_t>& groups);
  void leave_source(const std::vector<size_t>& groups);
  void join_source(const std::vector<size_t>& groups);

  const Scenario& scenario_;
  Population& population_;
  ParticipantDriver& driver_;
  Timeline& timeline_;
  emulation::FastRandom random_;
};

}  // namespace listcast::lab
