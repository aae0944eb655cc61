// One Listcast gateway with its relay and directory node, and the signaling of docs/gateway.md.
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/peer/local_cluster.h"
#include "bench/peer/webrtc_connection.h"
#include "http/async_client.h"

namespace listcast::bench {
namespace {

using nlohmann::json;

constexpr Duration kHeartbeatInterval = 1s;
// Spreads the phases of the members' periodic reports, as in calls that start at different times.
constexpr Duration kJoinInterval = 13ms;

// One participant's WebSocket. Thread-safe.
class Signaling {
 public:
  void set_websocket(const std::shared_ptr<http::WebSocket>& websocket) {
    const std::lock_guard lock(mutex_);
    websocket_ = websocket;
  }

  void store_message(const json& message) {
    const std::lock_guard lock(mutex_);
    messages_[message.at("type")] = message;
  }

  // Does nothing before set_websocket.
  void send_message(const json& message) {
    const std::lock_guard lock(mutex_);
    if (websocket_) websocket_->send_text(message.dump());
  }

  // Returns the newest message of `type` once, or else null. Throws after an error.
  json take_message(const std::string& type) {
    const std::lock_guard lock(mutex_);
    if (messages_.contains("error")) {
      throw std::runtime_error("the gateway's signaling has failed: " + messages_["error"].dump());
    }
    return std::exchange(messages_[type], nullptr);
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<http::WebSocket> websocket_;
  std::map<std::string, json> messages_;
};

class GatewayTransport final : public Transport {
 public:
  GatewayTransport(TransportOptions options, std::shared_ptr<Signaling> signaling)
      : options_(std::move(options)), signaling_(std::move(signaling)) {}

  bool is_ready() const override { return connection_.is_connected(); }
  void send_frame(TimePoint /*now*/, const Frame& frame) override { connection_.send_frame(frame); }

  void handle_datagram(TimePoint now, const ReceivedBatch& batch, MutableBytes datagram) override {
    connection_.handle_datagram(now, batch, datagram);
  }

  void run_timers(TimePoint now) override {
    connection_.run_timers(now);
    if (!is_ready() || now < heartbeat_time_) return;
    heartbeat_time_ = now + kHeartbeatInterval;
    signaling_->send_message({{"type", "heartbeat"}});
  }

  // Joins, publishes, and subscribes to all others. Returns true once that is done.
  bool advance_negotiation() {
    if (!signaling_->take_message("joined").is_null()) send_offer(json::array());
    if (const json answer = signaling_->take_message("answer"); !answer.is_null()) {
      connection_.apply_answer(answer.at("sdp"));
      signaling_->send_message({{"type", "answer_applied"}});
      ++answer_count_;
    }
    if (answer_count_ == 1 && offer_count_ == 1) subscribe_if_complete();
    return answer_count_ == 2;
  }

 private:
  void subscribe_if_complete() {
    const json message = signaling_->take_message("participants");
    if (message.is_null()) return;
    json subscriptions = json::array();
    size_t audio_mid = 0;
    for (const json& member : message.at("participants")) {
      audio_mid += 2;
      for (const json& track : member.at("tracks")) {
        subscriptions.push_back(
            {{"mid", std::to_string(audio_mid + (track.at("kind") == "video" ? 1 : 0))},
             {"member_id", member.at("member_id")},
             {"track_id", track.at("track_id")}});
      }
    }
    if (subscriptions.size() == 2 * (options_.member_addresses.size() - 1))
      send_offer(subscriptions);
  }

  void send_offer(const json& subscriptions) {
    signaling_->send_message({{"type", "state"}, {"version", ++offer_count_}});
    signaling_->send_message({{"type", "offer"},
                              {"sdp", connection_.create_offer(subscriptions.size() / 2)},
                              {"publications",
                               {{{"mid", WebRtcConnection::kSendMids[0]}, {"label", "microphone"}},
                                {{"mid", WebRtcConnection::kSendMids[1]}, {"label", "camera"}}}},
                              {"subscriptions", subscriptions}});
  }

  TransportOptions options_;
  std::shared_ptr<Signaling> signaling_;
  WebRtcConnection connection_{options_};
  unsigned offer_count_ = 0;
  unsigned answer_count_ = 0;
  TimePoint heartbeat_time_;
};

class Gateway final : public Forwarder {
 public:
  explicit Gateway(const TrialOptions& options)
      : cluster_(options, 1),
        process_(cluster_.start_node("gateway", get_node().name, get_node().admin_address,
                                     options.forwarder_cpus, {"--max-connections", "10000"})) {}

  pid_t get_pid() const override { return process_.get_pid(); }
  std::optional<pid_t> get_relay_pid() const override { return cluster_.get_relay_pid(); }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    std::this_thread::sleep_for(kJoinInterval);
    const auto signaling = std::make_shared<Signaling>();
    const auto store_error = [=](const std::string& error) {
      signaling->store_message({{"type", "error"}, {"message", error}});
    };
    http_.open_websocket(
        http::Url::parse("http://" + get_node().http_address.advertised.to_string() + "/v1/signal"),
        30s,
        [=, token = cluster_.create_token(options)](const http::HttpRequest&,
                                                    const auto& websocket) {
          signaling->set_websocket(websocket);
          signaling->send_message({{"type", "join"}, {"token", token}});
          return http::WebSocketCallbacks{
              [=](std::string_view text) { signaling->store_message(json::parse(text)); }, [] {}};
        },
        store_error);
    auto transport = std::make_unique<GatewayTransport>(std::move(options), signaling);
    transports_.push_back(transport.get());
    return transport;
  }

  void connect_participants(const WaitFunction& wait_until) override {
    wait_until("all participants have subscribed", [&] {
      return std::ranges::count_if(transports_, &GatewayTransport::advance_negotiation) ==
             std::ssize(transports_);
    });
  }

 private:
  const cluster::GatewayNode& get_node() const { return cluster_.get_config().gateways[0]; }

  LocalCluster cluster_;
  io::ChildProcess process_;
  http::AsyncClient http_{{}};
  std::vector<GatewayTransport*> transports_;
};

}  // namespace

std::unique_ptr<Forwarder> start_gateway(const TrialOptions& options) {
  return std::make_unique<Gateway>(options);
}

}  // namespace listcast::bench
