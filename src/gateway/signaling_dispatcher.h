#pragma once

#include "gateway/media_thread_pool.h"
#include "gateway/public_api.h"

namespace listcast::gateway {

// Connects each signaling WebSocket to a session on the media thread of its call. Only the HTTP
// server's event loop uses it.
class SignalingDispatcher {
 public:
  // Runs on the media thread.
  using SignalingFactory = std::function<std::unique_ptr<SignalingSession>()>;

  // `threads` outlives the dispatcher and the HTTP server.
  SignalingDispatcher(MediaThreadPool& threads, ConfigSource get_config)
      : threads_(threads), get_config_(std::move(get_config)) {}

  // For a protocol whose HTTP request names the call. The name need not be verified.
  http::WebSocketCallbacks accept_websocket(const std::string& call_name,
                                            const SignalingFactory& create_signaling);
  bool has_call(const std::string& name) const { return threads_.get_placement().has_call(name); }
  // For Listcast's own protocol, whose first message names the call.
  http::WebSocketCallbacks accept_json_websocket(const std::shared_ptr<http::WebSocket>& websocket);
  // A LeaveHandler.
  void accept_leave(const std::shared_ptr<http::WebSocket>& websocket, std::string message);

 private:
  // The media thread's end of one WebSocket.
  struct Connection {
    void open_session(const SignalingFactory& create_signaling) const;
    // Throws if too many bytes wait for the thread, which closes the WebSocket.
    void post_message(std::string_view message) const;
    void post_close() const;

    MediaThread* thread = nullptr;
    GatewayCore::SessionId id = 0;
    TimePoint open_time;
    std::shared_ptr<std::atomic<size_t>> queued_byte_count =
        std::make_shared<std::atomic<size_t>>();
  };

  // Returns the thread of the call that `first_message` names, or else any.
  MediaThread& place_json_session(GatewayCore::SessionId id, std::string_view first_message);

  MediaThreadPool& threads_;
  const ConfigSource get_config_;
  std::atomic<GatewayCore::SessionId> last_session_id_ = 0;
};

}  // namespace listcast::gateway
