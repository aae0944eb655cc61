#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "emulation/fast_random.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

// Who is meant to be in which call. It follows the scenario's requests and never their outcomes, so
// it is the same on every machine.
class Population {
 public:
  struct ParticipantState {
    std::optional<uint32_t> call;
    // Paused, killed, or between a leave and its rejoin. Churn phases do not select it.
    bool is_suspended = false;
    std::vector<uint32_t> excluded_sources;
  };
  struct CallState {
    std::vector<uint32_t> members;
    // False while a whole call starts, and from when it begins to end.
    bool is_established = true;
  };

  // Starts with the initial calls and all of their members.
  explicit Population(const Scenario& scenario);

  // Returns the index of a call whose planned participants are not yet members.
  uint32_t create_call(size_t group);
  uint32_t create_participant(uint32_t call);
  void add_member(uint32_t participant, uint32_t call);
  void remove_member(uint32_t participant);

  // Returns a random established call of `groups` that satisfies `is_suitable`.
  std::optional<uint32_t> draw_call(const std::vector<size_t>& groups,
                                    emulation::FastRandom& random,
                                    const std::function<bool(uint32_t)>& is_suitable) const;
  // Returns the other members of the participant's call that it has not excluded.
  std::vector<uint32_t> list_sources(uint32_t participant) const;

  const Workload& get_workload() const { return workload_; }
  size_t get_group(uint32_t call) const { return workload_.get_calls()[call].group; }

  std::vector<ParticipantState> participants;
  std::vector<CallState> calls;

 private:
  void register_call(uint32_t call);

  Workload workload_;
  std::vector<std::vector<uint32_t>> calls_by_group_;
};

// Keeps `count` random elements of `values`, or all if there are fewer.
void keep_random_sample(std::vector<uint32_t>& values, size_t count, emulation::FastRandom& random);

}  // namespace listcast::lab
