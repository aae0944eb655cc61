#include "client/control/data_inbox.h"

namespace listcast::client {
namespace {

// What an endpoint may leave unconfirmed. In JSON, that fits the queue of a browser's WebSocket.
constexpr size_t kMaxUnconfirmedBytes = 96 * 1024;
// Covers the sender's identity and the other fields.
constexpr size_t kMessageOverhead = 256;

}  // namespace

void DataInbox::update_sender(MemberId sender) {
  const DataReceiver& receiver = receivers_.at(sender);
  const auto update_set = [&](std::set<MemberId>& senders, bool is_ready) {
    if (is_ready) {
      senders.insert(sender);
    } else {
      senders.erase(sender);
    }
  };
  // The sender's own window does not limit the messages that it has given up.
  const auto entry = unconfirmed_messages_.find(sender);
  const bool is_full =
      entry != unconfirmed_messages_.end() && entry->second.size() >= kDataWindowSize;
  update_set(reliable_senders_, receiver.has_message() && !is_full);
  update_set(lossy_senders_, receiver.has_message(/*is_reliable=*/false));
}

void DataInbox::remove_sender(MemberId sender) {
  // Its unconfirmed messages are still queued for the endpoint, so they stay in the window.
  receivers_.erase(sender);
  reliable_senders_.erase(sender);
  lossy_senders_.erase(sender);
}

void DataInbox::add_backend_message(ReceivedData message) {
  backend_messages_.push_back(std::move(message));
  reliable_senders_.insert(kBackend);
}

bool DataInbox::has_message() const {
  return !lossy_senders_.empty() ||
         (!reliable_senders_.empty() && !is_paused_ && unconfirmed_size_ < kMaxUnconfirmedBytes);
}

ReceivedData DataInbox::take_message() {
  if (!lossy_senders_.empty()) {
    const MemberId sender = *lossy_senders_.begin();
    ReceivedData message = receivers_.at(sender).take_message(/*is_reliable=*/false);
    message.sender_id = to_integer(sender);
    update_sender(sender);
    return message;
  }
  const auto next = reliable_senders_.upper_bound(last_sender_);
  const MemberId sender = next != reliable_senders_.end() ? *next : *reliable_senders_.begin();
  last_sender_ = sender;
  ReceivedData message = take_reliable_message(sender);
  message.sender_id = to_integer(sender);
  const size_t size = message.payload.size() + message.topic.size() + kMessageOverhead;
  unconfirmed_messages_[sender].push_back({message.message_id, size, message.backend_id});
  unconfirmed_size_ += size;
  if (sender != kBackend) update_sender(sender);
  return message;
}

ReceivedData DataInbox::take_reliable_message(MemberId sender) {
  if (sender != kBackend) return receivers_.at(sender).take_message(/*is_reliable=*/true);
  ReceivedData message = std::move(backend_messages_.front());
  backend_messages_.pop_front();
  if (backend_messages_.empty()) reliable_senders_.erase(kBackend);
  return message;
}

std::vector<uint64_t> DataInbox::confirm_messages(MemberId sender, uint64_t message_id) {
  // After a move, a slow endpoint first reads repetitions, which its first confirmation has
  // covered.
  ++confirmed_count_;
  const auto entry = unconfirmed_messages_.find(sender);
  if (entry == unconfirmed_messages_.end()) return {};
  std::vector<uint64_t> backend_ids;
  std::deque<UnconfirmedMessage>& messages = entry->second;
  for (; !messages.empty() && messages.front().message_id <= message_id; messages.pop_front()) {
    unconfirmed_size_ -= messages.front().size;
    if (sender == kBackend) {
      backend_ids.push_back(messages.front().backend_id);
    } else if (const auto receiver = receivers_.find(sender); receiver != receivers_.end()) {
      receiver->second.confirm_message(messages.front().message_id);
    }
  }
  if (messages.empty()) unconfirmed_messages_.erase(entry);
  if (receivers_.contains(sender)) update_sender(sender);
  return backend_ids;
}

}  // namespace listcast::client
