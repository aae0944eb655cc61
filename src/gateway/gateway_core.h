#pragma once

#include "gateway/connection_table.h"
#include "gateway/drain_pacer.h"
#include "gateway/gateway_status.h"
#include "gateway/gateway_telemetry.h"
#include "gateway/host.h"
#include "gateway/signaling_session.h"
#include "webrtc/dtls.h"

namespace listcast::gateway {

class BrowserSession;
struct CoreResources;

struct CoreOptions {
  std::shared_ptr<const GatewayConfig> config;
  // Of active and standby connections together.
  size_t max_connection_count = 400;
  // See membership::JoinParameters.
  uint64_t clock_id = 0;
  // Of its ICE usernames.
  std::string username_prefix;
  // The cores of one gateway share these two.
  std::shared_ptr<ConnectionCounts> connection_counts = std::make_shared<ConnectionCounts>();
  std::shared_ptr<const webrtc::DtlsContext> dtls = std::make_shared<webrtc::DtlsContext>();
};

// What a core has measured since the previous sample.
struct CoreSample {
  std::vector<BrowserSample> browsers;
  std::vector<RelaySessionSample> relay_sessions;
  // From and to browsers, in total.
  uint64_t packet_count = 0;
  // The longest time that a datagram waited in a socket.
  Duration max_delay{};
  bool limits_video = false;
  ConnectivitySample connectivity;
};

// The calls and browser sessions of one media thread. It has no socket, clock or thread.
//
// The driver passes all input, calls handle_timeout when get_next_deadline has passed, and reads
// get_next_deadline again after every call into the core. Input only queues output, which leaves
// with the next handle_timeout. Not thread-safe.
class GatewayCore {
 public:
  // The driver chooses it, and never uses it again.
  using SessionId = uint64_t;

  // `host` and `random` outlive the core.
  GatewayCore(CoreOptions options, Host& host, Random& random);
  ~GatewayCore();

  // `open_time` is when the WebSocket of `signaling` has opened.
  void open_session(TimePoint open_time, SessionId id, std::unique_ptr<SignalingSession> signaling);
  // Both ignore a session that has finished.
  void handle_message(TimePoint now, SessionId id, std::string_view message);
  void handle_close(TimePoint now, SessionId id);
  // Ends a session that has had no message, and leaves its WebSocket open.
  void discard_session(SessionId id);
  // Opens a session for `message` and closes it, also during a drain.
  void handle_single_message(TimePoint now, SessionId id,
                             std::unique_ptr<SignalingSession> signaling, std::string_view message);
  // For the gateway's media address. Returns whether `datagram` belongs to a session.
  bool handle_browser_datagram(TimePoint now, const IceRoute& route, ByteView datagram,
                               Duration read_delay = {});

  // Runs one round.
  void handle_timeout(TimePoint now);
  // The same for a driver whose time passes meanwhile: it calls run_round_step with the current
  // time until that returns false. The previous round has taken `previous_duration` of work.
  void start_round(TimePoint now, Duration previous_duration);
  bool run_round_step(TimePoint now);
  // Whether the next step handles a call's held input. Datagrams that are passed now are part of
  // it.
  bool is_between_calls() const;
  // See HoldPolicy::get_round_interval.
  Duration get_round_interval(TimePoint now) const;
  TimePoint get_next_deadline() const;

  void set_config(TimePoint now, std::shared_ptr<const GatewayConfig> config);
  // Asks the browsers to move, a few at a time, and refuses new connections. The cores of one
  // gateway share `pacer`, and a single one needs none.
  void start_drain(TimePoint now, std::shared_ptr<DrainPacer> pacer = nullptr);

  // Includes the closed sessions that still have a leave to save.
  size_t count_sessions() const { return sessions_.size(); }
  size_t count_calls() const;
  GatewayStatus get_status() const;
  CoreSample take_sample(TimePoint now);

 private:
  BrowserSession& create_session(TimePoint open_time, SessionId id,
                                 std::unique_ptr<SignalingSession> signaling);
  void open_directory_port(TimePoint now);
  void measure_load(TimePoint now);
  void send_drain_notices(TimePoint now);

  const std::unique_ptr<CoreResources> resources_;
  std::map<SessionId, std::unique_ptr<BrowserSession>> sessions_;
  std::vector<SessionId> finished_ids_;
  std::shared_ptr<DrainPacer> drain_pacer_;
  LoadMeter load_meter_;
  size_t standby_peer_count_ = 0;
  uint64_t round_count_ = 0;
  TimePoint load_time_;
};

}  // namespace listcast::gateway
