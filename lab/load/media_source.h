#pragma once

#include <vector>

#include "base/time.h"
#include "emulation/fast_random.h"
#include "lab/scenario/scenario.h"
#include "listcast/types.h"

namespace listcast::lab {

struct MediaPacket {
  bool is_video = false;
  size_t size = 0;
  PacketFlags flags;
};

// The times and sizes of the packets that one participant submits under a media profile.
class MediaSource {
 public:
  // `profile` must outlive the source. `phase` is PlannedParticipant::frame_phase.
  MediaSource(const MediaProfile& profile, double phase, emulation::FastRandom random);

  // Continues at the first frame after `now`. Sources with equal `origin` and phase are in step.
  void start_source(TimePoint origin, TimePoint now);
  void stop_source();

  // Makes a coming frame a keyframe, at most once per second.
  void request_keyframe() { is_keyframe_requested_ = true; }

  // Returns when the next packet is due, or kNever while stopped.
  TimePoint get_next_time() const { return std::min(next_audio_time_, get_next_video_time()); }
  // Returns the packet that is due at get_next_time().
  MediaPacket take_packet();

 private:
  TimePoint get_next_video_time() const;
  void begin_frame();
  MediaPacket take_video_packet();

  const MediaProfile& profile_;
  double phase_;
  emulation::FastRandom random_;

  TimePoint next_audio_time_ = kNever;

  int64_t frames_per_keyframe_ = 0;  // 0: no periodic keyframes.
  int64_t next_frame_index_ = 0;
  TimePoint next_frame_time_ = kNever;
  // When the pacer can submit the next video packet.
  TimePoint pacer_time_;
  TimePoint next_requested_keyframe_time_;
  bool is_keyframe_requested_ = false;
  // What is left of the current frame.
  bool is_keyframe_ = false;
  size_t remaining_size_ = 0;
  size_t remaining_packet_count_ = 0;
};

// Returns the mean number of packets per second that `profile` submits.
double estimate_packet_rate(const MediaProfile& profile);
// Returns the mean number of payload bytes per second that `profile` submits.
double get_byte_rate(const MediaProfile& profile);

}  // namespace listcast::lab
