// What a run needs from its machine: clocks, sockets and threads. The simulator has its own.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "lab/browser/network.h"
#include "lab/network/delay_line.h"
#include "lab/network/emulator_statistics.h"

namespace listcast::lab {

struct ReceivedDatagram {
  // The value given to open_socket.
  uint32_t socket_tag = 0;
  SocketAddress source;
  SocketAddress destination;
  // When the kernel queued it, so that polling adds no delay to an emulated link.
  TimePoint arrival_time;
  ByteView bytes;
};

struct OpenSocket {
  int descriptor = -1;
  uint16_t port = 0;
};

// The IPv4 UDP sockets that one thread polls.
class Sockets {
 public:
  using Handler = std::function<void(const ReceivedDatagram&)>;

  virtual ~Sockets() = default;

  // The address 0.0.0.0 serves every loopback address, and only the loopback interface. Port 0
  // selects a free port. Throws std::system_error.
  virtual OpenSocket open_socket(const SocketAddress& address, uint32_t tag) = 0;
  // Calls `handle_datagram` for waiting datagrams. Returns false if it left some unread.
  // `handle_datagram` may call open_socket.
  virtual bool poll_sockets(const Handler& handle_datagram) = 0;
  // Sends each datagram from its descriptor and source address, and counts it in `statistics`.
  virtual void send_datagrams(std::span<Datagram* const> datagrams,
                              EmulatorStatistics& statistics) = 0;
  // Returns how many datagrams were dropped because a receive buffer was full.
  virtual uint64_t read_overflow_count() const = 0;
};

// Opens the signaling connections of one thread's browsers.
class SignalingClient {
 public:
  virtual ~SignalingClient() = default;

  // `notify_owner` runs on any thread after each new event.
  virtual std::unique_ptr<browser::WebSocket> open_websocket(
      const std::string& gateway_url, std::function<void()> notify_owner) = 0;
};

enum class LoopPriority : uint8_t { kNormal, kHigh };

class Platform {
 public:
  virtual ~Platform() = default;

  virtual bool has_real_time() const { return false; }
  virtual TimePoint read_clock() const = 0;
  virtual WallTime read_wall_clock() const = 0;
  virtual void sleep_until(TimePoint time) = 0;
  virtual std::unique_ptr<Sockets> create_sockets(bool uses_gro) = 0;
  virtual std::unique_ptr<SignalingClient> create_signaling_client() = 0;
  // Calls `run_tick` soon, and again at each time that it returns, until that is kNever. The result
  // is not joinable if the loop has no thread of its own.
  virtual std::jthread start_loop(const std::string& name, LoopPriority priority,
                                  std::function<TimePoint()> run_tick) = 0;
};

}  // namespace listcast::lab
