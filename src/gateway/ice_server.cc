#include "gateway/ice_server.h"

#include <fmt/format.h>

#include "webrtc/dtls.h"
#include "webrtc/stun.h"

namespace listcast::gateway {
namespace {

constexpr size_t kMaxRouteCount = 16;

std::string draw_credential(Random& random, const std::string& prefix = "") {
  return fmt::format("{:016x}{:016x}", random(), random()).replace(0, prefix.size(), prefix);
}

}  // namespace

IceServer::Session::Session(TimePoint now, IceServer& server, Random& random, Handler& handler)
    : server_(server),
      handler_(handler),
      username_fragment_(draw_credential(random, server.username_prefix_)),
      password_(draw_credential(random)),
      receive_time_(now) {
  server_.sessions_by_username_[username_fragment_] = this;
}

IceServer::Session::~Session() {
  server_.sessions_by_username_.erase(username_fragment_);
  while (!routes_.empty()) remove_route(routes_.back());
}

void IceServer::Session::send_batch(ByteView batch, size_t datagram_size) {
  if (!selected_route_) return;
  server_.host_.get_browser_sink(selected_route_->is_tcp)
      .send_datagram_batch(selected_route_->address, batch, datagram_size);
}

bool IceServer::Session::handle_check(TimePoint now, const IceRoute& route) {
  if (std::erase(routes_, route) == 0) {
    if (!server_.host_.add_route(route)) return false;
    if (has_authentic_datagram_) handler_.handle_new_route(now);
  }
  receive_time_ = now;
  if (routes_.size() == kMaxRouteCount) remove_route(routes_.front());
  routes_.push_back(route);
  server_.sessions_by_route_[route] = this;
  if (!selected_route_) selected_route_ = route;
  return true;
}

void IceServer::Session::handle_datagram(TimePoint now, TimePoint arrival_time,
                                         const IceRoute& route, ByteView datagram) {
  // Firefox nominates every route that it checks, also one that works only towards the gateway. Its
  // handshake shows which one it uses.
  if (!has_authentic_datagram_) selected_route_ = route;
  if (handler_.handle_datagram(now, arrival_time, datagram)) {
    selected_route_ = route;
    receive_time_ = now;
    has_authentic_datagram_ = true;
  }
}

void IceServer::Session::remove_route(IceRoute route) {
  std::erase(routes_, route);
  server_.sessions_by_route_.erase(route);
  if (selected_route_ == route) selected_route_.reset();
  server_.host_.remove_route(route);
}

bool IceServer::handle_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                                ByteView datagram) {
  if (datagram.empty() || webrtc::is_stun(datagram)) {
    const bool is_valid = handle_stun(arrival_time, route, datagram);
    if (!is_valid && !host_.transfer_datagram(arrival_time, route, datagram))
      ++counters_.invalid_stun_count;
    return is_valid || sessions_by_route_.contains(route);
  }
  const auto entry = sessions_by_route_.find(route);
  if (entry == sessions_by_route_.end()) {
    if (!host_.transfer_datagram(arrival_time, route, datagram)) ++counters_.unknown_source_count;
    return false;
  }
  Session& session = *entry->second;
  if (session.input_queue_ != nullptr && !webrtc::is_dtls(datagram)) {
    session.input_queue_->add_datagram(arrival_time, route, datagram);
  } else {
    session.handle_datagram(now, arrival_time, route, datagram);
  }
  return true;
}

void IceServer::handle_held_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                                     ByteView datagram) {
  const auto entry = sessions_by_route_.find(route);
  if (entry != sessions_by_route_.end())
    entry->second->handle_datagram(now, arrival_time, route, datagram);
}

bool IceServer::handle_stun(TimePoint arrival_time, const IceRoute& route, ByteView datagram) {
  const auto request = webrtc::BindingRequest::parse(datagram);
  if (!request) return false;
  const auto entry = sessions_by_username_.find(request->get_username_fragment());
  if (entry == sessions_by_username_.end()) return false;
  Session& session = *entry->second;
  // A forged source address must not take a route from another session.
  const auto owner = sessions_by_route_.find(route);
  if ((owner != sessions_by_route_.end() && owner->second != &session) ||
      !request->has_valid_integrity(session.password_) ||
      !session.handle_check(arrival_time, route)) {
    return false;
  }
  host_.get_browser_sink(route.is_tcp)
      .send_datagram(route.address, request->encode_response(route.address, session.password_));
  return true;
}

}  // namespace listcast::gateway
