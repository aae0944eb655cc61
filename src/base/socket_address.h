#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

namespace listcast {

// An IP address and port. IPv4 addresses are stored IPv4-mapped (::ffff:a.b.c.d).
struct SocketAddress {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;
  // For the source of a datagram that a node's wildcard socket received: the local IP address that
  // it reached. Datagrams to a copy of this address leave from there. Comparisons ignore it.
  std::array<uint8_t, 16> local_ip{};

  // Parses "192.0.2.1:7000" or "[2001:db8::1]:7000".
  static std::optional<SocketAddress> parse(std::string_view text);
  // Parses "192.0.2.1" or "2001:db8::1".
  static std::optional<SocketAddress> parse_host(std::string_view host, uint16_t port);
  // `ipv4` is in host byte order: 0x7f000001 is 127.0.0.1.
  static SocketAddress from_ipv4(uint32_t ipv4, uint16_t port);

  bool is_ipv4() const;
  // 0.0.0.0 or ::
  bool is_wildcard() const { return is_ipv4() ? get_ipv4() == 0 : ip == decltype(ip){}; }
  bool is_loopback() const { return is_ipv4() ? get_ipv4() >> 24 == 127 : get_host() == "::1"; }
  // Returns the IPv4 address in host byte order.
  uint32_t get_ipv4() const;
  SocketAddress with_port(uint16_t new_port) const { return {ip, new_port}; }
  std::string get_host() const;
  std::string to_string() const;

  friend bool operator==(const SocketAddress& left, const SocketAddress& right) {
    return left.port == right.port && left.ip == right.ip;
  }
  friend auto operator<=>(const SocketAddress& left, const SocketAddress& right) {
    return std::tie(left.ip, left.port) <=> std::tie(right.ip, right.port);
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
};

}  // namespace listcast
