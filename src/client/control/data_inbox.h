#pragma once

#include <set>

#include "base/ids.h"
#include "client/control/data_stream.h"

namespace listcast::client {

// The received data messages of all senders, until this member's endpoint has confirmed them. The
// senders take turns, and a slow endpoint makes their messages wait here, which stops them.
class DataInbox {
 public:
  // The backend's id as a sender.
  static constexpr MemberId kBackend{};

  DataReceiver& get_receiver(MemberId sender) { return receivers_[sender]; }
  // See DataReceiver.
  uint64_t get_missing_id(MemberId sender) const {
    const auto entry = receivers_.find(sender);
    return entry != receivers_.end() ? entry->second.get_missing_id() : 0;
  }
  // Call it after a change of the sender's receiver.
  void update_sender(MemberId sender);
  void remove_sender(MemberId sender);
  // `message_id` increases. The directory client limits the number of unconfirmed ones.
  void add_backend_message(ReceivedData message);

  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  bool has_message() const;
  // Requires has_message. `sender_identity` is empty.
  ReceivedData take_message();
  // Confirms what take_message has returned of `sender`, up to `message_id`. Returns the
  // `backend_id` of each such message of the backend.
  std::vector<uint64_t> confirm_messages(MemberId sender, uint64_t message_id);
  // Of the calls of confirm_messages.
  uint64_t get_confirmed_count() const { return confirmed_count_; }

 private:
  struct UnconfirmedMessage {
    uint64_t message_id = 0;
    size_t size = 0;
    uint64_t backend_id = 0;
  };

  ReceivedData take_reliable_message(MemberId sender);

  std::map<MemberId, DataReceiver> receivers_;
  std::deque<ReceivedData> backend_messages_;
  std::set<MemberId> reliable_senders_;
  std::set<MemberId> lossy_senders_;
  MemberId last_sender_{};
  // What take_message has returned, and the sum of the sizes.
  std::map<MemberId, std::deque<UnconfirmedMessage>> unconfirmed_messages_;
  size_t unconfirmed_size_ = 0;
  uint64_t confirmed_count_ = 0;
  bool is_paused_ = false;
};

}  // namespace listcast::client
