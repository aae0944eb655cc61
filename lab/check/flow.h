// Joins the sends and deliveries of a history into flows.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "lab/check/run_model.h"

namespace listcast::lab::check {

struct Packet {
  int64_t send_ns = 0;
  int64_t delivery_ns = kNever;  // The first delivery.
  bool is_rejected = false;      // By the sender's SDK.
  bool is_keyframe = false;
  bool is_end_of_frame = false;
  uint16_t size = 0;

  bool is_delivered() const { return delivery_ns != kNever; }
};

struct Violation {
  Metric metric;
  int64_t send_ns;  // The delivery time if no such packet was sent.
  uint32_t sequence;
};

// One (sender, track, receiver).
struct Flow {
  const Member* sender = nullptr;  // Null for deliveries from someone who is not in the call.
  const Member* receiver = nullptr;
  uint8_t track = 0;
  bool is_video = false;
  std::vector<Packet> packets;  // Everything the sender submitted, in order.
  std::vector<Violation> violations;
  IntervalSet expected_time;  // The send times of the expected packets, without exempt ones.
  IntervalSet exempt_time;    // Either end was killed or paused.
  int64_t link_delay_ns = 0;  // Both home links and the direct path between the sites.

  std::span<const Packet> get_packets(const Interval& send_time) const;
};

std::string format_flow(const Flow& flow);

// A flow from an unknown sender is judged by its receiver alone.
bool is_admitted(const Filter& filter, const Flow& flow);
// Returns `send_time` without what the filter's exclude_faulted_flows leaves out.
IntervalSet exclude_faulted_time(const RunModel& model, const Filter& filter, const Flow& flow,
                                 IntervalSet send_time);

// False for a video flow that delivery_gap_max_ms does not cover.
bool has_gap_metric(const Scenario& scenario, const Flow& flow);

class FlowBuilder {
 public:
  FlowBuilder(const RunModel& model, size_t thread_count);

  // Thread-safe. The flow is valid only during the call of `visit`.
  void visit_flows(const Member& receiver, const std::function<void(const Flow&)>& visit) const;

 private:
  // What one incarnation submitted on one track.
  struct SentTrack {
    bool is_video = false;
    std::vector<const history::MediaRecord*> sends;
    uint32_t first_sequence = 0;
    std::vector<uint32_t> indexes;  // Into `sends`, by sequence number from first_sequence.
  };
  using SentTracks = std::map<uint8_t, SentTrack>;
  using Records = std::vector<const history::MediaRecord*>;

  std::span<const history::MediaRecord> get_records(const Member& member) const;
  SentTracks index_sends(const Member& sender) const;
  void describe_path(Flow& flow) const;
  static void match_deliveries(const SentTrack& track, const Records& received, Flow& flow);

  const RunModel& model_;
  std::unordered_map<const Member*, SentTracks> sent_tracks_;
};

}  // namespace listcast::lab::check
