#include "http/websocket_session.h"

#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>
#include <mutex>
#include <optional>

namespace listcast::http {
namespace {

namespace websocket = beast::websocket;

// Of a buffer between two messages. An offer or an answer would otherwise keep its memory.
constexpr size_t kMaxRetainedBytes = 2048;

// Distinguishes the pong for request_receipt from one for Beast's own ping, which is empty.
constexpr const char* kReceiptPayload = "receipt";

struct Message {
  std::string data;
  bool is_binary = false;
  bool is_ping = false;
};

// The messages from the application's threads to the event loop.
class SendQueue final : public WebSocket {
 public:
  enum class State : uint8_t { kOpen, kClosing, kFailing, kOversized, kOverflowed };

  // `wake_session` is called, under the lock, after each change by the application.
  SendQueue(std::function<void()> wake_session, std::shared_ptr<std::atomic<bool>> is_authorized)
      : wake_session_(std::move(wake_session)), is_authorized_(std::move(is_authorized)) {}

  void send_text(std::string message) override { push_message({std::move(message), false}); }
  void send_binary(std::string message) override { push_message({std::move(message), true}); }

  bool request_receipt() override {
    push_message({.is_ping = true});
    return true;
  }

  void push_message(Message message) {
    const std::lock_guard lock(mutex_);
    if (state_ != State::kOpen) return;
    size_ += get_cost(message);
    if (size_ > kMaxWebSocketQueueBytes) {
      state_ = State::kOverflowed;
    } else {
      messages_.push_back(std::move(message));
      // The session takes it after the earlier ones.
      if (messages_.size() > 1) return;
    }
    wake_session_();
  }

  size_t get_queued_size() const override {
    const std::lock_guard lock(mutex_);
    return size_;
  }

  std::chrono::microseconds get_initial_round_trip_time() const override {
    return initial_round_trip_time_;
  }

  void set_initial_round_trip_time(std::chrono::microseconds time) {
    initial_round_trip_time_ = time;
  }

  void close() override { leave_open_state(State::kClosing); }

  void omit_close_frame() override { has_close_frame_ = false; }
  bool has_close_frame() const { return has_close_frame_; }

  void set_close_reason(const std::string& reason) override {
    // A peer fails the connection on a truncated character.
    size_t size = std::min(reason.size(), websocket::reason_string::static_capacity);
    while (size > 0 && (reason[size] & 0xc0) == 0x80) --size;
    const std::lock_guard lock(mutex_);
    close_reason_ = reason.substr(0, size);
  }

  std::string get_close_reason() const {
    const std::lock_guard lock(mutex_);
    return close_reason_;
  }

  std::optional<std::string> get_peer_close_reason() const override {
    const std::lock_guard lock(mutex_);
    return peer_close_reason_;
  }

  void set_peer_close_reason(std::string reason) {
    const std::lock_guard lock(mutex_);
    peer_close_reason_ = std::move(reason);
  }

  void mark_authorized() override { *is_authorized_ = true; }

  void leave_open_state(State state) {
    const std::lock_guard lock(mutex_);
    if (state_ != State::kOpen) return;
    state_ = state;
    wake_session_();
  }

  // The session is gone, and its executor may be too.
  void detach_session() {
    const std::lock_guard lock(mutex_);
    state_ = State::kClosing;
  }

  State get_state() const {
    const std::lock_guard lock(mutex_);
    return state_;
  }

  bool pop_message(Message& message) {
    const std::lock_guard lock(mutex_);
    if (messages_.empty()) return false;
    message = std::move(messages_.front());
    messages_.pop_front();
    size_ -= get_cost(message);
    return true;
  }

 private:
  static size_t get_cost(const Message& message) { return sizeof(Message) + message.data.size(); }

  mutable std::mutex mutex_;
  std::function<void()> wake_session_;
  const std::shared_ptr<std::atomic<bool>> is_authorized_;
  std::atomic<std::chrono::microseconds> initial_round_trip_time_{};
  std::atomic<bool> has_close_frame_ = true;
  std::deque<Message> messages_;
  std::string close_reason_;
  std::optional<std::string> peer_close_reason_;
  size_t size_ = 0;
  State state_ = State::kOpen;
};

websocket::close_code get_close_code(SendQueue::State state) {
  if (state == SendQueue::State::kOversized) return websocket::close_code::too_big;
  return state == SendQueue::State::kFailing ? websocket::close_code::internal_error
                                             : websocket::close_code::normal;
}

// Its pending operations own it.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(std::shared_ptr<Stream> stream, std::chrono::milliseconds idle_timeout,
          std::shared_ptr<std::atomic<bool>> is_authorized = std::make_shared<std::atomic<bool>>())
      : stream_(std::move(stream)), is_authorized_(std::move(is_authorized)), websocket_(*stream_) {
    stream_->clear_timeout();
    websocket_.set_option(websocket::stream_base::timeout{
        std::min(idle_timeout, kMaxWebSocketHandshakeTimeout), idle_timeout, true});
    websocket_.set_option(websocket::stream_base::decorator(
        [](websocket::response_type& response) { response.set("Server", "Listcast"); }));
    // Beast's own limit would close the connection before the application can say why.
    websocket_.read_message_max(0);
  }

  ~Session() {
    if (queue_) queue_->detach_session();
  }

  void request_upgrade(const Url& url, WebSocketHandler handler,
                       std::function<void(const std::string&)> handle_error) {
    websocket_.async_handshake(url.authority, url.path,
                               [self = shared_from_this(), handler = std::move(handler),
                                handle_error = std::move(handle_error)](ErrorCode error) {
                                 error ? handle_error(error.message())
                                       : self->open_session({}, handler);
                               });
  }

  void accept_upgrade(HttpRequest request, WebSocketHandler handler) {
    websocket::request_type upgrade(beast::http::verb::get, "/", 11);
    for (const auto& [name, value] : request.header_fields) upgrade.set(name, value);
    websocket_.async_accept(upgrade, [self = shared_from_this(), request = std::move(request),
                                      handler = std::move(handler)](ErrorCode error) {
      if (!error) self->open_session(request, handler);
    });
  }

 private:
  void open_session(const HttpRequest& request, const WebSocketHandler& handler) {
    queue_ = std::make_shared<SendQueue>(
        [executor = stream_->get_executor(), session = weak_from_this()] {
          asio::post(executor, [session] {
            if (const auto self = session.lock()) self->write_next_message();
          });
        },
        is_authorized_);
    call_application([&] { callbacks_ = handler(request, queue_); });
    websocket_.control_callback(std::bind_front(&Session::handle_control_frame, this));
    read_next_message();
  }

  void handle_control_frame(websocket::frame_type type, beast::string_view payload) {
    if (type == websocket::frame_type::pong && payload == kReceiptPayload &&
        queue_->get_state() == SendQueue::State::kOpen && callbacks_.handle_message) {
      call_application([&] { callbacks_.handle_message(""); });
    }
  }

  void call_application(const auto& callback) {
    try {
      callback();
    } catch (const std::exception&) {
      queue_->leave_open_state(SendQueue::State::kFailing);
    }
  }

  void read_next_message() {
    websocket_.async_read_some(input_, kMaxWebSocketMessageBytes,
                               std::bind_front(&Session::handle_read, shared_from_this()));
  }

  void handle_read(ErrorCode error, size_t) {
    if (error) {
      // After its own close frame, Beast reports the peer's as an abort.
      if (const auto& frame = websocket_.reason(); error == websocket::error::closed || frame)
        queue_->set_peer_close_reason({frame.reason.data(), frame.reason.size()});
      // A queue that is not open never uses the executor again.
      queue_->close();
      stream_->close();
      if (callbacks_.handle_close) callbacks_.handle_close();
      callbacks_ = {};
      return;
    }
    if (input_.size() > callbacks_.max_message_size || websocket_.is_message_done()) {
      if (queue_->get_state() == SendQueue::State::kOpen)
        call_application([&] { deliver_input(); });
      input_.clear();
      if (input_.capacity() > kMaxRetainedBytes) input_.shrink_to_fit();
    }
    read_next_message();
  }

  void deliver_input() {
    if (!std::exchange(has_received_message_, true))
      queue_->set_initial_round_trip_time(stream_->read_min_round_trip_time());
    if (input_.size() > callbacks_.max_message_size) {
      if (callbacks_.handle_oversized_message) callbacks_.handle_oversized_message();
      queue_->leave_open_state(SendQueue::State::kOversized);
    } else if (callbacks_.handle_message) {
      callbacks_.handle_message({static_cast<const char*>(input_.data().data()), input_.size()});
    }
  }

  void write_next_message() {
    const SendQueue::State state = queue_->get_state();
    if (state == SendQueue::State::kOverflowed) return stream_->close();
    if (std::exchange(is_writing_, true)) return;
    if (queue_->pop_message(output_)) {
      // The messages of one round share a system call, a TLS record and a segment.
      stream_->set_corked(queue_->get_queued_size() > 0);
      auto handler = std::bind_front(&Session::handle_write, shared_from_this());
      if (output_.is_ping)
        return websocket_.async_ping(kReceiptPayload,
                                     [handler](ErrorCode error) { handler(error, 0); });
      websocket_.binary(output_.is_binary);
      websocket_.async_write(asio::buffer(output_.data), std::move(handler));
    } else if (state != SendQueue::State::kOpen && !queue_->has_close_frame()) {
      stream_->set_timeout(kMaxWebSocketHandshakeTimeout);
      stream_->end_output();
    } else if (state != SendQueue::State::kOpen && websocket_.is_open()) {
      websocket_.async_close({get_close_code(state), queue_->get_close_reason()},
                             [self = shared_from_this()](ErrorCode) {});
    } else {
      is_writing_ = false;
    }
  }

  void handle_write(ErrorCode error, size_t) {
    if (error) return stream_->close();
    is_writing_ = false;
    if (output_.data.capacity() > kMaxRetainedBytes) std::string().swap(output_.data);
    write_next_message();
  }

  std::shared_ptr<Stream> stream_;
  std::shared_ptr<std::atomic<bool>> is_authorized_;
  websocket::stream<Stream&, /*deflateSupported=*/false> websocket_;
  std::shared_ptr<SendQueue> queue_;
  WebSocketCallbacks callbacks_;
  beast::flat_buffer input_;
  Message output_;
  bool has_received_message_ = false;
  bool is_writing_ = false;
};

}  // namespace

void start_websocket_session(const std::shared_ptr<Connection>& connection, HttpRequest request,
                             WebSocketHandler handler, std::chrono::milliseconds idle_timeout) {
  std::make_shared<Session>(std::shared_ptr<Stream>(connection, &connection->stream), idle_timeout,
                            connection->is_authorized)
      ->accept_upgrade(std::move(request), std::move(handler));
}

void request_websocket_session(std::shared_ptr<Stream> stream, const Url& url,
                               WebSocketHandler handler,
                               std::function<void(const std::string&)> handle_error,
                               std::chrono::milliseconds idle_timeout) {
  std::make_shared<Session>(std::move(stream), idle_timeout)
      ->request_upgrade(url, std::move(handler), std::move(handle_error));
}

}  // namespace listcast::http
