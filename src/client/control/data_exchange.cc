#include "client/control/data_exchange.h"

#include "base/assert.h"

namespace listcast::client {
namespace {

// Of the reliable messages that have no result yet.
constexpr size_t kMaxPendingBytes = 1024 * 1024;
// Each counts with at least this size.
constexpr size_t kMinPendingBytes = 256;
// Limits small fragments to half of the packet rate that a relay allows for control messages.
constexpr size_t kMinFragmentCost = 250;
// One acknowledgement answers the fragments of this time.
constexpr Duration kAcknowledgementDelay = 10ms;
// Makes release 0.5.0 ignore a frame, as an acknowledgement of peer data that it has never sent.
constexpr uint64_t kIgnoredDataVersion = UINT32_MAX;

}  // namespace

void DataExchange::set_member(const membership::Member& member) {
  member_ = member;
  for (const Peer& peer : peers_.list_peers()) {
    if (!accepts_sender(peer) && readable_senders_.erase(peer.member.id) > 0)
      get_channel(peer.member.id).receiver.discard_messages();
  }
  handle_peer_state();
}

ErrorCode DataExchange::send_message(TimePoint now, uint64_t message_id, ByteView payload,
                                     const DataOptions& options, bool may_be_repeated) {
  if (payload.size() > kMaxDataBytes) return ErrorCode::kPayloadTooLarge;
  if (options.topic.size() > kMaxDataTopicBytes ||
      options.recipients.size() > kMaxDataRecipientCount)
    return ErrorCode::kInvalidArgument;
  if (!member_.grants.can_publish_data()) return ErrorCode::kPermissionDenied;
  if (options.is_reliable && message_id <= last_reliable_id_) return ErrorCode::kInvalidArgument;
  PendingMessage pending{{message_id}, 0, std::max(payload.size(), kMinPendingBytes)};
  if (options.is_reliable && pending_size_ + pending.size > kMaxPendingBytes)
    return ErrorCode::kQueueFull;

  proto::DataContent content;
  content.set_message_id(message_id);
  content.set_topic(options.topic);
  content.set_may_be_repeated(may_be_repeated);
  content.set_payload(std::string(as_text(payload)));
  const auto data =
      std::make_shared<const OutgoingData>(OutgoingData{message_id, content.SerializeAsString()});
  std::set<std::string> unknown_identities(options.recipients.begin(), options.recipients.end());
  for (const Peer& peer : peers_.list_peers()) {
    if (unknown_identities.erase(peer.member.identity) == 0 && !options.recipients.empty())
      continue;
    DataSender& sender = get_channel(peer.member.id).sender;
    sender.observe_epoch(peer.channel.get_peer_epoch());
    sender.push_message(now, data, options.is_reliable);
    ++pending.recipient_count;
  }
  next_deadline_ = now;
  if (!options.is_reliable) return ErrorCode::kOk;
  last_reliable_id_ = message_id;
  pending.result.unconfirmed_recipients = {unknown_identities.begin(), unknown_identities.end()};
  if (pending.recipient_count == 0) {
    results_.push_back(std::move(pending.result));
  } else {
    pending_size_ += pending.size;
    pending_messages_.emplace(message_id, std::move(pending));
  }
  return ErrorCode::kOk;
}

void DataExchange::handle_frame(TimePoint now, const Peer& peer, const std::string& bytes) {
  proto::DataFrame frame;
  if (!frame.ParseFromString(bytes)) return;
  Channel& channel = get_channel(peer.member.id);
  if (frame.has_acknowledgement()) {
    if (frame.acknowledgement().refuses_repetitions() &&
        frame.acknowledgement().epoch() > channel.sender.get_receiver_epoch()) {
      complete_messages(channel.sender.abandon_messages(), &peer);
    }
    for (const uint64_t id : channel.sender.handle_acknowledgement(now, frame.acknowledgement()))
      complete_messages({id}, id <= frame.acknowledgement().refused_id() ? &peer : nullptr);
    next_deadline_ = now;
    return;
  }
  if (!accepts_sender(peer)) return;
  if (frame.has_reliable()) {
    if (!refuses_repetitions_ || frame.reliable().receiver_epoch() >= epoch_)
      channel.receiver.handle_fragment(frame.reliable(), refuses_repetitions_);
    channel.needs_acknowledgement = true;
    channel.is_request_repeated |= frame.reliable().is_repeated();
    next_deadline_ = std::min(next_deadline_, now + kAcknowledgementDelay);
  } else if (frame.has_lossy() && frame.lossy().receiver_epoch() == epoch_) {
    channel.receiver.handle_fragment(frame.lossy());
  }
  if (channel.receiver.has_message()) readable_senders_.insert(peer.member.id);
}

std::optional<Event> DataExchange::poll_event() {
  if (!results_.empty()) {
    Event result = std::move(results_.front());
    results_.pop_front();
    return result;
  }
  if (readable_senders_.empty()) return std::nullopt;
  const Peer& peer = *peers_.find_peer(*readable_senders_.begin());
  DataReceiver& receiver = get_channel(peer.member.id).receiver;
  DataMessage message = receiver.take_message();
  if (!receiver.has_message()) readable_senders_.erase(peer.member.id);
  message.sender_id = to_integer(peer.member.id);
  message.sender_identity = peer.member.identity;
  return message;
}

void DataExchange::confirm_message(MemberId sender, uint64_t message_id) {
  const auto entry = channels_.find(sender);
  if (entry == channels_.end()) return;
  entry->second.receiver.confirm_message(message_id);
  if (!std::exchange(entry->second.needs_acknowledgement, true)) next_deadline_ = {};
}

void DataExchange::handle_peer_state() {
  next_deadline_ = channels_.empty() ? kNever : TimePoint{};
  for (auto& [member, channel] : channels_) {
    if (peers_.find_peer(member)->channel.get_peer_epoch() > channel.sender.get_receiver_epoch())
      channel.sender.restart_retransmission();
  }
}

void DataExchange::remove_peer(const Peer& peer) {
  readable_senders_.erase(peer.member.id);
  if (auto entry = channels_.extract(peer.member.id))
    complete_messages(entry.mapped().sender.abandon_messages(), &peer);
}

std::deque<DataResult> DataExchange::finish_messages(TimePoint now) {
  next_deadline_ = now;
  handle_timeout(now);
  for (const Peer& peer : peers_.list_peers()) remove_peer(peer);
  return std::exchange(results_, {});
}

void DataExchange::handle_timeout(TimePoint now) {
  if (now < next_deadline_) return;
  for (auto& [member, channel] : channels_) {
    const Peer& peer = *peers_.find_peer(member);
    if (is_refused_by(peer) || now >= channel.sender.get_expiry())
      complete_messages(channel.sender.abandon_messages(), &peer);
    if (!std::exchange(channel.needs_acknowledgement, false)) continue;
    proto::DataFrame frame;
    *frame.mutable_acknowledgement() = channel.receiver.make_acknowledgement(epoch_);
    frame.mutable_acknowledgement()->set_refuses_repetitions(refuses_repetitions_);
    transmit_frame(now, peer, frame, std::exchange(channel.is_request_repeated, false));
  }
  for (Scheduler& scheduler : schedulers_) send_fragments(now, scheduler);
  next_deadline_ = kNever;
  for (const auto& [member, channel] : channels_) {
    next_deadline_ = std::min(next_deadline_, channel.sender.get_expiry());
    const Peer& peer = *peers_.find_peer(member);
    if (!peer.channel.has_peer_state()) continue;
    // An empty budget is refilled for several fragments per wakeup.
    TokenBucket& budget = get_scheduler(peer).byte_budget;
    const TimePoint budget_time =
        budget.get_tokens(now) > 0 ? now : budget.get_available_time(kDataFragmentBytes);
    next_deadline_ =
        std::min(next_deadline_, std::max(channel.sender.get_next_deadline(), budget_time));
  }
}

void DataExchange::send_fragments(TimePoint now, Scheduler& scheduler) {
  for (size_t idle_count = 0;
       idle_count < channels_.size() && scheduler.byte_budget.get_tokens(now) > 0;) {
    auto entry = channels_.upper_bound(scheduler.last_receiver);
    if (entry == channels_.end()) entry = channels_.begin();
    scheduler.last_receiver = entry->first;
    const Peer& peer = *peers_.find_peer(entry->first);
    const bool has_sent =
        &get_scheduler(peer) == &scheduler && send_fragment(now, peer, entry->second);
    idle_count = has_sent ? 0 : idle_count + 1;
  }
}

DataExchange::Channel& DataExchange::get_channel(MemberId member) {
  return channels_.try_emplace(member, epoch_ << kEpochShift).first->second;
}

bool DataExchange::accepts_sender(const Peer& peer) const {
  return peer.member.grants.can_publish_data() &&
         member_.filter.accepts_sender(peer.member.identity);
}

bool DataExchange::is_refused_by(const Peer& peer) const {
  return !member_.grants.can_publish_data() || !peer.member.filter.accepts_sender(member_.identity);
}

void DataExchange::complete_messages(const std::vector<uint64_t>& ids,
                                     const Peer* unconfirmed_peer) {
  for (const uint64_t id : ids) {
    PendingMessage& pending = pending_messages_.at(id);
    if (unconfirmed_peer != nullptr)
      pending.result.unconfirmed_recipients.push_back(unconfirmed_peer->member.identity);
    if (--pending.recipient_count > 0) continue;
    LISTCAST_ASSERT(pending_size_ >= pending.size);
    pending_size_ -= pending.size;
    results_.push_back(std::move(pending.result));
    pending_messages_.erase(id);
  }
}

bool DataExchange::send_fragment(TimePoint now, const Peer& peer, Channel& channel) {
  // Until then, either end may still be attaching.
  if (!peer.channel.has_peer_state()) return false;
  std::optional<proto::DataFrame> frame =
      channel.sender.poll_frame(now, peer.channel.get_round_trip_time());
  if (!frame) return false;
  if (frame->has_lossy()) frame->mutable_lossy()->set_receiver_epoch(peer.channel.get_peer_epoch());
  const size_t size = transmit_frame(now, peer, *frame, frame->reliable().is_repeated());
  get_scheduler(peer).byte_budget.consume(now, std::max(size + kPacketOverhead, kMinFragmentCost));
  return true;
}

size_t DataExchange::transmit_frame(TimePoint now, const Peer& peer, const proto::DataFrame& frame,
                                    bool is_for_all_locators) const {
  proto::ControlMessage message;
  message.set_data_version(kIgnoredDataVersion);
  message.set_data_frame(frame.SerializeAsString());
  router_.send_control(now, peer.member, peer.find_direct_session(),
                       as_bytes(message.SerializeAsString()), is_for_all_locators);
  return message.data_frame().size();
}

}  // namespace listcast::client
