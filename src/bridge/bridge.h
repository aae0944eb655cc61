#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <nlohmann/json_fwd.hpp>

#include "bridge/output_table.h"
#include "bridge/rtp_input.h"
#include "io/event_loop.h"
#include "listcast/client.h"

namespace listcast::bridge {

struct InputOptions {
  const rtp::Codec* codec;
  // 0 selects a free port.
  uint16_t port = 0;
  // Where the encoder reads RTCP. 0 answers to the port that it sends from.
  uint16_t feedback_port = 0;
};

struct BridgeOptions {
  // The bridge sets its threading.
  ContextOptions context;
  ClientOptions client;
  std::vector<InputOptions> inputs;
  // The local IP address of all RTP ports, and the first port to select from.
  SocketAddress first_rtp_address;
  // If empty, sdp/<own identity>, which keeps bridges in one working directory apart.
  std::filesystem::path sdp_directory;
  // How long the players of a sender that has left keep running.
  Duration rejoin_timeout;
};

// Receives each event as a JSON object with an "event" member, and as a line of text.
using EventHandler = std::function<void(const nlohmann::json& event, const std::string& text)>;

// One participant whose tracks are plain RTP streams on local ports. It runs on `loop`.
class Bridge final : private Listener {
 public:
  // Throws std::invalid_argument for invalid options, and std::system_error for a port in use.
  Bridge(io::EventLoop& loop, const BridgeOptions& options, EventHandler handle_event);
  ~Bridge() override;

  // Runs the loop once, at most until `deadline`, and then the bridge's timers.
  void process_events(TimePoint deadline);

  Context& get_context() { return context_; }
  Client& get_client() { return client_; }
  // Set once the membership has ended without a leave.
  std::optional<RemovalReason> get_removal_reason() const { return removal_reason_; }
  // Reports the "summary" event.
  void report_statistics();

 private:
  void on_request_completed(const RequestResult& result) override;
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;
  void on_transport_changed(const TransportStatus& status) override;
  // The default writes to standard error, which can block.
  void on_diagnostic(const Diagnostic& diagnostic) override { report_warning(diagnostic.message); }

  void receive_player_feedback();
  void request_keyframes_for_new_players(TimePoint now);
  void open_input(const InputOptions& input, const SocketAddress& host);
  void open_output(RtpOutput& output, const TrackInfo& track);
  void report_warning(const std::string& message);

  io::EventLoop& loop_;
  EventHandler handle_event_;
  PortAllocator port_allocator_;
  io::UdpSocket output_socket_;
  TimePoint player_check_time_;
  uint64_t unforwarded_packet_count_ = 0;
  std::optional<RemovalReason> removal_reason_;
  Context context_;
  Client client_;
  OutputTable outputs_;
  std::list<RtpInput> inputs_;
};

}  // namespace listcast::bridge
