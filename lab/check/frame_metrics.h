// The metrics about what a video decoder could show.
#pragma once

#include "lab/check/delay_histogram.h"
#include "lab/check/flow.h"
#include "lab/check/measurement.h"

namespace listcast::lab::check {

inline bool is_frame_metric(Metric metric) {
  return metric >= Metric::kDecodableFrameRatio && metric <= Metric::kDeliveredVideoMbps;
}

// Accumulates one expectation with a frame metric over the flows that its filter admits.
class FrameAccumulator {
 public:
  FrameAccumulator(const RunModel& model, const Expectation& expectation)
      : model_(&model), expectation_(&expectation) {}

  void add_flow(const Flow& flow);
  void merge(const FrameAccumulator& other);
  Measurement get_measurement() const;

 private:
  struct Frame {
    bool is_decodable() const { return decode_ns != kNever; }

    Interval send_time;
    // When its last packet was delivered, or kNever if it is not decodable.
    int64_t decode_ns = -kNever;
    size_t size = 0;
  };
  using Frames = std::span<const Frame>;

  static std::vector<Frame> assemble_frames(const Flow& flow);
  // Returns the frames of which every packet was sent in `send_time`.
  static Frames select_frames(Frames frames, const Interval& send_time);

  void add_frames(const Flow& flow, Frames frames, const IntervalSet& send_time);
  void add_freezes(const Flow& flow, Frames frames, const Interval& send_time);
  void add_first_frame(const Flow& flow, Frames frames);

  const RunModel* model_;
  const Expectation* expectation_;
  // Of a ratio or a mean.
  double numerator_ = 0;
  double denominator_ = 0;
  DelayHistogram delays_;
  Measurement worst_;
};

Measurement count_keyframe_requests(const RunModel& model, const Expectation& expectation);

}  // namespace listcast::lab::check
