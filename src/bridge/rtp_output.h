#pragma once

#include <filesystem>
#include <list>
#include <map>
#include <optional>

#include "bridge/bound_sockets.h"
#include "bridge/port_allocator.h"
#include "bridge/sdp_file.h"
#include "io/udp_socket.h"
#include "listcast/types.h"
#include "rtp/keyframe_backoff.h"
#include "rtp/outbound_translator.h"

namespace listcast::bridge {

// Sends the tracks of one remote member to local ports, and keeps an SDP file that lists them.
// A source, which is a label and a codec, keeps its port and its RTP stream from track to track.
class RtpOutput {
 public:
  // `socket` outlives the output. The file is <identity>.sdp in `sdp_directory`.
  RtpOutput(DatagramSink& socket, const std::filesystem::path& sdp_directory,
            const MemberInfo& member);
  ~RtpOutput() { end_streams(); }
  RtpOutput(const RtpOutput&) = delete;
  RtpOutput& operator=(const RtpOutput&) = delete;

  // Returns the address of the track's stream. The layers of a simulcast group share one.
  SocketAddress add_track(const TrackInfo& track, const rtp::Codec& codec, PortAllocator& ports);
  // The file lists only the streams with a track, but stays as it is when the last one goes.
  void remove_track(uint8_t track_id);
  void remove_all_tracks();
  // Removes the file, and sends an RTCP BYE, at which a player exits. The ports stay reserved.
  void end_streams();
  bool has_streams() const { return !streams_.empty(); }

  // Returns false, and drops the packet, for an unknown track or a payload that is not RTP.
  bool forward_packet(TimePoint now, const PacketView& packet);
  // Returns the video tracks to ask for a keyframe now, because their players have had none since
  // they started, or since the layer changed. A browser encodes keyframes only on request, and
  // ffmpeg requests none.
  std::vector<uint8_t> poll_keyframe_requests(TimePoint now, const BoundSockets& sockets);
  bool has_video() const;
  void handle_gap(const Gap& gap);
  // Returns the video track that players get as `ssrc`.
  std::optional<uint8_t> find_video_track(uint32_t ssrc) const;

  const std::string& get_identity() const { return identity_; }
  const std::filesystem::path& get_sdp_file() const { return sdp_file_.get_path(); }

 private:
  struct Stream {
    rtp::OutboundTranslator translator;
    PortReservation ports;
    std::string label;
    uint8_t simulcast_group = 0;
    bool has_ended = false;
    // Of the player's socket, or 0.
    uint64_t player_inode = 0;
    bool needs_keyframe = false;
    rtp::KeyframeBackoff keyframe_backoff;
  };

  Stream& select_stream(const TrackConfig& config, const rtp::Codec& codec, PortAllocator& ports);
  bool has_track(const Stream& stream) const;
  void end_stream(Stream& stream);
  void write_sdp_file();

  DatagramSink& socket_;
  std::string identity_;
  SdpFile sdp_file_;
  // At most kMaxTracksPerMember, the oldest first.
  std::list<Stream> streams_;
  std::map<uint8_t, Stream*> tracks_;  // By track id
  // The tracks whose packets have arrived before their announcement, and whether the rest of such
  // a keyframe is still to come.
  std::map<uint8_t, bool> early_tracks_;
};

}  // namespace listcast::bridge
