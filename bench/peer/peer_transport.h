#pragma once

#include "bench/peer/forwarder.h"

namespace listcast::bench {

// WebRTC without Listcast's signaling. The first connection sends, and the last one receives.
class PeerTransport : public Transport {
 public:
  explicit PeerTransport(TransportOptions transport_options)
      : options(std::move(transport_options)), port_(options.open_port()) {}

  browser::PeerConnection& add_connection() {
    return connections.emplace_back(*port_, options.listener, random_, kAudioSsrc);
  }

  bool is_ready() const override { return connections.back().is_connected(); }
  void send_packets(TimePoint now, Packets packets) override {
    for (const browser::MediaPacket& packet : packets) connections.front().send_media(now, packet);
  }
  void handle_datagram(TimePoint now, uint16_t /*port_number*/, const ReceivedBatch& batch,
                       MutableBytes datagram) override {
    for (browser::PeerConnection& connection : connections) {
      connection.handle_datagram(now, now - batch.read_delay, batch.source, datagram);
    }
  }
  void run_timers(TimePoint now) override {
    for (browser::PeerConnection& connection : connections) connection.handle_timeout(now);
  }

  const TransportOptions options;
  std::deque<browser::PeerConnection> connections;

 private:
  // mediasoup_server.mjs expects it.
  static constexpr uint32_t kAudioSsrc = 10;

  std::unique_ptr<browser::UdpPort> port_;
  SystemRandom random_;
};

}  // namespace listcast::bench
