// Internal to src/http.
#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/role.hpp>
#include <chrono>
#include <memory>
#include <vector>

#include "http/tls_options.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace listcast::http {

namespace asio = boost::asio;
namespace beast = boost::beast;
using ErrorCode = boost::system::error_code;
using Executor = asio::io_context::executor_type;
using Socket = asio::basic_stream_socket<asio::ip::tcp, Executor>;

// Throws std::runtime_error, which names the file.
std::shared_ptr<asio::ssl::context> create_tls_context(const TlsOptions& options);
// Trusts the certificates of `ca_file`, or if that is empty the system's. Throws
// std::invalid_argument, which names the file.
std::shared_ptr<asio::ssl::context> create_client_tls_context(const std::filesystem::path& ca_file);

// A TCP connection, with or without TLS, as an Asio stream. It erases the types of its
// completion handlers, so that the socket and TLS templates are compiled only once.
class Stream {
 public:
  using executor_type = Executor;
  using Completion = absl::AnyInvocable<void(ErrorCode, size_t)>;

  // `tls_context` is null for plain TCP.
  Stream(Socket socket, asio::ssl::context* tls_context);
  Stream(Stream&&) noexcept;
  ~Stream();

  executor_type get_executor();
  // Returns the peer's IP address, or an unspecified one after the connection has ended.
  std::string get_peer_host();
  bool is_open() const;
  // Whether the peer's FIN has arrived, also behind unread data.
  bool has_peer_closed();
  // The time since the last input arrived at the kernel.
  std::chrono::milliseconds read_input_age() const;
  // Counts TLS overhead and unread input too.
  uint64_t read_received_size() const;
  std::chrono::microseconds read_min_round_trip_time() const;
  // Later operations fail, and close the socket, unless they all complete within `timeout`.
  void set_timeout(std::chrono::milliseconds timeout);
  void clear_timeout();
  // Pending and later operations fail.
  void close();
  // Sends TCP's FIN, also with TLS. Reads continue.
  void end_output();

  void start_connect(const asio::ip::tcp::endpoint& endpoint, Completion completion);

  // Makes this the client end of TLS, which accepts only a certificate for `host`.
  void set_server_name(const std::string& host);
  // Empty unless the handshake has rejected the server's certificate.
  std::string describe_certificate_defect();
  // The handshake then computes through `runner`, unless that is empty. The socket is still used
  // only on the stream's executor.
  void set_handshake_runner(HandshakeRunner runner);
  // While set, writes are collected up to a limit. The first write after it sends them.
  void set_corked(bool is_corked);
  // Does nothing without TLS.
  auto async_handshake(auto&& token) { return initiate(&Stream::start_handshake, token); }
  // Ends the output, and discards a bounded amount of input until the peer ends its own. Closing
  // with unread input would reset the connection, and the peer could lose the last output.
  auto async_shutdown(auto&& token) { return initiate(&Stream::start_shutdown, token); }
  auto async_read_some(const auto& buffers, auto&& token) {
    return initiate(&Stream::start_read, token, list_buffers<asio::mutable_buffer>(buffers));
  }
  auto async_write_some(const auto& buffers, auto&& token) {
    return initiate(&Stream::start_write, token, list_buffers<asio::const_buffer>(buffers));
  }

  // Beast's customization points.
  friend void beast_close_socket(Stream& stream) { stream.close(); }
  friend void async_teardown(beast::role_type, Stream& stream, auto&& handler) {
    stream.start_shutdown([handler = std::forward<decltype(handler)>(handler)](
                              ErrorCode, size_t) mutable { handler(ErrorCode()); });
  }

 private:
  struct Layers;

  template <typename Buffer>
  static std::vector<Buffer> list_buffers(const auto& buffers) {
    std::vector<Buffer> list;
    for (const Buffer buffer : beast::buffers_range_ref(buffers)) list.push_back(buffer);
    return list;
  }

  template <typename Token>
  auto initiate(auto start_operation, Token& token, auto... arguments) {
    return asio::async_initiate<Token, void(ErrorCode, size_t)>(
        [=, this](auto handler) { (this->*start_operation)(arguments..., std::move(handler)); },
        token);
  }

  void start_handshake(Completion completion);
  void start_shutdown(Completion completion);
  void start_read(const std::vector<asio::mutable_buffer>& buffers, Completion completion);
  void start_write(const std::vector<asio::const_buffer>& buffers, Completion completion);

  std::unique_ptr<Layers> layers_;
};

}  // namespace listcast::http
