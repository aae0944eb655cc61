#pragma once

#include <deque>
#include <list>
#include <map>

#include "record/frame_assembler.h"
#include "record/media_file.h"
#include "record/stream_clock.h"
#include "rtp/rtcp.h"

namespace listcast::record {

// Gives the frames of one member's streams their times in its file (journal/recording.md). Audio
// is never cut: where it would overlap, it continues later, and the video follows. Sans-I/O.
class MemberTimeline {
 public:
  class Stream {
   public:
    Stream(const rtp::Codec& codec, std::string label) : codec_(codec), label_(std::move(label)) {}

    // An audio frame has to be valid Opus.
    void add_frame(AssembledFrame frame);
    const std::string& get_label() const { return label_; }

   private:
    friend class MemberTimeline;

    struct HeldFrame {
      // The unwrapped RTP timestamp.
      Duration media_time{};
      AssembledFrame frame;
    };

    // What a rejoin invalidates.
    struct Alignment {
      StreamClock clock;
      // Added to a media time, it gives the local time.
      std::optional<Duration> local_offset;
      // Of the last audio frame: its time minus its capture time, and its arrival minus its time.
      Duration lag{};
      Duration delay{};
    };

    Duration unwrap_timestamp(uint32_t timestamp);
    bool is_audio() const { return codec_.kind == TrackKind::kAudio; }

    const rtp::Codec& codec_;
    const std::string label_;
    std::optional<int64_t> last_timestamp_;
    std::deque<HeldFrame> frames_;
    Alignment alignment_;
    // The end of the released audio, or the time of the released picture that is displayed last.
    TimePoint end_time_ = TimePoint::min();
    // Of that picture.
    Duration media_time_{};
  };

  Stream& add_stream(const rtp::Codec& codec, std::string label) {
    return streams_.emplace_back(codec, std::move(label));
  }
  void add_report(Stream& stream, uint8_t track_id, const rtp::SenderReport& report);
  // Later frames may be of another clock.
  void reset_clocks();
  // Returns the frames that had arrived by `arrival_time`, in decoding order, apart from those that
  // are ahead of delayed audio.
  std::vector<Frame> take_frames(TimePoint arrival_time);
  // The local time of Frame::time 0. Absent until take_frames has returned a frame.
  std::optional<TimePoint> get_start_time() const { return start_time_; }

 private:
  // Returns the offset from the media time of the stream's first held frame to its capture time.
  Duration estimate_capture_offset(Stream& stream);
  void update_clock_offset();
  // Both return the time of the stream's first held frame.
  TimePoint place_audio_frame(Stream& stream);
  TimePoint place_video_frame(Stream& stream);
  void release_frames(TimePoint arrival_time);

  std::list<Stream> streams_;
  // The stream of the last report.
  const Stream* reporting_stream_ = nullptr;
  // Added to the sender's wall time, it gives the local time.
  std::optional<Duration> clock_offset_;
  std::optional<TimePoint> start_time_;
  // The file may have silence up to this time.
  TimePoint min_audio_time_ = TimePoint::min();
  // By the order of decoding. All times are local ones.
  std::multimap<TimePoint, Frame> released_frames_;
};

}  // namespace listcast::record
