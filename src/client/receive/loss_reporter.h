#pragma once

#include <map>
#include <set>

#include "telemetry/loss_report.h"

namespace listcast::client {

// What one remote track has added since its previous sample.
struct FlowSample {
  // `sent` counts the delivered packets and the lost ones, but no skipped ones.
  telemetry::LossCount count;
  // When the first and the last lost packet were due.
  telemetry::Period loss_period{kNever, TimePoint::min()};
};

// Turns the samples of a client's inbound flows into its telemetry::LossReport. Each lost packet
// counts in at most one episode.
class LossReporter {
 public:
  // Another client of the same member needs a `first_episode` that this one does not reach.
  void set_first_episode(uint64_t first_episode) { episode_ = first_episode; }

  // Call it for each flow with packets, and then finish_round.
  void add_sample(TimePoint now, MemberId sender, TrackId track, const FlowSample& sample);
  // A video source that the application expects has delivered nothing in this round.
  void add_video_outage(MemberId sender, TrackId track) { silent_sources_.insert({sender, track}); }
  // Returns the report, which has no flows if there is nothing to send. While `has_relay` is false,
  // no episode ends.
  telemetry::LossReport finish_round(TimePoint now, bool has_relay);

 private:
  // A flow's part of the episode.
  struct Degradation {
    telemetry::Period period;
    telemetry::LossCount peak;
    telemetry::LossCount total;
    // Since the last loss in `total`.
    telemetry::LossCount tail;
  };

  struct Flow {
    telemetry::LossWindow window;
    // By the time of each sample with loss in `window`: when that loss began.
    std::map<TimePoint, TimePoint> loss_times;
    std::optional<Degradation> degradation;
  };

  void extend_degradation(TimePoint now, TimePoint loss_time, Flow& flow);
  void count_video_outages(bool has_recent_loss);
  void end_episode();

  using FlowKey = std::pair<MemberId, TrackId>;
  std::map<FlowKey, Flow> flows_;
  // Of this round, and those that were already silent before the loss.
  std::set<FlowKey> silent_sources_;
  std::set<FlowKey> unrelated_sources_;
  std::map<FlowKey, uint32_t> outage_second_counts_;
  uint64_t episode_ = 0;
  uint64_t lost_count_ = 0;
  // The rounds with a relay since `lost_count_` last grew.
  int64_t repetition_count_ = 0;
};

}  // namespace listcast::client
