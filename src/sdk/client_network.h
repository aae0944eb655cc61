#pragma once

#include <deque>

#include "client/client_core.h"
#include "discovery/list_poller.h"
#include "io/udp_socket.h"
#include "sdk/cluster_source.h"
#include "tunnel/transport_selector.h"

namespace listcast::sdk {

// Media that has waited this long is useless to a conversation. Delivering it would prolong an
// overload.
inline constexpr Duration kMaxMediaAge = 400ms;

// What the connection of a tunnel reports, from another thread.
struct TunnelEvent {
  enum class Kind : uint8_t { kOpened, kMessage, kClosed };

  tunnel::TransportSelector::TunnelId id = 0;
  Kind kind{};
  // The message, or why the connection has ended.
  std::string bytes;
  std::shared_ptr<http::WebSocket> socket;
  TimePoint time;
};

// Everything between one client core and the nodes: its UDP socket, the tunnel that replaces it
// where UDP is blocked, and the polls for a newer node list. Not thread-safe.
class ClientNetwork final : public DatagramSink, private tunnel::TransportSelector::Owner {
 public:
  // Starts a connection whose events reach push_event.
  using TunnelOpener = std::function<void(tunnel::TransportSelector::TunnelId, const http::Url&)>;
  // Gets a datagram for the core, which has waited for `read_delay` at `now`.
  using DatagramHandler = std::function<void(TimePoint now, const SocketAddress& source,
                                             MutableBytes datagram, Duration read_delay)>;

  ClientNetwork(const SocketAddress& local_address, std::string site, TunnelOpener open_tunnel,
                Random& random);

  void set_view(std::shared_ptr<const ClusterView> view);
  const std::shared_ptr<const ClusterView>& get_view() const { return view_; }
  const io::UdpSocket& get_socket() const { return socket_; }
  bool is_tunneled() const { return selector_.is_tunneled(); }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  TimePoint find_receive_drop_time() override {
    return std::max(discard_time_, socket_.find_receive_drop_time());
  }
  // The two handlers may call the other methods, as may other threads while a handler waits.
  void read_socket(const DatagramHandler& handle_datagram);
  void read_tunnels(const DatagramHandler& handle_datagram);
  void push_event(TunnelEvent event);

  // Call it after the core has run.
  void observe_core(TimePoint now, const client::ClientCore& core);
  void handle_timeout(TimePoint now, client::ClientCore& core);
  TimePoint get_next_deadline() const;

  discovery::ListPoller& get_poller() { return poller_; }
  // Ignores a repetition of the previous one.
  void report_diagnostic(Diagnostic diagnostic);
  std::vector<Diagnostic> take_diagnostics() { return std::exchange(diagnostics_, {}); }

 private:
  // Returns false if it has discarded `datagram` as stale media.
  bool deliver_datagram(TimePoint arrival_time, const SocketAddress& source, MutableBytes datagram,
                        const DatagramHandler& handle_datagram);
  std::vector<http::Url> list_gateway_urls() override;
  void open_tunnel(tunnel::TransportSelector::TunnelId id, const http::Url& url) override;
  void report_transport(const std::string& message) override;

  Random& random_;
  TunnelOpener open_tunnel_;
  // The configured site, or else that of the latest primary relay.
  std::string site_;
  std::shared_ptr<const ClusterView> view_;
  io::UdpSocket socket_;
  tunnel::TransportSelector selector_{*this, socket_, random_};
  discovery::ListPoller poller_{*this, random_};
  // The datagrams that were too old to handle had arrived before this time.
  TimePoint discard_time_ = TimePoint::min();
  std::deque<TunnelEvent> events_;
  size_t event_size_ = 0;
  std::vector<Diagnostic> diagnostics_;
  std::string last_diagnostic_message_;
};

}  // namespace listcast::sdk
