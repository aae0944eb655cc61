#include "client/shared_port.h"

#include "client/call_transport.h"

namespace listcast::client {

SharedPort::SharedPort(DatagramSink& sink, Random& random)
    : sink_(sink), random_(random), close_repeater_(std::make_unique<link::CloseRepeater>(sink)) {}

SharedPort::~SharedPort() = default;

void SharedPort::handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                                 Duration read_delay) {
  if (link::get_channel(datagram) == link::Channel::kMedia) {
    if (!close_repeater_->handle_datagram(now, source, datagram))
      dispatch_media(now, source, datagram, read_delay);
    return;
  }
  // The sessions of two clients can have the same id, and each decrypts in place.
  Bytes copy;
  for (Client* client : clients_) {
    copy.assign(datagram.begin(), datagram.end());
    client->handle_directory_datagram(now, source, copy, read_delay);
  }
}

void SharedPort::dispatch_media(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                                Duration read_delay) {
  if (transports_.size() > 1) {
    for (const auto& transport : transports_) {
      if (transport->get_endpoint().has_session(datagram))
        return transport->handle_datagram(now, source, datagram, read_delay);
    }
  }
  // A handshake request or a reset names no session of this end.
  for (const auto& transport : transports_)
    transport->handle_datagram(now, source, datagram, read_delay);
}

void SharedPort::handle_timeout(TimePoint now) {
  std::erase_if(transports_, [](const auto& transport) { return transport.use_count() == 1; });
  for (const auto& transport : transports_) transport->handle_timeout(now);
}

TimePoint SharedPort::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& transport : transports_)
    deadline = std::min(deadline, transport->get_next_deadline());
  return deadline;
}

std::shared_ptr<CallTransport> SharedPort::acquire_transport(const TransportOptions& options,
                                                             std::optional<CallId> call) {
  std::shared_ptr<CallTransport> selected;
  for (const auto& transport : transports_) {
    // One that no core holds may have missed a new topology.
    if (transport.use_count() == 1 || !transport->can_add_member()) continue;
    if (call && transport->get_call() == call) return transport;
    if (!call || !transport->get_call()) selected = transport;
  }
  if (selected) return selected;
  selected = std::make_shared<CallTransport>(options, sink_, *close_repeater_, random_);
  if (send_drop_log_ != nullptr) selected->get_endpoint().set_send_drop_log(*send_drop_log_);
  return transports_.emplace_back(std::move(selected));
}

void SharedPort::visit_relay_sessions(
    const std::function<void(CallId, RelayId, const link::Session&)>& visitor) const {
  for (const auto& transport : transports_) {
    const std::optional<CallId> call = transport->get_call();
    for (const RelayPath& path : transport->get_attachments().get_paths()) {
      if (const link::Session* session = path.find_session(); session != nullptr && call)
        visitor(*call, path.get_relay(), *session);
    }
  }
}

}  // namespace listcast::client
