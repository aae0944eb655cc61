// SCTP over DTLS (RFC 8261), on usrsctp.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

struct socket;

namespace listcast::sctp {

// The port that this endpoint announces in SDP.
inline constexpr uint16_t kPort = 5000;
inline constexpr uint16_t kStreamCount = 256;
// Of each direction. A full receive buffer closes the peer's window.
inline constexpr size_t kBufferBytes = 128 * 1024;

struct Message {
  uint16_t stream_id = 0;
  uint32_t protocol_id = 0;
  // A reliable message is ordered. Any other is unordered, and is never retransmitted.
  bool is_reliable = true;
  std::string payload;
};

// One association, used by one thread. It has no socket or thread, and no deadline while it is
// idle. usrsctp has one state and one timer list per process, so all associations share a mutex.
// It also reads the system's clock, so `now` must advance in real time.
// Throws std::system_error if usrsctp refuses a resource.
class Association {
 public:
  using Sink = std::function<void(ByteView packet)>;

  // Sends the INIT at the first handle_timeout. A peer that was associated with another endpoint
  // takes it for a restart. Longer incoming messages than `max_message_size` are dropped.
  Association(Sink sink, uint16_t remote_port, size_t max_message_size);
  ~Association();
  Association(const Association&) = delete;
  Association& operator=(const Association&) = delete;

  void handle_packet(TimePoint now, ByteView packet);
  // Returns false unless the association is established and its send buffer has room.
  bool send_message(TimePoint now, const Message& message);
  std::optional<Message> receive_message(TimePoint now);
  // Of the reliable messages, which are acknowledged in the order of send_message.
  uint64_t get_sent_count() const { return sent_count_; }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  bool is_established() const { return state_ == State::kEstablished; }
  // Whether the peer has aborted or shut down the association, or has stopped answering.
  bool is_closed() const { return state_ == State::kClosed; }

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  enum class State : uint8_t { kNew, kConnecting, kEstablished, kClosed };
  class Stack;

  // Runs `function` under the mutex, and then passes the resulting packets to the sink.
  void run_in_stack(TimePoint now, const auto& function);
  void update_state(TimePoint now);
  void note_sent_chunks(ByteView packet);
  void note_acknowledgements(ByteView packet);

  const Sink sink_;
  const uint16_t remote_port_;
  const size_t max_message_size_;
  // Identifies the association inside usrsctp. The packets on the wire have kPort.
  uint16_t internal_port_ = 0;
  struct socket* socket_ = nullptr;
  // The mutex guards it, because any thread can run this association's timers.
  std::vector<Bytes> outgoing_packets_;
  State state_ = State::kNew;
  TimePoint next_deadline_;
  // What receive_message has read of an incomplete message, up to max_message_size_ + 1 bytes.
  std::string partial_payload_;
  // Of the last fragment of each unacknowledged reliable message.
  std::deque<uint32_t> final_tsns_;
  std::optional<uint32_t> highest_tsn_;
  uint64_t sent_count_ = 0;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace listcast::sctp
