#include "http/stream.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/write.hpp>
#include <optional>

#include "http/tls_layer.h"
#include "io/tcp_info.h"

namespace listcast::http {
namespace {

constexpr std::chrono::seconds kShutdownTimeout{1};
constexpr size_t kMaxDiscardedBytes = 1024 * 1024;
// One TLS record.
constexpr size_t kMaxWriteSize = 16 * 1024;

}  // namespace

std::shared_ptr<asio::ssl::context> create_tls_context(const TlsOptions& options) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_options(SSL_OP_NO_RENEGOTIATION);
  // Each connection replaces the ticket that it has used, so OpenSSL's second one is a waste.
  SSL_CTX_set_num_tickets(context->native_handle(), 1);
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
  std::optional<TlsLayer> tls;
  HandshakeRunner runner;
  bool is_corked = false;
  // What corked writes have accepted, or what the pending write sends.
  std::string output;
};

Stream::Stream(Socket socket, asio::ssl::context* tls_context)
    : layers_(std::make_unique<Layers>(std::move(socket))) {
  ErrorCode ignored_error;
  layers_->tcp.socket().set_option(asio::ip::tcp::no_delay(true), ignored_error);
  if (tls_context != nullptr) layers_->tls.emplace(layers_->tcp, tls_context->native_handle());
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

bool Stream::is_open() const {
  return layers_->tcp.socket().is_open();
}

bool Stream::has_peer_closed() {
  pollfd request{layers_->tcp.socket().native_handle(), POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

std::chrono::milliseconds Stream::read_input_age() const {
  return io::read_input_age(layers_->tcp.socket().native_handle());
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

void Stream::end_output() {
  ErrorCode error;
  layers_->tcp.socket().shutdown(Socket::shutdown_send, error);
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
  SSL* ssl = tls->get_ssl();
  SSL_set_connect_state(ssl);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1) return;
  if (SSL_set1_host(ssl, host.c_str()) != 1 || SSL_set_tlsext_host_name(ssl, host.c_str()) != 1) {
    throw std::runtime_error(fmt::format("{:?} is not a valid TLS server name", host));
  }
}

std::string Stream::describe_certificate_defect() {
  auto& tls = layers_->tls;
  const long result = tls ? SSL_get_verify_result(tls->get_ssl()) : X509_V_OK;
  return result == X509_V_OK ? "" : X509_verify_cert_error_string(result);
}

void Stream::set_handshake_runner(HandshakeRunner runner) {
  layers_->runner = std::move(runner);
}

void Stream::set_corked(bool is_corked) {
  layers_->is_corked = is_corked;
}

void Stream::start_handshake(Completion completion) {
  if (auto& tls = layers_->tls)
    return tls->start_handshake(std::move(layers_->runner), std::move(completion));
  asio::post(get_executor(), [next = std::move(completion)]() mutable { next({}, 0); });
}

void Stream::start_shutdown(Completion completion) {
  set_timeout(kShutdownTimeout);
  if (std::exchange(layers_->is_corked, false) && !layers_->output.empty()) {
    return start_write({}, [this, next = std::move(completion)](ErrorCode, size_t) mutable {
      start_shutdown(std::move(next));
    });
  }
  auto shut_down_tcp = [&layers = *layers_, completion = std::move(completion)](
                           ErrorCode error = {}, size_t = 0) mutable {
    layers.tcp.socket().shutdown(Socket::shutdown_send, error);
    layers.discard_input(kMaxDiscardedBytes, std::move(completion));
  };
  if (auto& tls = layers_->tls) {
    tls->start_shutdown(std::move(shut_down_tcp));
  } else {
    shut_down_tcp();
  }
}

void Stream::start_read(const std::vector<asio::mutable_buffer>& buffers, Completion completion) {
  if (!layers_->tls) return layers_->tcp.async_read_some(buffers, std::move(completion));
  const auto buffer = std::ranges::find_if(buffers, &asio::mutable_buffer::size);
  layers_->tls->start_read(buffer != buffers.end() ? *buffer : asio::mutable_buffer(),
                           std::move(completion));
}

void Stream::start_write(const std::vector<asio::const_buffer>& buffers, Completion completion) {
  Layers& layers = *layers_;
  std::string& output = layers.output;
  if (!layers.tls && !layers.is_corked && output.empty())
    return layers.tcp.async_write_some(buffers, std::move(completion));
  const size_t size = std::min(asio::buffer_size(buffers), kMaxWriteSize - output.size());
  output.resize(output.size() + size);
  asio::buffer_copy(asio::buffer(output) + (output.size() - size), buffers);
  if (layers.is_corked && output.size() < kMaxWriteSize)
    return asio::post(get_executor(),
                      [=, next = std::move(completion)]() mutable { next({}, size); });
  auto finish_write = [&output, size, next = std::move(completion)](ErrorCode error,
                                                                    size_t) mutable {
    std::string().swap(output);
    next(error, error ? 0 : size);
  };
  if (layers.tls) return layers.tls->start_write(output, std::move(finish_write));
  asio::async_write(layers.tcp, asio::buffer(output), std::move(finish_write));
}

}  // namespace listcast::http
