// An in-memory network and clock for unit tests of sans-I/O cores.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/datagram_sink.h"
#include "base/time.h"
#include "emulation/link.h"

namespace listcast::testing {

class MemoryNetwork {
 public:
  struct Datagram {
    SocketAddress source;
    SocketAddress destination;
    Bytes bytes;
  };

  // One bound address, with the timers of whatever is behind it.
  class Port final : public DatagramSink {
   public:
    Port(MemoryNetwork& network, const SocketAddress& local_address)
        : address(local_address), network_(network) {}

    void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                             size_t datagram_size) override {
      ++batch_count;
      split_datagram_batch(batch, datagram_size, [&](ByteView bytes) {
        ++datagram_count;
        sent_size += bytes.size();
        network_.transmit(*this, {address, destination, {bytes.begin(), bytes.end()}});
      });
    }

    TimePoint find_receive_drop_time() override { return receive_drop_time; }

    SocketAddress address;
    TimePoint receive_drop_time = TimePoint::min();
    // Optional access links. A datagram crosses its sender's uplink, `filter`, `delay` and its
    // receiver's downlink, in this order.
    std::optional<emulation::Link> uplink;
    std::optional<emulation::Link> downlink;
    // A stopped port receives nothing and runs no timer.
    bool is_stopped = false;
    std::function<void(const SocketAddress&, MutableBytes)> handle_datagram;
    std::function<void()> handle_timeout;
    std::function<TimePoint()> get_next_deadline;
    size_t batch_count = 0;
    size_t datagram_count = 0;
    size_t sent_size = 0;

   private:
    MemoryNetwork& network_;
  };

  // Returns a new port on the host 10.0.0.`host_index`.
  Port& bind(uint32_t host_index) {
    return bind(SocketAddress::from_ipv4(0x0a000000 + host_index, 1));
  }
  Port& bind(const SocketAddress& address) { return ports_.emplace_back(*this, address); }

  // Connects `port` to a core with the usual three functions.
  template <typename Core>
  void connect(Port& port, Core& core) {
    port.handle_datagram = [&](const SocketAddress& source, MutableBytes bytes) {
      core.handle_datagram(now, source, bytes);
    };
    port.handle_timeout = [&] { core.handle_timeout(now); };
    port.get_next_deadline = [&] { return core.get_next_deadline(); };
  }

  void deliver_after(Duration duration, Datagram datagram) {
    in_flight_.emplace(now + duration, InFlight{Stage::kNetwork, std::move(datagram)});
  }

  void run_for(Duration duration) {
    const TimePoint end = now + duration;
    while (true) {
      TimePoint next = in_flight_.empty() ? kNever : in_flight_.begin()->first;
      for (Port& port : ports_) {
        next = std::min(
            {next, get_deadline(port), get_deadline(port.uplink), get_deadline(port.downlink)});
      }
      if (next > end) break;
      now = std::max(now, next);
      while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
        advance_datagram(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
      }
      for (Port& port : ports_) {
        if (port.uplink) port.uplink->handle_timeout(now, LinkOutput{*this, Stage::kUplink});
        if (port.downlink) port.downlink->handle_timeout(now, LinkOutput{*this, Stage::kDownlink});
        if (get_deadline(port) <= now) port.handle_timeout();
      }
    }
    now = end;
  }

  TimePoint now{1000s};
  Duration delay = 10ms;
  // Returns false to drop a datagram.
  std::function<bool(const Datagram&)> filter;

 private:
  enum class Stage : uint8_t { kUplink, kNetwork, kDownlink };

  struct InFlight {
    Stage stage;
    Datagram datagram;
  };

  struct LinkOutput {
    void operator()(const emulation::Packet& packet, std::optional<TimePoint> arrival_time) const {
      if (!arrival_time) return;
      network.in_flight_.emplace(
          *arrival_time,
          InFlight{
              stage,
              {packet.source, packet.destination, {packet.bytes.begin(), packet.bytes.end()}}});
    }

    MemoryNetwork& network;
    Stage stage;
  };

  static TimePoint get_deadline(const std::optional<emulation::Link>& link) {
    return link ? link->get_next_deadline() : kNever;
  }

  static TimePoint get_deadline(const Port& port) {
    return port.is_stopped || !port.get_next_deadline ? kNever : port.get_next_deadline();
  }

  void transmit(Port& port, Datagram datagram) {
    if (!port.uplink) return advance_datagram({Stage::kUplink, std::move(datagram)});
    port.uplink->send_packet(now, {datagram.source, datagram.destination, datagram.bytes},
                             LinkOutput{*this, Stage::kUplink});
  }

  // Takes a datagram that has reached the end of its stage.
  void advance_datagram(InFlight in_flight) {
    Datagram& datagram = in_flight.datagram;
    if (in_flight.stage == Stage::kUplink) {
      if (!filter || filter(datagram)) deliver_after(delay, std::move(datagram));
      return;
    }
    for (Port& port : ports_) {
      if (port.address != datagram.destination || port.is_stopped || !port.handle_datagram)
        continue;
      if (in_flight.stage == Stage::kNetwork && port.downlink) {
        port.downlink->send_packet(now, {datagram.source, datagram.destination, datagram.bytes},
                                   LinkOutput{*this, Stage::kDownlink});
      } else {
        port.handle_datagram(datagram.source, datagram.bytes);
      }
    }
  }

  std::list<Port> ports_;
  std::multimap<TimePoint, InFlight> in_flight_;
};

}  // namespace listcast::testing
