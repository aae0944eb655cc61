#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>

#include "telemetry/loss_report.h"
#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// What the receivers of one relay thread report of their own loss. No verdict depends on it.
class ReceiverLog {
 public:
  explicit ReceiverLog(RelayId relay);

  void add_report(TimePoint now, const Hop& receiver, const LossReport& report);
  // Takes the hops of a probe of `stream`, whose counters may explain the receiver's loss.
  void add_path(const StreamId& stream, const Hop& receiver, std::span<const HopMeasurement> hops);
  // Its episodes stay in the log, like ended verdicts.
  void remove_receiver(const Hop& receiver) { reports_.erase(receiver); }
  // Moves the latest reports of the calls that satisfy `is_moved` to `target`.
  void transfer_calls(const std::function<bool(CallId)>& is_moved, ReceiverLog& target);
  void handle_timeout(TimePoint now);

  bool has_report(const Hop& receiver) const { return reports_.contains(receiver); }
  // Returns the counts of the loss window, or nothing if `receiver` reports no loss of `stream`.
  std::optional<LossCount> find_recent_loss(const StreamId& stream, const Hop& receiver) const;
  std::vector<Degradation> list_degradations(TimePoint now, TimePoint since) const {
    return degradations_.list_episodes(now, since);
  }

 private:
  struct LatestReport {
    TimePoint arrival_time;
    uint64_t episode = 0;
    // Their counts are those of the loss window.
    std::vector<StreamLoss> flows;
  };

  void extend_degradation(TimePoint now, const Hop& receiver, const LossReport& report);

  RelayId relay_;
  absl::flat_hash_map<Hop, LatestReport> reports_;
  EpisodeLog<DegradationKey, DegradationDetail> degradations_;
};

}  // namespace listcast::telemetry
