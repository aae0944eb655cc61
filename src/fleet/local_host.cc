#include "fleet/local_host.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/udp.hpp>

#include "admin/http.h"

namespace listcast::fleet {

namespace ip = boost::asio::ip;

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

}  // namespace listcast::fleet
