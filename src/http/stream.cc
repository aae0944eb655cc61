#include "http/stream.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <optional>

#include "io/tcp_info.h"

namespace listcast::http {
namespace {

constexpr std::chrono::seconds kShutdownTimeout{1};
constexpr size_t kMaxDiscardedBytes = 1024 * 1024;

using TcpStream = beast::basic_stream<asio::ip::tcp, Executor>;

// The layer below TLS. OpenSSL computes in the completion handlers of its reads and writes, so
// these run through `runner` while there is one.
struct TlsCarrier {
  using executor_type = Executor;
  using lowest_layer_type = TcpStream;

  executor_type get_executor() { return tcp.get_executor(); }
  TcpStream& lowest_layer() { return tcp; }

  void async_read_some(const auto& buffers, auto&& handler) {
    start_operation([this, buffers](auto next) { tcp.async_read_some(buffers, std::move(next)); },
                    std::forward<decltype(handler)>(handler));
  }

  void async_write_some(const auto& buffers, auto&& handler) {
    has_written = true;
    start_operation([this, buffers](auto next) { tcp.async_write_some(buffers, std::move(next)); },
                    std::forward<decltype(handler)>(handler));
  }

  void start_operation(auto start, Stream::Completion completion) {
    if (!runner) return start(std::move(completion));
    Stream::Completion pass_to_runner =
        [this, shared = std::make_shared<Stream::Completion>(std::move(completion))](
            ErrorCode error, size_t size) {
          const auto step = [=, work = asio::make_work_guard(get_executor())](bool is_refused) {
            (*shared)(is_refused ? asio::error::operation_aborted : error, size);
          };
          runner(step, !has_written);
        };
    asio::post(get_executor(),
               [start, next = std::move(pass_to_runner)]() mutable { start(std::move(next)); });
  }

  TcpStream& tcp;
  HandshakeRunner runner;
  bool has_written = false;
};

}  // namespace

std::shared_ptr<asio::ssl::context> create_tls_context(const TlsOptions& options) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_options(SSL_OP_NO_RENEGOTIATION);
  // OpenSSL would otherwise prompt on the terminal for the password of an encrypted key.
  context->set_password_callback([](size_t, auto) { return std::string(); });
  try {
    context->use_certificate_chain_file(options.certificate_chain_file);
    context->use_private_key_file(options.private_key_file, asio::ssl::context::pem);
    if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
      throw std::runtime_error("the key does not match the certificate");
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot load TLS certificate {} with private key {}: {}",
                                         options.certificate_chain_file.string(),
                                         options.private_key_file.string(), error.what()));
  }
  return context;
}

std::shared_ptr<asio::ssl::context> create_client_tls_context(
    const std::filesystem::path& ca_file) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_verify_mode(asio::ssl::verify_peer);
  ErrorCode error;
  ca_file.empty() ? context->set_default_verify_paths(error)
                  : context->load_verify_file(ca_file, error);
  if (!error) return context;
  throw std::invalid_argument(
      fmt::format("ca_file {:?} is not a readable file of PEM certificates", ca_file.string()));
}

struct Stream::Layers {
  explicit Layers(Socket socket) : tcp(std::move(socket)) {}

  void discard_input(size_t remaining_size, Completion completion) {
    thread_local std::array<char, 16 * 1024> buffer;
    tcp.async_read_some(asio::buffer(buffer), [=, this, completion = std::move(completion)](
                                                  ErrorCode error, size_t size) mutable {
      if (!error && size < remaining_size) {
        return discard_input(remaining_size - size, std::move(completion));
      }
      tcp.close();
      completion({}, 0);
    });
  }

  TcpStream tcp;
  TlsCarrier carrier{tcp};
  std::optional<asio::ssl::stream<TlsCarrier&>> tls;
  asio::ssl::stream_base::handshake_type role = asio::ssl::stream_base::server;
};

Stream::Stream(Socket socket, asio::ssl::context* tls_context)
    : layers_(std::make_unique<Layers>(std::move(socket))) {
  ErrorCode ignored_error;
  layers_->tcp.socket().set_option(asio::ip::tcp::no_delay(true), ignored_error);
  if (tls_context != nullptr) layers_->tls.emplace(layers_->carrier, *tls_context);
}

Stream::Stream(Stream&&) noexcept = default;
Stream::~Stream() = default;

Executor Stream::get_executor() {
  return layers_->tcp.get_executor();
}

std::string Stream::get_peer_host() {
  ErrorCode ignored_error;
  return layers_->tcp.socket().remote_endpoint(ignored_error).address().to_string();
}

bool Stream::has_peer_closed() {
  pollfd request{layers_->tcp.socket().native_handle(), POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

uint64_t Stream::read_received_size() const {
  return io::read_received_size(layers_->tcp.socket().native_handle());
}

std::chrono::microseconds Stream::read_min_round_trip_time() const {
  return io::read_min_round_trip_time(layers_->tcp.socket().native_handle());
}

void Stream::set_timeout(std::chrono::milliseconds timeout) {
  layers_->tcp.expires_after(timeout);
}

void Stream::clear_timeout() {
  layers_->tcp.expires_never();
}

void Stream::close() {
  layers_->tcp.close();
}

void Stream::start_connect(const asio::ip::tcp::endpoint& endpoint, Completion completion) {
  auto& tcp = layers_->tcp;
  tcp.async_connect(endpoint, [&tcp, completion = std::move(completion)](ErrorCode error) mutable {
    if (!error) tcp.socket().set_option(asio::ip::tcp::no_delay(true), error);
    completion(error, 0);
  });
}

void Stream::set_server_name(const std::string& host) {
  auto& tls = layers_->tls;
  if (!tls) return;
  layers_->role = asio::ssl::stream_base::client;
  SSL* ssl = tls->native_handle();
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1) return;
  if (SSL_set1_host(ssl, host.c_str()) != 1 || SSL_set_tlsext_host_name(ssl, host.c_str()) != 1) {
    throw std::runtime_error(fmt::format("{:?} is not a valid TLS server name", host));
  }
}

std::string Stream::describe_certificate_defect() {
  auto& tls = layers_->tls;
  const long result = tls ? SSL_get_verify_result(tls->native_handle()) : X509_V_OK;
  return result == X509_V_OK ? "" : X509_verify_cert_error_string(result);
}

void Stream::set_handshake_runner(HandshakeRunner runner) {
  layers_->carrier.runner = std::move(runner);
}

void Stream::start_handshake(Completion completion) {
  auto finish_handshake = [&carrier = layers_->carrier,
                           completion = std::move(completion)](ErrorCode error = {}) mutable {
    asio::post(carrier.get_executor(), [&carrier, error, next = std::move(completion)]() mutable {
      carrier.runner = nullptr;
      next(error, 0);
    });
  };
  if (auto& tls = layers_->tls) {
    tls->async_handshake(layers_->role, std::move(finish_handshake));
  } else {
    finish_handshake();
  }
}

void Stream::start_shutdown(Completion completion) {
  set_timeout(kShutdownTimeout);
  auto shut_down_tcp = [&layers = *layers_,
                        completion = std::move(completion)](ErrorCode error = {}) mutable {
    layers.tcp.socket().shutdown(Socket::shutdown_send, error);
    layers.discard_input(kMaxDiscardedBytes, std::move(completion));
  };
  if (auto& tls = layers_->tls) {
    tls->async_shutdown(std::move(shut_down_tcp));
  } else {
    shut_down_tcp();
  }
}

void Stream::start_read(const std::vector<asio::mutable_buffer>& buffers, Completion completion) {
  if (auto& tls = layers_->tls) return tls->async_read_some(buffers, std::move(completion));
  layers_->tcp.async_read_some(buffers, std::move(completion));
}

void Stream::start_write(const std::vector<asio::const_buffer>& buffers, Completion completion) {
  if (auto& tls = layers_->tls) return tls->async_write_some(buffers, std::move(completion));
  layers_->tcp.async_write_some(buffers, std::move(completion));
}

}  // namespace listcast::http
