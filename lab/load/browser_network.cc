#include "lab/load/browser_network.h"

namespace listcast::lab {
namespace {

using browser::WebSocketEvent;
using enum WebSocketEvent::Kind;

// How often an event on a cut path is tried again.
constexpr Duration kRetransmissionInterval = 50ms;
// Without acknowledgements, TCP sends new data only until its first timeout. In Linux, that exceeds
// the round trip by at least this, and a tail loss probe can postpone it.
constexpr Duration kMinTcpTimeoutMargin = 210ms;
// How much later than another machine this one may apply a fault, apart from their clocks' offset.
constexpr Duration kMaxFaultSkew = 20ms;

// The end of a connection must not overtake the news that its gateway was killed silently.
Duration get_close_delay(const MachineContext& machine) {
  if (!machine.layout.machines.is_distributed() ||
      std::ranges::none_of(machine.scenario.faults, &Fault::silent)) {
    return {};
  }
  return kMaxFaultSkew + from_seconds(machine.scenario.environment.wall_clock_offset_max_ms / 1000);
}

}  // namespace

class BrowserNetwork::WebSocket final : public browser::WebSocket {
 public:
  WebSocket(BrowserNetwork& network, Connection& connection)
      : network_(network), connection_(connection) {}
  ~WebSocket() override { network_.delay_event(connection_, Direction::kUp, {kClose}); }

  void send_text(std::string text) override {
    network_.delay_event(connection_, Direction::kUp, {kMessage, std::move(text)});
  }

  std::optional<WebSocketEvent> take_event() override {
    if (connection_.arrived_events.empty()) return {};
    WebSocketEvent event = std::move(connection_.arrived_events.front());
    connection_.arrived_events.pop_front();
    return event;
  }

 private:
  BrowserNetwork& network_;
  Connection& connection_;
};

class BrowserNetwork::UdpPort final : public browser::UdpPort {
 public:
  explicit UdpPort(HomeNetwork& network) : network_(network), number_(network.open_port()) {}
  ~UdpPort() override { network_.close_port(number_); }

  uint16_t get_number() const override { return number_; }
  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    network_.send_from_port(number_, destination, batch, datagram_size);
  }

 private:
  HomeNetwork& network_;
  uint16_t number_;
};

BrowserNetwork::BrowserNetwork(ThreadContext& context, const PlannedParticipant& plan,
                               HomeNetwork& home_network, std::function<void()> wake_participant)
    : context_(context),
      plan_(plan),
      home_network_(home_network),
      wake_participant_(std::move(wake_participant)) {}

EndpointIndex BrowserNetwork::find_gateway(const std::string& url) const {
  const ClusterLayout& layout = context_.machine.layout;
  if (const auto entry = layout.gateway_by_url.find(url); entry != layout.gateway_by_url.end())
    return entry->second;
  throw std::runtime_error("a gateway has named the URL " + url +
                           ", which no gateway of the run has");
}

std::unique_ptr<browser::WebSocket> BrowserNetwork::open_websocket(const std::string& gateway_url) {
  Connection& connection = connections_.emplace_back(Connection{find_gateway(gateway_url)});
  // TCP's round trip precedes that of the WebSocket.
  delay_event(
      connection, Direction::kUp, {kOpen},
      get_base_delay(connection, Direction::kUp) + get_base_delay(connection, Direction::kDown));
  return std::make_unique<WebSocket>(*this, connection);
}

std::unique_ptr<browser::UdpPort> BrowserNetwork::open_udp_port() {
  return std::make_unique<UdpPort>(home_network_);
}

void BrowserNetwork::silence_connections() {
  for (Connection& connection : connections_) {
    connection.is_silent = true;
    connection.delayed_events = {};
  }
}

Duration BrowserNetwork::get_base_delay(const Connection& connection, Direction direction) const {
  const ClusterLayout& layout = context_.machine.layout;
  const size_t site = layout.nodes[connection.gateway].site;
  return from_seconds(context_.machine.scenario.home_links.classes[plan_.home_link_class].delay_ms /
                      1000) +
         (direction == Direction::kUp ? layout.site_delays[plan_.site][site]
                                      : layout.site_delays[site][plan_.site]);
}

std::optional<Duration> BrowserNetwork::find_delay(const Connection& connection,
                                                   Direction direction) const {
  if (context_.machine.silent_nodes[connection.gateway]) return {};
  EndpointIndex source = context_.machine.layout.get_participant_endpoint(plan_.index);
  EndpointIndex destination = connection.gateway;
  if (direction == Direction::kDown) std::swap(source, destination);
  const auto added_delay = context_.thread.get_link_faults().find_stream_delay(source, destination);
  if (!added_delay) return {};
  return get_base_delay(connection, direction) + *added_delay;
}

void BrowserNetwork::delay_event(Connection& connection, Direction direction, WebSocketEvent event,
                                 Duration extra_delay) {
  if (connection.is_silent) return;
  const Duration delay =
      find_delay(connection, direction).value_or(get_base_delay(connection, direction));
  connection.delayed_events[static_cast<size_t>(direction)].push_back(
      {context_.now + delay + extra_delay, std::move(event)});
}

std::optional<WebSocketEvent> BrowserNetwork::take_due_event(Connection& connection,
                                                             Direction direction) {
  std::deque<DelayedEvent>& events = connection.delayed_events[static_cast<size_t>(direction)];
  if (events.empty() || context_.now < events.front().due_time) return {};
  const bool is_acknowledged =
      find_delay(connection, direction == Direction::kUp ? Direction::kDown : Direction::kUp)
          .has_value();
  TimePoint& stall_time = connection.stall_times[static_cast<size_t>(direction)];
  const Duration timeout = kMinTcpTimeoutMargin + get_base_delay(connection, Direction::kUp) +
                           get_base_delay(connection, Direction::kDown);
  stall_time = is_acknowledged ? kNever : std::min(stall_time, context_.now + timeout);
  // A handshake needs both directions.
  if (!find_delay(connection, direction) || context_.now >= stall_time ||
      (!connection.socket && !is_acknowledged)) {
    events.front().due_time = context_.now + kRetransmissionInterval;
    return {};
  }
  WebSocketEvent event = std::move(events.front().event);
  events.pop_front();
  return event;
}

bool BrowserNetwork::advance_connection(Connection& connection) {
  const auto& outbound_events = connection.delayed_events[static_cast<size_t>(Direction::kUp)];
  // The page has abandoned it before its handshake.
  if (!connection.socket && outbound_events.size() > 1) return false;
  while (std::optional<WebSocketEvent> event = take_due_event(connection, Direction::kUp)) {
    if (event->kind == kClose) return false;
    if (event->kind == kMessage) {
      connection.socket->send_text(std::move(event->text));
    } else {
      connection.socket = context_.signaling->open_websocket(
          context_.machine.layout.nodes[connection.gateway].get_url(), wake_participant_);
    }
  }
  while (auto event = connection.socket ? connection.socket->take_event() : std::nullopt) {
    const Duration extra_delay = event->kind == kClose ? get_close_delay(context_.machine) : 0ns;
    delay_event(connection, Direction::kDown, std::move(*event), extra_delay);
  }
  while (std::optional<WebSocketEvent> event = take_due_event(connection, Direction::kDown)) {
    connection.arrived_events.push_back(std::move(*event));
  }
  return true;
}

void BrowserNetwork::handle_timeout() {
  connections_.remove_if([&](Connection& connection) { return !advance_connection(connection); });
}

TimePoint BrowserNetwork::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Connection& connection : connections_) {
    for (const std::deque<DelayedEvent>& events : connection.delayed_events) {
      if (!events.empty()) deadline = std::min(deadline, events.front().due_time);
    }
  }
  return deadline;
}

}  // namespace listcast::lab
