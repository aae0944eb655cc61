#include "http/tls_layer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/asio/write.hpp>

namespace listcast::http {
namespace {

// For a connection that waits or exchanges short messages, and for one with more input.
constexpr size_t kSmallInputSize = 2048;
constexpr size_t kLargeInputSize = SSL3_RT_MAX_PACKET_SIZE;

}  // namespace

TlsLayer::TlsLayer(TcpStream& tcp, SSL_CTX* context) : tcp_(tcp), ssl_(SSL_new(context), SSL_free) {
  BIO* bio = ssl_ ? create_bio(*this) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  SSL_set_bio(get_ssl(), bio, bio);
  SSL_set_mode(get_ssl(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_accept_state(get_ssl());
}

BIO* TlsLayer::create_bio(TlsLayer& layer) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TLS layer");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsLayer*>(BIO_get_data(bio))->output_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int max_size) {
      std::string_view& input = static_cast<TlsLayer*>(BIO_get_data(bio))->unread_input_;
      const size_t size = input.copy(data, max_size);
      input.remove_prefix(size);
      BIO_clear_retry_flags(bio);
      if (size == 0) BIO_set_retry_read(bio);
      return size > 0 ? static_cast<int>(size) : -1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  if (bio == nullptr) return nullptr;
  BIO_set_data(bio, &layer);
  BIO_set_init(bio, 1);
  return bio;
}

// The thread's error queue was empty before the function that has returned `result`.
TlsLayer::Step TlsLayer::evaluate_result(int result) const {
  const int status = SSL_get_error(get_ssl(), result);
  if (status == SSL_ERROR_NONE || status == SSL_ERROR_WANT_READ)
    return {.needs_input = status == SSL_ERROR_WANT_READ};
  if (status == SSL_ERROR_ZERO_RETURN) return {asio::error::eof};
  const auto code = static_cast<int>(ERR_get_error());
  return {code != 0 ? ErrorCode(code, asio::error::get_ssl_category())
                    : asio::ssl::error::unexpected_result};
}

void TlsLayer::start_handshake(HandshakeRunner runner, Completion completion) {
  runner_ = std::move(runner);
  // OpenSSL allocates its buffers in the first step, which a server needs only for the first input.
  if (SSL_is_server(get_ssl()) != 0)
    return continue_handshake({.needs_input = true}, std::move(completion));
  ERR_clear_error();
  continue_handshake(evaluate_result(SSL_do_handshake(get_ssl())), std::move(completion));
}

void TlsLayer::continue_handshake(Step step, Completion completion) {
  if (!output_.empty() || !step.needs_input) {
    return flush_output([=, this, next = std::move(completion)](ErrorCode error, size_t) mutable {
      if (error || !step.needs_input) return next(step.error ? step.error : error, 0);
      continue_handshake(step, std::move(next));
    });
  }
  read_input([this, shared = std::make_shared<Completion>(std::move(completion))](ErrorCode error,
                                                                                  size_t) mutable {
    if (error) return (*shared)(error, 0);
    HandshakeStep run_step = [this, shared = std::move(shared),
                              work = asio::make_work_guard(tcp_.get_executor())](bool is_refused) {
      ERR_clear_error();
      const Step result = is_refused ? Step{asio::error::operation_aborted}
                                     : evaluate_result(SSL_do_handshake(get_ssl()));
      asio::post(work.get_executor(), [=, this, next = std::move(*shared)]() mutable {
        continue_handshake(result, std::move(next));
      });
    };
    runner_ ? runner_(std::move(run_step), !has_written_) : run_step(/*is_refused=*/false);
  });
}

void TlsLayer::start_read(asio::mutable_buffer buffer, Completion completion) {
  size_t size = 0;
  ERR_clear_error();
  const Step step =
      buffer.size() == 0
          ? Step{}
          : evaluate_result(SSL_read_ex(get_ssl(), buffer.data(), buffer.size(), &size));
  // An alert or the answer to a key update. The wait bounds what a peer that reads nothing can
  // cause.
  if (!output_.empty() && step.needs_input) {
    return flush_output([=, this, next = std::move(completion)](ErrorCode error, size_t) mutable {
      error ? next(error, 0) : start_read(buffer, std::move(next));
    });
  }
  if (step.needs_input) {
    return read_input([=, this, next = std::move(completion)](ErrorCode error, size_t) mutable {
      error ? next(error, 0) : start_read(buffer, std::move(next));
    });
  }
  asio::post(tcp_.get_executor(),
             [=, next = std::move(completion)]() mutable { next(step.error, size); });
}

void TlsLayer::start_write(std::string_view data, Completion completion) {
  size_t size = 0;
  ERR_clear_error();
  const Step step = data.empty()
                        ? Step{}
                        : evaluate_result(SSL_write_ex(get_ssl(), data.data(), data.size(), &size));
  flush_output([=, next = std::move(completion)](ErrorCode error, size_t) mutable {
    // Without renegotiation, a write needs input only in the middle of the peer's handshake
    // message.
    if (step.needs_input) error = asio::ssl::error::unexpected_result;
    next(step.error ? step.error : error, size);
  });
}

void TlsLayer::start_shutdown(Completion completion) {
  SSL_shutdown(get_ssl());
  flush_output(std::move(completion));
}

void TlsLayer::read_input(Completion completion) {
  const size_t size = is_input_large_ ? kLargeInputSize : kSmallInputSize;
  if (input_.size() != size) input_ = std::vector<char>(size);
  tcp_.async_read_some(asio::buffer(input_), [this, next = std::move(completion)](
                                                 ErrorCode error, size_t read_size) mutable {
    unread_input_ = {input_.data(), read_size};
    is_input_large_ = read_size == input_.size();
    next(error == asio::error::eof ? asio::ssl::error::stream_truncated : error, read_size);
  });
}

void TlsLayer::flush_output(Completion completion) {
  if (output_.empty() && written_output_.empty()) {
    return asio::post(tcp_.get_executor(),
                      [next = std::move(completion)]() mutable { next({}, 0); });
  }
  flush_completions_.push_back(std::move(completion));
  if (written_output_.empty()) write_output();
}

// The completions own this object, so the pending write holds them.
void TlsLayer::write_output() {
  has_written_ = true;
  written_output_ = std::exchange(output_, {});
  asio::async_write(
      tcp_, asio::buffer(written_output_),
      [this, completions = std::exchange(flush_completions_, {})](ErrorCode error, size_t) mutable {
        std::string().swap(written_output_);
        for (Completion& waiting : std::exchange(flush_completions_, {}))
          flush_output(std::move(waiting));
        for (Completion& completion : completions) completion(error, 0);
      });
}

}  // namespace listcast::http
