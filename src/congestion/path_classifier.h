#pragma once

#include <map>

#include "congestion/congestion_controller.h"

namespace listcast::congestion {

// Tells a bottleneck that only one path of a sender has, such as its receiver's downlink, from the
// uplink that all paths share. Neither a FIFO nor a fair queue holds back one path while another
// passes as much without delay or loss.
class PathClassifier {
 public:
  void add_packet(TimePoint now, PathId path_id, const PacketFeedback& packet);
  void remove_path(PathId path_id) { paths_.erase(path_id); }
  // Returns the paths whose own bottleneck has just been found or refuted.
  std::vector<PathId> classify_paths(TimePoint now, Duration round_trip_time);
  // The uplink's capacity was lowered. If one path alone is congested, its own bottleneck may be
  // the cause, although no other path had enough load to show that. Returns whether that suspicion
  // is new.
  bool suspect_congested_path(TimePoint now);

  // The feedback of such a path says nothing about the uplink.
  bool has_own_bottleneck(PathId path_id) const;
  bool may_have_own_bottleneck(PathId path_id) const;
  // In bits per second. Absent unless the path has its own bottleneck, and that has shown its rate.
  std::optional<double> get_capacity(PathId path_id) const;

 private:
  enum class Bottleneck : uint8_t { kShared, kSuspected, kOwn };

  struct Path {
    bool is_active(TimePoint now) const;
    bool shows_uplink(TimePoint now) const {
      return bottleneck != Bottleneck::kOwn && is_active(now);
    }
    void update_bottleneck(TimePoint now);
    void set_bottleneck(TimePoint now, Bottleneck new_bottleneck);
    void set_capacity(TimePoint now, double bits_per_second);

    CongestionController controller{Side::kSender};
    TimePoint feedback_time;
    Bottleneck bottleneck = Bottleneck::kShared;
    std::optional<double> capacity;
    TimePoint expiry_time;
    // No probe tests a path's own bottleneck. After this time, its load does.
    Duration retry_interval{};
  };

  std::map<PathId, Path> paths_;
};

}  // namespace listcast::congestion
