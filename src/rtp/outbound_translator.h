#pragma once

#include <map>
#include <string>

#include "rtp/codec.h"
#include "rtp/stream_rewriter.h"

namespace listcast::rtp {

// Translates a received track, or the layers of a simulcast group, into one continuous RTP stream
// for a player.
class OutboundTranslator {
 public:
  // Either datagram may be empty.
  struct Datagrams {
    Bytes rtp;
    Bytes rtcp;
  };

  struct Content {
    // Points into the translated packet.
    std::optional<Packet> media;
    std::optional<SenderReport> report;
  };

  // Players synchronize the streams that have the same `canonical_name`.
  OutboundTranslator(const Codec& codec, std::string canonical_name)
      : codec_(&codec), rewriter_(codec.clock_rate), canonical_name_(std::move(canonical_name)) {}

  // Returns nothing if the payload is neither RTP nor RTCP.
  std::optional<Datagrams> translate_packet(TimePoint now, const PacketView& packet);
  // The same without encoding. `media` is the parsed payload of `packet`, or null if it is no RTP.
  std::optional<Content> translate_content(TimePoint now, const PacketView& packet,
                                           const Packet* media);
  // Withheld video resumes at a keyframe, without a sequence gap. Anything else shows as loss.
  void handle_gap(const Gap& gap);
  // The stream continues with another track, whose video starts at a keyframe.
  void end_track();
  // Returns the RTCP datagram that ends the stream.
  Bytes encode_goodbye() const;

  const Codec& get_codec() const { return *codec_; }
  // For a stream whose codec changes. The clock rate has to be the same.
  void set_codec(const Codec& codec) { codec_ = &codec; }
  // Absent before the first packet.
  std::optional<uint32_t> get_ssrc() const { return rewriter_.get_output_ssrc(); }
  // Also absent from end_track to the next packet.
  std::optional<uint8_t> get_track_id() const { return track_id_; }
  // Returns the layer whose keyframe the player waits for, if any.
  std::optional<uint8_t> get_waiting_track_id() const { return waiting_track_id_; }

 private:
  // Returns whether `packet` belongs to the current layer, which it may change.
  bool select_layer(TimePoint now, const PacketView& packet);

  const Codec* codec_;
  StreamRewriter rewriter_;
  TimePoint arrival_time_;
  // The layer that the player gets.
  std::optional<uint8_t> track_id_;
  // A sender need not flag keyframes.
  bool has_keyframes_ = false;
  // Video was withheld, or its track has changed, and a decoder would apply the next frames to the
  // wrong picture.
  bool awaits_keyframe_ = false;
  std::optional<uint8_t> waiting_track_id_;
  // Per layer that the player has left, until when its packets may precede that change.
  std::map<uint8_t, TimePoint> repair_end_times_;
  std::string canonical_name_;
};

}  // namespace listcast::rtp
