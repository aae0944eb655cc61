#include "record/member_recording.h"

#include <gmock/gmock.h>

#include "rtp/rtcp.h"

namespace listcast::record {
namespace {

constexpr uint8_t kAudio = 0;
constexpr uint8_t kVideo = 1;
// A descriptor and the header of a 16x16 keyframe, and a predicted frame.
const Bytes kKeyframe{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0};
const Bytes kDeltaFrame{0x10, 0x11, 0, 0};

// A sender whose audio and video frames are captured together, every 20 ms.
class MemberRecordingTest : public ::testing::Test {
 protected:
  void join_call(uint32_t timestamp_base, Duration clock_offset) {
    recording_.end_membership();
    timestamp_base_ = timestamp_base;
    clock_offset_ = clock_offset;
    recording_.add_track({1, kAudio, {TrackKind::kAudio, "opus"}}, *rtp::find_codec("opus"));
    recording_.add_track({1, kVideo, {TrackKind::kVideo, "vp8"}}, *rtp::find_codec("vp8"));
    needs_keyframe_ = true;
  }

  uint32_t get_timestamp(uint8_t track_id) const {
    return timestamp_base_ + (now_.time_since_epoch() / 1ms) * (track_id == kAudio ? 48 : 90);
  }

  void send_payload(uint8_t track_id, Bytes payload, bool is_keyframe) {
    in_transit_.emplace(now_ + (track_id == kVideo ? video_delay_ : 0s),
                        Transmission{track_id, std::move(payload), is_keyframe});
  }

  // Each frame ends with its capture time, in steps.
  void send_frame(uint8_t track_id, bool is_lost) {
    const bool is_keyframe = track_id == kVideo && std::exchange(needs_keyframe_, false);
    Bytes payload = is_keyframe ? kKeyframe : kDeltaFrame;
    const int64_t step = now_.time_since_epoch() / 20ms;
    payload.insert(payload.end(), {static_cast<uint8_t>(step >> 8), static_cast<uint8_t>(step)});
    const Bytes packet = rtp::encode_packet({.has_marker = true,
                                             .payload_type = 96,
                                             .sequence = sequences_[track_id]++,
                                             .timestamp = get_timestamp(track_id),
                                             .ssrc = timestamp_base_ + track_id,
                                             .payload = payload});
    if (!is_lost) send_payload(track_id, packet, is_keyframe);
    if (!sends_reports_ || step % 25 != 0) return;
    const uint64_t ntp_time = to_seconds(now_.time_since_epoch() + clock_offset_) * 0x1p32;
    const rtp::SenderReport report{timestamp_base_ + track_id, ntp_time, get_timestamp(track_id)};
    send_payload(track_id, rtp::RtcpWriter(report, "").get_datagram(), false);
  }

  void run_for(Duration duration, bool sends_audio = true, bool loses_video = false) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      if (sends_audio) send_frame(kAudio, false);
      send_frame(kVideo, loses_video);
      for (auto entry = in_transit_.begin(); entry != in_transit_.end() && entry->first <= now_;
           entry = in_transit_.erase(entry)) {
        const auto& [track_id, payload, is_keyframe] = entry->second;
        const PacketView packet{.track_id = track_id, .flags = {is_keyframe}, .payload = payload};
        needs_keyframe_ |= recording_.handle_packet(now_, packet) == kVideo;
      }
      for (Frame& frame : recording_.take_frames(now_ - MemberRecording::kHoldDuration)) {
        const int step = frame.data.end()[-2] << 8 | frame.data.back();
        (frame.codec == "opus" ? audio_times_ : video_times_)[step] = frame.time;
      }
    }
  }

  // Returns the largest difference between the times of frames that were captured together.
  Duration find_largest_skew() const {
    Duration skew{};
    for (const auto& [step, time] : video_times_) {
      if (audio_times_.contains(step)) skew = std::max(skew, abs(time - audio_times_.at(step)));
    }
    return skew;
  }

  struct Transmission {
    uint8_t track_id = 0;
    Bytes payload;
    bool is_keyframe = false;
  };

  MemberRecording recording_;
  TimePoint now_{1s};
  uint32_t timestamp_base_ = 0;
  Duration clock_offset_{};
  Duration video_delay_{};
  bool sends_reports_ = true;
  bool needs_keyframe_ = true;
  std::array<uint16_t, 2> sequences_{65000, 65000};
  std::multimap<TimePoint, Transmission> in_transit_;
  std::map<int, Duration> audio_times_;
  std::map<int, Duration> video_times_;
};

TEST_F(MemberRecordingTest, ReportsAlignADelayedPictureAcrossAMuteAndARejoinWithAnotherClock) {
  video_delay_ = 300ms;
  join_call(UINT32_MAX - 200'000, 1000h);
  run_for(5s);
  run_for(8s, /*sends_audio=*/false);
  run_for(5s);
  in_transit_.clear();
  now_ += 3s;
  join_call(12345, 17h);
  run_for(5s);
  EXPECT_GT(audio_times_.size(), 650);
  EXPECT_GT(video_times_.size(), 1000);
  EXPECT_LT(find_largest_skew(), 30ms);
  // The file is as long as the time that has passed.
  const auto& [step, time] = *audio_times_.rbegin();
  EXPECT_LT(abs(time - 20ms * (step - audio_times_.begin()->first)), 350ms);
}

TEST_F(MemberRecordingTest, ArrivalTimesAlignASenderWithoutReports) {
  sends_reports_ = false;
  video_delay_ = 20ms;
  join_call(0, 0s);
  run_for(3s);
  run_for(3s, /*sends_audio=*/false);
  run_for(3s);
  EXPECT_GT(audio_times_.size(), 200);
  EXPECT_LT(find_largest_skew(), 21ms);
}

TEST_F(MemberRecordingTest, VideoResumesAtARequestedKeyframeAfterALoss) {
  sends_reports_ = false;
  join_call(0, 0s);
  run_for(1s);
  run_for(20ms, true, /*loses_video=*/true);
  run_for(2s);
  // The frame after the lost one refers to it.
  EXPECT_TRUE(video_times_.contains(99) && video_times_.contains(102));
  EXPECT_FALSE(video_times_.contains(100) || video_times_.contains(101));
}

TEST(FrameAssemblerTest, H264FrameIsReturnedOnlyIfAllItsFragmentsHaveArrived) {
  // A parameter set of 320x240 in a STAP-A, and an IDR slice in three FU-As.
  const std::vector<Bytes> payloads = {{24, 0, 8, 0x67, 0x42, 0x00, 0x1e, 0xda, 0x05, 0x07, 0xe4},
                                       {0x7c, 0x85, 1},
                                       {0x7c, 0x05, 2},
                                       {0x7c, 0x45, 3}};
  for (size_t lost_index = 0; lost_index <= payloads.size(); ++lost_index) {
    FrameAssembler assembler(*rtp::find_codec("h264"));
    std::optional<AssembledFrame> frame;
    for (size_t index = 0; index < payloads.size(); ++index) {
      if (index == lost_index) continue;
      frame = assembler.add_packet({.has_marker = index + 1 == payloads.size(),
                                    .sequence = static_cast<uint16_t>(index),
                                    .timestamp = 9,
                                    .payload = payloads[index]});
    }
    ASSERT_EQ(frame.has_value(), lost_index == payloads.size());
    if (!frame) continue;
    EXPECT_EQ(frame->data, (Bytes{0,    0,    0, 1, 0x67, 0x42, 0x00, 0x1e, 0xda, 0x05,
                                  0x07, 0xe4, 0, 0, 0,    1,    0x65, 1,    2,    3}));
  }
}

}  // namespace
}  // namespace listcast::record
