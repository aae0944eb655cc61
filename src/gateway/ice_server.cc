#include "gateway/ice_server.h"

#include <fmt/format.h>

#include "io/clock.h"
#include "webrtc/stun.h"

namespace listcast::gateway {
namespace {

constexpr size_t kMaxRouteCount = 16;

std::string draw_credential(Random& random) {
  return fmt::format("{:016x}{:016x}", random(), random());
}

}  // namespace

IceServer::Session::Session(IceServer& server, Random& random, DatagramHandler handle_datagram)
    : server_(server),
      handle_datagram_(std::move(handle_datagram)),
      username_fragment_(draw_credential(random)),
      password_(draw_credential(random)),
      receive_time_(io::read_clock()) {
  server_.sessions_by_username_[username_fragment_] = this;
}

IceServer::Session::~Session() {
  server_.sessions_by_username_.erase(username_fragment_);
  while (!routes_.empty()) remove_route(routes_.back());
}

void IceServer::Session::send_batch(ByteView batch, size_t datagram_size) {
  if (!selected_route_) return;
  server_.get_sink(*selected_route_)
      .send_datagram_batch(selected_route_->address, batch, datagram_size);
}

void IceServer::Session::handle_check(TimePoint now, const Route& route) {
  receive_time_ = now;
  std::erase(routes_, route);
  if (routes_.size() == kMaxRouteCount) remove_route(routes_.front());
  routes_.push_back(route);
  server_.sessions_by_route_[route] = this;
  if (!selected_route_) selected_route_ = route;
}

void IceServer::Session::remove_route(Route route) {
  std::erase(routes_, route);
  server_.sessions_by_route_.erase(route);
  if (selected_route_ == route) selected_route_.reset();
  if (route.is_tcp) server_.tcp_listener_.close_connection(route.address);
}

IceServer::IceServer(io::EventLoop& loop, const SocketAddress& listen_address,
                     const SocketAddress& advertised_address, webrtc::Counters& counters)
    : loop_(loop),
      counters_(counters),
      udp_socket_(listen_address,
                  {.records_arrival_time = true, .advertised_address = advertised_address}),
      tcp_listener_(loop, listen_address, [this](const SocketAddress& source, ByteView datagram) {
        return handle_datagram(io::read_clock(), {source, true}, datagram);
      }) {
  loop_.add_reader(udp_socket_.get_descriptor(), [this] {
    // Each session also has a socket of its own, so this one gets a read for each. What arrives
    // meanwhile waits for the next round, as it does in those.
    const TimePoint start_time = io::read_clock();
    for (size_t index = 0; index <= sessions_by_username_.size(); ++index) {
      const auto datagrams = udp_socket_.receive_batch();
      const TimePoint now = io::read_clock();
      for (const ReceivedBatch& datagram : datagrams) {
        max_read_delay_ = std::max(max_read_delay_, datagram.read_delay);
        handle_datagram(now - datagram.read_delay, {datagram.source}, datagram.bytes);
      }
      if (datagrams.size() < io::UdpSocket::kReceiveBatchSize ||
          now - datagrams.back().read_delay > start_time) {
        return;
      }
    }
  });
}

bool IceServer::handle_datagram(TimePoint arrival_time, const Route& route, ByteView datagram) {
  if (datagram.empty() || webrtc::is_stun(datagram)) {
    const bool is_valid = handle_stun(arrival_time, route, datagram);
    counters_.invalid_stun_count += !is_valid;
    return is_valid || sessions_by_route_.contains(route);
  }
  const auto entry = sessions_by_route_.find(route);
  if (entry == sessions_by_route_.end()) {
    ++counters_.unknown_source_count;
    return false;
  }
  Session& session = *entry->second;
  // Firefox nominates every route that it checks, also one that works only towards the gateway. Its
  // handshake shows which one it uses.
  if (!session.has_authentic_datagram_) session.selected_route_ = route;
  if (session.handle_datagram_(arrival_time, datagram)) {
    session.selected_route_ = route;
    session.receive_time_ = io::read_clock();
    session.has_authentic_datagram_ = true;
  }
  return true;
}

bool IceServer::handle_stun(TimePoint arrival_time, const Route& route, ByteView datagram) {
  const auto request = webrtc::BindingRequest::parse(datagram);
  if (!request) return false;
  const auto entry = sessions_by_username_.find(request->get_username_fragment());
  if (entry == sessions_by_username_.end()) return false;
  Session& session = *entry->second;
  // A forged source address must not take a route from another session.
  const auto owner = sessions_by_route_.find(route);
  if ((owner != sessions_by_route_.end() && owner->second != &session) ||
      !request->has_valid_integrity(session.password_)) {
    return false;
  }
  session.handle_check(arrival_time, route);
  get_sink(route).send_datagram(route.address,
                                request->encode_response(route.address, session.password_));
  return true;
}

DatagramSink& IceServer::get_sink(const Route& route) {
  return route.is_tcp ? static_cast<DatagramSink&>(tcp_listener_) : udp_socket_;
}

}  // namespace listcast::gateway
