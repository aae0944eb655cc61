#pragma once

#include <list>

#include "lab/browser/network.h"
#include "lab/load/home_network.h"

namespace listcast::lab {

// The sockets of a WebRTC participant. Its datagrams cross its home network. Its WebSockets are
// real, and their events wait here for the delay of that path, and for the end of its partitions.
// Every function uses ThreadContext::now.
class BrowserNetwork final : public browser::Network {
 public:
  // `wake_participant` is as in Participant::start_browser.
  BrowserNetwork(ThreadContext& context, const PlannedParticipant& plan, HomeNetwork& home_network,
                 std::function<void()> wake_participant);

  std::unique_ptr<browser::WebSocket> open_websocket(const std::string& gateway_url) override;
  std::unique_ptr<browser::UdpPort> open_udp_port() override;

  EndpointIndex find_gateway(const std::string& url) const;
  // The present connections send nothing more, not even their end.
  void silence_connections();

  void handle_timeout();
  TimePoint get_next_deadline() const;

 private:
  class WebSocket;
  class UdpPort;

  struct DelayedEvent {
    TimePoint due_time;
    browser::WebSocketEvent event;
  };

  struct Connection {
    EndpointIndex gateway = 0;
    // Null until the request to open it has reached the gateway.
    std::unique_ptr<browser::WebSocket> socket;
    // By Direction.
    std::array<std::deque<DelayedEvent>, 2> delayed_events;
    // What the page has not read yet.
    std::deque<browser::WebSocketEvent> arrived_events;
    // By direction: when it stops for lack of acknowledgements.
    std::array<TimePoint, 2> stall_times{kNever, kNever};
    bool is_silent = false;
  };

  // Returns nothing while the path is cut.
  std::optional<Duration> find_delay(const Connection& connection, Direction direction) const;
  Duration get_base_delay(const Connection& connection, Direction direction) const;
  void delay_event(Connection& connection, Direction direction, browser::WebSocketEvent event,
                   Duration extra_delay = {});
  std::optional<browser::WebSocketEvent> take_due_event(Connection& connection,
                                                        Direction direction);
  // Returns false once the connection has ended.
  bool advance_connection(Connection& connection);

  ThreadContext& context_;
  const PlannedParticipant& plan_;
  HomeNetwork& home_network_;
  std::function<void()> wake_participant_;
  std::list<Connection> connections_;
};

}  // namespace listcast::lab
