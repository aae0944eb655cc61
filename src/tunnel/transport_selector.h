#pragma once

#include <functional>
#include <map>

#include "base/datagram_sink.h"
#include "base/random.h"
#include "base/token_bucket.h"
#include "http/url.h"
#include "tunnel/channel.h"
#include "tunnel/node_set.h"

namespace listcast::tunnel {

// Carries one client's datagrams for nodes over UDP, or through a gateway while no node answers on
// UDP. The client's sessions see a change of transport as a NAT rebinding. Sans-I/O.
//
// While the client has no relay, it pings nodes over the current transport. Without an answer it
// opens tunnels, and moves to the first transport on which a node answers. An outage of the nodes
// therefore moves nobody. A tunnel that reaches only the directory or an isolated site is left
// only for a transport that reaches another relay. During a join or a leave, a tunnel through which
// a replica is silent is left for one through which that replica answers.
class TransportSelector {
 public:
  using TunnelId = uint64_t;

  // No method may call back into the selector.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns the gateways' URLs, the nearest first.
    virtual std::vector<http::Url> list_gateway_urls() = 0;
    // Leads to handle_open or handle_close.
    virtual void open_tunnel(TunnelId id, const http::Url& url) = 0;
    // Reports a change of transport, or why a search for one fails.
    virtual void report_transport(const std::string& message) = 0;
  };

  TransportSelector(Owner& owner, DatagramSink& udp_sink, Random& random)
      : owner_(owner), udp_sink_(udp_sink), random_(random) {}

  // `nodes` are those of `config`. Call it before the other methods.
  void set_cluster(std::shared_ptr<const cluster::ClusterConfig> config,
                   std::shared_ptr<const NodeSet> nodes);
  // Whether the client is in no call and joins none. It then opens no tunnel, but completes those
  // that are connecting, for its next join. Call it before set_is_cut_off.
  void set_is_idle(TimePoint now, bool is_idle);
  // Whether the client needs nodes, and has no working relay. `isolated_site` is that of relays
  // which answer it, but have lost the overlay.
  void set_is_cut_off(TimePoint now, bool is_cut_off, std::string_view isolated_site = {});
  // Whether the client is joining or leaving.
  void set_awaits_directory(bool awaits_directory);

  void send_batch(TimePoint now, const SocketAddress& destination, ByteView batch,
                  size_t datagram_size);
  // Sees each batch that arrives on UDP.
  void observe_udp_batch(TimePoint now, const SocketAddress& source, ByteView batch);

  void handle_open(TimePoint now, TunnelId id, std::shared_ptr<http::WebSocket> socket);
  // Returns the nodes' datagrams, which refer to `bytes`.
  std::vector<Datagram> handle_message(TimePoint now, TunnelId id, std::string& bytes);
  void handle_close(TimePoint now, TunnelId id, const std::string& error);

  // If handle_timeout(now) would close a former tunnel, calls `send` with that tunnel as the
  // transport. It may be the only way to relays of the client, as to those of another IP version.
  void use_retiring_tunnel(TimePoint now, const std::function<void()>& send);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  bool is_tunneled() const { return current_id_ != kUdp; }

 private:
  static constexpr TunnelId kUdp = 0;
  static constexpr uint32_t kMinReturnAnswerCount = 3;

  struct Tunnel {
    std::string url;
    TimePoint start_time;
    // Absent until the connection is open.
    std::optional<Channel> channel;
    TimePoint open_time;
    // Set by the gateway, which wants the client to leave.
    std::optional<std::string> notice;
    // kNever for the current tunnel, and for the candidates of a search.
    TimePoint close_time = kNever;
  };

  // The attempts to replace the current transport.
  struct Search {
    std::vector<http::Url> urls;
    TimePoint next_attempt_time;
    size_t attempt_count = 0;
    size_t failure_count = 0;
    // The current tunnel reaches some node, though no useful one.
    bool is_current_answered = false;
  };

  void record_ticket_proof(const SocketAddress& node, const Bytes& datagram);
  void observe_datagram(TimePoint now, TunnelId id, const SocketAddress& source, ByteView datagram);
  bool is_useful_node(TimePoint now, const SocketAddress& node) const;
  // Returns when a replica counts as silent, if it does not answer a datagram of `send_time`.
  TimePoint get_silence_time(TimePoint send_time) const;
  std::vector<SocketAddress> list_silent_replicas(TimePoint now) const;
  void handle_udp_answer(TimePoint now);
  void select_transport(TimePoint now, TunnelId id);
  void check_transports(TimePoint now);
  void start_search(TimePoint now);
  void end_search(TimePoint now);
  TimePoint get_attempt_time() const;
  bool is_candidate(TunnelId id) const;
  // The oldest first.
  std::vector<TunnelId> list_open_candidates() const;
  std::vector<SocketAddress> select_ping_targets(TimePoint now, bool includes_random_nodes);
  void send_pings(TimePoint now, TunnelId id, const std::vector<SocketAddress>& targets,
                  size_t size);

  Owner& owner_;
  DatagramSink& udp_sink_;
  Random& random_;
  std::shared_ptr<const cluster::ClusterConfig> config_;
  std::shared_ptr<const NodeSet> nodes_;

  std::map<TunnelId, Tunnel> tunnels_;
  TunnelId last_id_ = kUdp;
  TunnelId current_id_ = kUdp;
  std::optional<SocketAddress> last_answer_source_;
  // The latest request to each node since the last answer. A new tunnel repeats them at once.
  std::map<SocketAddress, Bytes> handshake_requests_;
  // The latest requests to relays, the oldest first. A new tunnel repeats them too, although their
  // sessions continue, because a relay's answer tells the gateway whose tunnel it is.
  std::vector<std::pair<SocketAddress, Bytes>> ticket_proofs_;

  bool is_idle_ = false;
  bool is_cut_off_ = false;
  std::string isolated_site_;
  bool awaits_directory_ = false;
  // While it does: when each replica was first sent a datagram since it was last heard.
  std::map<SocketAddress, TimePoint> replica_send_times_;
  TimePoint check_time_ = kNever;
  // The rounds of pings since the current transport last answered.
  uint32_t ping_round_count_ = 0;
  // From an answer to the next check. It grows while the client stays cut off.
  Duration recheck_delay_{};
  std::optional<Search> search_;
  TokenBucket attempt_limiter_{0.25, 8};

  // While the client is tunneled, it pings on UDP, and returns after consecutive answers.
  TimePoint udp_ping_time_ = kNever;
  bool is_udp_ping_answered_ = false;
  uint32_t udp_answer_count_ = 0;
  uint32_t required_answer_count_ = kMinReturnAnswerCount;
  std::optional<TimePoint> return_time_;
};

}  // namespace listcast::tunnel
