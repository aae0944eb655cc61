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
// Limits the rate of small messages that share a frame, and so their receivers' CPU time.
constexpr size_t kMinBatchedMessageCost = 50;
// One acknowledgement answers the fragments of this time.
constexpr Duration kAcknowledgementDelay = 10ms;
// An acknowledgement of lossy messages only keeps this member's session with its relay active.
constexpr Duration kKeepaliveInterval = kTiming.convergence_time / 2;
// Makes release 0.5.0 ignore a frame, as an acknowledgement of peer data that it has never sent.
constexpr uint64_t kIgnoredDataVersion = UINT32_MAX;

}  // namespace

void DataExchange::set_member(const membership::Member& member) {
  member_ = member;
  for (auto& [id, channel] : channels_) {
    if (accepts_sender(*peers_.find_peer(id))) continue;
    channel.needs_acknowledgement |= inbox_.get_receiver(id).has_message();
    inbox_.get_receiver(id).discard_messages();
    inbox_.update_sender(id);
  }
  handle_peer_state();
}

ErrorCode DataExchange::send_message(TimePoint now, ByteView payload, const DataOptions& options,
                                     const DataOrigin& origin, bool may_be_repeated) {
  if (payload.size() > kMaxDataBytes) return ErrorCode::kPayloadTooLarge;
  if (options.topic.size() > kMaxDataTopicBytes ||
      options.recipients.size() > kMaxDataRecipientCount ||
      (options.is_reliable && origin.id <= last_reliable_id_)) {
    return ErrorCode::kInvalidArgument;
  }
  if (!member_.grants.can_publish_data()) {
    if (options.is_reliable) skip_message(origin.id);
    return ErrorCode::kPermissionDenied;
  }
  PendingMessage pending{{origin.id}, 0, std::max(payload.size(), kMinPendingBytes)};
  if (options.is_reliable && pending_size_ + pending.size > kMaxPendingBytes)
    return ErrorCode::kQueueFull;

  proto::DataContent content;
  content.set_message_id(origin.id);
  content.set_topic(options.topic);
  content.set_may_be_repeated(may_be_repeated);
  content.set_is_from_agent(origin.is_from_agent);
  content.set_payload(std::string(as_text(payload)));
  const auto data =
      std::make_shared<const OutgoingData>(OutgoingData{origin.id, content.SerializeAsString()});
  const std::vector<std::string>& identities =
      options.recipients.empty() ? origin.expected_identities : options.recipients;
  std::set<std::string> unknown_identities(identities.begin(), identities.end());
  for (const Peer& peer : peers_.list_peers()) {
    if (to_integer(peer.member.id) > origin.last_member_id ||
        (unknown_identities.erase(peer.member.identity) == 0 && !options.recipients.empty())) {
      continue;
    }
    DataSender& sender = get_channel(peer.member.id).sender;
    sender.observe_epoch(peer.channel.get_peer_epoch());
    sender.push_message(now, data, options.is_reliable);
    ++pending.recipient_count;
  }
  next_deadline_ = now;
  if (!options.is_reliable) return ErrorCode::kOk;
  last_reliable_id_ = origin.id;
  if (!unknown_identities.empty()) skipped_id_ = std::max(skipped_id_, origin.id);
  pending.result.unconfirmed_recipients = {unknown_identities.begin(), unknown_identities.end()};
  if (pending.recipient_count == 0) {
    results_.push_back(std::move(pending.result));
  } else {
    pending_size_ += pending.size;
    pending_messages_.emplace(origin.id, std::move(pending));
  }
  return ErrorCode::kOk;
}

void DataExchange::skip_message(uint64_t message_id) {
  skipped_id_ = std::max(skipped_id_, message_id);
  for (auto& [member, channel] : channels_) channel.sender.skip_message(message_id);
}

void DataExchange::handle_frame(TimePoint now, const Peer& peer, const std::string& bytes) {
  proto::DataFrame frame;
  if (!frame.ParseFromString(bytes)) return;
  Channel& channel = get_channel(peer.member.id);
  if (frame.has_acknowledgement())
    return handle_acknowledgement(now, peer, channel, frame.acknowledgement());
  if (!accepts_sender(peer)) return;
  DataReceiver& receiver = inbox_.get_receiver(peer.member.id);
  if (frame.has_reliable()) {
    if (!refusal_time_ || frame.reliable().receiver_epoch() >= epoch_)
      receiver.handle_fragment(frame.reliable(), refusal_time_.has_value());
    channel.needs_acknowledgement = true;
    channel.is_request_repeated |= frame.reliable().is_repeated();
    next_deadline_ = std::min(next_deadline_, now + kAcknowledgementDelay);
  } else if (frame.has_lossy() && frame.lossy().receiver_epoch() == epoch_) {
    receiver.handle_fragment(frame.lossy());
    if (now >= channel.keepalive_time) {
      channel.keepalive_time = now + kKeepaliveInterval;
      channel.needs_acknowledgement = true;
      next_deadline_ = now;
    }
  }
  inbox_.update_sender(peer.member.id);
}

void DataExchange::handle_acknowledgement(TimePoint now, const Peer& peer, Channel& channel,
                                          const proto::DataAcknowledgement& acknowledgement) {
  if (acknowledgement.epoch() > channel.sender.get_receiver_epoch()) {
    channel.min_round_trip_time = Duration::max();
    if (acknowledgement.refuses_repetitions())
      complete_messages(channel.sender.abandon_messages(), &peer);
  }
  const size_t transit_size = get_transit_size();
  const auto [confirmed_ids, sample] = channel.sender.handle_acknowledgement(now, acknowledgement);
  // The first sample can already include a queue.
  if (channel.min_round_trip_time == Duration::max())
    channel.min_round_trip_time = peer.channel.get_round_trip_time() + kAcknowledgementDelay;
  if (sample && peer.local_member == nullptr)
    window_.add_sample(now, *sample, transit_size, channel.min_round_trip_time);
  for (const uint64_t id : confirmed_ids) {
    const bool is_refused = id <= acknowledgement.refused_id();
    // The receiver's next epoch may start from a state that precedes the refusal.
    if (is_refused) channel.sender.skip_message(id);
    complete_messages({id}, is_refused ? &peer : nullptr);
  }
  next_deadline_ = now;
}

void DataExchange::handle_backend_message(TimePoint now,
                                          const membership::BackendMessage& message) {
  if (refusal_time_ && now - message.age <= *refusal_time_)
    return directory_.forget_backend_message(message.id);
  ReceivedData data{{.message_id = (epoch_ << kEpochShift) + ++backend_message_count_,
                     .topic = message.topic,
                     .payload = {message.payload.begin(), message.payload.end()}}};
  data.backend_id = message.id;
  inbox_.add_backend_message(std::move(data));
}

std::optional<Event> DataExchange::poll_event() {
  if (!results_.empty()) {
    Event result = std::move(results_.front());
    results_.pop_front();
    return result;
  }
  if (!inbox_.has_message()) return std::nullopt;
  ReceivedData message = inbox_.take_message();
  if (const Peer* peer = peers_.find_peer(MemberId{message.sender_id}))
    message.sender_identity = peer->member.identity;
  return message;
}

void DataExchange::confirm_message(MemberId sender, uint64_t message_id, uint64_t missing_id) {
  const auto entry = channels_.find(sender);
  if (entry != channels_.end()) inbox_.get_receiver(sender).refuse_messages(missing_id);
  for (const uint64_t id : inbox_.confirm_messages(sender, message_id)) {
    confirmed_backend_ids_.push_back(id);
    next_deadline_ = {};
  }
  if (entry != channels_.end() && !std::exchange(entry->second.needs_acknowledgement, true))
    next_deadline_ = {};
}

TimePoint DataExchange::get_progress_time(uint64_t message_id) const {
  TimePoint time = TimePoint::min();
  for (const auto& [member, channel] : channels_) {
    if (channel.sender.awaits_message(message_id))
      time = std::max(time, channel.sender.get_silence_start());
  }
  return time;
}

void DataExchange::restore_missing_id(MemberId sender, uint64_t message_id) {
  if (message_id != 0 && peers_.find_peer(sender) != nullptr)
    inbox_.get_receiver(sender).add_missing_id(message_id);
}

void DataExchange::handle_peer_state() {
  if (!channels_.empty()) next_deadline_ = {};
  for (auto& [member, channel] : channels_) {
    if (peers_.find_peer(member)->channel.get_peer_epoch() > channel.sender.get_receiver_epoch())
      channel.sender.restart_retransmission();
  }
}

void DataExchange::remove_peer(const Peer& peer) {
  inbox_.remove_sender(peer.member.id);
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
  for (const uint64_t id : std::exchange(confirmed_backend_ids_, {}))
    directory_.confirm_backend_message(now, id);
  for (auto& [member, channel] : channels_) {
    const Peer& peer = *peers_.find_peer(member);
    if (is_refused_by(peer)) complete_messages(channel.sender.abandon_messages(), &peer);
    if (now >= channel.sender.get_expiry())
      complete_messages(channel.sender.expire_messages(), &peer);
    if (!std::exchange(channel.needs_acknowledgement, false)) continue;
    proto::DataFrame frame;
    *frame.mutable_acknowledgement() = inbox_.get_receiver(member).make_acknowledgement(epoch_);
    frame.mutable_acknowledgement()->set_confirmed_count(inbox_.get_confirmed_count());
    frame.mutable_acknowledgement()->set_refuses_repetitions(refusal_time_.has_value());
    frame.mutable_acknowledgement()->set_endpoint_silence_ms(
        (now - std::min(now, endpoint_receive_time_)) / 1ms);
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
        std::min(next_deadline_,
                 std::max(channel.sender.get_next_deadline(get_allowance(peer)), budget_time));
  }
}

void DataExchange::send_fragments(TimePoint now, Scheduler& scheduler) {
  MemberId last_receiver = scheduler.last_receiver;
  for (size_t idle_count = 0;
       idle_count < channels_.size() && scheduler.byte_budget.get_tokens(now) > 0;) {
    auto entry = channels_.upper_bound(last_receiver);
    if (entry == channels_.end()) entry = channels_.begin();
    last_receiver = entry->first;
    const Peer& peer = *peers_.find_peer(entry->first);
    const bool has_sent =
        &get_scheduler(peer) == &scheduler && send_fragment(now, peer, entry->second);
    if (has_sent) scheduler.last_receiver = last_receiver;
    idle_count = has_sent ? 0 : idle_count + 1;
  }
}

DataExchange::Channel& DataExchange::get_channel(MemberId member) {
  const auto [entry, is_new] = channels_.try_emplace(member, epoch_ << kEpochShift);
  if (is_new) entry->second.sender.skip_message(skipped_id_);
  return entry->second;
}

bool DataExchange::accepts_sender(const Peer& peer) const {
  return peer.member.grants.can_publish_data() &&
         member_.filter.accepts_sender(peer.member.identity);
}

bool DataExchange::is_refused_by(const Peer& peer) const {
  return !member_.grants.can_publish_data() ||
         !(peer.remote_state.overrides_filter() ||
           peer.member.filter.accepts_sender(member_.identity));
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

size_t DataExchange::get_transit_size() const {
  size_t size = 0;
  for (const auto& [member, channel] : channels_) {
    if (peers_.find_peer(member)->local_member == nullptr)
      size += channel.sender.get_transit_size();
  }
  return size;
}

DataAllowance DataExchange::get_allowance(const Peer& peer) const {
  if (peer.local_member != nullptr) return {};
  return {get_transit_size() < window_.get_size(), lossy_limit_.get_available_time()};
}

bool DataExchange::send_fragment(TimePoint now, const Peer& peer, Channel& channel) {
  // Until then, either end may still be attaching.
  if (!peer.channel.has_peer_state()) return false;
  std::optional<proto::DataFrame> frame = channel.sender.poll_frame(
      now, peer.channel.get_round_trip_time() + 2 * window_.get_queue_delay(), get_allowance(peer));
  if (!frame) return false;
  if (frame->has_lossy()) frame->mutable_lossy()->set_receiver_epoch(peer.channel.get_peer_epoch());
  const size_t size = transmit_frame(now, peer, *frame, frame->reliable().is_repeated());
  const size_t min_cost =
      kMinFragmentCost + frame->reliable().batched_messages().size() * kMinBatchedMessageCost;
  get_scheduler(peer).byte_budget.consume(now, std::max(size + kPacketOverhead, min_cost));
  if (frame->has_lossy() && peer.local_member == nullptr) {
    const link::Session* session = attachments_.get_primary_session();
    lossy_limit_.add_fragment(now, size + kPacketOverhead,
                              session != nullptr ? &session->get_statistics() : nullptr);
  }
  return true;
}

size_t DataExchange::transmit_frame(TimePoint now, const Peer& peer, const proto::DataFrame& frame,
                                    bool is_for_all_locators) {
  proto::ControlMessage message;
  message.set_data_version(kIgnoredDataVersion);
  message.set_data_frame(frame.SerializeAsString());
  const std::string bytes = message.SerializeAsString();
  // Requests to a silent receiver do not count.
  if (peer.local_member == nullptr && !frame.reliable().is_repeated()) {
    attachments_.handle_outgoing_packet(now);
    active_end_time_ = now + kTiming.convergence_time;
  }
  if (is_for_all_locators) {
    router_.send_control(now, peer.member, peer.find_direct_session(), as_bytes(bytes), true);
  } else {
    router_.send_data_frame(now, peer, as_bytes(bytes));
  }
  return message.data_frame().size();
}

}  // namespace listcast::client
