// One Listcast relay and one directory node, with the real client core as the transport.
#include <fmt/core.h>

#include "admin/admin_client.h"
#include "auth/token.h"
#include "bench/peer/forwarder.h"
#include "client/client_core.h"
#include "cluster/cluster_file.h"
#include "cluster/generate.h"
#include "cluster/keys_file.h"
#include "io/clock.h"
#include "topology/topology.h"

namespace listcast::bench {
namespace {

constexpr std::string_view kSite = "site";

class ClientTransport final : public Transport, private Listener {
 public:
  ClientTransport(TransportOptions options, client::ClientOptions client_options)
      : options_(std::move(options)), core_(std::move(client_options), options_.sink, random_) {
    const TimePoint now = io::read_clock();
    core_.join(now);
    audio_track_ = core_.publish_track(now, {TrackKind::kAudio, "opus"}).track_id;
    video_track_ = core_.publish_track(now, {TrackKind::kVideo, "vp8"}).track_id;
  }

  bool is_ready() const override {
    return core_.get_roster().members.size() == options_.member_addresses.size() &&
           core_.get_statistics().mode == TransportMode::kRelay;
  }

  void send_frame(TimePoint now, const Frame& frame) override {
    for (const MutableBytes& packet : frame.packets) {
      core_.send(now, frame.is_video ? video_track_ : audio_track_, packet,
                 {frame.is_keyframe, &packet == &frame.packets.back()});
    }
    run_timers(now);
  }

  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram) override {
    core_.handle_datagram(now, source, datagram);
    client::dispatch_events(core_, *this);
  }

  uint64_t get_failover_count() const override { return core_.get_statistics().failover_count; }

  void run_timers(TimePoint now) override {
    if (core_.get_next_deadline() <= now) core_.handle_timeout(now);
    client::dispatch_events(core_, *this);
  }

 private:
  void on_packet(const PacketView& packet) override { options_.handle_packet(packet.payload); }

  TransportOptions options_;
  SystemRandom random_;
  client::ClientCore core_;
  uint8_t audio_track_ = 0;
  uint8_t video_track_ = 0;
};

cluster::GeneratedCluster write_cluster_files(const TrialOptions& options) {
  cluster::ClusterSpec spec{.sites = {{std::string(kSite), "region", 1, 1}}};
  spec.relay.telemetry = options.has_telemetry;
  if (options.max_hold_time_ms)
    spec.relay.max_hold_time = from_seconds(*options.max_hold_time_ms / 1000);
  SystemRandom random;
  cluster::GeneratedCluster generated = cluster::generate_cluster(
      spec, cluster::make_free_port_allocator(SocketAddress::from_ipv4(0x7f000001, 0)), random);
  cluster::save_cluster_config(options.scratch_directory / "cluster.toml", generated.config);
  cluster::save_cluster_keys(options.scratch_directory / "keys.toml", generated.keys);
  return generated;
}

io::ChildProcess start_node(const TrialOptions& options, const std::string& kind,
                            const std::string& name, const cluster::NodeAddress& admin_address) {
  const std::filesystem::path& directory = options.scratch_directory;
  io::SpawnOptions spawn{
      .arguments = {io::get_executable_path().replace_filename("listcast"), kind, "--cluster",
                    directory / "cluster.toml", "--keys", directory / "keys.toml", "--name", name},
      .log_file = directory / (kind + ".log"),
      .cpus = kind == "relay" ? options.forwarder_cpus : options.generator_cpus};
  if (kind == "directory")
    spawn.arguments.insert(spawn.arguments.end(), {"--data-directory", directory / "data"});
  io::ChildProcess process(spawn);
  const admin::AdminClient http{"127.0.0.1", admin_address.advertised.port};
  wait_until(name + " is ready", [&] { return http.is_ready(); });
  return process;
}

class Listcast final : public Forwarder {
 public:
  explicit Listcast(const TrialOptions& options)
      : seed_(options.seed),
        cluster_(write_cluster_files(options)),
        topology_(std::make_shared<topology::Topology>(cluster_.config)),
        relay_(start_node(options, "relay", cluster_.config.relays[0].name,
                          cluster_.config.relays[0].admin_address)),
        directory_(start_node(options, "directory", cluster_.config.directories[0].name,
                              cluster_.config.directories[0].admin_address)) {}

  pid_t get_pid() const override { return relay_.get_pid(); }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    const std::string token = auth::create_token(
        cluster_.keys.token[0], {.call = fmt::format("call-{}-{}", seed_, options.call_index),
                                 .identity = fmt::format("member-{}", options.member_index),
                                 .expiry = io::read_wall_clock() + 1h});
    return std::make_unique<ClientTransport>(
        std::move(options), client::ClientOptions{topology_, token, std::string(kSite)});
  }

 private:
  uint64_t seed_;
  cluster::GeneratedCluster cluster_;
  std::shared_ptr<const topology::Topology> topology_;
  io::ChildProcess relay_;
  io::ChildProcess directory_;
};

}  // namespace

std::unique_ptr<Forwarder> start_listcast(const TrialOptions& options) {
  return std::make_unique<Listcast>(options);
}

}  // namespace listcast::bench
