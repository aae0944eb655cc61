#pragma once

#include <filesystem>
#include <list>

#include "bridge/local_member.h"
#include "bridge/output_table.h"
#include "bridge/rtp_input.h"

namespace listcast::bridge {

struct InputOptions {
  const rtp::Codec* codec;
  // 0 selects a free port.
  uint16_t port = 0;
  // Where the encoder reads RTCP. 0 answers to the port that it sends from.
  uint16_t feedback_port = 0;
};

struct BridgeOptions {
  MemberOptions member;
  std::vector<InputOptions> inputs;
  // The local IP address of all RTP ports, and the first port to select from.
  SocketAddress first_rtp_address;
  // If empty, sdp/<own identity>, which keeps bridges in one working directory apart.
  std::filesystem::path sdp_directory;
  // How long the players of a sender that has left keep running.
  Duration rejoin_timeout;
};

// One participant whose tracks are plain RTP streams on local ports.
class Bridge final : public LocalMember {
 public:
  // Throws std::invalid_argument for invalid options, and std::system_error for a port in use.
  Bridge(io::EventLoop& loop, const BridgeOptions& options, EventHandler handle_event);
  ~Bridge() override;

  void process_events(TimePoint deadline) override;
  void finish_work() override;

 private:
  void on_roster_changed(const RosterInfo& roster) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;
  void on_transport_changed(const TransportStatus& status) override;

  void receive_player_feedback();
  void request_keyframes_for_new_players(TimePoint now);
  void open_input(const InputOptions& input, const SocketAddress& host);
  void open_output(RtpOutput& output, const TrackInfo& track);

  PortAllocator port_allocator_;
  io::UdpSocket output_socket_;
  TimePoint player_check_time_;
  uint64_t unforwarded_packet_count_ = 0;
  OutputTable outputs_;
  std::list<RtpInput> inputs_;
};

}  // namespace listcast::bridge
