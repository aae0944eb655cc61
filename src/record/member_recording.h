#pragma once

#include <list>
#include <map>

#include "base/payload.h"
#include "record/member_timeline.h"
#include "rtp/keyframe_backoff.h"
#include "rtp/outbound_translator.h"

namespace listcast::record {

// Turns the packets of one identity, across its rejoins, into frames on one timeline
// (journal/recording.md). Sans-I/O.
class MemberRecording {
 public:
  // A frame waits for this long, so that later packets can show when it was captured.
  static constexpr Duration kHoldDuration = 1s;

  // Records the packets that have preceded it too. Returns why the track cannot be recorded, or an
  // empty string.
  std::string add_track(const TrackInfo& track);
  // Packets that are still on their way are recorded.
  void remove_track(TimePoint now, uint8_t track_id);
  // The identity has left, or has joined again, perhaps with another clock.
  void end_membership();

  void handle_packet(TimePoint now, const PacketView& packet);
  void handle_gap(const Gap& gap);
  // Returns the tracks of which a keyframe should be requested now.
  std::vector<uint8_t> take_keyframe_requests() { return std::exchange(keyframe_requests_, {}); }
  // See MemberTimeline.
  std::vector<Frame> take_frames(TimePoint arrival_time);
  std::optional<TimePoint> get_start_time() const { return timeline_.get_start_time(); }
  // Describes the delivered media that no frame has, apart from video between a loss and the next
  // keyframe. Call it after end_membership.
  std::vector<std::string> list_omissions() const;

 private:
  struct Stream {
    Stream(const rtp::Codec& codec, MemberTimeline::Stream& timeline_stream)
        : translator(codec, ""), assembler(codec), output(timeline_stream) {}

    rtp::OutboundTranslator translator;
    FrameAssembler assembler;
    // Its label is unique among the streams of its codec.
    MemberTimeline::Stream& output;
    uint8_t simulcast_group = 0;
    rtp::KeyframeBackoff keyframe_backoff;
    // Of its first media packet, until it has a frame.
    std::optional<TimePoint> undecodable_time;
    bool has_frames = false;
  };

  struct Track {
    // Null if the track is not recorded.
    Stream* stream = nullptr;
    // Why not. Empty if another track continues its stream.
    std::string omission;
    // The id may name another track from then on.
    TimePoint end_time = kNever;
  };

  struct EarlyPacket {
    TimePoint arrival_time;
    PacketView view;
    Payload storage;
  };

  Stream* select_stream(const TrackConfig& config, const rtp::Codec& codec);
  bool has_track(const Stream& stream) const;
  void hold_early_packet(TimePoint now, const PacketView& packet);
  void record_packet(TimePoint now, Stream& stream, const PacketView& packet);
  void add_frame(Stream& stream, std::optional<AssembledFrame> frame);
  void finish_frames(TimePoint arrival_time);

  MemberTimeline timeline_;
  std::list<Stream> streams_;
  std::map<uint8_t, Track> tracks_;
  // Those that have overtaken the announcement of their track.
  std::vector<EarlyPacket> early_packets_;
  size_t early_byte_count_ = 0;
  TimePoint last_arrival_time_;
  std::vector<uint8_t> keyframe_requests_;
  // The number of packets, by the cause.
  std::map<std::string, uint64_t> omitted_packet_counts_;
};

}  // namespace listcast::record
