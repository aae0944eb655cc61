#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/network/platform.h"
#include "tests/sim/process.h"
#include "tests/sim/scenario/shared_network.h"
#include "tests/sim/scenario/simulated_websocket.h"

namespace listcast::sim {

// A loopback interface without delay that connects the lab's sockets and the simulated nodes, and
// the lab's threads as tasks on simulated time.
class SimulatedPlatform final : public lab::Platform, public Network {
 public:
  explicit SimulatedPlatform(World& world) : world_(world) {}

  TimePoint read_clock() const override { return kClockOrigin + world_.get_time(); }
  WallTime read_wall_clock() const override { return kWallClockOrigin + world_.get_time(); }
  void sleep_until(TimePoint time) override;
  std::unique_ptr<lab::Sockets> create_sockets(bool uses_gro) override;
  std::unique_ptr<lab::SignalingClient> create_signaling_client() override;
  std::jthread start_loop(const std::string& name, lab::LoopPriority priority,
                          std::function<TimePoint()> run_tick) override;

  size_t add_host(Process& process) override;
  void set_host_address(Process& process, uint32_t ipv4);
  void send_datagram(size_t host, uint16_t port, const SocketAddress& destination,
                     ByteView bytes) override;
  uint16_t allocate_port() { return next_ephemeral_port_++; }
  void add_websocket_server(const std::string& url, WebSocketServer& server) {
    websocket_servers_[url] = &server;
  }

  void schedule_network_rates(TimePoint origin,
                              const std::vector<SharedNetwork::RateChange>& changes) {
    shared_network_.schedule_rates(origin - kClockOrigin, changes);
  }

  // Depends on the time, destination and content of every datagram so far.
  uint64_t get_traffic_hash() const { return traffic_hash_; }

 private:
  class SocketSet;
  class SignalingClient;
  struct Binding {
    SocketSet* sockets;
    uint32_t tag;
  };

  static constexpr TimePoint kClockOrigin{1h};

  void run_loop(const std::function<TimePoint()>& run_tick);
  void route_datagram(const SocketAddress& source, const SocketAddress& destination,
                      ByteView bytes);
  void deliver_datagram(const SocketAddress& source, const SocketAddress& destination,
                        ByteView bytes);

  World& world_;
  SharedNetwork shared_network_{world_};
  std::deque<std::function<TimePoint()>> loops_;
  // By IPv4 address and port.
  absl::flat_hash_map<std::pair<uint32_t, uint16_t>, Binding> bindings_;
  absl::flat_hash_map<uint32_t, Process*> processes_;
  std::vector<uint32_t> host_addresses_;
  uint16_t next_ephemeral_port_ = 32768;
  std::map<std::string, WebSocketServer*> websocket_servers_;
  // Whether a process is inside send_datagram.
  bool is_sending_ = false;
  uint64_t traffic_hash_ = 0;
};

}  // namespace listcast::sim
