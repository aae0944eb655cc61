#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "bridge/codec.h"
#include "bridge/port_allocator.h"
#include "io/udp_socket.h"
#include "listcast/types.h"

namespace listcast::bridge {

// Sends the tracks of one remote member to local ports, and keeps an SDP file that lists them.
class RtpOutput {
 public:
  // `socket` outlives the output. The file is <identity>.sdp in `sdp_directory`.
  RtpOutput(DatagramSink& socket, const std::filesystem::path& sdp_directory,
            const MemberInfo& member);
  // Ends every stream and removes the file.
  ~RtpOutput();
  RtpOutput(const RtpOutput&) = delete;
  RtpOutput& operator=(const RtpOutput&) = delete;

  void add_track(uint8_t track_id, const Codec& codec, PortReservation ports);
  // Sends an RTCP BYE, at which a player exits. Returns false for an unknown track.
  bool remove_track(uint8_t track_id);

  // Returns false, and drops the packet, for an unknown track or a payload that is not RTP.
  bool forward_packet(const PacketView& packet);

  const std::string& get_identity() const { return identity_; }
  const std::filesystem::path& get_sdp_file() const { return sdp_file_; }

 private:
  struct Stream {
    const Codec* codec;
    PortReservation ports;
    std::optional<uint32_t> ssrc;
  };

  void send_goodbye(const Stream& stream);
  void write_sdp_file() const;

  DatagramSink& socket_;
  std::string identity_;
  std::filesystem::path sdp_file_;
  std::map<uint8_t, Stream> streams_;
};

}  // namespace listcast::bridge
