// Listcast gateways with their relay and directory node, and the lab's emulated browsers.
#include <fmt/format.h>

#include <regex>

#include "bench/peer/local_cluster.h"
#include "io/clock.h"
#include "lab/browser/session.h"
#include "lab/browser/system_websocket.h"

namespace listcast::bench {
namespace {

// Spreads the phases of the members' periodic reports, as in calls that start at different times.
constexpr Duration kJoinInterval = 13ms;

class GatewayTransport final : public Transport,
                               private browser::Network,
                               private browser::SessionListener {
 public:
  GatewayTransport(TransportOptions options, http::AsyncClient& http_client,
                   browser::SessionOptions session_options, bool needs_standby, TimePoint join_time)
      : options_(std::move(options)),
        http_client_(http_client),
        session_options_(std::move(session_options)),
        needs_standby_(needs_standby),
        join_time_(join_time) {}

  bool is_ready() const override {
    return session_ && session_->is_ready() && (session_->has_standby() || !needs_standby_) &&
           session_->get_room().list_subscribed_tracks().size() ==
               2 * (options_.member_addresses.size() - 1);
  }

  void send_packets(TimePoint now, Packets packets) override {
    if (!session_) return;
    for (const browser::MediaPacket& packet : packets) session_->send_media(now, packet);
    session_->handle_timeout(now);
  }

  void handle_datagram(TimePoint now, uint16_t port_number, const ReceivedBatch& batch,
                       MutableBytes datagram) override {
    if (!session_) return;
    session_->handle_datagram(now, now - batch.read_delay, port_number, batch.source, datagram);
  }

  uint64_t get_failover_count() const override { return failover_count_; }

  void run_timers(TimePoint now) override {
    if (!session_ && now >= join_time_) {
      session_.emplace(now, page_, session_options_, static_cast<SessionListener&>(*this));
    }
    if (session_) session_->handle_timeout(now);
  }

  void leave_call(TimePoint now) override {
    if (session_) session_->leave_call(now);
  }
  bool has_left() const override { return has_left_; }

 private:
  std::unique_ptr<browser::WebSocket> open_websocket(const std::string& gateway_url) override {
    return browser::open_system_websocket(http_client_, gateway_url);
  }
  std::unique_ptr<browser::UdpPort> open_udp_port() override { return options_.open_port(); }

  void handle_packet(const browser::ReceivedPacket& packet) override {
    options_.listener.handle_packet(packet);
  }
  void handle_keyframe_request() override { options_.listener.handle_keyframe_request(); }
  void handle_gateway_change(const std::string& url) override { failover_count_ += url.empty(); }
  void handle_end(const std::string& code) override {
    has_left_ = code == "left";
    if (has_left_) return;
    fmt::print(stderr, "member {} of call {} has ended with {}\n", options_.member_index,
               options_.call_index, code);
  }

  TransportOptions options_;
  http::AsyncClient& http_client_;
  browser::SessionOptions session_options_;
  bool needs_standby_;
  TimePoint join_time_;
  SystemRandom random_;
  browser::Page page_{*this, random_};
  uint64_t failover_count_ = 0;
  bool has_left_ = false;
  std::optional<browser::Session> session_;
};

class Gateways final : public Forwarder {
 public:
  explicit Gateways(TrialOptions trial_options)
      : options_(std::move(trial_options)), cluster_(options_, options_.gateway_count) {
    for (const cluster::GatewayNode& node : cluster_.get_config().gateways) {
      std::vector<int> cpus = options_.forwarder_cpus;
      if (options_.gateway_count > 1) cpus = {cpus[processes_.size() % cpus.size()]};
      std::vector<std::string> arguments{"--max-connections", "10000"};
      if (const std::string file = options_.tls_file; !file.empty())
        arguments.insert(arguments.end(), {"--tls-certificate", file, "--tls-key", file});
      processes_.push_back(cluster_.start_node(node.name, cpus, arguments));
    }
  }

  std::vector<pid_t> list_pids() const override {
    std::vector<pid_t> pids(processes_.size());
    std::ranges::transform(processes_, pids.begin(), &io::ChildProcess::get_pid);
    return pids;
  }
  std::optional<pid_t> get_relay_pid() const override { return cluster_.get_relay_pid(); }

  std::map<std::string, uint64_t> read_drop_counts() const override {
    static const std::regex kCounter(R"re(dropped_packets_total\{reason="(\w+)"\} ([1-9]\d*))re");
    std::map<std::string, uint64_t> counts;
    for (const cluster::GatewayNode& node : cluster_.get_config().gateways) {
      const std::string metrics = cluster_.create_admin_client(node.admin_address)
                                      .send_request(admin::Method::kGet, "/metrics")
                                      .body;
      for (std::sregex_iterator match(metrics.begin(), metrics.end(), kCounter), end; match != end;
           ++match) {
        counts[(*match)[1]] += std::stoull((*match)[2]);
      }
    }
    return counts;
  }

  // Consecutive members of a call join through different gateways.
  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    const std::vector<cluster::GatewayNode>& nodes = cluster_.get_config().gateways;
    browser::SessionOptions session_options{{nodes[participant_count_++ % nodes.size()].get_url()},
                                            cluster_.create_token(options)};
    session_options.accepts_redirect = options_.accepts_redirect;
    const int64_t thread_count = nodes.size() > 1 ? 1 : std::ssize(options_.forwarder_cpus);
    join_time_ = std::max(join_time_ + kJoinInterval / thread_count, io::read_clock());
    return std::make_unique<GatewayTransport>(
        std::move(options), http_client_, std::move(session_options), nodes.size() > 1, join_time_);
  }

 private:
  const TrialOptions options_;
  LocalCluster cluster_;
  std::vector<io::ChildProcess> processes_;
  http::AsyncClient http_client_{options_.tls_file};
  size_t participant_count_ = 0;
  TimePoint join_time_;
};

// A cluster with one gateway for each CPU. They share nothing, and take the calls in turn.
class GatewayPerCore final : public Forwarder {
 public:
  explicit GatewayPerCore(const TrialOptions& options) {
    for (const int cpu : options.forwarder_cpus) {
      TrialOptions part = options;
      part.forwarder_cpus = {cpu};
      part.scratch_directory /= std::to_string(cpu);
      std::filesystem::create_directory(part.scratch_directory);
      clusters_.emplace_back(part);
    }
  }

  std::vector<pid_t> list_pids() const override {
    std::vector<pid_t> pids;
    pids.reserve(clusters_.size());
    for (const Gateways& cluster : clusters_) pids.push_back(cluster.list_pids().front());
    return pids;
  }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    Gateways& cluster = clusters_[options.call_index % clusters_.size()];
    return cluster.add_participant(std::move(options));
  }

 private:
  std::deque<Gateways> clusters_;
};

}  // namespace

std::unique_ptr<Forwarder> start_gateway(const TrialOptions& options) {
  if (options.forwarder == "gateway-per-core") return std::make_unique<GatewayPerCore>(options);
  return std::make_unique<Gateways>(options);
}

}  // namespace listcast::bench
