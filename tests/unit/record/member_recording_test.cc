#include "record/member_recording.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "rtp/rtcp.h"
#include "tests/support/known_issue.h"

namespace listcast::record {
namespace {

constexpr uint8_t kAudio = 0;
constexpr uint8_t kVideo = 1;
// A descriptor and the header of a 16x16 keyframe, and a predicted frame.
const Bytes kKeyframe{0x10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0};
const Bytes kDeltaFrame{0x10, 0x11, 0, 0};
// One frame of 20 ms.
const Bytes kOpusPacket{0x78};

// A sender whose audio and video frames are captured together, every 20 ms.
class MemberRecordingTest : public ::testing::Test {
 protected:
  void join_call(uint32_t timestamp_base, Duration clock_offset) {
    recording_.end_membership();
    timestamp_base_ = timestamp_base;
    clock_offset_ = clock_offset;
    recording_.add_track({1, kAudio, {TrackKind::kAudio, "opus"}});
    recording_.add_track({1, kVideo, {TrackKind::kVideo, "vp8"}});
    needs_keyframe_ = true;
  }

  uint32_t get_timestamp(uint8_t track_id) const {
    return timestamp_base_ + (now_.time_since_epoch() / 1ms) * (track_id == kAudio ? 48 : 90);
  }

  void send_payload(uint8_t track_id, Bytes payload, bool is_keyframe) {
    in_transit_.emplace(now_ + (track_id == kVideo ? video_delay_ : audio_delay_),
                        Transmission{track_id, std::move(payload), is_keyframe});
  }

  // Each frame ends with its capture time, in steps.
  void send_frame(uint8_t track_id, bool is_lost) {
    const bool is_keyframe = track_id == kVideo && std::exchange(needs_keyframe_, false);
    Bytes payload = track_id == kAudio ? kOpusPacket : is_keyframe ? kKeyframe : kDeltaFrame;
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
    const Duration error = random_.draw_duration(0ms, report_jitter_) +
                           (track_id == kVideo ? video_clock_offset_ : 0s);
    const uint64_t ntp_time = to_seconds(now_.time_since_epoch() + clock_offset_ + error) * 0x1p32;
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
        recording_.handle_packet(now_, packet);
        needs_keyframe_ |= !recording_.take_keyframe_requests().empty();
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

  // Changes the delays by 10 ms per frame, as a queue does.
  void ramp_delays(std::initializer_list<Duration*> delays, Duration change) {
    for (int count = abs(change) / 10ms; count > 0; --count) {
      for (Duration* delay : delays) *delay += change > 0s ? 10ms : -10ms;
      run_for(20ms);
    }
  }

  // The file's audio is contiguous, so a packet that overlaps its predecessor has no room.
  void expect_complete_audio() const {
    ASSERT_FALSE(audio_times_.empty());
    EXPECT_EQ(audio_times_.size(), audio_times_.rbegin()->first - audio_times_.begin()->first + 1);
    for (auto entry = audio_times_.begin(); std::next(entry) != audio_times_.end(); ++entry)
      ASSERT_GE(std::next(entry)->second - entry->second, 20ms - 1us) << "step " << entry->first;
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
  Duration video_clock_offset_{};
  Duration report_jitter_{};
  Duration audio_delay_{};
  Duration video_delay_{};
  SeededRandom random_{1};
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

TEST_F(MemberRecordingTest, PacketsBeforeTheirTrackEventAreRecorded) {
  run_for(100ms);
  recording_.add_track({1, kAudio, {TrackKind::kAudio, "opus"}});
  recording_.add_track({1, kVideo, {TrackKind::kVideo, "vp8"}});
  run_for(2s);
  EXPECT_TRUE(audio_times_.contains(50));
  EXPECT_TRUE(video_times_.contains(50));
}

TEST_F(MemberRecordingTest, PacketsAfterTheEndOfTheirTrackAreRecorded) {
  video_delay_ = 200ms;
  join_call(0, 0s);
  run_for(1s);
  recording_.remove_track(now_, kVideo);
  run_for(2s);
  EXPECT_TRUE(video_times_.contains(99));
}

TEST_F(MemberRecordingTest, ReportsAlignAStreamThatIsSecondsLate) {
  for (const auto& [audio_delay, video_delay] :
       {std::pair(0ms, 1500ms), std::pair(0ms, 8000ms), std::pair(4000ms, 0ms)}) {
    audio_delay_ = video_delay_ = 0s;
    in_transit_.clear();
    join_call(random_.draw_below(UINT32_MAX), 1000h);
    run_for(2s);
    ramp_delays({&audio_delay_}, audio_delay);
    ramp_delays({&video_delay_}, video_delay);
    run_for(10s);
    expect_complete_audio();
    EXPECT_LT(find_largest_skew(), 30ms);
    recording_ = {};
    audio_times_.clear();
    video_times_.clear();
  }
}

TEST_F(MemberRecordingTest, KnownIssueAudioThatStallsForSecondsKeepsItsTime) {
  join_call(0, 1000h);
  run_for(3s);
  for (audio_delay_ = 4s; audio_delay_ > 0s; audio_delay_ -= 20ms) run_for(20ms);
  run_for(10s);
  expect_complete_audio();
  testing::expect_known_issue(
      [&] { EXPECT_LT(audio_times_.rbegin()->second - 20ms * std::ssize(audio_times_), 100ms); });
}

class DelayedAudioTest : public MemberRecordingTest, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(SendsReports, DelayedAudioTest, ::testing::Bool());

TEST_P(DelayedAudioTest, NoPacketOverlapsAnotherWhileTheDelayRisesAndFalls) {
  sends_reports_ = GetParam();
  join_call(0, 1000h);
  for (const auto& [delay, duration] : {std::pair(400ms, 3s), {1500ms, 3s}, {1500ms, 20s}}) {
    run_for(3s);
    ramp_delays({&audio_delay_, &video_delay_}, delay);
    run_for(duration);
    ramp_delays({&audio_delay_, &video_delay_}, -delay);
  }
  run_for(3s);
  expect_complete_audio();
  EXPECT_LT(find_largest_skew(), sends_reports_ ? 30ms : 150ms);
}

TEST_F(MemberRecordingTest, JitterOfReportsCutsNoAudio) {
  report_jitter_ = 100ms;
  join_call(0, 1000h);
  run_for(60s);
  expect_complete_audio();
  EXPECT_LT(find_largest_skew(), 80ms);
  EXPECT_LT(audio_times_.rbegin()->second - 20ms * std::ssize(audio_times_), 100ms);
}

TEST_F(MemberRecordingTest, StepsOfTheSendersClockMoveNoFrame) {
  video_delay_ = 1500ms;
  join_call(0, 1000h);
  for (const std::chrono::seconds step : {0s, 3600s, -2s, 20s, -3600s, -5s, 1s}) {
    clock_offset_ += step;
    run_for(5s);
  }
  expect_complete_audio();
  EXPECT_LT(find_largest_skew(), 30ms);
  EXPECT_LT(audio_times_.rbegin()->second - 20ms * std::ssize(audio_times_), 100ms);
}

TEST_F(MemberRecordingTest, StreamThatBeginsAfterAStepOfTheSendersClockIsInSync) {
  join_call(0, 1000h);
  run_for(3s, /*sends_audio=*/false);
  clock_offset_ += 3s;
  run_for(3s, /*sends_audio=*/false);
  run_for(5s);
  EXPECT_GT(audio_times_.size(), 150);
  EXPECT_LT(find_largest_skew(), 30ms);
}

TEST_F(MemberRecordingTest, ArrivalTimesAlignStreamsWhoseReportsAreOfDifferentClocks) {
  video_clock_offset_ = 1h;
  join_call(0, 1000h);
  run_for(10s);
  expect_complete_audio();
  EXPECT_LT(find_largest_skew(), 30ms);
}

TEST_F(MemberRecordingTest, DeliveredMediaWithoutFramesIsReported) {
  using ::testing::HasSubstr;
  join_call(0, 0s);
  run_for(2s);
  recording_.end_membership();
  EXPECT_THAT(recording_.list_omissions(), ::testing::IsEmpty());

  const Bytes packet = rtp::encode_packet({.has_marker = true, .payload = kDeltaFrame});
  recording_.add_track({1, 2, {TrackKind::kVideo, "av1", "slides"}});
  recording_.add_track({1, 3, {TrackKind::kAudio, "opus", "music"}});
  recording_.add_track({1, 4, {TrackKind::kVideo, "vp8", "screen"}});
  for (const uint8_t track_id : {2, 4, 5})
    recording_.handle_packet(now_, {.track_id = track_id, .payload = packet});
  recording_.handle_packet(now_ + 2s, {.track_id = 3, .payload = kOpusPacket});
  recording_.end_membership();
  EXPECT_THAT(recording_.list_omissions(),
              ::testing::UnorderedElementsAre(HasSubstr("codec \"av1\""), HasSubstr("is not RTP"),
                                              HasSubstr("no complete keyframe"),
                                              HasSubstr("not announced")));
}

// A parameter set of 320x240, and an IDR picture of two slices, the second in three FU-As.
const std::vector<Bytes> kH264Payloads = {
    {24, 0, 8, 0x67, 0x42, 0x00, 0x1e, 0xda, 0x05, 0x07, 0xe4},
    {0x65, 9},
    {0x7c, 0x85, 1},
    {0x7c, 0x05, 2},
    {0x7c, 0x45, 3}};
const Bytes kH264Frame{0, 0, 0, 1,    0x67, 0x42, 0x00, 0x1e, 0xda, 0x05, 0x07, 0xe4, 0,
                       0, 0, 1, 0x65, 9,    0,    0,    0,    1,    0x65, 1,    2,    3};

// Sends kH264Payloads as two frames. Bit i of `marker_mask` is the marker of payload i.
std::vector<Frame> record_h264_frames(unsigned marker_mask, size_t lost_index) {
  MemberRecording recording;
  recording.add_track({1, kVideo, {TrackKind::kVideo, "h264"}});
  for (size_t index = 0; index < 2 * kH264Payloads.size(); ++index) {
    const size_t payload_index = index % kH264Payloads.size();
    const Bytes packet = rtp::encode_packet(
        {.has_marker = (marker_mask >> payload_index & 1) != 0,
         .payload_type = 96,
         .sequence = static_cast<uint16_t>(index),
         .timestamp = static_cast<uint32_t>(index / kH264Payloads.size() * 3000 + 9),
         .payload = kH264Payloads[payload_index]});
    if (index != lost_index) recording.handle_packet({}, {.track_id = kVideo, .payload = packet});
  }
  return recording.take_frames(kNever);
}

TEST(H264RecordingTest, FrameIsRecordedOnlyIfAllItsFragmentsHaveArrived) {
  for (size_t lost_index = 0; lost_index < kH264Payloads.size(); ++lost_index) {
    const std::vector<Frame> frames = record_h264_frames(0b10000, lost_index);
    ASSERT_EQ(frames.size(), 1) << lost_index;
    EXPECT_EQ(frames[0].data, kH264Frame);
  }
}

TEST(H264RecordingTest, TimestampsDelimitFramesWhereverTheMarkersAre) {
  for (const unsigned marker_mask : {0b10000, 0b10011, 0b11111, 0}) {
    const std::vector<Frame> frames = record_h264_frames(marker_mask, SIZE_MAX);
    // Without any marker, the last frame may be incomplete.
    ASSERT_EQ(frames.size(), marker_mask == 0 ? 1 : 2) << marker_mask;
    for (const Frame& frame : frames) EXPECT_EQ(frame.data, kH264Frame);
  }
}

}  // namespace
}  // namespace listcast::record
