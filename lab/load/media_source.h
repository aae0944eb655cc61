#pragma once

#include <array>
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
  bool is_start_of_frame = true;
};

enum class KeyframeCause : uint8_t { kJoin, kReceiverRequest, kNewEncoder };

// The times and sizes of the packets that one participant submits under a media profile. The first
// frame is a keyframe. Unless it was requested it has the size of any other frame, because the
// initial calls all start at once and stand for calls in progress.
class MediaSource {
 public:
  // `profile` must outlive the source. `phase` is PlannedParticipant::frame_phase.
  MediaSource(const MediaProfile& profile, double phase, emulation::FastRandom random);

  // Continues at the first frame after `now`. Sources with equal `origin` and phase are in step.
  void start_source(TimePoint origin, TimePoint now);
  void stop_source();

  // Makes the next frame that the rate limit of `cause` allows a keyframe.
  void request_keyframe(KeyframeCause cause) {
    keyframe_requests_[static_cast<size_t>(cause)].is_pending = true;
  }
  // Has an effect, 100 ms later, only if the profile has min_bit_rate_mbps.
  void set_target_bit_rate(TimePoint now, double bits_per_second);

  // Returns when the next packet is due, or kNever while stopped.
  TimePoint get_next_time() const { return std::min(next_audio_time_, get_next_video_time()); }
  // Returns the packet that is due at get_next_time().
  MediaPacket take_packet();

 private:
  struct KeyframeRequest {
    bool is_pending = false;
    TimePoint earliest_time;
  };
  struct RateChange {
    TimePoint time;
    double bytes_per_second = 0;
  };

  bool take_keyframe_requests();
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
  std::array<KeyframeRequest, 3> keyframe_requests_;  // By KeyframeCause.
  bool is_first_frame_ = true;
  double video_bytes_per_second_ = 0;
  std::vector<RateChange> rate_changes_;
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
