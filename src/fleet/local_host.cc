#include "fleet/local_host.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "admin/http.h"

namespace listcast::fleet {

namespace ip = boost::asio::ip;

constexpr std::chrono::milliseconds kConnectionTimeout(700);

std::string get_host_name() {
  const std::string name = ip::host_name();
  return name.substr(0, name.find('.'));
}

SocketAddress find_source_address(std::span<const SocketAddress> destinations) {
  boost::asio::io_context context;
  boost::system::error_code error;
  for (const SocketAddress& destination : destinations) {
    ip::udp::socket socket(context);
    socket.connect({ip::make_address(destination.get_host()), destination.port}, error);
    if (error) continue;
    const std::string host = socket.local_endpoint().address().to_string();
    if (const auto address = SocketAddress::parse_host(host, 0)) return *address;
  }
  throw admin::HttpError(503, "no route leads to a directory node: " + error.message());
}

bool is_local_address(const SocketAddress& address) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const ip::udp::endpoint endpoint(ip::make_address(address.get_host()), 0);
  ip::udp::socket socket(context);
  socket.open(endpoint.protocol(), error);
  if (!error) socket.bind(endpoint, error);
  return !error;
}

bool accepts_connections(const SocketAddress& address) {
  boost::asio::io_context context;
  ip::tcp::socket socket(context);
  bool is_connected = false;
  socket.async_connect({ip::make_address(address.get_host()), address.port},
                       [&](const boost::system::error_code& error) { is_connected = !error; });
  context.run_for(kConnectionTimeout);
  return is_connected;
}

}  // namespace listcast::fleet
