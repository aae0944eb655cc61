// An in-memory network and clock for unit tests of sans-I/O cores.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/datagram_sink.h"
#include "base/time.h"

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

    void send_train(const SocketAddress& destination, ByteView train,
                    size_t datagram_size) override {
      ++train_count;
      split_train(train, datagram_size, [&](ByteView bytes) {
        ++datagram_count;
        sent_size += bytes.size();
        network_.transmit({address, destination, {bytes.begin(), bytes.end()}});
      });
    }

    SocketAddress address;
    // A stopped port receives nothing and runs no timer.
    bool is_stopped = false;
    std::function<void(const SocketAddress&, MutableBytes)> handle_datagram;
    std::function<void()> handle_timeout;
    std::function<TimePoint()> get_next_deadline;
    size_t train_count = 0;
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
    in_flight_.emplace(now + duration, std::move(datagram));
  }

  void run_for(Duration duration) {
    const TimePoint end = now + duration;
    while (true) {
      TimePoint next = in_flight_.empty() ? kNever : in_flight_.begin()->first;
      for (Port& port : ports_) next = std::min(next, get_deadline(port));
      if (next > end) break;
      now = std::max(now, next);
      while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
        deliver(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
      }
      for (Port& port : ports_) {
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
  static TimePoint get_deadline(const Port& port) {
    return port.is_stopped || !port.get_next_deadline ? kNever : port.get_next_deadline();
  }

  void transmit(Datagram datagram) {
    if (!filter || filter(datagram)) deliver_after(delay, std::move(datagram));
  }

  void deliver(Datagram datagram) {
    for (Port& port : ports_) {
      if (port.address == datagram.destination && !port.is_stopped && port.handle_datagram) {
        port.handle_datagram(datagram.source, datagram.bytes);
      }
    }
  }

  std::list<Port> ports_;
  std::multimap<TimePoint, Datagram> in_flight_;
};

}  // namespace listcast::testing
