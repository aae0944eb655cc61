#pragma once

#include <mutex>

#include "http/server.h"

namespace listcast::gateway {

// A client's WebSocket, which is upgraded only for its first message. Until then, a refusal can
// still be an HTTP status. Thread-safe.
class PendingWebSocket final : public http::WebSocket,
                               public std::enable_shared_from_this<PendingWebSocket> {
 public:
  // Gets the reason at each close. If `is_pending`, it can return what replaces the upgrade.
  using RefusalMapper =
      std::function<std::optional<http::HttpResponse>(const std::string& reason, bool is_pending)>;

  PendingWebSocket(http::UpgradeResponder respond, RefusalMapper map_refusal,
                   size_t max_message_size)
      : respond_(std::move(respond)),
        map_refusal_(std::move(map_refusal)),
        max_message_size_(max_message_size) {}

  // Sets who gets the client's messages. No message precedes the return of `open_receiver`.
  void set_receiver(const std::function<http::WebSocketCallbacks()>& open_receiver);
  // Upgrades the connection without a message.
  void request_upgrade();
  // The peer is a SignalingForwarder, whose own pong would say nothing about its client. It takes
  // an empty message for request_receipt, and passes the receipt on.
  void delegate_receipts();

  // It sends only binary messages.
  void send_text(std::string message) override { send_binary(std::move(message)); }
  void send_binary(std::string message) override;
  bool request_receipt() override;
  size_t get_queued_size() const override;
  void close() override;
  void omit_close_frame() override;
  void set_close_reason(const std::string& reason) override;
  // Absent for a SignalingForwarder, which also sends a close frame for a client that has not.
  std::optional<std::string> get_peer_close_reason() const override;
  void mark_authorized() override;

 private:
  http::WebSocketCallbacks handle_upgrade(const std::shared_ptr<http::WebSocket>& websocket);
  void close_receiver();

  // Guards the members up to `is_closed_`.
  mutable std::mutex mutex_;
  // Null once it has been used.
  http::UpgradeResponder respond_;
  std::shared_ptr<http::WebSocket> websocket_;
  std::vector<std::string> early_messages_;
  std::string close_reason_;
  bool is_authorized_ = false;
  bool has_close_frame_ = true;
  bool delegates_receipts_ = false;
  bool has_early_receipt_request_ = false;
  bool is_closed_ = false;
  const RefusalMapper map_refusal_;
  const size_t max_message_size_;
  std::mutex receiver_mutex_;
  http::WebSocketCallbacks receiver_;
  bool has_client_closed_ = false;
};

}  // namespace listcast::gateway
