#include "client/control/data_stream.h"

#include <absl/strings/str_join.h>

#include "client/common/control_channel.h"

namespace listcast::client {
namespace {

constexpr size_t kMaxContentBytes = kMaxDataBytes + kMaxDataTopicBytes + 32;
constexpr size_t kMaxFragmentCount = kMaxContentBytes / kDataFragmentBytes + 1;
static_assert(kMaxFragmentCount <= kDataWindowSize);
// Of a sender's queue, and of the messages that a receiver reassembles or remembers.
constexpr size_t kMaxLossyMessageCount = 32;

size_t count_fragments(const OutgoingData& data) {
  return (data.content.size() + kDataFragmentBytes - 1) / kDataFragmentBytes;
}

std::string copy_fragment(const OutgoingData& data, size_t index) {
  return data.content.substr(index * kDataFragmentBytes, kDataFragmentBytes);
}

}  // namespace

void DataSender::push_message(TimePoint now, std::shared_ptr<const OutgoingData> message,
                              bool is_reliable) {
  if (!is_reliable) {
    if (lossy_messages_.size() < kMaxLossyMessageCount)
      lossy_messages_.push_back({std::move(message), now + kMaxLossyDataDelay});
    return;
  }
  if (reliable_messages_.empty()) confirmation_time_ = now;
  const uint64_t first_number =
      reliable_messages_.empty() ? window_start_ : reliable_messages_.back().end_number;
  const uint64_t end_number = first_number + count_fragments(*message);
  reliable_messages_.push_back({std::move(message), first_number, end_number});
}

std::vector<uint64_t> DataSender::handle_acknowledgement(
    TimePoint now, const proto::DataAcknowledgement& acknowledgement) {
  if (acknowledgement.epoch() < receiver_epoch_ ||
      acknowledgement.received_end() > get_window_end())
    return {};
  const bool has_resumed =
      std::exchange(receiver_epoch_, acknowledgement.epoch()) != acknowledgement.epoch();
  // Until the receiver has acknowledged a fragment, no earlier epoch of it matters.
  if (has_resumed && received_end_ > window_start_) next_number_ = received_end_ = window_start_;
  std::vector<uint64_t> confirmed_ids;
  while (!reliable_messages_.empty() &&
         reliable_messages_.front().end_number <= acknowledgement.confirmed_end()) {
    confirmed_ids.push_back(reliable_messages_.front().data->message_id);
    window_start_ = reliable_messages_.front().end_number;
    reliable_messages_.pop_front();
    confirmation_time_ = now;
  }
  if (acknowledgement.received_end() > received_end_ || !confirmed_ids.empty()) {
    received_end_ = std::max({received_end_, acknowledgement.received_end(), window_start_});
    next_number_ = attempt_count_ > 0 ? received_end_ : std::max(next_number_, received_end_);
    activity_time_ = now;
    retransmission_timeout_ = initial_timeout_;
    attempt_count_ = 0;
  }
  return confirmed_ids;
}

std::vector<uint64_t> DataSender::abandon_messages() {
  std::vector<uint64_t> ids;
  for (const ReliableMessage& message : std::exchange(reliable_messages_, {})) {
    ids.push_back(message.data->message_id);
    window_start_ = received_end_ = next_number_ = message.end_number;
  }
  lossy_messages_.clear();
  attempt_count_ = 0;
  return ids;
}

void DataSender::observe_epoch(uint64_t epoch) {
  if (reliable_messages_.empty()) receiver_epoch_ = std::max(receiver_epoch_, epoch);
}

void DataSender::restart_retransmission() {
  retransmission_timeout_ = {};
  attempt_count_ = 0;
}

TimePoint DataSender::get_expiry() const {
  return reliable_messages_.empty() ? kNever : confirmation_time_ + kDataConfirmationTimeout;
}

uint64_t DataSender::get_window_end() const {
  if (reliable_messages_.empty()) return window_start_;
  return std::min(window_start_ + kDataWindowSize, reliable_messages_.back().end_number);
}

TimePoint DataSender::get_next_deadline() const {
  if (!lossy_messages_.empty() || next_number_ < get_window_end()) return {};
  return reliable_messages_.empty() ? kNever : activity_time_ + retransmission_timeout_;
}

std::optional<proto::DataFrame> DataSender::poll_frame(TimePoint now, Duration round_trip_time) {
  is_lossy_turn_ = !is_lossy_turn_;
  std::optional<proto::DataFrame> frame = is_lossy_turn_ ? poll_lossy_frame(now) : std::nullopt;
  if (!frame) frame = poll_reliable_frame(now, round_trip_time);
  return frame ? frame : poll_lossy_frame(now);
}

std::optional<proto::DataFrame> DataSender::poll_reliable_frame(TimePoint now,
                                                                Duration round_trip_time) {
  if (reliable_messages_.empty()) return std::nullopt;
  proto::DataFrame frame;
  proto::ReliableFragment& fragment = *frame.mutable_reliable();
  uint32_t attempt_count = 0;
  initial_timeout_ = advance_backoff(round_trip_time, attempt_count);
  uint64_t number = next_number_;
  const bool has_new_fragment = number < get_window_end();
  const bool is_in_transit = number > received_end_;
  if ((is_in_transit || !has_new_fragment) && now >= activity_time_ + retransmission_timeout_) {
    // A silent receiver gets one fragment per timeout. Its answer has the rest sent again.
    number = received_end_;
    fragment.set_is_repeated(true);
    activity_time_ = now;
    retransmission_timeout_ = advance_backoff(round_trip_time, attempt_count_);
  } else if (!has_new_fragment) {
    return std::nullopt;
  } else if (++next_number_; !is_in_transit) {
    // Later fragments do not postpone the timeout of this one.
    activity_time_ = now;
    retransmission_timeout_ = initial_timeout_;
  }
  fragment.set_window_start(window_start_);
  fragment.set_receiver_epoch(receiver_epoch_);
  if (number == get_window_end()) return frame;
  const ReliableMessage& message =
      *std::ranges::upper_bound(reliable_messages_, number, {}, &ReliableMessage::end_number);
  fragment.set_number(number);
  fragment.set_bytes(copy_fragment(*message.data, number - message.first_number));
  fragment.set_is_last(number + 1 == message.end_number);
  return frame;
}

std::optional<proto::DataFrame> DataSender::poll_lossy_frame(TimePoint now) {
  while (!lossy_messages_.empty() && now >= lossy_messages_.front().expiry)
    lossy_messages_.pop_front();
  if (lossy_messages_.empty()) return std::nullopt;
  LossyMessage& message = lossy_messages_.front();
  proto::DataFrame frame;
  proto::LossyFragment& fragment = *frame.mutable_lossy();
  fragment.set_message_id(message.data->message_id);
  fragment.set_index(message.next_index);
  fragment.set_count(count_fragments(*message.data));
  fragment.set_bytes(copy_fragment(*message.data, message.next_index));
  if (++message.next_index == fragment.count()) lossy_messages_.pop_front();
  return frame;
}

void DataReceiver::handle_fragment(const proto::ReliableFragment& fragment,
                                   bool refuses_repetitions) {
  if (fragment.window_start() > confirmed_end_) {
    confirmed_end_ = fragment.window_start();
    taken_end_ = std::max(taken_end_, confirmed_end_);
    std::erase_if(unconfirmed_messages_,
                  [&](const auto& entry) { return entry.second <= confirmed_end_; });
  }
  if (confirmed_end_ > received_end_) {
    received_end_ = confirmed_end_;
    partial_content_.clear();
    fragments_.erase(fragments_.begin(), fragments_.lower_bound(received_end_));
  }
  if (!fragment.bytes().empty() && fragment.bytes().size() <= kDataFragmentBytes &&
      fragment.number() >= received_end_ && fragment.number() - confirmed_end_ < kDataWindowSize) {
    fragments_.try_emplace(fragment.number(), fragment);
  }
  while (const auto entry = fragments_.extract(received_end_)) {
    ++received_end_;
    if (partial_content_.size() <= kMaxContentBytes) partial_content_ += entry.mapped().bytes();
    if (entry.mapped().is_last())
      add_message(std::exchange(partial_content_, {}), true, refuses_repetitions);
  }
}

void DataReceiver::handle_fragment(const proto::LossyFragment& fragment) {
  if (fragment.count() > kMaxFragmentCount || fragment.bytes().size() > kDataFragmentBytes) return;
  lossy_messages_.try_emplace(fragment.message_id(), fragment.count());
  if (lossy_messages_.size() > kMaxLossyMessageCount)
    lossy_messages_.erase(lossy_messages_.begin());
  const auto entry = lossy_messages_.find(fragment.message_id());
  if (entry == lossy_messages_.end() || fragment.index() >= entry->second.size()) return;
  entry->second[fragment.index()] = fragment.bytes();
  if (std::ranges::any_of(entry->second, &std::string::empty)) return;
  add_message(absl::StrJoin(std::exchange(entry->second, {}), ""), false);
}

void DataReceiver::add_message(const std::string& content, bool is_reliable,
                               bool refuses_repetitions) {
  proto::DataContent fields;
  if (!fields.ParseFromString(content) || fields.topic().size() > kMaxDataTopicBytes ||
      fields.payload().size() > kMaxDataBytes) {
    return;
  }
  if (refuses_repetitions && fields.may_be_repeated() && received_id_ == 0)
    refused_id_ = std::max(refused_id_, fields.message_id());
  if (is_reliable && fields.message_id() <= std::max(received_id_, refused_id_))
    return skip_message();
  if (is_reliable) received_id_ = fields.message_id();
  messages_.push_back({{.message_id = fields.message_id(),
                        .topic = fields.topic(),
                        .payload = {fields.payload().begin(), fields.payload().end()},
                        .is_reliable = is_reliable},
                       received_end_});
}

// A repetition is confirmed together with the reliable message before it.
void DataReceiver::skip_message() {
  for (auto entry = messages_.rbegin(); entry != messages_.rend(); ++entry) {
    if (!entry->message.is_reliable) continue;
    entry->end_number = received_end_;
    return;
  }
  taken_end_ = received_end_;
  (unconfirmed_messages_.empty() ? confirmed_end_ : unconfirmed_messages_.back().second) =
      taken_end_;
}

DataMessage DataReceiver::take_message() {
  ReceivedMessage entry = std::move(messages_.front());
  messages_.pop_front();
  if (entry.message.is_reliable) taken_id_ = entry.message.message_id;
  if (entry.message.is_reliable && entry.end_number > taken_end_) {
    taken_end_ = entry.end_number;
    unconfirmed_messages_.emplace_back(entry.message.message_id, taken_end_);
  }
  return std::move(entry.message);
}

void DataReceiver::confirm_message(uint64_t message_id) {
  for (; !unconfirmed_messages_.empty() && unconfirmed_messages_.front().first <= message_id;
       unconfirmed_messages_.pop_front()) {
    confirmed_end_ = unconfirmed_messages_.front().second;
  }
}

void DataReceiver::discard_messages() {
  messages_.clear();
  fragments_.clear();
  partial_content_.clear();
  received_end_ = taken_end_;
  received_id_ = taken_id_;
}

proto::DataAcknowledgement DataReceiver::make_acknowledgement(uint64_t epoch) const {
  proto::DataAcknowledgement acknowledgement;
  acknowledgement.set_received_end(received_end_);
  acknowledgement.set_confirmed_end(confirmed_end_);
  acknowledgement.set_epoch(epoch);
  acknowledgement.set_refused_id(refused_id_);
  return acknowledgement;
}

}  // namespace listcast::client
