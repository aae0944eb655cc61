#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "directory/shard.h"

namespace listcast::directory {

// The wall time by which a replica judges tokens and dates kicks and events. It is the node's own,
// unless most directory nodes disagree with that, so a clock step on a minority changes nothing.
class ClusterClock {
 public:
  WallTime get_time(TimePoint now) const { return epoch_ + now.time_since_epoch(); }
  WallTime get_own_time(TimePoint now) const { return own_epoch_ + now.time_since_epoch(); }
  // Returns the time nearest to `wall_time` that may be the right one. It differs from get_time()
  // only until has_majority_time().
  WallTime find_nearest_possible_time(TimePoint now, WallTime wall_time) const;
  // Returns the lowest value that get_time(`time`) has had since `time`.
  WallTime get_earliest_time(TimePoint time) const;
  // Whether three times are known. One peer alone cannot outvote this node.
  bool has_majority_time() const { return peer_epochs_.size() + (relayed_epoch_ ? 1 : 0) > 1; }
  void set_own_time(TimePoint now, WallTime wall_time);
  // The peer's own clock read `wall_time` at about `time`. The reading outlasts a failure of the
  // peer.
  void set_peer_time(NodeIndex peer, TimePoint time, WallTime wall_time);
  // A peer's majority time. It is the third vote while only one peer has answered.
  void set_relayed_time(TimePoint time, WallTime wall_time);
  // Returns the latest majority time at the monotonic clock's zero.
  std::optional<WallTime> get_majority_epoch() const {
    return has_majority_time() ? epoch_ : relayed_epoch_;
  }
  // That of an earlier process on this monotonic clock counts like a relayed time.
  void restore_majority_epoch(WallTime epoch) { relayed_epoch_ = epoch; }

 private:
  void update_epoch(TimePoint now);
  WallTime select_epoch() const;

  // Each is a wall time at the monotonic clock's zero.
  WallTime own_epoch_;
  std::map<NodeIndex, WallTime> peer_epochs_;
  std::optional<WallTime> relayed_epoch_;
  WallTime epoch_;
  // The value of `epoch_` before each of its latest forward steps, by the time of the step.
  std::map<TimePoint, WallTime> former_epochs_;
};

}  // namespace listcast::directory
