// Janus as browsers use it: VideoRoom, with one connection that publishes and one that subscribes.
#include "bench/peer/janus_server.h"
#include "bench/peer/peer_transport.h"

namespace listcast::bench {
namespace {

using nlohmann::json;

struct JanusTransport final : PeerTransport {
  using PeerTransport::PeerTransport;

  // Janus refuses the id 0.
  size_t get_room() const { return options.call_index + 1; }

  browser::PeerConnection& publisher = add_connection();
  browser::PeerConnection& subscriber = add_connection();
};

class JanusWebRtc final : public Forwarder {
 public:
  explicit JanusWebRtc(const TrialOptions& options) : server_(options) {}

  std::vector<pid_t> list_pids() const override { return {server_.get_pid()}; }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    auto transport = std::make_unique<JanusTransport>(std::move(options));
    const std::string handle = server_.attach_handle();
    if (transport->options.member_index == 0) {
      server_.send_message(handle, {{"request", "create"},
                                    {"room", transport->get_room()},
                                    {"publishers", transport->options.member_addresses.size()}});
    }
    const json response =
        server_.send_message(handle,
                             {{"request", "joinandconfigure"},
                              {"ptype", "publisher"},
                              {"room", transport->get_room()},
                              {"id", transport->options.member_index + 1}},
                             {{"type", "offer"}, {"sdp", transport->publisher.create_offer({})}});
    transport->publisher.apply_answer(response.at("sdp"));
    transports_.push_back(transport.get());
    return transport;
  }

  void connect_participants(const WaitFunction& wait_until) override {
    for (const JanusTransport* transport : transports_) {
      wait_until("a publisher has connected", [&] { return transport->publisher.is_connected(); });
    }
    for (JanusTransport* transport : transports_) subscribe_to_call(*transport);
  }

 private:
  void subscribe_to_call(JanusTransport& transport) const {
    json streams = json::array();
    for (size_t index = 0; index < transport.options.member_addresses.size(); ++index) {
      if (index != transport.options.member_index) streams.push_back({{"feed", index + 1}});
    }
    const std::string handle = server_.attach_handle();
    const json response = server_.send_message(handle, {{"request", "join"},
                                                        {"ptype", "subscriber"},
                                                        {"room", transport.get_room()},
                                                        {"streams", streams}});
    server_.send_message(
        handle, {{"request", "start"}},
        {{"type", "answer"}, {"sdp", transport.subscriber.create_answer(response.at("sdp"))}});
  }

  JanusServer server_;
  std::vector<JanusTransport*> transports_;
};

}  // namespace

std::unique_ptr<Forwarder> start_janus_webrtc(const TrialOptions& options) {
  return std::make_unique<JanusWebRtc>(options);
}

}  // namespace listcast::bench
