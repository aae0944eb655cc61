// SCTP over DTLS (RFC 8261), on usrsctp.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "sctp/continuation.h"
#include "sctp/receiver.h"

struct socket;

namespace listcast::sctp {

// The port that this endpoint announces in SDP.
inline constexpr uint16_t kPort = 5000;
inline constexpr uint16_t kStreamCount = 256;

// One association, used by one thread. It has no socket or thread, and no deadline while it is
// idle. usrsctp has one state and one timer list per process, so all associations share a mutex.
// It also reads the system's clock, so `now` must advance in real time.
// usrsctp does the handshake and sends the messages, and a Receiver takes the peer's.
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

  // Sends no INIT, and continues the association of an earlier endpoint. The peer then retransmits
  // what that has not acknowledged. It precedes the first packet and timeout.
  void continue_association(const Checkpoint& checkpoint, std::vector<uint16_t> ordered_stream_ids);
  // Absent before the handshake.
  std::optional<Checkpoint> get_checkpoint() const;

  void handle_packet(TimePoint now, ByteView packet);
  // Returns false unless the association is established and its send buffer has room.
  bool send_message(TimePoint now, const Message& message);
  // Makes the peer send a packet. Returns false unless the association is established.
  bool send_heartbeat();
  // The next handle_timeout acknowledges the message, unless it is held.
  std::optional<Message> receive_message();
  // See Receiver.
  void hold_messages(uint64_t position);
  void hold_partial_messages(bool is_held) {
    if (receiver_) receiver_->hold_partial_messages(is_held);
  }
  bool has_split_message() const { return receiver_ && receiver_->has_split_message(); }
  uint64_t get_acknowledged_position() const {
    return receiver_ ? receiver_->get_acknowledged_position() : 0;
  }
  bool has_gap_blocks() const { return receiver_ && receiver_->has_gap_blocks(); }
  bool take_loss() { return receiver_ && receiver_->take_loss(); }
  // Of the reliable messages, which are acknowledged in the order of send_message.
  uint64_t get_sent_count() const { return sent_count_; }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  bool is_established() const { return state_ == State::kEstablished; }
  // Whether the peer has aborted or shut down the association, or has stopped answering.
  bool is_closed() const {
    return state_ == State::kClosed || (receiver_ && receiver_->is_stuck());
  }

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  enum class State : uint8_t { kNew, kConnecting, kEstablished, kClosed };
  class Stack;

  // An INIT or INIT-ACK of the peer, and what it pairs with.
  struct Initiation {
    uint32_t peer_tag = 0;
    uint32_t peer_tsn = 0;
    uint32_t local_tag = 0;
    uint32_t local_tsn = 0;
  };

  // Runs `function` under the mutex, and then passes the resulting packets to the sink.
  void run_in_stack(TimePoint now, const auto& function);
  void update_state(TimePoint now);
  // Returns whether usrsctp needs `chunk`, which it may have translated.
  bool handle_chunk(TimePoint now, const Chunk& chunk);
  void handle_sack(TimePoint now, MutableBytes value);
  void send_continuation_request(TimePoint now);
  // Answers usrsctp's INIT and COOKIE-ECHO in place of the peer.
  void emulate_handshake(TimePoint now, uint32_t next_tsn);
  void pass_packet(TimePoint now, Bytes packet);
  // Translates a chunk of usrsctp, whose packet has the verification tag `tag`.
  void note_sent_chunk(const Chunk& chunk, uint32_t tag);
  void send_packet(Bytes& packet, uint32_t tag);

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
  // Of usrsctp's INIT, or of its INIT-ACK after a restart.
  uint32_t local_tag_ = 0;
  uint32_t initial_tsn_ = 0;
  // The peer's latest ones.
  std::deque<Initiation> initiations_;
  // Both are present from the handshake on.
  std::optional<Checkpoint> checkpoint_;
  std::optional<Receiver> receiver_;
  // Present until usrsctp can send.
  std::optional<Continuation> continuation_;
  size_t continuation_attempt_count_ = 0;
  // Added to usrsctp's TSNs. Present in a continued association.
  std::optional<uint32_t> tsn_offset_;
  // Of the last fragment of each unacknowledged reliable message.
  std::deque<uint32_t> final_tsns_;
  std::optional<uint32_t> highest_tsn_;
  uint64_t sent_count_ = 0;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace listcast::sctp
