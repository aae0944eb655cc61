#include "lab/load/media_source.h"

#include <cmath>
#include <random>
#include <utility>

#include "lab/scenario/workload.h"

namespace listcast::lab {
namespace {

// The scenario format's limits on keyframes, by KeyframeCause, and its encoder's reaction time.
constexpr Duration kMinKeyframeIntervals[] = {1s, 300ms, 0ms};
constexpr Duration kRateChangeDelay = 100ms;

double get_bytes_per_second(const VideoProfile& video) {
  return video.bit_rate_mbps * 1e6 / 8;
}

// Returns the least n, which may be negative, for which origin + n * interval is not before `now`.
int64_t get_next_tick_index(TimePoint origin, Duration interval, TimePoint now) {
  return static_cast<int64_t>(std::ceil(to_seconds(now - origin) / to_seconds(interval)));
}

}  // namespace

MediaSource::MediaSource(const MediaProfile& profile, double phase, emulation::FastRandom random)
    : profile_(profile), phase_(phase), random_(random) {
  if (profile.video) {
    frames_per_keyframe_ = std::llround(profile.video->keyframe_interval_s * profile.video->fps);
    video_bytes_per_second_ = get_bytes_per_second(*profile.video);
  }
}

void MediaSource::start_source(TimePoint origin, TimePoint now) {
  // One phase spreads keyframes over their interval, and thereby also frames and audio packets.
  const double keyframe_interval_s = profile_.video ? profile_.video->keyframe_interval_s : 0;
  origin += from_seconds(phase_ * std::max(keyframe_interval_s, 1.0));
  if (profile_.audio && profile_.audio->pps > 0) {
    const Duration interval = from_seconds(1 / profile_.audio->pps);
    next_audio_time_ = origin + interval * get_next_tick_index(origin, interval, now);
  }
  if (profile_.video) {
    const Duration interval = from_seconds(1 / profile_.video->fps);
    next_frame_index_ = get_next_tick_index(origin, interval, now);
    next_frame_time_ = origin + interval * next_frame_index_;
  }
}

void MediaSource::stop_source() {
  next_audio_time_ = next_frame_time_ = kNever;
  remaining_packet_count_ = 0;
}

void MediaSource::set_target_bit_rate(TimePoint now, double bits_per_second) {
  if (!profile_.video) return;
  const VideoProfile& video = *profile_.video;
  if (!video.min_bit_rate_mbps) return;
  const double mbps =
      std::clamp(bits_per_second / 1e6, *video.min_bit_rate_mbps, video.bit_rate_mbps);
  rate_changes_.push_back({now + kRateChangeDelay, mbps * 1e6 / 8});
}

bool MediaSource::take_keyframe_requests() {
  bool is_due = false;
  for (size_t cause = 0; cause < keyframe_requests_.size(); ++cause) {
    KeyframeRequest& request = keyframe_requests_[cause];
    if (!request.is_pending || next_frame_time_ < request.earliest_time) continue;
    request.earliest_time = next_frame_time_ + kMinKeyframeIntervals[cause];
    is_due = true;
  }
  return is_due;
}

TimePoint MediaSource::get_next_video_time() const {
  return remaining_packet_count_ > 0 ? pacer_time_ : std::max(pacer_time_, next_frame_time_);
}

MediaPacket MediaSource::take_packet() {
  if (!profile_.audio || get_next_video_time() < next_audio_time_) return take_video_packet();
  next_audio_time_ += from_seconds(1 / profile_.audio->pps);
  return {.size =
              get_quantile(profile_.audio->payload_bytes_distribution, random_.draw_fraction())};
}

void MediaSource::begin_frame() {
  if (!profile_.video) return;
  const VideoProfile& video = *profile_.video;
  is_keyframe_ = frames_per_keyframe_ > 0 && next_frame_index_ % frames_per_keyframe_ == 0;
  is_keyframe_ |= take_keyframe_requests();
  for (KeyframeRequest& request : keyframe_requests_) request.is_pending &= !is_keyframe_;
  while (!rate_changes_.empty() && rate_changes_.front().time <= next_frame_time_) {
    video_bytes_per_second_ = rate_changes_.front().bytes_per_second;
    rate_changes_.erase(rate_changes_.begin());
  }

  double size = video_bytes_per_second_ / video.fps;
  if (frames_per_keyframe_ > 0) {
    size *= frames_per_keyframe_ / (frames_per_keyframe_ - 1 + video.keyframe_size_ratio);
  }
  if (is_keyframe_) size *= video.keyframe_size_ratio;
  is_keyframe_ |= std::exchange(is_first_frame_, false);
  // A log-normal factor with mean 1.
  const double variance = std::log1p(std::pow(video.frame_size_coefficient_of_variation, 2));
  size *= std::exp(std::sqrt(variance) * std::normal_distribution()(random_) - variance / 2);
  remaining_size_ = std::max<size_t>(std::llround(size), 1);
  remaining_packet_count_ = (remaining_size_ - 1) / video.max_packet_bytes + 1;

  pacer_time_ = std::max(pacer_time_, next_frame_time_);
  next_frame_time_ += from_seconds(1 / video.fps);
  ++next_frame_index_;
}

MediaPacket MediaSource::take_video_packet() {
  const bool is_start_of_frame = remaining_packet_count_ == 0;
  if (is_start_of_frame) begin_frame();
  const size_t size = (remaining_size_ - 1) / remaining_packet_count_ + 1;
  remaining_size_ -= size;
  --remaining_packet_count_;
  if (profile_.video && profile_.video->pacing_rate_multiple) {
    pacer_time_ +=
        from_seconds(size / (video_bytes_per_second_ * *profile_.video->pacing_rate_multiple));
  }
  return {true,
          size,
          {.is_keyframe = is_keyframe_, .is_end_of_frame = remaining_size_ == 0},
          is_start_of_frame};
}

double estimate_packet_rate(const MediaProfile& profile) {
  double rate = profile.audio ? profile.audio->pps : 0;
  if (profile.video) {
    rate += get_bytes_per_second(*profile.video) / profile.video->max_packet_bytes +
            profile.video->fps / 2;
  }
  return rate;
}

double get_byte_rate(const MediaProfile& profile) {
  double rate = profile.video ? get_bytes_per_second(*profile.video) : 0;
  if (!profile.audio) return rate;
  for (const Share& size : profile.audio->payload_bytes_distribution) {
    rate += profile.audio->pps * size.share * size.value;
  }
  return rate;
}

}  // namespace listcast::lab
