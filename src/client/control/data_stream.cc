#include "client/control/data_stream.h"

#include <absl/strings/str_join.h>

#include "client/common/control_channel.h"
#include "client/paths/router.h"

namespace listcast::client {
namespace {

constexpr size_t kMaxContentBytes = kMaxDataBytes + kMaxDataTopicBytes + 32;
constexpr size_t kMaxFragmentCount = kMaxContentBytes / kDataFragmentBytes + 1;
static_assert(kMaxFragmentCount <= kDataWindowSize);
// Of a sender's queue, and of the messages that a receiver reassembles or remembers.
constexpr size_t kMaxLossyMessageCount = 32;
// A repetition takes several paths, and its timeout may be due to a full uplink. So a longer
// fragment is sent again only after the answer to an empty request.
constexpr size_t kMaxRepeatedBytes = 200;
// The tag and the length of its field.
constexpr size_t kBatchedMessageOverhead = 3;

size_t count_fragments(const OutgoingData& data) {
  return (data.content.size() + kDataFragmentBytes - 1) / kDataFragmentBytes;
}

std::string copy_fragment(const OutgoingData& data, size_t index) {
  return data.content.substr(index * kDataFragmentBytes, kDataFragmentBytes);
}

size_t count_fragments(const DataMessage& message) {
  return message.payload.size() / kDataFragmentBytes + 1;
}

std::optional<proto::DataContent> parse_content(const std::string& bytes) {
  proto::DataContent content;
  const bool is_valid = content.ParseFromString(bytes) &&
                        content.topic().size() <= kMaxDataTopicBytes &&
                        content.payload().size() <= kMaxDataBytes;
  return is_valid ? std::optional(std::move(content)) : std::nullopt;
}

ReceivedData make_message(const proto::DataContent& content, bool is_reliable) {
  ReceivedData message{{.message_id = content.message_id(),
                        .topic = content.topic(),
                        .payload = {content.payload().begin(), content.payload().end()},
                        .is_reliable = is_reliable}};
  message.is_from_agent = content.is_from_agent();
  return message;
}

}  // namespace

void DataSender::push_message(TimePoint now, std::shared_ptr<const OutgoingData> message,
                              bool is_reliable) {
  if (!is_reliable) {
    if (lossy_messages_.size() < kMaxLossyMessageCount)
      lossy_messages_.push_back({std::move(message), now + kMaxLossyDataDelay});
    return;
  }
  if (reliable_messages_.empty()) push_time_ = now;
  stall_start_ = std::min(stall_start_, now);
  const uint64_t first_number =
      reliable_messages_.empty() ? window_start_ : reliable_messages_.back().end_number;
  const uint64_t end_number = first_number + count_fragments(*message);
  reliable_messages_.push_back({std::move(message), first_number, end_number});
}

DataSender::Progress DataSender::handle_acknowledgement(
    TimePoint now, const proto::DataAcknowledgement& acknowledgement) {
  if (acknowledgement.epoch() < receiver_epoch_ ||
      acknowledgement.received_end() > get_window_end())
    return {};
  const bool has_resumed =
      std::exchange(receiver_epoch_, acknowledgement.epoch()) != acknowledgement.epoch();
  if (has_resumed) receiver_confirmed_count_ = 0;
  receiver_reads_batches_ = acknowledgement.reads_batches();
  // Until the receiver has acknowledged a fragment, no earlier epoch of it matters.
  if (has_resumed && received_end_ > window_start_) {
    received_end_ = window_start_;
    forget_sent_fragments();
  }
  Progress progress;
  while (!reliable_messages_.empty() &&
         reliable_messages_.front().end_number <= acknowledgement.confirmed_end()) {
    progress.confirmed_ids.push_back(reliable_messages_.front().data->message_id);
    window_start_ = reliable_messages_.front().end_number;
    reliable_messages_.pop_front();
  }
  const bool has_arrivals = acknowledgement.received_end() > received_end_;
  // Fragments that only reach the gateway of a silent browser are no progress.
  const bool completes_first_message =
      has_arrivals && !has_expired_stall(now) &&
      (reliable_messages_.empty() || received_end_ < reliable_messages_.front().end_number);
  if (completes_first_message || !progress.confirmed_ids.empty() ||
      acknowledgement.confirmed_count() > receiver_confirmed_count_) {
    stall_start_ = reliable_messages_.empty() ? kNever : now;
  }
  if (acknowledgement.has_endpoint_silence_ms() && !has_expired_stall(now))
    endpoint_receive_time_ = now - std::chrono::milliseconds(acknowledgement.endpoint_silence_ms());
  receiver_confirmed_count_ =
      std::max(receiver_confirmed_count_, acknowledgement.confirmed_count());
  const bool has_progress = has_arrivals || !progress.confirmed_ids.empty();
  if (has_progress)
    progress.sample = advance_received_end(std::max(acknowledgement.received_end(), window_start_));
  // Progress after an empty request shows that the fragments were only late.
  if (attempt_count_ > 0 && has_progress == has_repeated_bytes_) forget_sent_fragments();
  if (has_progress) {
    activity_time_ = now;
    retransmission_timeout_ = initial_timeout_;
    attempt_count_ = 0;
  }
  return progress;
}

std::optional<DataCongestionWindow::Sample> DataSender::advance_received_end(uint64_t number) {
  std::optional<DataCongestionWindow::Sample> sample;
  for (; received_end_ < number && !sent_fragments_.empty(); ++received_end_) {
    const auto [send_time, size] = sent_fragments_.front();
    sent_fragments_.pop_front();
    transit_size_ -= size;
    if (!sample) sample = {send_time};
    sample->acknowledged_size += size;
  }
  received_end_ = std::max(received_end_, number);
  return sample;
}

void DataSender::forget_sent_fragments() {
  sent_fragments_.clear();
  transit_size_ = 0;
}

std::vector<uint64_t> DataSender::expire_messages() {
  const TimePoint stall_start = stall_start_;
  std::vector<uint64_t> ids = abandon_messages();
  stall_start_ = stall_start;
  return ids;
}

std::vector<uint64_t> DataSender::abandon_messages() {
  stall_start_ = kNever;
  endpoint_receive_time_ = TimePoint::min();
  std::vector<uint64_t> ids;
  for (const ReliableMessage& message : std::exchange(reliable_messages_, {})) {
    ids.push_back(message.data->message_id);
    skip_message(message.data->message_id);
    window_start_ = received_end_ = message.end_number;
  }
  forget_sent_fragments();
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
  if (reliable_messages_.empty()) return kNever;
  return std::max(stall_start_, push_time_) + kDataConfirmationTimeout;
}

bool DataSender::has_expired_stall(TimePoint now) const {
  return stall_start_ <= now - kDataConfirmationTimeout;
}

uint64_t DataSender::get_window_end() const {
  if (reliable_messages_.empty()) return window_start_;
  return std::min(window_start_ + kDataWindowSize, reliable_messages_.back().end_number);
}

// A silent receiver gets one request per timeout. Its answer has the rest sent again.
bool DataSender::has_new_fragment() const {
  return get_next_number() < get_window_end() && (attempt_count_ == 0 || sent_fragments_.empty());
}

TimePoint DataSender::get_next_deadline(const DataAllowance& allowance) const {
  if (allowance.has_room && has_new_fragment()) return {};
  const TimePoint lossy_time = lossy_messages_.empty() ? kNever : allowance.lossy_time;
  const bool awaits_room = has_new_fragment() && sent_fragments_.empty();
  if (reliable_messages_.empty() || awaits_room) return lossy_time;
  return std::min(lossy_time, activity_time_ + retransmission_timeout_);
}

std::optional<proto::DataFrame> DataSender::poll_frame(TimePoint now, Duration round_trip_time,
                                                       const DataAllowance& allowance) {
  if (now < allowance.lossy_time)
    return poll_reliable_frame(now, round_trip_time, allowance.has_room);
  is_lossy_turn_ = !is_lossy_turn_;
  std::optional<proto::DataFrame> frame = is_lossy_turn_ ? poll_lossy_frame(now) : std::nullopt;
  if (!frame) frame = poll_reliable_frame(now, round_trip_time, allowance.has_room);
  return frame ? frame : poll_lossy_frame(now);
}

std::optional<proto::DataFrame> DataSender::poll_reliable_frame(TimePoint now,
                                                                Duration round_trip_time,
                                                                bool has_room) {
  if (reliable_messages_.empty()) return std::nullopt;
  uint32_t attempt_count = 0;
  initial_timeout_ = advance_backoff(round_trip_time, attempt_count);
  const bool is_in_transit = !sent_fragments_.empty();
  const bool is_repeated =
      (is_in_transit || !has_new_fragment()) && now >= activity_time_ + retransmission_timeout_;
  if (!is_repeated && !(has_room && has_new_fragment())) return std::nullopt;
  if (is_repeated) {
    activity_time_ = now;
    retransmission_timeout_ = advance_backoff(round_trip_time, attempt_count_);
  } else if (!is_in_transit) {
    // Later fragments do not postpone the timeout of this one.
    activity_time_ = now;
    retransmission_timeout_ = initial_timeout_;
    attempt_count_ = 0;
  }
  const uint64_t number = is_repeated ? received_end_ : get_next_number();
  proto::DataFrame frame;
  proto::ReliableFragment& fragment = *frame.mutable_reliable();
  fragment.set_is_repeated(is_repeated);
  fragment.set_window_start(window_start_);
  fragment.set_receiver_epoch(receiver_epoch_);
  fragment.set_abandoned_id(abandoned_id_);
  if (number == get_window_end()) return frame;
  const ReliableMessage& message = get_message(number);
  std::string bytes = copy_fragment(*message.data, number - message.first_number);
  if (is_repeated) has_repeated_bytes_ = bytes.size() <= kMaxRepeatedBytes;
  if (is_repeated && !has_repeated_bytes_) return frame;
  fragment.set_number(number);
  fragment.set_bytes(std::move(bytes));
  fragment.set_is_last(number + 1 == message.end_number);
  if (is_repeated) return frame;
  add_sent_fragment(now, fragment.bytes().size() + kPacketOverhead);
  if (fragment.is_last() && receiver_reads_batches_) append_batch(now, fragment);
  return frame;
}

const DataSender::ReliableMessage& DataSender::get_message(uint64_t number) const {
  return *std::ranges::upper_bound(reliable_messages_, number, {}, &ReliableMessage::end_number);
}

void DataSender::add_sent_fragment(TimePoint now, size_t size) {
  sent_fragments_.push_back({now, size});
  transit_size_ += size;
}

void DataSender::append_batch(TimePoint now, proto::ReliableFragment& fragment) {
  for (size_t total_size = fragment.bytes().size(); has_new_fragment();) {
    const std::string& content = get_message(get_next_number()).data->content;
    const size_t size = content.size() + kBatchedMessageOverhead;
    total_size += size;
    if (total_size > kDataFragmentBytes) return;
    fragment.add_batched_messages(content);
    add_sent_fragment(now, size);
  }
}

std::optional<proto::DataFrame> DataSender::poll_lossy_frame(TimePoint now) {
  // Without its other fragments, those that a message has sent would be wasted.
  while (!lossy_messages_.empty() && now >= lossy_messages_.front().expiry &&
         lossy_messages_.front().next_index == 0) {
    lossy_messages_.pop_front();
  }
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
  // An earlier epoch of the sender may still run, and give up what its successor delivers.
  if (get_epoch_start(fragment.window_start()) < get_epoch_start(confirmed_end_)) return;
  add_missing_id(fragment.abandoned_id());
  confirmed_end_ = std::max(confirmed_end_, fragment.window_start());
  advance_confirmed_end();
  if (confirmed_end_ > received_end_) {
    received_end_ = confirmed_end_;
    partial_content_.clear();
    fragments_.erase(fragments_.begin(), fragments_.lower_bound(received_end_));
  }
  uint64_t number = fragment.number();
  store_fragment(number, fragment.bytes(), fragment.is_last());
  for (const std::string& content : fragment.batched_messages())
    store_fragment(++number, content, /*is_last=*/true);
  while (const auto entry = fragments_.extract(received_end_)) {
    ++received_end_;
    if (partial_content_.size() <= kMaxContentBytes) partial_content_ += entry.mapped().bytes;
    if (entry.mapped().is_last)
      add_reliable_message(std::exchange(partial_content_, {}), refuses_repetitions);
  }
}

void DataReceiver::store_fragment(uint64_t number, const std::string& bytes, bool is_last) {
  // The queue also has what the sender has given up, which its window does not limit.
  if (!bytes.empty() && bytes.size() <= kDataFragmentBytes && number >= received_end_ &&
      number - confirmed_end_ < kDataWindowSize && queued_fragment_count_ < 2 * kDataWindowSize) {
    fragments_.try_emplace(number, Fragment{bytes, is_last});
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
  if (const auto content = parse_content(absl::StrJoin(std::exchange(entry->second, {}), "")))
    messages_.front().push_back(make_message(*content, /*is_reliable=*/false));
}

void DataReceiver::add_reliable_message(const std::string& content, bool refuses_repetitions) {
  const std::optional<proto::DataContent> fields = parse_content(content);
  if (!fields) return;
  const uint64_t id = fields->message_id();
  message_ends_.push_back({id, received_end_});
  if (id <= missing_id_ ||
      (refuses_repetitions && fields->may_be_repeated() && received_id_ == 0)) {
    refuse_messages(id);
  } else if (id > received_id_) {
    received_id_ = id;
    queued_fragment_count_ +=
        count_fragments(messages_.back().emplace_back(make_message(*fields, /*is_reliable=*/true)));
  }
  advance_confirmed_end();
}

void DataReceiver::refuse_messages(uint64_t message_id) {
  refused_id_ = std::max(refused_id_, message_id);
  add_missing_id(message_id);
}

void DataReceiver::advance_confirmed_end() {
  for (; !message_ends_.empty(); message_ends_.pop_front()) {
    const auto [message_id, end_number] = message_ends_.front();
    if (end_number > confirmed_end_ && message_id > std::max(confirmed_id_, refused_id_)) break;
    confirmed_end_ = std::max(confirmed_end_, end_number);
  }
}

ReceivedData DataReceiver::take_message(bool is_reliable) {
  ReceivedData message = std::move(messages_.at(is_reliable).front());
  messages_.at(is_reliable).pop_front();
  if (!is_reliable) return message;
  queued_fragment_count_ -= count_fragments(message);
  if (std::exchange(reported_missing_id_, missing_id_) != missing_id_)
    message.missing_id = missing_id_;
  return message;
}

void DataReceiver::confirm_message(uint64_t message_id) {
  confirmed_id_ = std::max(confirmed_id_, message_id);
  advance_confirmed_end();
}

void DataReceiver::discard_messages() {
  if (has_message()) refuse_messages(received_id_);
  messages_ = {};
  queued_fragment_count_ = 0;
  advance_confirmed_end();
}

proto::DataAcknowledgement DataReceiver::make_acknowledgement(uint64_t epoch) const {
  proto::DataAcknowledgement acknowledgement;
  acknowledgement.set_received_end(received_end_);
  acknowledgement.set_confirmed_end(confirmed_end_);
  acknowledgement.set_epoch(epoch);
  acknowledgement.set_refused_id(refused_id_);
  acknowledgement.set_reads_batches(true);
  return acknowledgement;
}

}  // namespace listcast::client
