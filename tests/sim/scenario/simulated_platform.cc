#include "tests/sim/scenario/simulated_platform.h"

namespace listcast::sim {

class SimulatedPlatform::SocketSet final : public lab::Sockets {
 public:
  explicit SocketSet(SimulatedPlatform& platform) : platform_(platform) {}

  lab::OpenSocket open_socket(const SocketAddress& address, uint32_t tag) override {
    const uint16_t port = address.port != 0 ? address.port : platform_.allocate_port();
    platform_.bindings_[{address.get_ipv4(), port}] = {this, tag};
    return {.port = port};
  }

  bool poll_sockets(const Handler& handle_datagram) override {
    size_t offset = 0;
    for (auto& [datagram, size] : datagrams_) {
      datagram.bytes = ByteView(buffer_).subspan(offset, size);
      offset += size;
      handle_datagram(datagram);
    }
    datagrams_.clear();
    buffer_.clear();
    return true;
  }

  void send_datagrams(std::span<lab::Datagram* const> datagrams,
                      lab::EmulatorStatistics& statistics) override {
    statistics.packet_count += datagrams.size();
    for (lab::Datagram* datagram : datagrams) {
      statistics.record_lateness(platform_.read_clock() - datagram->due_time);
      platform_.route_datagram(datagram->source, datagram->destination, datagram->get_bytes());
    }
  }

  uint64_t read_overflow_count() const override { return 0; }

  void receive_datagram(const lab::ReceivedDatagram& datagram) {
    datagrams_.emplace_back(datagram, datagram.bytes.size());
    buffer_.insert(buffer_.end(), datagram.bytes.begin(), datagram.bytes.end());
  }

 private:
  SimulatedPlatform& platform_;
  // Each with the size of its bytes, which follow each other in buffer_.
  std::vector<std::pair<lab::ReceivedDatagram, size_t>> datagrams_;
  Bytes buffer_;
};

class SimulatedPlatform::SignalingClient final : public lab::SignalingClient {
 public:
  explicit SignalingClient(SimulatedPlatform& platform) : platform_(platform) {}

  std::unique_ptr<browser::WebSocket> open_websocket(const std::string& gateway_url,
                                                     std::function<void()> notify_owner) override {
    return open_simulated_websocket(*platform_.websocket_servers_.at(gateway_url),
                                    std::move(notify_owner));
  }

 private:
  SimulatedPlatform& platform_;
};

void SimulatedPlatform::sleep_until(TimePoint time) {
  world_.run_until(std::max(time, read_clock()) - kClockOrigin);
}

std::unique_ptr<lab::Sockets> SimulatedPlatform::create_sockets(bool /*uses_gro*/) {
  return std::make_unique<SocketSet>(*this);
}

std::unique_ptr<lab::SignalingClient> SimulatedPlatform::create_signaling_client() {
  return std::make_unique<SignalingClient>(*this);
}

std::jthread SimulatedPlatform::start_loop(const std::string& /*name*/,
                                           lab::LoopPriority /*priority*/,
                                           std::function<TimePoint()> run_tick) {
  world_.schedule_after(
      0s, [this, &loop = loops_.emplace_back(std::move(run_tick))] { run_loop(loop); });
  return {};
}

void SimulatedPlatform::run_loop(const std::function<TimePoint()>& run_tick) {
  const TimePoint time = run_tick();
  if (time == kNever) return;
  world_.schedule_at(time - kClockOrigin, [this, &run_tick] { run_loop(run_tick); });
}

size_t SimulatedPlatform::add_host(Process& /*process*/) {
  host_addresses_.emplace_back();
  return host_addresses_.size() - 1;
}

void SimulatedPlatform::set_host_address(Process& process, uint32_t ipv4) {
  host_addresses_[process.get_host()] = ipv4;
  processes_[ipv4] = &process;
}

void SimulatedPlatform::send_datagram(size_t host, uint16_t port, const SocketAddress& destination,
                                      ByteView bytes) {
  const SocketAddress source = SocketAddress::from_ipv4(host_addresses_[host], port);
  if (destination.get_ipv4() != source.get_ipv4() && !is_sending_) {
    is_sending_ = true;
    route_datagram(source, destination, bytes);
    is_sending_ = false;
    return;
  }
  // A real socket never delivers a datagram, or its answer, inside the call that sends it.
  world_.schedule_after(0s, [this, source, destination, copy = Bytes(bytes.begin(), bytes.end())] {
    route_datagram(source, destination, copy);
  });
}

void SimulatedPlatform::route_datagram(const SocketAddress& source,
                                       const SocketAddress& destination, ByteView bytes) {
  const std::optional<Duration> delay = shared_network_.enqueue_datagram(read_clock(), bytes);
  if (!delay) return;
  if (*delay == 0ns) return deliver_datagram(source, destination, bytes);
  world_.schedule_after(*delay,
                        [this, source, destination, copy = Bytes(bytes.begin(), bytes.end())] {
                          deliver_datagram(source, destination, copy);
                        });
}

void SimulatedPlatform::deliver_datagram(const SocketAddress& source,
                                         const SocketAddress& destination, ByteView bytes) {
  traffic_hash_ = hash_datagram(traffic_hash_, world_.get_time(), destination.get_ipv4(), bytes);
  for (const uint32_t ipv4 : {0U, destination.get_ipv4()}) {
    const auto binding = bindings_.find({ipv4, destination.port});
    if (binding == bindings_.end()) continue;
    return binding->second.sockets->receive_datagram(
        {binding->second.tag, source, destination, read_clock(), bytes});
  }
  const auto process = processes_.find(destination.get_ipv4());
  if (process == processes_.end()) return;
  process->second->receive_datagram({source, destination.port, Bytes(bytes.begin(), bytes.end())});
}

}  // namespace listcast::sim
