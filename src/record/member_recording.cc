#include "record/member_recording.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace listcast::record {
namespace {

// Each new stream costs a copy of the file.
constexpr size_t kMaxStreamCount = kMaxTracksPerMember;
// A stream's offset changes only by more than these. Sender reports are exact to a few
// milliseconds, and arrival times vary with the path.
constexpr Duration kMaxReportedError = 25ms;
constexpr Duration kMaxArrivalError = 100ms;
// No path delays one stream this much more than another, so such a report is of another clock.
constexpr Duration kMaxDelayDifference = 1s;
// A larger step back is a wrap of the timestamp during a pause of hours.
constexpr Duration kMaxReorderingDuration = 10s;

Duration convert_ntp_time(uint64_t ntp_time) {
  return 1s * static_cast<int64_t>(ntp_time >> 32) +
         1ns * static_cast<int64_t>((ntp_time & UINT32_MAX) * 1'000'000'000 >> 32);
}

}  // namespace

Duration MemberRecording::Stream::unwrap_timestamp(uint32_t timestamp) {
  const int64_t previous = last_timestamp.value_or(timestamp);
  last_timestamp = previous + static_cast<int32_t>(timestamp - static_cast<uint32_t>(previous));
  return from_seconds(static_cast<double>(*last_timestamp) / translator.get_codec().clock_rate);
}

bool MemberRecording::add_track(const TrackInfo& track, const rtp::Codec& codec) {
  const TrackConfig& config = track.config;
  for (const auto& [track_id, stream] : tracks_) {
    if (config.simulcast_group != 0 && stream->simulcast_group == config.simulcast_group &&
        &stream->translator.get_codec() == &codec) {
      tracks_.insert_or_assign(track.track_id, stream);
      return true;
    }
  }
  // A source that is published again continues its stream.
  for (size_t number = 1;; ++number) {
    const std::string label =
        number == 1 ? config.label : fmt::format("{} {}", config.label, number);
    auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
      return candidate.label == label && &candidate.translator.get_codec() == &codec;
    });
    if (stream == streams_.end()) {
      if (streams_.size() == kMaxStreamCount) return false;
      stream = streams_.emplace(streams_.end(), codec, label);
    }
    if (has_track(*stream)) continue;
    stream->translator.end_track();
    stream->simulcast_group = config.simulcast_group;
    tracks_.insert_or_assign(track.track_id, &*stream);
    return true;
  }
}

bool MemberRecording::has_track(const Stream& stream) const {
  return std::ranges::any_of(tracks_, [&](const auto& entry) { return entry.second == &stream; });
}

void MemberRecording::end_membership() {
  release_frames(kNever);
  tracks_.clear();
  clock_offset_.reset();
  for (Stream& stream : streams_) stream.sender_offset = stream.local_offset = std::nullopt;
}

std::optional<uint8_t> MemberRecording::handle_packet(TimePoint now, const PacketView& packet) {
  const auto track = tracks_.find(packet.track_id);
  if (track == tracks_.end()) return std::nullopt;
  Stream& stream = *track->second;
  const auto datagrams = stream.translator.translate_packet(now, packet);
  if (!datagrams) return std::nullopt;
  if (const auto content = rtp::parse_rtcp(datagrams->rtcp); content && content->sender_report) {
    stream.sender_offset = convert_ntp_time(content->sender_report->ntp_time) -
                           stream.unwrap_timestamp(content->sender_report->timestamp);
  }
  if (const std::optional<rtp::Packet> media = rtp::parse_packet(datagrams->rtp)) {
    if (std::optional<AssembledFrame> frame = stream.assembler.add_packet(*media))
      stream.frames.push_back({now, stream.unwrap_timestamp(frame->timestamp), std::move(*frame)});
  }
  std::optional<uint8_t> track_id = stream.translator.get_waiting_track_id();
  if (!track_id && stream.assembler.needs_keyframe() && !packet.flags.is_keyframe)
    track_id = stream.translator.get_track_id();
  return track_id && stream.keyframe_backoff.try_request(now) ? track_id : std::nullopt;
}

void MemberRecording::handle_gap(const Gap& gap) {
  if (const auto track = tracks_.find(gap.track_id); track != tracks_.end())
    track->second->translator.handle_gap(gap);
}

TimePoint MemberRecording::compute_capture_time(Stream& stream) {
  // The frame that has arrived soonest after its capture.
  Duration offset = Duration::max();
  for (const HeldFrame& frame : stream.frames)
    offset = std::min(offset, frame.arrival_time.time_since_epoch() - frame.media_time);
  Duration max_error = kMaxArrivalError;
  if (stream.sender_offset) {
    if (!clock_offset_ ||
        std::chrono::abs(*stream.sender_offset + *clock_offset_ - offset) > kMaxDelayDifference) {
      clock_offset_ = offset - *stream.sender_offset;
    }
    offset = *stream.sender_offset + *clock_offset_;
    max_error = kMaxReportedError;
  }
  if (!stream.local_offset || std::chrono::abs(offset - *stream.local_offset) > max_error)
    stream.local_offset = offset;
  return TimePoint(stream.frames.front().media_time + *stream.local_offset);
}

void MemberRecording::release_frames(TimePoint arrival_time) {
  for (Stream& stream : streams_) {
    for (; !stream.frames.empty() && stream.frames.front().arrival_time <= arrival_time;
         stream.frames.pop_front()) {
      auto& [frame_arrival_time, media_time, frame] = stream.frames.front();
      const bool is_b_frame = !frame.is_keyframe && media_time < stream.media_time &&
                              stream.media_time - media_time <= kMaxReorderingDuration;
      if (!is_b_frame) {
        // A smaller offset must not reorder a stream's frames.
        stream.capture_time = std::max(stream.capture_time, compute_capture_time(stream));
        stream.media_time = media_time;
      }
      const TimePoint display_time = stream.capture_time - (stream.media_time - media_time);
      released_frames_.emplace(
          stream.capture_time,
          Frame{stream.label, stream.translator.get_codec().name, display_time.time_since_epoch(),
                frame.is_keyframe, std::move(frame.data)});
    }
  }
}

std::vector<Frame> MemberRecording::take_frames(TimePoint arrival_time) {
  release_frames(arrival_time);
  std::vector<Frame> frames;
  for (auto& [time, frame] : std::exchange(released_frames_, {})) {
    if (!start_time_) start_time_ = time;
    frames.emplace_back(std::move(frame)).time -= start_time_->time_since_epoch();
  }
  return frames;
}

}  // namespace listcast::record
