// Janus on its fastest path: VideoRoom cascading, with plain RTP in and out and no WebRTC stack.
#include "bench/peer/forwarder.h"
#include "bench/peer/janus_server.h"
#include "webrtc/srtp.h"

namespace listcast::bench {
namespace {

using nlohmann::json;

class RtpTransport final : public Transport {
 public:
  RtpTransport(TransportOptions options, const SocketAddress& destination)
      : options_(std::move(options)), destination_(destination) {}

  void send_frame(TimePoint /*now*/, const Frame& frame) override {
    for (const rtp::Packet& packet : packetizers_[frame.is_video].packetize_frame(frame)) {
      options_.sink.send_datagram(destination_, rtp::encode_packet(packet));
    }
  }

  void handle_datagram(TimePoint /*now*/, const ReceivedBatch& /*batch*/,
                       MutableBytes datagram) override {
    if (!webrtc::is_rtcp(datagram)) options_.handle_packet(datagram);
  }

 private:
  TransportOptions options_;
  SocketAddress destination_;
  // Janus tells a remote publisher's streams apart by SSRC 1000 + 10 * mindex.
  std::array<Packetizer, 2> packetizers_{Packetizer(1000), Packetizer(1010)};
};

class Janus final : public Forwarder {
 public:
  explicit Janus(const TrialOptions& options)
      : server_(options), handle_(server_.attach_handle()) {}

  pid_t get_pid() const override { return server_.get_pid(); }

  std::unique_ptr<Transport> add_participant(TransportOptions options) override {
    const std::vector<SocketAddress>& addresses = options.member_addresses;
    if (options.member_index == 0) {
      room_ = send_message({{"request", "create"}, {"publishers", addresses.size()}}).at("room");
    }
    const json publisher =
        send_message({{"request", "add_remote_publisher"},
                      {"room", room_},
                      {"iface", "127.0.0.1"},
                      {"streams",
                       {{{"type", "audio"}, {"mindex", 0}, {"mid", "0"}, {"codec", "opus"}},
                        {{"type", "video"}, {"mindex", 1}, {"mid", "1"}, {"codec", "vp8"}}}}});
    json streams = json::array();
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (index == options.member_index) continue;
      for (const int mid : {0, 1}) {
        streams.push_back({{"mid", std::to_string(mid)},
                           {"port", addresses[index].port},
                           {"ssrc", 2 * (options.member_index + 1) + mid}});
      }
    }
    send_message({{"request", "rtp_forward"},
                  {"room", room_},
                  {"publisher_id", publisher.at("id")},
                  {"host", "127.0.0.1"},
                  {"host_family", "ipv4"},
                  {"streams", streams}});
    return std::make_unique<RtpTransport>(
        std::move(options), SocketAddress::from_ipv4(kLoopback, publisher.at("port")));
  }

 private:
  json send_message(const json& body) const { return server_.send_message(handle_, body); }

  JanusServer server_;
  std::string handle_;
  json room_;
};

}  // namespace

std::unique_ptr<Forwarder> start_janus(const TrialOptions& options) {
  return std::make_unique<Janus>(options);
}

}  // namespace listcast::bench
