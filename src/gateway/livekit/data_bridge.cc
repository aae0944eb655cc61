#include "gateway/livekit/data_bridge.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/profile.h"
#include "http/message.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

// From LiveKit's protocol 18 on, clients use these without DCEP.
constexpr uint16_t kReliableStreamId = 100;
constexpr uint16_t kLossyStreamId = 101;
// With two peer connections, the gateway opens these. A DTLS server uses odd ids.
constexpr uint16_t kOpenedReliableStreamId = 1;
constexpr uint16_t kOpenedLossyStreamId = 3;
constexpr const char* kChatTopic = "lk-chat-topic";
constexpr const char* kFailureTopic = "listcast.data_failure";
// A client keeps the highest sequence number of each sid, drops packets up to it, and names it in
// its SyncState. These sids are those of no participant.
constexpr const char* kReleaseSid = "LR_";
constexpr const char* kBackendSidPrefix = "LB_";
constexpr const char* kTextSidPrefix = "LT_";
constexpr const char* kHiddenSidPrefix = "LH_";
// Its sequence number is the sender's ReceivedData::missing_id.
constexpr const char* kMissingSidPrefix = "LM_";
// Beyond it, one report replaces all others.
constexpr size_t kMaxWaitingCount = 4096;
// Leaves room for senders that have left, and for the backend's messages.
constexpr size_t kMaxReceiveStateCount = 4096;
// Limits the rate of refreshed tokens.
constexpr Duration kSafeStateDelay = 1s;
// libwebrtc's longest retransmission timeout is 10 s.
constexpr Duration kRepetitionTimeout = 15s;
// Of a compressed message id.
constexpr int kCounterBits = 22;

// A client drops a sender's packet unless this has increased, so it gets none twice when it moves.
// Returns 0, which it always accepts, for an id that does not fit.
uint32_t compress_message_id(uint64_t message_id) {
  const uint64_t epoch = message_id >> 32;
  const auto counter = static_cast<uint32_t>(message_id);
  if (epoch >> (32 - kCounterBits) != 0 || counter >> kCounterBits != 0) return 0;
  return epoch << kCounterBits | counter;
}

uint64_t expand_message_id(uint32_t sequence) {
  return uint64_t{sequence >> kCounterBits} << 32 | (sequence & ((1U << kCounterBits) - 1));
}

lk::DataPacket make_user_packet(const std::string& topic, std::string payload) {
  lk::DataPacket packet;
  packet.mutable_user()->set_payload(std::move(payload));
  if (!topic.empty() && auth::is_valid_utf8(topic)) packet.mutable_user()->set_topic(topic);
  return packet;
}

// Older SDKs read only these fields.
void name_user(lk::DataPacket& packet, const std::string& sender_sid,
               const std::string& sender_identity) {
  if (!packet.has_user()) return;
  packet.mutable_user()->set_participant_sid(sender_sid);
  packet.mutable_user()->set_participant_identity(sender_identity);
}

// A member's packet passes as such unless it claims what only the server may say.
lk::DataPacket convert_message(const client::ReceivedData& message) {
  lk::DataPacket packet;
  const std::string payload(as_text(message.payload));
  const bool is_packet =
      message.topic == kPacketTopic && packet.ParseFromString(payload) && !packet.has_user() &&
      !packet.has_speaker() &&
      (!packet.has_transcription() || message.is_from_agent || message.sender_id == 0);
  if (!is_packet) packet = make_user_packet(message.topic, payload);
  packet.set_kind(message.is_reliable ? lk::DataPacket::RELIABLE : lk::DataPacket::LOSSY);
  return packet;
}

// A client answers it with an acknowledgement and an error, which its application does not see.
lk::DataPacket make_rpc_request(const std::string& gateway_identity) {
  lk::DataPacket packet;
  packet.mutable_rpc_request()->set_id(gateway_identity);
  return packet;
}

auto create_transports(const LiveKitDataBridge::Options& options, auto transports) {
  const auto add_transport = [&](ConnectionRole role) {
    transports.emplace_back(std::bind_front(options.send_packet, role));
  };
  add_transport(ConnectionRole::kMain);
  if (options.has_uplink_connection) add_transport(ConnectionRole::kUplink);
  return transports;
}

}  // namespace

LiveKitDataBridge::LiveKitDataBridge(client::ClientCore& core, Options options)
    : core_(core),
      options_(std::move(options)),
      gateway_identity_(fmt::format("{}{}", kGatewayIdentityPrefix, options_.session_id)),
      transports_(create_transports(options_, std::deque<Transport>())),
      input_(core, transports_.back().channels, options_.state,
             {options_.connection_index, std::bind_front(&LiveKitDataBridge::report_failure, this),
              std::bind_front(&LiveKitDataBridge::handle_reply, this),
              std::bind_front(&LiveKitDataBridge::prepare_release, this)}) {
  transports_.back().channels.add_channel(kReliableStreamId, kReliableLabel);
  transports_.back().channels.add_channel(kLossyStreamId, kLossyLabel);
  livekit::state::DataState& state = options_.state;
  saved_summary_ = summarize_state(state);
  const bool lacks_first_packet = options_.needs_first_packet && !state.has_reliable_packets();
  // The reply follows everything that the client has sent to earlier gateways.
  expects_repetitions_ =
      options_.is_resumed && (state.answers_requests() || state.may_repeat_messages());
  if (!expects_repetitions_) end_repetitions();
  if (lacks_first_packet || (expects_repetitions_ && state.answers_requests()))
    waiting_deliveries_.push_back(
        make_delivery(make_rpc_request(gateway_identity_), "", 0, gateway_identity_));
  const ConnectionRole input_role{options_.has_uplink_connection};
  // A new association starts its positions anew.
  if (options_.is_resumed && !find_checkpoint(input_role) && !state.has_numbered_packets())
    state.set_restart_count(state.restart_count() + 1);
  if (state.may_lose_messages() ||
      (options_.is_resumed && (lacks_first_packet || !find_checkpoint(input_role)))) {
    report_failure({{"reason", "interrupted"}});
  }
}

LiveKitDataBridge::StateSummary LiveKitDataBridge::summarize_state(
    const livekit::state::DataState& state) {
  const auto& boundaries = state.join_boundaries();
  return {static_cast<uint64_t>(state.associations_size()),
          state.has_reliable_packets(),
          state.has_numbered_packets(),
          state.has_unnumbered_packets(),
          state.may_lose_messages(),
          state.has_gap_blocks(),
          state.completed_sequence(),
          state.may_repeat_messages(),
          state.release_count(),
          state.restart_count(),
          boundaries.empty() ? 0 : boundaries.rbegin()->last_message_id()};
}

LiveKitDataBridge::Delivery LiveKitDataBridge::make_delivery(lk::DataPacket packet,
                                                             const std::string& sid,
                                                             uint32_t sequence,
                                                             const std::string& identity) {
  packet.set_participant_sid(sid);
  packet.set_sequence(sequence);
  packet.set_participant_identity(identity);
  return {packet.SerializeAsString(), sid, sequence};
}

LiveKitDataBridge::Transport& LiveKitDataBridge::get_transport(ConnectionRole role) {
  return transports_.at(to_integer(role));
}

std::optional<sctp::Checkpoint> LiveKitDataBridge::find_checkpoint(ConnectionRole role) const {
  const auto entry = options_.state.associations().find(to_integer(role));
  if (entry == options_.state.associations().end()) return std::nullopt;
  const livekit::state::Association& saved = entry->second;
  return sctp::Checkpoint{saved.peer_tag(), saved.peer_initial_tsn(), saved.received_position(),
                          saved.acknowledged_tsn(), saved.sent_count()};
}

livekit::state::DataState LiveKitDataBridge::describe_state() const {
  livekit::state::DataState state = options_.state;
  for (auto& [index, saved] : *state.mutable_associations()) {
    if (index >= transports_.size()) continue;
    const auto checkpoint = transports_[index].channels.get_association().get_checkpoint();
    if (!checkpoint) continue;
    saved.set_peer_tag(checkpoint->peer_tag);
    saved.set_peer_initial_tsn(checkpoint->peer_initial_tsn);
    saved.set_received_position(checkpoint->received_position);
    saved.set_acknowledged_tsn(checkpoint->acknowledged_tsn);
    saved.set_sent_count(checkpoint->sent_count);
  }
  return state;
}

void LiveKitDataBridge::update_state(TimePoint now) {
  livekit::state::DataState& state = options_.state;
  update_progress(now);
  for (uint32_t index = 0; index < transports_.size(); ++index) {
    const sctp::Association& association = transports_[index].channels.get_association();
    // The next gateway assumes that the client knows the two channels that this one opens.
    const uint64_t opened_count = index + 1 < transports_.size() ? 2 : 0;
    if (association.is_established() && association.get_acknowledged_count() >= opened_count)
      (*state.mutable_associations())[index];
  }
  if (input_.has_reliable_packets()) state.set_has_reliable_packets(true);
  if (input_.has_numbered_packets()) state.set_has_numbered_packets(true);
  const bool has_gap_blocks = transports_.back().channels.get_association().has_gap_blocks();
  if (has_gap_blocks || now >= gap_blocks_end_time_) {
    state.set_has_gap_blocks(has_gap_blocks);
    gap_blocks_end_time_ = kNever;
  } else if (state.has_gap_blocks()) {
    gap_blocks_end_time_ = std::min(gap_blocks_end_time_, now + kSafeStateDelay);
  }
  if (has_gap_blocks || input_.has_released_messages() || pending_report_count_ > 0 ||
      release_notice_ == ReleaseNotice::kSent) {
    state.set_may_lose_messages(true);
    safe_time_ = kNever;
  } else if (now >= safe_time_) {
    state.set_may_lose_messages(false);
    release_notice_ = ReleaseNotice::kNone;
    safe_time_ = kNever;
  } else if (state.may_lose_messages()) {
    safe_time_ = std::min(safe_time_, now + kSafeStateDelay);
  }
  const StateSummary summary = summarize_state(state);
  if (std::exchange(saved_summary_, summary) != summary) options_.save_state();
}

void LiveKitDataBridge::update_progress(TimePoint now) {
  livekit::state::DataState& state = options_.state;
  const bool has_timed_out = now >= repetition_deadline_;
  if (has_timed_out) end_repetitions();
  if (input_.take_activity() || has_timed_out) {
    activity_time_ = now;
    progress_time_ = std::min(progress_time_, now + kSafeStateDelay);
    if (!state.answers_requests()) state.set_may_repeat_messages(true);
  }
  if (now < progress_time_) return;
  state.set_completed_sequence(input_.get_completed_sequence());
  const bool is_idle = now >= activity_time_ + kSafeStateDelay;
  if (is_idle && !expects_repetitions_) state.set_may_repeat_messages(false);
  progress_time_ = is_idle ? kNever : now + kSafeStateDelay;
}

void LiveKitDataBridge::handle_reply(const std::string& gateway_identity) {
  options_.state.set_answers_requests(true);
  if (gateway_identity == gateway_identity_) end_repetitions();
}

void LiveKitDataBridge::end_repetitions() {
  expects_repetitions_ = false;
  repetition_deadline_ = kNever;
  core_.end_data_repetitions();
}

void LiveKitDataBridge::restore_channels(const lk::SyncState& state) {
  for (const lk::DataChannelInfo& channel : state.data_channels()) {
    if (channel.id() < sctp::kStreamCount && channel.target() == lk::PUBLISHER)
      transports_.back().channels.add_channel(channel.id(), channel.label());
  }
  for (const lk::DataChannelReceiveState& entry : state.datachannel_receive_states()) {
    if (received_sequences_.size() < kMaxReceiveStateCount)
      received_sequences_[entry.publisher_sid()] = entry.last_seq();
    if (entry.publisher_sid() != kReleaseSid || entry.last_seq() <= options_.state.release_count())
      continue;
    // The token that tells of that release has not reached the client.
    options_.state.set_release_count(entry.last_seq());
    report_failure({{"reason", "interrupted"}});
  }
}

void LiveKitDataBridge::start_association(TimePoint now, ConnectionRole role) {
  Transport& transport = get_transport(role);
  transport.is_started = true;
  if (expects_repetitions_ && !options_.state.answers_requests())
    repetition_deadline_ = now + kRepetitionTimeout;
  if (const std::optional<sctp::Checkpoint> checkpoint = find_checkpoint(role)) {
    if (&transport != &transports_.back()) {
      transport.channels.add_channel(kOpenedReliableStreamId, kReliableLabel);
      transport.channels.add_channel(kOpenedLossyStreamId, kLossyLabel);
    }
    transport.channels.continue_association(*checkpoint);
  }
  handle_timeout(now);
}

void LiveKitDataBridge::handle_packet(TimePoint now, ConnectionRole role, ByteView packet) {
  Transport& transport = get_transport(role);
  if (!transport.is_started) return;
  transport.channels.get_association().handle_packet(now, packet);
  handle_timeout(now);
}

void LiveKitDataBridge::handle_timeout(TimePoint now) {
  confirm_deliveries();
  input_.read_packets(now);
  // A client sends only DCEP where it does not publish.
  while (options_.has_uplink_connection && transports_.front().channels.receive_message(now)) {
  }
  write_packets(now);
  // The token precedes the acknowledgements that depend on it.
  update_state(now);
  for (Transport& transport : transports_) {
    if (transport.is_started) transport.channels.get_association().handle_timeout(now);
  }
}

TimePoint LiveKitDataBridge::get_next_deadline() const {
  TimePoint deadline = std::min({input_.get_next_deadline(), safe_time_, gap_blocks_end_time_,
                                 progress_time_, repetition_deadline_});
  for (const Transport& transport : transports_) {
    if (transport.is_started)
      deadline = std::min(deadline, transport.channels.get_association().get_next_deadline());
  }
  return deadline;
}

bool LiveKitDataBridge::has_failed() const {
  return std::ranges::any_of(transports_, [](const Transport& transport) {
    return transport.channels.get_association().is_closed();
  });
}

void LiveKitDataBridge::deliver_message(TimePoint now, const client::ReceivedData& message) {
  lk::DataPacket packet = convert_message(message);
  const uint32_t sender_id = message.sender_id;
  const uint32_t sequence = message.is_reliable ? compress_message_id(message.message_id) : 0;
  Delivery delivery;
  if (sender_id == 0) {
    delivery = backend_sid_budget_.try_consume(now)
                   ? make_delivery(std::move(packet),
                                   fmt::format("{}{:x}", kBackendSidPrefix, message.backend_id), 1)
                   : make_delivery(std::move(packet), "", 0);
  } else if (core_.find_grants(sender_id).value_or(auth::Grants{}).is_hidden) {
    delivery = make_delivery(std::move(packet), fmt::format("{}{}", kHiddenSidPrefix, sender_id),
                             sequence);
  } else {
    const std::string sid = livekit::format_participant_sid(options_.call_id, sender_id);
    name_user(packet, sid, message.sender_identity);
    delivery = make_delivery(std::move(packet), sid, sequence, message.sender_identity);
  }
  if (message.is_reliable) {
    // The token that has the gap can be lost, while the message after the gap still arrives.
    if (const uint32_t missing_sequence = compress_message_id(message.missing_id)) {
      unannounced_deliveries_[sender_id].push_back(
          make_delivery({}, fmt::format("{}{}", kMissingSidPrefix, sender_id), missing_sequence));
    }
    delivery.confirm =
        std::bind_front(&LiveKitDataBridge::confirm_message, this, sender_id, message.message_id);
    unannounced_deliveries_[sender_id].push_back(std::move(delivery));
    write_packets(now);
  } else if (waiting_deliveries_.empty() && !options_.awaits_announcement(sender_id)) {
    transports_.front().channels.send_message(now, {kLossyLabel, std::move(delivery.packet)},
                                              /*is_reliable=*/false);
  }
}

void LiveKitDataBridge::confirm_message(uint32_t sender_id, uint64_t message_id) {
  const auto missing = received_sequences_.find(fmt::format("{}{}", kMissingSidPrefix, sender_id));
  core_.confirm_data(sender_id, message_id,
                     missing != received_sequences_.end() ? expand_message_id(missing->second) : 0);
}

void LiveKitDataBridge::deliver_text(TimePoint now, WallTime wall_time,
                                     const IncomingMessage& message) {
  const nlohmann::json fields = {{"id", fmt::format("{}-{}", message.member_id, message.sequence)},
                                 {"timestamp", wall_time.time_since_epoch() / 1ms},
                                 {"message", message.text}};
  lk::DataPacket packet = make_user_packet(kChatTopic, http::serialize_json(fields));
  name_user(packet, livekit::format_participant_sid(options_.call_id, message.member_id),
            message.identity);
  Delivery delivery =
      make_delivery(std::move(packet), fmt::format("{}{}", kTextSidPrefix, message.member_id),
                    message.sequence, message.identity);
  delivery.confirm = std::bind_front(options_.confirm_text, message.member_id, message.sequence);
  unannounced_deliveries_[message.member_id].push_back(std::move(delivery));
  write_packets(now);
}

// A token can be lost with its WebSocket, while the SACK that releases a message still arrives.
bool LiveKitDataBridge::prepare_release() {
  if (release_notice_ == ReleaseNotice::kNone) {
    release_notice_ = ReleaseNotice::kSent;
    options_.state.set_release_count(options_.state.release_count() + 1);
    waiting_deliveries_.push_back(make_delivery({}, kReleaseSid, options_.state.release_count()));
    waiting_deliveries_.back().confirm = [this] { release_notice_ = ReleaseNotice::kAcknowledged; };
  }
  return release_notice_ == ReleaseNotice::kAcknowledged;
}

void LiveKitDataBridge::handle_result(TimePoint now, const DataResult& result) {
  input_.handle_result(result);
  handle_timeout(now);
}

void LiveKitDataBridge::report_failure(const nlohmann::json& fields) {
  const bool is_full = waiting_deliveries_.size() >= kMaxWaitingCount;
  const std::string text = is_full ? R"({"reason":"interrupted"})" : http::serialize_json(fields);
  std::string packet = make_user_packet(kFailureTopic, text).SerializeAsString();
  if (is_full && std::ranges::count(waiting_deliveries_, packet, &Delivery::packet) > 0) return;
  waiting_deliveries_.push_back(
      {.packet = std::move(packet), .confirm = [this] { --pending_report_count_; }});
  ++pending_report_count_;
}

void LiveKitDataBridge::release_announced_deliveries() {
  for (auto entry = unannounced_deliveries_.begin(); entry != unannounced_deliveries_.end();) {
    if (options_.awaits_announcement(entry->first)) {
      ++entry;
      continue;
    }
    std::ranges::move(entry->second, std::back_inserter(waiting_deliveries_));
    entry = unannounced_deliveries_.erase(entry);
  }
}

void LiveKitDataBridge::write_packets(TimePoint now) {
  release_announced_deliveries();
  sctp::DataChannels& channels = transports_.front().channels;
  const sctp::Association& association = channels.get_association();
  if (association.is_established() && !channels.has_channel(kReliableLabel)) {
    channels.open_channel(now, kOpenedLossyStreamId, kLossyLabel, /*is_reliable=*/false);
    channels.open_channel(now, kOpenedReliableStreamId, kReliableLabel, /*is_reliable=*/true);
  }
  while (!waiting_deliveries_.empty()) {
    Delivery& delivery = waiting_deliveries_.front();
    const auto received = received_sequences_.find(delivery.sid);
    const bool is_repeated = received != received_sequences_.end() && delivery.sequence != 0 &&
                             delivery.sequence <= received->second;
    if (!is_repeated &&
        !channels.send_message(now, {kReliableLabel, delivery.packet}, /*is_reliable=*/true)) {
      break;
    }
    unacknowledged_deliveries_.emplace_back(association.get_sent_count(),
                                            std::move(delivery.confirm));
    waiting_deliveries_.pop_front();
  }
  confirm_deliveries();
}

void LiveKitDataBridge::confirm_deliveries() {
  const uint64_t count = transports_.front().channels.get_association().get_acknowledged_count();
  while (!unacknowledged_deliveries_.empty() && unacknowledged_deliveries_.front().first <= count) {
    unacknowledged_deliveries_.front().second();
    unacknowledged_deliveries_.pop_front();
  }
}

}  // namespace listcast::gateway
