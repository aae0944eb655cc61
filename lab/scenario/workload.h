// The seeded calls and participants of a scenario. The same seed and the same sequence of calls to
// the add_ functions give the same workload on every machine.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace listcast::lab {

struct PlannedParticipant {
  uint32_t index = 0;  // Into Workload::get_participants().
  uint32_t call = 0;   // The call it joins first.
  size_t site = 0;
  size_t media_profile = 0;
  size_t home_link_class = 0;
  // Offset of the first frame, as a fraction of the frame or keyframe interval. It is 0 in a group
  // with synchronized_frames.
  double frame_phase = 0;
  uint64_t seed = 0;  // For its media and its home link.
  bool uses_webrtc = false;
};

struct PlannedCall {
  uint32_t index = 0;  // Into Workload::get_calls().
  std::string name;    // The decimal identifier: a multiple of the group's identifier_stride.
  size_t group = 0;
  size_t home_site = 0;
  SiteLocality locality = SiteLocality::kSingleSite;
  std::vector<uint32_t> participants;  // Every participant planned for it, in order.
};

class Workload {
 public:
  // Plans the initial calls from scenario.seed. `scenario` must outlive the workload.
  explicit Workload(const Scenario& scenario);

  // For churn. Each returns the new index and invalidates references into the vectors.
  uint32_t add_call(size_t group);  // With a drawn size and that many participants.
  uint32_t add_participant(uint32_t call);

  const std::vector<PlannedCall>& get_calls() const { return calls_; }
  const std::vector<PlannedParticipant>& get_participants() const { return participants_; }

 private:
  uint32_t add_call(size_t group, size_t size, SiteLocality locality);
  size_t draw_site(const std::string* region);

  const Scenario* scenario_;
  std::mt19937_64 generator_;
  std::vector<PlannedCall> calls_;
  std::vector<PlannedParticipant> participants_;
  uint64_t last_identifier_ = 0;
};

// The value of `distribution` at `fraction`, which is in [0, 1).
size_t get_quantile(const Distribution& distribution, double fraction);

// `count` values in the proportions of `distribution`, by largest remainder with ties to the
// smaller value, in ascending order.
std::vector<size_t> apportion_values(const Distribution& distribution, size_t count);

}  // namespace listcast::lab
