// Janus on its fastest path: VideoRoom cascading, with plain RTP in and out and no WebRTC stack.
#include <arpa/inet.h>
#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "bench/peer/forwarder.h"
#include "cluster/address_allocator.h"

namespace listcast::bench {
namespace {

using nlohmann::json;

constexpr uint32_t kLoopback = 0x7f000001;
// Janus tells a remote publisher's streams apart by SSRC 1000 + 10 * mindex.
constexpr std::array<uint32_t, 2> kSsrcs{1000, 1010};
constexpr std::array<uint8_t, 2> kPayloadTypes{111, 96};
constexpr std::array<uint32_t, 2> kTimestampSteps{960, 3000};

class RtpTransport final : public Transport {
 public:
  RtpTransport(TransportOptions options, const SocketAddress& destination)
      : options_(std::move(options)), destination_(destination) {}

  void send_frame(TimePoint /*now*/, const Frame& frame) override {
    const size_t stream = frame.is_video ? 1 : 0;
    const uint32_t frame_index = frame_counts_[stream]++;
    for (const MutableBytes& packet : frame.packets) {
      const bool is_last = frame.is_video && &packet == &frame.packets.back();
      ByteWriter writer(packet);
      writer.write<uint8_t>(0x80);
      writer.write<uint8_t>(kPayloadTypes[stream] | (is_last ? 0x80 : 0));
      writer.write(htons(++packet_counts_[stream]));
      writer.write(htonl(frame_index * kTimestampSteps[stream]));
      writer.write(htonl(kSsrcs[stream]));
      // The VP8 payload descriptor with a picture id, and the first byte of the frame header.
      writer.write<uint8_t>(&packet == &frame.packets.front() ? 0x90 : 0x80);
      writer.write<uint8_t>(0x80);
      writer.write(htons(0x8000 | frame_index));
      writer.write<uint8_t>(frame.is_keyframe ? 0 : 1);
      options_.sink.send_datagram(destination_, packet);
    }
  }

  void handle_datagram(TimePoint /*now*/, const SocketAddress& /*source*/,
                       MutableBytes datagram) override {
    const bool is_rtcp = datagram.size() >= 2 && datagram[1] >= 192 && datagram[1] <= 223;
    if (!is_rtcp) options_.handle_packet(datagram);
  }

 private:
  TransportOptions options_;
  SocketAddress destination_;
  std::array<uint32_t, 2> frame_counts_{};
  std::array<uint16_t, 2> packet_counts_{};
};

// Links the installed module `name` into `directory`, so that Janus loads no other.
void link_module(const std::filesystem::path& directory, const std::string& kind,
                 const std::string& name) {
  std::filesystem::create_directories(directory / kind);
  for (const auto& entry : std::filesystem::directory_iterator("/usr/lib")) {
    const std::filesystem::path module = entry.path() / "janus" / kind / name;
    if (entry.is_directory() && exists(module))
      return create_symlink(module, directory / kind / name);
  }
  throw std::runtime_error(fmt::format("{} is missing: install the Debian package janus", name));
}

io::SpawnOptions configure_janus(const TrialOptions& options, uint16_t http_port) {
  const std::filesystem::path& directory = options.scratch_directory;
  link_module(directory, "plugins", "libjanus_videoroom.so");
  link_module(directory, "transports", "libjanus_http.so");
  std::ofstream(directory / "janus.jcfg") << fmt::format(
      "general: {{ plugins_folder = \"{0}/plugins\"; transports_folder = \"{0}/transports\";\n"
      "  debug_level = 2; session_timeout = 0; interface = \"127.0.0.1\" }}\n",
      directory.string());
  std::ofstream(directory / "janus.transport.http.jcfg") << fmt::format(
      "general: {{ http = true; ip = \"127.0.0.1\"; port = {}; base_path = \"/janus\" }}\n",
      http_port);
  std::ofstream(directory / "janus.plugin.videoroom.jcfg") << "general: {}\n";
  return {.arguments = {"/usr/bin/janus", "-F", directory},
          .log_file = directory / "janus.log",
          .cpus = options.forwarder_cpus};
}

uint16_t find_free_port() {
  return cluster::make_free_port_allocator(SocketAddress::from_ipv4(kLoopback, 0))(
             {.port_kind = cluster::PortKind::kAdmin})
      .advertised.port;
}

class Janus final : public Forwarder {
 public:
  explicit Janus(const TrialOptions& options)
      : http_{"127.0.0.1", find_free_port()}, process_(configure_janus(options, http_.port)) {
    wait_until("Janus accepts a session", [&] {
      try {
        path_ += "/" + send_request({{"janus", "create"}}).at("id").dump();
        return true;
      } catch (const admin::HttpError&) {
        return false;
      }
    });
    path_ +=
        "/" +
        send_request({{"janus", "attach"}, {"plugin", "janus.plugin.videoroom"}}).at("id").dump();
  }

  pid_t get_pid() const override { return process_.get_pid(); }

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
  json send_request(json request) const {
    request["transaction"] = "benchmark";
    const json response = http_.request_json(admin::Method::kPost, path_, {}, request.dump());
    json data = response.value("plugindata", response).value("data", json());
    if (data.is_null() || data.contains("error")) {
      throw std::runtime_error(
          fmt::format("Janus refused {}: {}", request.dump(), response.dump()));
    }
    return data;
  }

  json send_message(const json& body) const {
    return send_request({{"janus", "message"}, {"body", body}});
  }

  admin::AdminClient http_;
  io::ChildProcess process_;
  std::string path_ = "/janus";
  json room_;
};

}  // namespace

std::unique_ptr<Forwarder> start_janus(const TrialOptions& options) {
  return std::make_unique<Janus>(options);
}

}  // namespace listcast::bench
