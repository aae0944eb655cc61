#include "lab/browser/system_websocket.h"

#include <deque>
#include <mutex>
#include <utility>

namespace listcast::browser {
namespace {

// The session has its own timeouts.
constexpr auto kSilenceTimeout = 24h;

// What the HTTP thread and the owner of the socket share.
struct Channel {
  void add_event(WebSocketEvent event) {
    const std::lock_guard lock(mutex);
    if (is_abandoned) return;
    events.push_back(std::move(event));
    notify_owner();
  }

  std::function<void()> notify_owner;
  std::mutex mutex;
  std::shared_ptr<http::WebSocket> socket;
  std::deque<WebSocketEvent> events;
  bool is_abandoned = false;
};

class SystemWebSocket final : public WebSocket {
 public:
  explicit SystemWebSocket(std::shared_ptr<Channel> channel) : channel_(std::move(channel)) {}

  ~SystemWebSocket() override {
    const std::lock_guard lock(channel_->mutex);
    channel_->is_abandoned = true;
    if (const auto socket = std::exchange(channel_->socket, nullptr)) socket->close();
  }

  void send_text(std::string text) override {
    const std::lock_guard lock(channel_->mutex);
    channel_->socket->send_text(std::move(text));
  }

  std::optional<WebSocketEvent> take_event() override {
    const std::lock_guard lock(channel_->mutex);
    if (channel_->events.empty()) return {};
    WebSocketEvent event = std::move(channel_->events.front());
    channel_->events.pop_front();
    return event;
  }

 private:
  std::shared_ptr<Channel> channel_;
};

}  // namespace

std::unique_ptr<WebSocket> open_system_websocket(http::AsyncClient& client,
                                                 const std::string& gateway_url,
                                                 std::function<void()> notify_owner) {
  using enum WebSocketEvent::Kind;
  const auto channel = std::make_shared<Channel>();
  channel->notify_owner = std::move(notify_owner);
  client.open_websocket(
      http::Url::parse(gateway_url + "/v1/signal"), kSilenceTimeout,
      [channel](const http::HttpRequest&, const std::shared_ptr<http::WebSocket>& socket) {
        std::unique_lock lock(channel->mutex);
        const bool is_abandoned = channel->is_abandoned;
        if (!is_abandoned) channel->socket = socket;
        lock.unlock();
        if (is_abandoned) socket->close();
        channel->add_event({kOpen});
        return http::WebSocketCallbacks{[channel](std::string_view text) {
                                          channel->add_event({kMessage, std::string(text)});
                                        },
                                        [channel] { channel->add_event({kClose}); }};
      },
      [channel](const std::string& /*error*/) { channel->add_event({kClose}); });
  return std::make_unique<SystemWebSocket>(channel);
}

}  // namespace listcast::browser
