#include "base/socket_address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstring>

namespace listcast {
namespace {

constexpr std::array<uint8_t, 12> kIpv4MappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

std::optional<SocketAddress> SocketAddress::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + colon + 1, end, port);
  if (error != std::errc() || parsed_end != end) return std::nullopt;

  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed != (host.find(':') != std::string_view::npos)) return std::nullopt;
  return parse_host(bracketed ? host.substr(1, host.size() - 2) : host, port);
}

std::optional<SocketAddress> SocketAddress::parse_host(std::string_view host, uint16_t port) {
  if (host.find('\0') != std::string_view::npos) return std::nullopt;
  const std::string terminated(host);
  if (in_addr ipv4{}; inet_pton(AF_INET, terminated.c_str(), &ipv4) == 1) {
    return from_ipv4(ntohl(ipv4.s_addr), port);
  }
  SocketAddress address{.port = port};
  if (inet_pton(AF_INET6, terminated.c_str(), address.ip.data()) != 1) return std::nullopt;
  return address;
}

SocketAddress SocketAddress::from_ipv4(uint32_t ipv4, uint16_t port) {
  SocketAddress address{.port = port};
  std::ranges::copy(kIpv4MappedPrefix, address.ip.begin());
  const uint32_t network_order = htonl(ipv4);
  std::memcpy(&address.ip[kIpv4MappedPrefix.size()], &network_order, sizeof(network_order));
  return address;
}

bool SocketAddress::is_ipv4() const {
  return std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), ip.begin());
}

uint32_t SocketAddress::get_ipv4() const {
  uint32_t network_order = 0;
  std::memcpy(&network_order, &ip[kIpv4MappedPrefix.size()], sizeof(network_order));
  return ntohl(network_order);
}

std::string SocketAddress::get_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (is_ipv4()) return inet_ntop(AF_INET, &ip[kIpv4MappedPrefix.size()], text.data(), text.size());
  return inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
}

std::string SocketAddress::to_string() const {
  return is_ipv4() ? fmt::format("{}:{}", get_host(), port)
                   : fmt::format("[{}]:{}", get_host(), port);
}

}  // namespace listcast
