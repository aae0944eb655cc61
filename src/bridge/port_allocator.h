#pragma once

#include "io/udp_socket.h"

namespace listcast::bridge {

// An even RTP port and the RTCP port after it, reserved against other bridges on this machine.
//
// A player binds the UDP ports later, so the reservation is the TCP port of the same number. It is
// bound and never listens.
class PortReservation {
 public:
  PortReservation(const SocketAddress& address, io::FileDescriptor lock)
      : address_(address), lock_(std::move(lock)) {}

  const SocketAddress& get_rtp_address() const { return address_; }
  SocketAddress get_rtcp_address() const { return address_.with_port(address_.port + 1); }

 private:
  SocketAddress address_;
  io::FileDescriptor lock_;
};

// Reserves free port pairs in rotation, so that a player that still listens for a departed sender
// does not receive the next one.
class PortAllocator {
 public:
  static constexpr uint16_t kPortCount = 2000;

  // Uses up to kPortCount ports from that of `first_address`, which is even.
  explicit PortAllocator(const SocketAddress& first_address) : first_address_(first_address) {}

  // Throws std::runtime_error if no pair is free.
  PortReservation reserve_ports();

 private:
  SocketAddress first_address_;
  uint16_t next_offset_ = 0;
};

}  // namespace listcast::bridge
