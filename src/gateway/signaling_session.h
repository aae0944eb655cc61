#pragma once

#include <list>
#include <memory>

#include "gateway/signaling_events.h"
#include "gateway/signaling_requests.h"
#include "http/websocket.h"

namespace listcast::client {
class ClientCore;
}

namespace listcast::gateway {

class MediaConnection;

// Translates between one signaling protocol on one WebSocket, and typed requests and events. The
// gateway limits the rate of messages, and closes the WebSocket. Sans-I/O, on one media thread.
class SignalingSession {
 public:
  // For what needs an immediate result, which no request has.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Not null from the JoinedEvent until the last event or message.
    virtual client::ClientCore* find_core() = 0;
    // Without a second connection, both roles have the same.
    virtual MediaConnection& get_media_connection(ConnectionRole role) = 0;
    virtual WallTime get_wall_time() const = 0;
    // Causes a ResumptionEvent with the core's current state, unless none has been sent yet.
    virtual void update_record() = 0;
  };

  // What becomes of the membership once the WebSocket has closed.
  struct ReleasePolicy {
    // The gateway serves it for this long, unless another connection resumes it.
    Duration delay{};
    // Whether the member then leaves.
    bool is_leave = false;
  };

  explicit SignalingSession(std::shared_ptr<http::WebSocket> websocket)
      : websocket_(std::move(websocket)) {}
  virtual ~SignalingSession() = default;

  // Takes a text or binary message. `is_authorized` is whether the connection has proved a
  // membership. Throws SignalingError, after it has set `type` if the message has one.
  virtual void handle_message(TimePoint now, std::string_view message, bool is_authorized,
                              std::string& type) = 0;
  // While a join is pending, other messages wait unread. It must take constant time.
  virtual bool concerns_pending_join(std::string_view /*message*/) const { return false; }
  // Whether `message` has data messages, which others may overtake. It must take constant time.
  virtual bool can_wait(std::string_view /*message*/) const { return false; }
  // Whether the browser has a connection of ConnectionRole::kUplink. It is constant.
  virtual bool has_uplink_connection() const { return false; }
  virtual void handle_event(TimePoint now, const Event& event) = 0;
  // Called at least every 100 ms.
  virtual void handle_tick(TimePoint /*now*/) {}
  // For what cannot wait for a tick.
  virtual void handle_timeout(TimePoint /*now*/) {}
  virtual TimePoint get_next_deadline() const { return kNever; }
  // The peer has closed the WebSocket.
  virtual void handle_close(TimePoint /*now*/) {}
  // Called repeatedly after either side has closed it.
  virtual ReleasePolicy get_release_policy() const { return {}; }

  void set_owner(Owner& owner) { owner_ = &owner; }
  http::WebSocket& get_websocket() const { return *websocket_; }
  bool has_requests() const { return !requests_.empty(); }
  // Requires has_requests.
  Request take_request() {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    return request;
  }

 protected:
  // Not for the constructor.
  Owner& get_owner() const { return *owner_; }
  // The constructor and each function above may call it. The gateway handles the requests in order
  // after that function has returned. An offer or a state is valid only after the JoinedEvent.
  void add_request(Request request) { requests_.push_back(std::move(request)); }

 private:
  const std::shared_ptr<http::WebSocket> websocket_;
  std::list<Request> requests_;
  Owner* owner_ = nullptr;
};

}  // namespace listcast::gateway
