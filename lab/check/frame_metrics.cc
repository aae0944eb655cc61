#include "lab/check/frame_metrics.h"

#include <fmt/format.h>

#include <utility>

namespace listcast::lab::check {
namespace {

// The scenario format's limits.
constexpr int64_t kMaxAddedDelayNs = 400 * kMillisecond;
constexpr int64_t kFreezeMarginNs = 150 * kMillisecond;

bool follows_join(const RunModel& model, uint32_t call, int64_t time_ns) {
  return std::ranges::any_of(model.get_call_members(call), [&](const Member* member) {
    return std::ranges::any_of(member->operations, [&](const Operation& operation) {
      const history::Request& request = operation.request;
      const int64_t join_ns = operation.is_saved() ? operation.ack_ns : request.time_ns;
      return (request.kind == history::RequestKind::kJoin ||
              request.kind == history::RequestKind::kSourceJoin) &&
             Interval{request.time_ns, join_ns + kSettleNs}.contains(time_ns);
    });
  });
}

}  // namespace

std::vector<FrameAccumulator::Frame> FrameAccumulator::assemble_frames(const Flow& flow) {
  std::vector<Frame> frames;
  const Packet* previous = nullptr;
  // The latest delivery since the last keyframe. One lost packet makes it kNever.
  int64_t decode_ns = kNever;
  for (const Packet& packet : flow.packets) {
    // A source that is paused inside a frame never ends it.
    if (previous == nullptr || previous->is_end_of_frame ||
        previous->is_keyframe != packet.is_keyframe) {
      frames.push_back({{packet.send_ns}});
      if (packet.is_keyframe) decode_ns = -kNever;
    }
    decode_ns = std::max(decode_ns, packet.delivery_ns);
    frames.back().send_time.to = packet.send_ns;
    frames.back().decode_ns = decode_ns;
    frames.back().size += packet.size;
    previous = &packet;
  }
  if (previous != nullptr && !previous->is_end_of_frame) frames.pop_back();
  return frames;
}

FrameAccumulator::Frames FrameAccumulator::select_frames(Frames frames, const Interval& send_time) {
  const auto first = std::ranges::partition_point(
      frames, [&](const Frame& frame) { return frame.send_time.from < send_time.from; });
  return {first, std::partition_point(first, frames.end(), [&](const Frame& frame) {
            return frame.send_time.to <= send_time.to;
          })};
}

void FrameAccumulator::add_flow(const Flow& flow) {
  if (!flow.is_video) return;
  const Metric metric = expectation_->metric;
  const std::vector<Frame> frames = assemble_frames(flow);
  if (metric == Metric::kFirstFrameP99Ms) return add_first_frame(flow, frames);
  const IntervalSet send_time =
      exclude_faulted_time(*model_, expectation_->filter, flow, flow.expected_time);
  if (metric == Metric::kFreezeCountPerMinute || metric == Metric::kFreezeMaxMs) {
    for (const Interval& interval : send_time) add_freezes(flow, frames, interval);
  } else {
    add_frames(flow, frames, send_time.intersect(model_->get_window(*expectation_)));
  }
}

void FrameAccumulator::add_frames(const Flow& flow, Frames frames, const IntervalSet& send_time) {
  size_t expected_count = 0;
  size_t timely_count = 0;
  size_t decodable_size = 0;
  int64_t duration_ns = 0;
  int64_t max_delay_ns = -kNever;
  int64_t max_delay_send_ns = 0;
  for (const Interval& interval : send_time) {
    duration_ns += interval.to - interval.from + 1;
    for (const Frame& frame : select_frames(frames, interval)) {
      const int64_t delay_ns =
          frame.is_decodable() ? frame.decode_ns - frame.send_time.to - flow.link_delay_ns : kNever;
      ++expected_count;
      timely_count += delay_ns <= kMaxAddedDelayNs;
      if (frame.is_decodable()) decodable_size += frame.size;
      if (expectation_->metric == Metric::kFrameAddedDelayP99Ms) delays_.add_delay(delay_ns);
      if (delay_ns <= max_delay_ns) continue;
      max_delay_ns = delay_ns;
      max_delay_send_ns = frame.send_time.to;
    }
  }
  if (expected_count == 0) return;
  if (expectation_->metric == Metric::kDeliveredVideoMbps) {
    const double mbps = 8e-6 * static_cast<double>(decodable_size) / to_seconds(duration_ns);
    numerator_ += mbps;
    denominator_ += 1;
    return worst_.keep_maximum(
        -mbps, [&] { return fmt::format("worst flow: {:.3f} Mbps, {}", mbps, format_flow(flow)); });
  }
  numerator_ += static_cast<double>(timely_count);
  denominator_ += static_cast<double>(expected_count);
  // Flows rank by their missed frames, and then by their largest delay.
  worst_.keep_maximum(static_cast<double>(expected_count - timely_count) +
                          to_seconds(std::min(max_delay_ns, kMaxAddedDelayNs)),
                      [&] {
                        return fmt::format(
                            "worst flow: {} of {} frames, worst one sent at {:.3f} s, {}",
                            timely_count, expected_count, to_seconds(max_delay_send_ns),
                            format_flow(flow));
                      });
}

// Where an end of `send_time` has no decodable frame, the time at which its frame was due stands
// in.
void FrameAccumulator::add_freezes(const Flow& flow, Frames frames, const Interval& send_time) {
  const auto& video = model_->get_scenario().media[flow.sender->participant->media_profile].video;
  const Frames expected = select_frames(frames, send_time);
  if (!video || expected.empty()) return;
  const int64_t freeze_threshold_ns = convert_seconds(1 / video->fps) + kFreezeMarginNs;
  const Interval window = model_->get_window(*expectation_);
  if (const Interval counted = send_time.intersect(window); !counted.is_empty()) {
    denominator_ += to_seconds(counted.to - counted.from) / 60;
  }
  int64_t previous_ns = expected.front().send_time.from + flow.link_delay_ns;
  if (expected.data() != frames.data() && std::prev(expected.data())->is_decodable()) {
    previous_ns = std::max(previous_ns, std::prev(expected.data())->decode_ns);
  }
  const auto add_interval = [&](const Frame& frame, int64_t end_ns) {
    const Interval interval{std::exchange(previous_ns, end_ns), end_ns};
    if (!interval.overlaps(window)) return;
    const int64_t length_ns =
        interval.to - interval.from - (frame.send_time.to - frame.send_time.from);
    numerator_ += length_ns > freeze_threshold_ns;
    worst_.keep_maximum(to_milliseconds(length_ns), [&] {
      return fmt::format("{:.0f} ms from {:.3f} s, {}", to_milliseconds(length_ns),
                         to_seconds(interval.from), format_flow(flow));
    });
  };
  for (const Frame& frame : expected) {
    if (frame.is_decodable()) add_interval(frame, frame.decode_ns);
  }
  const Frame& last = expected.back();
  if (!last.is_decodable()) add_interval(last, last.send_time.to + flow.link_delay_ns);
}

void FrameAccumulator::add_first_frame(const Flow& flow, Frames frames) {
  const int64_t ack_ns = flow.receiver->join_ack_ns;
  const IntervalSet window = exclude_faulted_time(*model_, expectation_->filter, flow,
                                                  IntervalSet(model_->get_window(*expectation_)));
  if (!window.contains(ack_ns) || flow.sender->join_ack_ns > ack_ns) return;
  const auto first = std::ranges::find_if(frames, &Frame::is_decodable);
  const int64_t delay_ns = first == frames.end() ? kNever : first->decode_ns - ack_ns;
  // Either end left or was exempt before the sender had to have applied the join.
  if (delay_ns > kSettleNs && !flow.expected_time.contains(ack_ns + kSettleNs)) return;
  delays_.add_delay(delay_ns);
  worst_.keep_maximum(to_milliseconds(delay_ns), [&] {
    return fmt::format("slowest: joined at {:.3f} s, {}", to_seconds(ack_ns), format_flow(flow));
  });
}

void FrameAccumulator::merge(const FrameAccumulator& other) {
  numerator_ += other.numerator_;
  denominator_ += other.denominator_;
  delays_.merge(other.delays_);
  if (other.worst_.value) {
    worst_.keep_maximum(*other.worst_.value, [&] { return other.worst_.evidence; });
  }
}

Measurement FrameAccumulator::get_measurement() const {
  const Metric metric = expectation_->metric;
  if (metric == Metric::kFreezeMaxMs) return worst_;
  if (metric == Metric::kFrameAddedDelayP99Ms || metric == Metric::kFirstFrameP99Ms) {
    return {delays_.get_percentile_ms(99), worst_.evidence};
  }
  if (denominator_ == 0) return {};
  return {numerator_ / denominator_, worst_.evidence, true, denominator_};
}

Measurement count_keyframe_requests(const RunModel& model, const Expectation& expectation) {
  const Interval window = model.get_window(expectation);
  Measurement result{0};
  for (const auto& request : model.get_history().get_events<history::KeyframeRequest>()) {
    const Member& sender = model.get_member(request.incarnation);
    if (!window.contains(request.time_ns) || !is_admitted_sender(expectation.filter, sender) ||
        follows_join(model, sender.call->call, request.time_ns)) {
      continue;
    }
    result.count_violation([&] {
      return fmt::format("first at {:.3f} s, {}", to_seconds(request.time_ns),
                         format_member(sender));
    });
  }
  return result;
}

}  // namespace listcast::lab::check
