// One Listcast relay and one directory node, with the real client core as the transport.
#include "bench/peer/local_cluster.h"
#include "client/client_core.h"
#include "io/clock.h"
#include "topology/topology.h"

namespace listcast::bench {
namespace {

class ClientTransport final : public Transport, private Listener {
 public:
  ClientTransport(TransportOptions options, client::ClientOptions client_options)
      : options_(std::move(options)),
        port_(options_.open_port()),
        core_(std::move(client_options), *port_, random_) {
    const TimePoint now = io::read_clock();
    core_.join(now);
    audio_track_ = core_.publish_track(now, {TrackKind::kAudio, "opus"}).track_id;
    video_track_ = core_.publish_track(now, {TrackKind::kVideo, "vp8"}).track_id;
  }

  bool is_ready() const override {
    return core_.get_roster().members.size() == options_.member_addresses.size() &&
           core_.get_statistics().mode == TransportMode::kRelay;
  }

  void send_packets(TimePoint now, Packets packets) override {
    for (const browser::MediaPacket& packet : packets) {
      core_.send(now, packet.is_video ? video_track_ : audio_track_,
                 rtp::encode_packet(packetizers_[packet.is_video].packetize_media(now, packet)),
                 {packet.is_keyframe, packet.is_end_of_frame});
    }
    run_timers(now);
  }

  void handle_datagram(TimePoint now, uint16_t /*port_number*/, const ReceivedBatch& batch,
                       MutableBytes datagram) override {
    core_.handle_datagram(now, batch.source, datagram);
    client::dispatch_events(core_, *this);
  }

  uint64_t get_failover_count() const override { return core_.get_statistics().failover_count; }

  void run_timers(TimePoint now) override {
    if (core_.get_next_deadline() <= now) core_.handle_timeout(now);
    client::dispatch_events(core_, *this);
  }

 private:
  void on_packet(const PacketView& packet) override {
    deliver_rtp_packet(packet.payload, options_.listener);
  }

  TransportOptions options_;
  std::unique_ptr<browser::UdpPort> port_;
  // Indexed by is_video.
  std::array<browser::Packetizer, 2> packetizers_{browser::Packetizer(1), browser::Packetizer(2)};
  SystemRandom random_;
  client::ClientCore core_;
  uint8_t audio_track_ = 0;
  uint8_t video_track_ = 0;
};

class Listcast final : public Forwarder {
 public:
  explicit Listcast(const TrialOptions& options)
      : cluster_(options, 0),
        topology_(std::make_shared<topology::Topology>(cluster_.get_config())) {}

  std::vector<pid_t> list_pids() const override { return {cluster_.get_relay_pid()}; }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    client::ClientOptions client_options{topology_, cluster_.create_token(options),
                                         LocalCluster::kSite};
    return std::make_unique<ClientTransport>(std::move(options), std::move(client_options));
  }

 private:
  LocalCluster cluster_;
  std::shared_ptr<const topology::Topology> topology_;
};

}  // namespace

std::unique_ptr<Forwarder> start_listcast(const TrialOptions& options) {
  return std::make_unique<Listcast>(options);
}

}  // namespace listcast::bench
