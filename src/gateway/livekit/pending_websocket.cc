#include "gateway/livekit/pending_websocket.h"

#include <utility>

namespace listcast::gateway {

void PendingWebSocket::set_receiver(
    const std::function<http::WebSocketCallbacks()>& open_receiver) {
  std::unique_lock lock(receiver_mutex_);
  receiver_ = open_receiver();
  if (!has_client_closed_) return;
  lock.unlock();
  close_receiver();
}

void PendingWebSocket::close_receiver() {
  std::unique_lock lock(receiver_mutex_);
  has_client_closed_ = true;
  const http::WebSocketCallbacks receiver = std::exchange(receiver_, {});
  lock.unlock();
  if (receiver.handle_close) receiver.handle_close();
}

void PendingWebSocket::request_upgrade() {
  std::unique_lock lock(mutex_);
  const http::UpgradeResponder respond = std::exchange(respond_, nullptr);
  lock.unlock();
  if (!respond) return;
  // The server drops the handler if the client has gone, and else the callbacks when it goes.
  const std::shared_ptr<PendingWebSocket> guard(
      this, [self = shared_from_this()](PendingWebSocket* /*pointer*/) { self->close_receiver(); });
  respond([guard](const http::HttpRequest& /*request*/, const auto& websocket) {
    http::WebSocketCallbacks callbacks = guard->handle_upgrade(websocket);
    callbacks.handle_close = [guard] { guard->close_receiver(); };
    return callbacks;
  });
}

http::WebSocketCallbacks PendingWebSocket::handle_upgrade(
    const std::shared_ptr<http::WebSocket>& websocket) {
  const std::lock_guard lock(mutex_);
  websocket_ = websocket;
  if (is_authorized_) websocket->mark_authorized();
  for (std::string& message : std::exchange(early_messages_, {}))
    websocket->send_binary(std::move(message));
  if (has_early_receipt_request_) websocket->request_receipt();
  websocket->set_close_reason(close_reason_);
  if (!has_close_frame_) websocket->omit_close_frame();
  if (is_closed_) websocket->close();
  return {.handle_message =
              [this](std::string_view message) {
                const std::lock_guard receiver_lock(receiver_mutex_);
                if (receiver_.handle_message) receiver_.handle_message(message);
              },
          .max_message_size = max_message_size_};
}

void PendingWebSocket::send_binary(std::string message) {
  {
    const std::lock_guard lock(mutex_);
    if (websocket_) return websocket_->send_binary(std::move(message));
    if (!is_closed_) early_messages_.push_back(std::move(message));
  }
  request_upgrade();
}

void PendingWebSocket::delegate_receipts() {
  const std::lock_guard lock(mutex_);
  delegates_receipts_ = true;
}

bool PendingWebSocket::request_receipt() {
  std::unique_lock lock(mutex_);
  if (delegates_receipts_) {
    lock.unlock();
    send_binary("");
    return true;
  }
  if (websocket_) return websocket_->request_receipt();
  has_early_receipt_request_ = true;
  return true;
}

size_t PendingWebSocket::get_queued_size() const {
  const std::lock_guard lock(mutex_);
  return websocket_ ? websocket_->get_queued_size() : 0;
}

void PendingWebSocket::close() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  std::optional<http::HttpResponse> response =
      map_refusal_(close_reason_, respond_ && early_messages_.empty());
  if (websocket_) return websocket_->close();
  const http::UpgradeResponder respond = response ? std::exchange(respond_, nullptr) : nullptr;
  lock.unlock();
  if (!response) return request_upgrade();
  respond(std::move(*response));
  close_receiver();
}

void PendingWebSocket::set_close_reason(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  close_reason_ = reason;
  if (websocket_) websocket_->set_close_reason(reason);
}

std::optional<std::string> PendingWebSocket::get_peer_close_reason() const {
  const std::lock_guard lock(mutex_);
  return websocket_ && !delegates_receipts_ ? websocket_->get_peer_close_reason() : std::nullopt;
}

void PendingWebSocket::omit_close_frame() {
  const std::lock_guard lock(mutex_);
  has_close_frame_ = false;
  if (websocket_) websocket_->omit_close_frame();
}

void PendingWebSocket::mark_authorized() {
  const std::lock_guard lock(mutex_);
  is_authorized_ = true;
  if (websocket_) websocket_->mark_authorized();
}

}  // namespace listcast::gateway
