#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>

#include "http/url.h"
#include "http/websocket.h"

namespace listcast::http {

// An HTTP and WebSocket client that never blocks its caller. Thread-safe. All handlers run on its
// thread, which starts with the first request and blocks all signals. They must not throw. If that
// thread cannot start, the request throws std::system_error, and runs no handler.
class AsyncClient {
 public:
  // Gets a description of the failure, without the URL.
  using ErrorHandler = std::function<void(const std::string& error)>;

  // `ca_file` holds the trusted certificates in PEM format; if it is empty, the system's apply.
  // Throws std::invalid_argument if it cannot be loaded.
  explicit AsyncClient(const std::filesystem::path& ca_file);
  ~AsyncClient();

  // Sends a GET. A status other than 200, or a body above `max_size`, is a failure.
  void fetch_body(Url url, size_t max_size, std::chrono::milliseconds timeout,
                  std::function<void(std::string body)> handle_body, ErrorHandler handle_error);
  // Sends a POST. The response's body is not read.
  void post_body(Url url, HeaderFields header_fields, std::string body,
                 std::chrono::milliseconds timeout, std::function<void(int status)> handle_status,
                 ErrorHandler handle_error);
  // `handle_open` gets an empty request. `timeout` also limits the silence of the open connection.
  void open_websocket(Url url, std::chrono::milliseconds timeout, WebSocketHandler handle_open,
                      ErrorHandler handle_error);

  // Writes the queued WebSocket messages as far as that needs no wait.
  // No handler runs after this has returned, and later requests are ignored. Not for a handler.
  void stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace listcast::http
