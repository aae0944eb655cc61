#pragma once

#include <deque>
#include <list>
#include <map>

#include "record/frame_assembler.h"
#include "record/media_file.h"
#include "rtp/keyframe_backoff.h"
#include "rtp/outbound_translator.h"

namespace listcast::record {

// Turns the packets of one identity, across its rejoins, into frames on one timeline
// (journal/recording.md). Sans-I/O.
class MemberRecording {
 public:
  // A frame waits for this long, so that later packets can show when it was captured.
  static constexpr Duration kHoldDuration = 1s;

  // Returns false if the recording has too many streams.
  bool add_track(const TrackInfo& track, const rtp::Codec& codec);
  void remove_track(uint8_t track_id) { tracks_.erase(track_id); }
  // The identity has left, or has joined again, perhaps with another clock.
  void end_membership();

  // Returns the track of which a keyframe should be requested now, if any.
  std::optional<uint8_t> handle_packet(TimePoint now, const PacketView& packet);
  void handle_gap(const Gap& gap);
  // Returns the frames that had arrived by `arrival_time`, in decoding order.
  std::vector<Frame> take_frames(TimePoint arrival_time);
  // The local time of Frame::time 0. Absent until take_frames has returned a frame.
  std::optional<TimePoint> get_start_time() const { return start_time_; }

 private:
  struct HeldFrame {
    TimePoint arrival_time;
    // The unwrapped RTP timestamp.
    Duration media_time{};
    AssembledFrame frame;
  };

  struct Stream {
    Stream(const rtp::Codec& codec, std::string stream_label)
        : translator(codec, ""), assembler(codec), label(std::move(stream_label)) {}

    Duration unwrap_timestamp(uint32_t timestamp);

    rtp::OutboundTranslator translator;
    FrameAssembler assembler;
    // Unique among the streams of its codec.
    std::string label;
    uint8_t simulcast_group = 0;
    rtp::KeyframeBackoff keyframe_backoff;
    std::optional<int64_t> last_timestamp;
    std::deque<HeldFrame> frames;
    // Added to a media time, these give the sender's wall time and the local time.
    std::optional<Duration> sender_offset;
    std::optional<Duration> local_offset;
    // Of the released frame that is displayed last.
    TimePoint capture_time = TimePoint::min();
    Duration media_time{};
  };

  bool has_track(const Stream& stream) const;
  // Returns the local time of the stream's first held frame.
  TimePoint compute_capture_time(Stream& stream);
  void release_frames(TimePoint arrival_time);

  std::list<Stream> streams_;
  std::map<uint8_t, Stream*> tracks_;
  // Added to the sender's wall time, it gives the local time.
  std::optional<Duration> clock_offset_;
  std::optional<TimePoint> start_time_;
  // By their streams' `capture_time` at the release. All times are local ones.
  std::multimap<TimePoint, Frame> released_frames_;
};

}  // namespace listcast::record
