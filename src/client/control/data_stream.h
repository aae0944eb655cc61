// The two ends of one member's data messages to another. Sans-I/O.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/time.h"
#include "client/common/event.h"
#include "client/control/data.pb.h"
#include "client/control/data_window.h"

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

// What the sender's uplink admits.
struct DataAllowance {
  // For a further reliable fragment.
  bool has_room = true;
  // Of the next lossy fragment.
  TimePoint lossy_time;
};

class DataSender {
 public:
  struct Progress {
    std::vector<uint64_t> confirmed_ids;
    std::optional<DataCongestionWindow::Sample> sample;
  };

  explicit DataSender(uint64_t first_number)
      : window_start_(first_number), received_end_(first_number) {}

  void push_message(TimePoint now, std::shared_ptr<const OutgoingData> message, bool is_reliable);
  Progress handle_acknowledgement(TimePoint now, const proto::DataAcknowledgement& acknowledgement);
  // Gives up all messages, and returns the ids of the reliable ones.
  std::vector<uint64_t> abandon_messages();
  // The same at get_expiry. The receiver then counts as silent until it confirms a message.
  std::vector<uint64_t> expire_messages();
  // The receiver was meant to get that message, which was never pushed.
  void skip_message(uint64_t message_id) { abandoned_id_ = std::max(abandoned_id_, message_id); }
  // `epoch` is that of the receiver's state. It applies only while nothing is unconfirmed.
  void observe_epoch(uint64_t epoch);
  uint64_t get_receiver_epoch() const { return receiver_epoch_; }
  // Ends the current timeout, and the backoff.
  void restart_retransmission();
  // Returns the next fragment. Reliable and lossy ones alternate.
  std::optional<proto::DataFrame> poll_frame(TimePoint now, Duration round_trip_time,
                                             const DataAllowance& allowance = {});
  // Of poll_frame. A value in the past means that a frame is ready.
  TimePoint get_next_deadline(const DataAllowance& allowance = {}) const;
  // Since when the receiver's endpoint has been silent, or kNever if it owes no confirmation.
  TimePoint get_silence_start() const { return std::max(stall_start_, endpoint_receive_time_); }
  // When the receiver has made no progress on the current messages for kDataConfirmationTimeout.
  TimePoint get_expiry() const;
  // Whether a reliable message up to `message_id` is unconfirmed.
  bool awaits_message(uint64_t message_id) const {
    return !reliable_messages_.empty() && reliable_messages_.front().data->message_id <= message_id;
  }
  // Of the reliable fragments that have not arrived. It is 0 after their timeout.
  size_t get_transit_size() const { return attempt_count_ > 0 ? 0 : transit_size_; }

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

  struct SentFragment {
    TimePoint send_time;
    size_t size = 0;
  };

  bool has_expired_stall(TimePoint now) const;
  uint64_t get_window_end() const;
  uint64_t get_next_number() const { return received_end_ + sent_fragments_.size(); }
  bool has_new_fragment() const;
  void forget_sent_fragments();
  std::optional<DataCongestionWindow::Sample> advance_received_end(uint64_t number);
  std::optional<proto::DataFrame> poll_reliable_frame(TimePoint now, Duration round_trip_time,
                                                      bool has_room);
  const ReliableMessage& get_message(uint64_t number) const;
  void add_sent_fragment(TimePoint now, size_t size);
  void append_batch(TimePoint now, proto::ReliableFragment& fragment);
  std::optional<proto::DataFrame> poll_lossy_frame(TimePoint now);

  // Unconfirmed. The first one starts at window_start_.
  std::deque<ReliableMessage> reliable_messages_;
  std::deque<LossyMessage> lossy_messages_;
  uint64_t window_start_;
  uint64_t received_end_;
  // Those from received_end_ on, and the sum of their sizes.
  std::deque<SentFragment> sent_fragments_;
  size_t transit_size_ = 0;
  uint64_t abandoned_id_ = 0;
  uint64_t receiver_confirmed_count_ = 0;
  uint64_t receiver_epoch_ = 0;
  // Since when the receiver has made no progress, or kNever if it owes none.
  TimePoint stall_start_ = kNever;
  // When the receiver last heard from its endpoint, unless the current stall has expired.
  TimePoint endpoint_receive_time_ = TimePoint::min();
  // When reliable_messages_ last became non-empty.
  TimePoint push_time_;
  // When the current timeout has started.
  TimePoint activity_time_;
  Duration retransmission_timeout_{};
  Duration initial_timeout_{};
  // The timeouts since the last useful acknowledgement.
  uint32_t attempt_count_ = 0;
  // Whether the latest request had the first missing fragment.
  bool has_repeated_bytes_ = false;
  bool is_lossy_turn_ = false;
  bool receiver_reads_batches_ = false;
};

// An id that has not increased proves a repetition only above the highest id that the endpoint
// may lack. The receiver refuses the messages up to that one, so they stay unconfirmed.
class DataReceiver {
 public:
  // `refuses_repetitions` applies to messages with may_be_repeated, until another has arrived.
  void handle_fragment(const proto::ReliableFragment& fragment, bool refuses_repetitions = false);
  void handle_fragment(const proto::LossyFragment& fragment);
  bool has_message(bool is_reliable = true) const { return !messages_.at(is_reliable).empty(); }
  // Requires has_message. The sender's fields are empty.
  ReceivedData take_message(bool is_reliable = true);
  // The endpoint has the reliable messages up to `message_id`, which take_message has returned.
  void confirm_message(uint64_t message_id);
  // The endpoint may lack the messages up to `message_id`.
  void refuse_messages(uint64_t message_id);
  // Refuses the messages that take_message has yet to return.
  void discard_messages();
  proto::DataAcknowledgement make_acknowledgement(uint64_t epoch) const;

  // The highest id that the endpoint may lack. A resumed receiver needs its predecessor's.
  uint64_t get_missing_id() const { return missing_id_; }
  void add_missing_id(uint64_t message_id) { missing_id_ = std::max(missing_id_, message_id); }

 private:
  struct Fragment {
    std::string bytes;
    bool is_last = false;
  };

  struct MessageEnd {
    uint64_t message_id = 0;
    uint64_t end_number = 0;
  };

  void store_fragment(uint64_t number, const std::string& bytes, bool is_last);
  void add_reliable_message(const std::string& content, bool refuses_repetitions);
  void advance_confirmed_end();

  // Those from received_end_ on that have arrived early.
  std::map<uint64_t, Fragment> fragments_;
  std::string partial_content_;
  uint64_t received_end_ = 0;
  uint64_t confirmed_end_ = 0;
  // Of the messages between the two, repeated and refused ones included.
  std::deque<MessageEnd> message_ends_;
  // The highest of the reliable messages that were queued, confirmed and refused.
  uint64_t received_id_ = 0;
  uint64_t confirmed_id_ = 0;
  uint64_t refused_id_ = 0;
  uint64_t missing_id_ = 0;
  // The value of missing_id_ when take_message last returned a reliable message.
  uint64_t reported_missing_id_ = 0;
  // Lossy ones, then reliable ones.
  std::array<std::deque<ReceivedData>, 2> messages_;
  // At most the number of fragments that the reliable ones had.
  size_t queued_fragment_count_ = 0;
  // The fragments of the newest lossy messages, by id. A complete message has none.
  std::map<uint64_t, std::vector<std::string>> lossy_messages_;
};

}  // namespace listcast::client
