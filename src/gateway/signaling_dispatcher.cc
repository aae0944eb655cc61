#include "gateway/signaling_dispatcher.h"

#include <fmt/format.h>

#include "gateway/json_signaling.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

constexpr size_t kMaxQueuedByteCount = 32 * http::kMaxWebSocketMessageBytes;
// The memory of a posted task without its message.
constexpr size_t kTaskSize = 160;

}  // namespace

void SignalingDispatcher::Connection::open_session(const SignalingFactory& create_signaling) const {
  thread->post_task([*this, create_signaling](GatewayCore& core) {
    core.open_session(open_time, id, create_signaling());
  });
}

void SignalingDispatcher::Connection::post_message(std::string_view message) const {
  // The session's rate limit applies only once the thread has taken the message.
  const size_t byte_count = kTaskSize + message.size();
  if ((*queued_byte_count += byte_count) > kMaxQueuedByteCount)
    throw std::length_error(fmt::format("over {} bytes of messages wait", kMaxQueuedByteCount));
  thread->post_task([*this, byte_count, copy = std::string(message)](GatewayCore& core) {
    *queued_byte_count -= byte_count;
    core.handle_message(io::read_clock(), id, copy);
  });
}

void SignalingDispatcher::Connection::post_close() const {
  thread->post_task([*this](GatewayCore& core) { core.handle_close(io::read_clock(), id); });
}

http::WebSocketCallbacks SignalingDispatcher::accept_websocket(
    const std::string& call_name, const SignalingFactory& create_signaling) {
  const GatewayCore::SessionId id = ++last_session_id_;
  const Connection connection{&threads_.place_session(id, call_name), id, io::read_clock()};
  connection.open_session(create_signaling);
  return {std::bind_front(&Connection::post_message, connection),
          std::bind_front(&Connection::post_close, connection)};
}

http::WebSocketCallbacks SignalingDispatcher::accept_json_websocket(
    const std::shared_ptr<http::WebSocket>& websocket) {
  const auto create_signaling = [websocket] { return std::make_unique<JsonSignaling>(websocket); };
  // Until the first message, a session on any thread takes care of its timeout and of a drain.
  const GatewayCore::SessionId id = ++last_session_id_;
  const auto connection = std::make_shared<Connection>(
      Connection{&threads_.get_thread(id % threads_.get_size()), id, io::read_clock()});
  connection->open_session(create_signaling);

  const auto move_session = [=, this](std::string_view first_message) {
    const GatewayCore::SessionId new_id = ++last_session_id_;
    connection->thread->post_task([id](GatewayCore& core) { core.discard_session(id); });
    *connection = {&place_json_session(new_id, first_message), new_id, connection->open_time};
    connection->open_session(create_signaling);
  };
  return {
      [=, this](std::string_view message) {
        if (connection->id == id && threads_.get_size() > 1) move_session(message);
        connection->post_message(message);
      },
      [connection] { connection->post_close(); },
      [websocket] {
        websocket->send_text(format_event(ErrorEvent{
            "invalid_message",
            fmt::format("a message exceeds the limit of {} bytes", http::kMaxWebSocketMessageBytes),
            "", true}));
      }};
}

void SignalingDispatcher::accept_leave(const std::shared_ptr<http::WebSocket>& websocket,
                                       std::string message) {
  const GatewayCore::SessionId id = ++last_session_id_;
  MediaThread& thread = place_json_session(id, message);
  thread.post_task([id, websocket, text = std::move(message)](GatewayCore& core) {
    core.handle_single_message(io::read_clock(), id, std::make_unique<JsonSignaling>(websocket),
                               text);
  });
}

MediaThread& SignalingDispatcher::place_json_session(GatewayCore::SessionId id,
                                                     std::string_view first_message) {
  const std::optional<std::string> call_name = find_call_name(*get_config_(), first_message);
  return call_name ? threads_.place_session(id, *call_name)
                   : threads_.get_thread(id % threads_.get_size());
}

}  // namespace listcast::gateway
