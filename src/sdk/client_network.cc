#include "sdk/client_network.h"

#include <algorithm>

#include "io/clock.h"
#include "tunnel/gateway_order.h"

namespace listcast::sdk {
namespace {

// Enough to discard a full socket. After it, timers and other clients get their turn.
constexpr Duration kMaxReadDuration = 50ms;
// Far above a gateway's window, which stays closed while the application processes no events.
constexpr size_t kMaxEventSize = 4 * 1024 * 1024;

size_t get_size(const TunnelEvent& event) {
  return sizeof(event) + event.bytes.size();
}

bool is_media(ByteView datagram) {
  return link::get_channel(datagram) == link::Channel::kMedia;
}

}  // namespace

ClientNetwork::ClientNetwork(const SocketAddress& local_address, std::string site,
                             TunnelOpener open_tunnel, Random& random)
    : random_(random),
      open_tunnel_(std::move(open_tunnel)),
      site_(std::move(site)),
      socket_(local_address, {.receives_batches = true, .records_arrival_time = true}) {}

void ClientNetwork::set_view(std::shared_ptr<const ClusterView> view) {
  view_ = std::move(view);
  const cluster::ClusterConfig& config = view_->topology.get_config();
  selector_.set_cluster({view_, &config}, {view_, &view_->nodes});
  if (view_->list_version) poller_.set_list(config, view_->list_version);
}

void ClientNetwork::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                        size_t datagram_size) {
  selector_.send_batch(io::read_clock(), destination, batch, datagram_size);
}

bool ClientNetwork::deliver_datagram(TimePoint arrival_time, const SocketAddress& source,
                                     MutableBytes datagram,
                                     const DatagramHandler& handle_datagram) {
  // The previous datagram's callbacks may have taken long, and another thread may have passed a
  // later time to the core during them.
  const TimePoint now = io::read_clock();
  if (now - arrival_time > kMaxMediaAge && is_media(datagram)) {
    discard_time_ = now - kMaxMediaAge;
    return false;
  }
  if (!poller_.handle_datagram(now, datagram))
    handle_datagram(now, source, datagram, now - arrival_time);
  return true;
}

void ClientNetwork::read_socket(const DatagramHandler& handle_datagram) {
  // A short read that ends with a discarded datagram is repeated at once.
  const TimePoint end_time = io::read_clock() + kMaxReadDuration;
  bool is_stale = false;
  do {
    is_stale = false;
    const auto batches = socket_.receive_batch();
    const TimePoint read_time = io::read_clock();
    for (const ReceivedBatch& batch : batches) {
      selector_.observe_udp_batch(io::read_clock(), batch.source, batch.bytes);
      split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
        is_stale = !deliver_datagram(read_time - batch.read_delay, batch.source, datagram,
                                     handle_datagram);
      });
    }
  } while (is_stale && io::read_clock() < end_time);
}

void ClientNetwork::read_tunnels(const DatagramHandler& handle_datagram) {
  // Events that arrive meanwhile wait for the other clients' turns.
  for (size_t count = events_.size(); count > 0; --count) {
    TunnelEvent event = std::move(events_.front());
    events_.pop_front();
    event_size_ -= get_size(event);
    const TimePoint now = io::read_clock();
    if (event.kind == TunnelEvent::Kind::kOpened) {
      selector_.handle_open(now, event.id, std::move(event.socket));
    } else if (event.kind == TunnelEvent::Kind::kClosed) {
      selector_.handle_close(now, event.id, event.bytes);
    } else {
      for (const auto& [source, bytes] : selector_.handle_message(now, event.id, event.bytes))
        deliver_datagram(event.time, source, bytes, handle_datagram);
    }
  }
}

void ClientNetwork::push_event(TunnelEvent event) {
  if (event.kind == TunnelEvent::Kind::kMessage && event_size_ > kMaxEventSize)
    return selector_.handle_close(event.time, event.id, "the gateway exceeds its window");
  event_size_ += get_size(event);
  events_.push_back(std::move(event));
}

void ClientNetwork::observe_core(TimePoint now, const client::ClientCore& core) {
  const ClientStatistics statistics = core.get_statistics();
  const bool has_relay =
      (statistics.mode == TransportMode::kRelay || statistics.mode == TransportMode::kMixed) &&
      !core.expects_relay_loss(now);
  const cluster::RelayNode* primary =
      has_relay ? view_->topology.find_relay(RelayId{statistics.relays.primary.value_or(0)})
                : nullptr;
  // On UDP the core finds the other sites' relays by itself.
  const bool is_isolated = primary != nullptr && is_tunneled() && core.is_primary_isolated();
  const bool is_idle = core.get_state() == MembershipState::kIdle;
  selector_.set_is_idle(now, is_idle);
  selector_.set_is_cut_off(now, !is_idle && (!has_relay || is_isolated),
                           is_isolated ? std::string_view(primary->site) : "");
  selector_.set_awaits_directory(core.get_state() == MembershipState::kJoining ||
                                 core.get_state() == MembershipState::kLeaving);
  if (site_.empty() && primary != nullptr) site_ = primary->site;
}

void ClientNetwork::handle_timeout(TimePoint now, client::ClientCore& core) {
  selector_.use_retiring_tunnel(now, [&] { core.abandon_failed_relays(now); });
  selector_.handle_timeout(now);
  poller_.handle_timeout(now);
}

TimePoint ClientNetwork::get_next_deadline() const {
  if (!events_.empty() || !diagnostics_.empty()) return TimePoint{};
  return std::min(selector_.get_next_deadline(), poller_.get_next_deadline());
}

void ClientNetwork::report_diagnostic(Diagnostic diagnostic) {
  if (std::exchange(last_diagnostic_message_, diagnostic.message) != diagnostic.message)
    diagnostics_.push_back(std::move(diagnostic));
}

std::vector<http::Url> ClientNetwork::list_gateway_urls() {
  std::vector<std::string> configured_urls;
  for (const http::Url& url : view_->configured_urls) configured_urls.push_back(url.to_string());
  std::vector<http::Url> urls;
  for (const std::string& text : tunnel::order_gateway_urls(view_->topology.get_config().gateways,
                                                            site_, configured_urls, random_)) {
    try {
      const http::Url url = http::Url::parse(text);
      if (std::ranges::count(urls, url.to_string(), &http::Url::to_string) == 0)
        urls.push_back(url);
    } catch (const std::invalid_argument& error) {
      report_transport(error.what());
    }
  }
  return urls;
}

void ClientNetwork::open_tunnel(tunnel::TransportSelector::TunnelId id, const http::Url& url) {
  open_tunnel_(id, url);
}

void ClientNetwork::report_transport(const std::string& message) {
  report_diagnostic({DiagnosticKind::kTunnel, message});
}

}  // namespace listcast::sdk
