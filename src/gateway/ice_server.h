#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/random.h"
#include "gateway/input_queue.h"
#include "webrtc/counters.h"

namespace listcast::gateway {

// An ICE-lite agent for all browsers of one core, on UDP and TCP. Sans-I/O.
class IceServer {
 public:
  // One browser's credentials, and the routes on which it has proved them.
  class Session {
   public:
    class Handler {
     public:
      virtual ~Handler() = default;
      // Returns whether the datagram is authentic. It must not destroy a session.
      virtual bool handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram) = 0;
      // The browser has proved another route after its first authentic datagram.
      virtual void handle_new_route(TimePoint /*arrival_time*/) {}
    };

    Session(TimePoint now, IceServer& server, Random& random, Handler& handler);
    Session(const Session&) = delete;
    Session& operator=(const Session&) = delete;
    ~Session();

    const std::string& get_username_fragment() const { return username_fragment_; }
    const std::string& get_password() const { return password_; }
    // It precedes the first description.
    void extend_password(const std::string& suffix) { password_ += suffix; }
    // When the last authentic datagram was read, so that the gateway's own backlog is no silence.
    TimePoint get_receive_time() const { return receive_time_; }
    bool has_route() const { return selected_route_.has_value(); }
    SocketAddress get_address() const { return selected_route_.value_or(IceRoute{}).address; }
    // Its media passes through `queue` unless that is null.
    void set_input_queue(InputQueue* queue) { input_queue_ = queue; }
    // Uses the route on which the browser sends.
    void send_batch(ByteView batch, size_t datagram_size);

   private:
    friend class IceServer;

    // Returns false if another core has `route`.
    bool handle_check(TimePoint now, const IceRoute& route);
    void handle_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                         ByteView datagram);
    void remove_route(IceRoute route);

    IceServer& server_;
    Handler& handler_;
    InputQueue* input_queue_ = nullptr;
    const std::string username_fragment_;
    std::string password_;
    std::vector<IceRoute> routes_;  // In the order of their last checks
    std::optional<IceRoute> selected_route_;
    TimePoint receive_time_;
    bool has_authentic_datagram_ = false;
  };

  // The username fragments of all sessions start with `username_prefix`.
  IceServer(Host& host, webrtc::Counters& counters, std::string username_prefix)
      : host_(host), counters_(counters), username_prefix_(std::move(username_prefix)) {}

  // Returns whether the datagram belongs to a session.
  bool handle_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                       ByteView datagram);
  // For a datagram of an InputQueue.
  void handle_held_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                            ByteView datagram);

 private:
  bool handle_stun(TimePoint arrival_time, const IceRoute& route, ByteView datagram);

  Host& host_;
  webrtc::Counters& counters_;
  const std::string username_prefix_;
  std::map<std::string, Session*, std::less<>> sessions_by_username_;
  absl::flat_hash_map<IceRoute, Session*> sessions_by_route_;
};

}  // namespace listcast::gateway
