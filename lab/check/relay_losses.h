// Finds the packets that a relay dropped inside its process, where the emulator cannot count them.
#pragma once

#include <map>
#include <string>

#include "lab/check/drop_index.h"
#include "lab/check/flow.h"

namespace listcast::lab::check {

// Works by elimination, and reads neither verdicts nor product counters: the SDK accepted a packet,
// no link or socket of its path dropped anything, nothing on the path was faulted, and it did not
// arrive. A relay that is stalled or capped is charged with every packet that its flows lose. Each
// thread has its own instance, and they are merged at the end.
class RelayLosses {
 public:
  RelayLosses(const RunModel& model, const DropIndex& drops) : model_(&model), drops_(&drops) {}

  void add_flow(const Flow& flow);
  void merge(const RelayLosses& other);

  // Returns, by relay, the send times of the packets that it lost. Loss on a path of two relays
  // counts for one of them only if the other was not losing the packets that it handled alone.
  std::map<std::string, IntervalSet> get_loss_times() const;

 private:
  void add_slow_relay_losses(const Flow& flow);
  bool has_home_link_drop(const Flow& flow, int64_t send_ns) const;
  bool is_loss_explained(const Flow& flow, const FaultModel::Path& path, int64_t send_ns) const;

  const RunModel* model_;
  const DropIndex* drops_;
  // By ingress and egress relay.
  std::map<std::pair<std::string, std::string>, IntervalSet> loss_times_;
  std::map<std::string, IntervalSet> slow_relay_loss_times_;
};

}  // namespace listcast::lab::check
