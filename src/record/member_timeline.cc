#include "record/member_timeline.h"

#include <algorithm>
#include <utility>

#include "record/opus_packet.h"

namespace listcast::record {
namespace {

// A stream's offset changes only by more than these. A change of the audio's can insert silence,
// so smaller errors are left to the video.
constexpr Duration kMaxAudioOffsetError = 100ms;
constexpr Duration kMaxVideoOffsetError = 25ms;
// No encoder delays one stream this much more than another, so such a report is of another clock.
constexpr Duration kMaxDelayDifference = 30s;
// A larger step back is a wrap of the timestamp during a pause of hours.
constexpr Duration kMaxReorderingDuration = 10s;

Duration convert_ntp_time(uint64_t ntp_time) {
  return 1s * static_cast<int64_t>(ntp_time >> 32) +
         1ns * static_cast<int64_t>((ntp_time & UINT32_MAX) * 1'000'000'000 >> 32);
}

// Returns the offset from the sender's wall time to the arrival time, if both are known.
std::optional<Duration> measure_transit_offset(const StreamClock& clock) {
  const std::optional<Duration> arrival_offset = clock.get_arrival_offset();
  const std::optional<Duration> sender_offset = clock.get_sender_offset();
  if (!arrival_offset || !sender_offset) return std::nullopt;
  return *arrival_offset - *sender_offset;
}

bool is_same_clock(std::optional<Duration> first_offset, std::optional<Duration> second_offset) {
  return first_offset && second_offset &&
         std::chrono::abs(*first_offset - *second_offset) <= kMaxDelayDifference;
}

Duration follow_offset(std::optional<Duration>& offset, Duration target, Duration max_error) {
  if (!offset || std::chrono::abs(target - *offset) > max_error) offset = target;
  return *offset;
}

}  // namespace

void MemberTimeline::Stream::add_frame(AssembledFrame frame) {
  frames_.push_back({unwrap_timestamp(frame.timestamp), std::move(frame)});
}

Duration MemberTimeline::Stream::unwrap_timestamp(uint32_t timestamp) {
  const int64_t previous = last_timestamp_.value_or(timestamp);
  last_timestamp_ = previous + static_cast<int32_t>(timestamp - static_cast<uint32_t>(previous));
  return from_seconds(static_cast<double>(*last_timestamp_) / codec_.clock_rate);
}

void MemberTimeline::add_report(Stream& stream, uint8_t track_id, const rtp::SenderReport& report) {
  StreamClock& clock = stream.alignment_.clock;
  const Stream* previous = std::exchange(reporting_stream_, &stream);
  if (previous != nullptr && !clock.get_sender_offset())
    clock.inherit_clock_steps(previous->alignment_.clock);
  clock.add_report(track_id,
                   convert_ntp_time(report.ntp_time) - stream.unwrap_timestamp(report.timestamp));
}

void MemberTimeline::reset_clocks() {
  release_frames(kNever);
  clock_offset_.reset();
  for (Stream& stream : streams_) stream.alignment_ = {};
}

Duration MemberTimeline::estimate_capture_offset(Stream& stream) {
  // The frame that has arrived soonest after its capture.
  Duration offset = Duration::max();
  for (const auto& [media_time, frame] : stream.frames_)
    offset = std::min(offset, frame.arrival_time.time_since_epoch() - media_time);
  StreamClock& clock = stream.alignment_.clock;
  clock.add_arrival(stream.frames_.front().frame.arrival_time, offset);
  update_clock_offset();
  if (!is_same_clock(measure_transit_offset(clock), clock_offset_))
    return clock.get_arrival_offset().value_or(offset);
  return clock.get_sender_offset().value_or(0s) + clock_offset_.value_or(0s);
}

// The offset holds while any stream's reports agree with it. The least delayed stream sets it.
void MemberTimeline::update_clock_offset() {
  std::optional<Duration> min_offset;
  for (const Stream& stream : streams_) {
    const std::optional<Duration> offset = measure_transit_offset(stream.alignment_.clock);
    if (is_same_clock(offset, clock_offset_)) return;
    if (offset) min_offset = std::min(min_offset.value_or(*offset), *offset);
  }
  clock_offset_ = min_offset;
}

TimePoint MemberTimeline::place_audio_frame(Stream& stream) {
  const auto& [media_time, frame] = stream.frames_.front();
  Stream::Alignment& alignment = stream.alignment_;
  const Duration capture_offset = estimate_capture_offset(stream);
  const Duration offset =
      follow_offset(alignment.local_offset, capture_offset, kMaxAudioOffsetError);
  const TimePoint time =
      std::max({TimePoint(media_time + offset), stream.end_time_, min_audio_time_});
  alignment.lag = time - TimePoint(media_time + capture_offset);
  alignment.delay = frame.arrival_time - time;
  stream.end_time_ = time + read_opus_duration(frame.data);
  return time;
}

TimePoint MemberTimeline::place_video_frame(Stream& stream) {
  const auto& [media_time, frame] = stream.frames_.front();
  const bool is_b_frame = !frame.is_keyframe && media_time < stream.media_time_ &&
                          stream.media_time_ - media_time <= kMaxReorderingDuration;
  if (is_b_frame) return stream.end_time_ - (stream.media_time_ - media_time);
  // A pause of the audio ends its lag.
  std::optional<Duration> lag;
  for (const Stream& other : streams_) {
    if (other.is_audio() && !other.frames_.empty())
      lag = std::max(lag.value_or(Duration::min()), other.alignment_.lag);
  }
  const Duration offset =
      follow_offset(stream.alignment_.local_offset,
                    estimate_capture_offset(stream) + lag.value_or(0s), kMaxVideoOffsetError);
  // A smaller offset must not reorder a stream's frames.
  stream.end_time_ = std::max(stream.end_time_, TimePoint(media_time + offset));
  stream.media_time_ = media_time;
  return stream.end_time_;
}

// In the order of arrival, so that a picture has the lag of the audio beside it.
void MemberTimeline::release_frames(TimePoint arrival_time) {
  const auto get_order = [](const Stream& stream) {
    return std::pair(stream.frames_.empty() ? kNever : stream.frames_.front().frame.arrival_time,
                     !stream.is_audio());
  };
  while (!streams_.empty()) {
    Stream& stream = *std::ranges::min_element(streams_, {}, get_order);
    if (stream.frames_.empty() || stream.frames_.front().frame.arrival_time > arrival_time) return;
    const TimePoint time =
        stream.is_audio() ? place_audio_frame(stream) : place_video_frame(stream);
    AssembledFrame& frame = stream.frames_.front().frame;
    released_frames_.emplace(stream.is_audio() ? time : stream.end_time_,
                             Frame{stream.label_, stream.codec_.name, time.time_since_epoch(),
                                   frame.is_keyframe, std::move(frame.data)});
    stream.frames_.pop_front();
  }
}

std::vector<Frame> MemberTimeline::take_frames(TimePoint arrival_time) {
  release_frames(arrival_time);
  // A later frame would make the file fill the time of audio that is on its way with silence.
  TimePoint max_time = kNever;
  for (const Stream& stream : streams_) {
    if (arrival_time != kNever && stream.is_audio() && stream.alignment_.local_offset)
      max_time = std::min(max_time, arrival_time - stream.alignment_.delay + kMaxAudioLag / 2);
  }
  std::vector<Frame> frames;
  while (!released_frames_.empty() && released_frames_.begin()->first <= max_time) {
    auto entry = released_frames_.extract(released_frames_.begin());
    if (!start_time_) min_audio_time_ = start_time_.emplace(entry.key());
    min_audio_time_ = std::max(min_audio_time_, entry.key() - kMaxAudioLag);
    frames.emplace_back(std::move(entry.mapped())).time -= start_time_->time_since_epoch();
  }
  return frames;
}

}  // namespace listcast::record
