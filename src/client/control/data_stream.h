// The two ends of one member's data messages to another. Sans-I/O.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/time.h"
#include "client/control/data.pb.h"
#include "listcast/types.h"

namespace listcast::client {

// With all headers, a fragment fits a datagram of 1,280 bytes.
inline constexpr size_t kDataFragmentBytes = 1100;
// A sender has at most this many unconfirmed fragments in transit to one receiver.
inline constexpr uint64_t kDataWindowSize = 128;
// Longer than a browser needs to resume at another gateway.
inline constexpr Duration kDataConfirmationTimeout = 15s;
// How long a lossy message may wait for the sender's rate limit.
inline constexpr Duration kMaxLossyDataDelay = 1s;

struct OutgoingData {
  uint64_t message_id = 0;
  // A serialized DataContent.
  std::string content;
};

class DataSender {
 public:
  explicit DataSender(uint64_t first_number)
      : window_start_(first_number), received_end_(first_number), next_number_(first_number) {}

  void push_message(TimePoint now, std::shared_ptr<const OutgoingData> message, bool is_reliable);
  // Returns the ids of the messages that `acknowledgement` confirms.
  std::vector<uint64_t> handle_acknowledgement(TimePoint now,
                                               const proto::DataAcknowledgement& acknowledgement);
  // Gives up all messages, and returns the ids of the reliable ones.
  std::vector<uint64_t> abandon_messages();
  // `epoch` is that of the receiver's state. It applies only while nothing is unconfirmed.
  void observe_epoch(uint64_t epoch);
  uint64_t get_receiver_epoch() const { return receiver_epoch_; }
  // Ends the current timeout, and the backoff.
  void restart_retransmission();
  // Returns the next fragment. Reliable and lossy ones alternate.
  std::optional<proto::DataFrame> poll_frame(TimePoint now, Duration round_trip_time);
  // Of poll_frame. A value in the past means that a frame is ready.
  TimePoint get_next_deadline() const;
  // When the receiver has confirmed nothing for kDataConfirmationTimeout.
  TimePoint get_expiry() const;

 private:
  struct ReliableMessage {
    std::shared_ptr<const OutgoingData> data;
    uint64_t first_number = 0;
    uint64_t end_number = 0;
  };

  struct LossyMessage {
    std::shared_ptr<const OutgoingData> data;
    TimePoint expiry;
    uint32_t next_index = 0;
  };

  uint64_t get_window_end() const;
  std::optional<proto::DataFrame> poll_reliable_frame(TimePoint now, Duration round_trip_time);
  std::optional<proto::DataFrame> poll_lossy_frame(TimePoint now);

  // Unconfirmed. The first one starts at window_start_.
  std::deque<ReliableMessage> reliable_messages_;
  std::deque<LossyMessage> lossy_messages_;
  uint64_t window_start_;
  uint64_t received_end_;
  uint64_t next_number_;
  uint64_t receiver_epoch_ = 0;
  // When the receiver last confirmed a message, or else when the first one was pushed.
  TimePoint confirmation_time_;
  // When the current timeout has started.
  TimePoint activity_time_;
  Duration retransmission_timeout_{};
  Duration initial_timeout_{};
  // The timeouts since the last useful acknowledgement.
  uint32_t attempt_count_ = 0;
  bool is_lossy_turn_ = false;
};

class DataReceiver {
 public:
  // `refuses_repetitions` applies to messages with may_be_repeated, until another has arrived.
  void handle_fragment(const proto::ReliableFragment& fragment, bool refuses_repetitions = false);
  void handle_fragment(const proto::LossyFragment& fragment);
  bool has_message() const { return !messages_.empty(); }
  // Requires has_message. The sender's fields are empty.
  DataMessage take_message();
  // Confirms the reliable messages up to `message_id` that take_message has returned.
  void confirm_message(uint64_t message_id);
  // Forgets the messages that take_message has yet to return, without confirming them.
  void discard_messages();
  proto::DataAcknowledgement make_acknowledgement(uint64_t epoch) const;

 private:
  struct ReceivedMessage {
    DataMessage message;
    uint64_t end_number = 0;
  };

  void add_message(const std::string& content, bool is_reliable, bool refuses_repetitions = false);
  void skip_message();

  // Those from received_end_ on that have arrived early.
  std::map<uint64_t, proto::ReliableFragment> fragments_;
  std::string partial_content_;
  uint64_t received_end_ = 0;
  // The end of the last reliable message that take_message has returned.
  uint64_t taken_end_ = 0;
  uint64_t confirmed_end_ = 0;
  // Of the reliable messages in messages_ or before, and of those before.
  uint64_t received_id_ = 0;
  uint64_t taken_id_ = 0;
  uint64_t refused_id_ = 0;
  std::deque<ReceivedMessage> messages_;
  // The id and the end of each message between confirmed_end_ and taken_end_.
  std::deque<std::pair<uint64_t, uint64_t>> unconfirmed_messages_;
  // The fragments of the newest lossy messages, by id. A complete message has none.
  std::map<uint64_t, std::vector<std::string>> lossy_messages_;
};

}  // namespace listcast::client
