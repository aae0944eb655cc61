// Internal to src/http.
#pragma once

#include <openssl/types.h>

#include <boost/beast/core/basic_stream.hpp>
#include <string>

#include "http/stream.h"

namespace listcast::http {

using TcpStream = beast::basic_stream<asio::ip::tcp, Executor>;

// TLS on a TCP stream, with buffers that exist only while they hold data. Those of Asio's TLS
// stream take 68 KiB per connection (journal/join-cost.md). One read and one write may be pending.
class TlsLayer {
 public:
  using Completion = Stream::Completion;

  // It is the server until get_ssl() is told otherwise. `tcp` outlives it.
  TlsLayer(TcpStream& tcp, SSL_CTX* context);
  TlsLayer(const TlsLayer&) = delete;
  TlsLayer& operator=(const TlsLayer&) = delete;

  SSL* get_ssl() const { return ssl_.get(); }

  // What follows each input runs through `runner`, unless that is empty.
  void start_handshake(HandshakeRunner runner, Completion completion);
  void start_read(asio::mutable_buffer buffer, Completion completion);
  // Writes all of `data`, which need not outlive the call.
  void start_write(std::string_view data, Completion completion);
  // Sends the closing alert.
  void start_shutdown(Completion completion);

 private:
  // The outcome of an OpenSSL function.
  struct Step {
    ErrorCode error;
    bool needs_input = false;
  };

  static BIO* create_bio(TlsLayer& layer);

  Step evaluate_result(int result) const;
  void continue_handshake(Step step, Completion completion);
  void read_input(Completion completion);
  // Completes once all present output has been written, and never within the call.
  void flush_output(Completion completion);
  void write_output();

  TcpStream& tcp_;
  HandshakeRunner runner_;
  bool has_written_ = false;
  // OpenSSL has yet to read `unread_input_`, which is a part of `input_`.
  std::vector<char> input_;
  std::string_view unread_input_;
  // Whether the latest read has filled its buffer.
  bool is_input_large_ = false;
  // What the next write will take, and who waits for it.
  std::string output_;
  std::vector<Completion> flush_completions_;
  // Empty unless a write is pending.
  std::string written_output_;
  const std::shared_ptr<SSL> ssl_;
};

}  // namespace listcast::http
