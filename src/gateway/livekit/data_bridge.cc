#include "gateway/livekit/data_bridge.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/profile.h"
#include "client/control/data_stream.h"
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
// Beyond it, the backend's messages and chat texts are dropped, and one report replaces all others.
constexpr size_t kMaxWaitingCount = 4096;
// Leaves room for senders that have left.
constexpr size_t kMaxReceiveStateCount = 256;
// Limits the rate of refreshed tokens.
constexpr Duration kSafeStateDelay = 1s;
// libwebrtc's longest retransmission timeout is 10 s.
constexpr Duration kRepetitionTimeout = 15s;

// A client drops a sender's packet unless this has increased, so it gets none twice when it moves.
// Returns 0, which it always accepts, for an id that does not fit.
uint32_t compress_message_id(uint64_t message_id) {
  constexpr int kCounterBits = 22;
  const uint64_t epoch = message_id >> 32;
  const auto counter = static_cast<uint32_t>(message_id);
  if (epoch >> (32 - kCounterBits) != 0 || counter >> kCounterBits != 0) return 0;
  return epoch << kCounterBits | counter;
}

lk::DataPacket make_user_packet(const std::string& topic, std::string payload) {
  lk::DataPacket packet;
  packet.mutable_user()->set_payload(std::move(payload));
  if (!topic.empty() && auth::is_valid_utf8(topic)) packet.mutable_user()->set_topic(topic);
  return packet;
}

std::string serialize_packet(lk::DataPacket packet, uint32_t sender_id,
                             const std::string& sender_identity) {
  // The backend is no participant.
  if (sender_id != 0) packet.set_participant_sid(livekit::format_participant_sid(sender_id));
  packet.set_participant_identity(sender_identity);
  // Older SDKs read only these.
  if (packet.has_user()) {
    packet.mutable_user()->set_participant_sid(packet.participant_sid());
    packet.mutable_user()->set_participant_identity(sender_identity);
  }
  return packet.SerializeAsString();
}

// A client answers it with an acknowledgement and an error, which its application does not see.
std::string make_rpc_request(const std::string& gateway_identity) {
  lk::DataPacket packet;
  packet.mutable_rpc_request()->set_id(gateway_identity);
  return serialize_packet(std::move(packet), 0, gateway_identity);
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
      input_(core, transports_.back().channels,
             {options_.connection_index, options_.state.completed_sequence(),
              std::bind_front(&LiveKitDataBridge::report_failure, this),
              std::bind_front(&LiveKitDataBridge::handle_reply, this)}) {
  transports_.back().channels.add_channel(kReliableStreamId, kReliableLabel);
  transports_.back().channels.add_channel(kLossyStreamId, kLossyLabel);
  const livekit::state::DataState& state = options_.state;
  const bool lacks_first_packet = options_.needs_first_packet && !state.has_reliable_packets();
  // The reply follows everything that the client has sent to earlier gateways.
  expects_repetitions_ =
      options_.is_resumed && (state.answers_requests() || state.may_repeat_messages());
  if (!expects_repetitions_) end_repetitions();
  if (lacks_first_packet || (expects_repetitions_ && state.answers_requests()))
    waiting_deliveries_.push_back({make_rpc_request(gateway_identity_)});
  const ConnectionRole input_role{options_.has_uplink_connection};
  if (state.may_lose_messages() ||
      (options_.is_resumed && (lacks_first_packet || !find_checkpoint(input_role)))) {
    report_failure({{"reason", "interrupted"}});
  }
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
  const auto summarize_state = [&] {
    return std::tuple(state.associations_size(), state.has_reliable_packets(),
                      state.has_numbered_packets(), state.may_lose_messages(),
                      state.has_gap_blocks(), state.completed_sequence(),
                      state.may_repeat_messages());
  };
  const auto previous_summary = summarize_state();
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
  if (has_gap_blocks) state.set_has_gap_blocks(true);
  if (has_gap_blocks || input_.has_released_messages() || pending_report_count_ > 0) {
    state.set_may_lose_messages(true);
    safe_time_ = kNever;
  } else if (now >= safe_time_) {
    state.set_may_lose_messages(false);
    state.set_has_gap_blocks(false);
    safe_time_ = kNever;
  } else if (state.may_lose_messages()) {
    safe_time_ = std::min(safe_time_, now + kSafeStateDelay);
  }
  if (summarize_state() != previous_summary) options_.save_state();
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
  TimePoint deadline =
      std::min({input_.get_next_deadline(), safe_time_, progress_time_, repetition_deadline_});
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

void LiveKitDataBridge::deliver_message(TimePoint now, const DataMessage& message) {
  lk::DataPacket packet;
  const std::string payload(as_text(message.payload));
  // The sender is never taken from a packet.
  if (message.topic != kPacketTopic || !packet.ParseFromString(payload) || packet.has_user())
    packet = make_user_packet(message.topic, payload);
  packet.set_kind(message.is_reliable ? lk::DataPacket::RELIABLE : lk::DataPacket::LOSSY);
  packet.set_sequence(message.is_reliable ? compress_message_id(message.message_id) : 0);
  std::string bytes =
      serialize_packet(std::move(packet), message.sender_id, message.sender_identity);
  if (message.sender_id == 0) {
    queue_delivery(now, {std::move(bytes)});
  } else if (message.is_reliable) {
    const size_t fragment_count = message.payload.size() / client::kDataFragmentBytes + 1;
    waiting_deliveries_.push_back(
        {std::move(bytes), message.sender_id, message.message_id, fragment_count});
    // The sender has given up, and reported, what precedes its window.
    for (size_t& count = waiting_fragment_counts_[message.sender_id] += fragment_count;
         count > client::kDataWindowSize;)
      erase_delivery(
          std::ranges::find(waiting_deliveries_, message.sender_id, &Delivery::sender_id));
    write_packets(now);
  } else if (waiting_deliveries_.empty()) {
    transports_.front().channels.send_message(now, {kLossyLabel, std::move(bytes)},
                                              /*is_reliable=*/false);
  }
}

void LiveKitDataBridge::deliver_text(TimePoint now, WallTime wall_time,
                                     const IncomingMessage& message) {
  const nlohmann::json fields = {{"id", fmt::format("{}-{}", message.member_id, message.sequence)},
                                 {"timestamp", wall_time.time_since_epoch() / 1ms},
                                 {"message", message.text}};
  queue_delivery(now, {serialize_packet(make_user_packet(kChatTopic, http::serialize_json(fields)),
                                        message.member_id, message.identity)});
}

void LiveKitDataBridge::handle_result(TimePoint now, const DataResult& result) {
  input_.handle_result(now, result);
  handle_timeout(now);
}

void LiveKitDataBridge::report_failure(const nlohmann::json& fields) {
  const bool is_full = waiting_deliveries_.size() >= kMaxWaitingCount;
  const std::string text = is_full ? R"({"reason":"interrupted"})" : http::serialize_json(fields);
  std::string packet = make_user_packet(kFailureTopic, text).SerializeAsString();
  if (is_full && std::ranges::count(waiting_deliveries_, packet, &Delivery::packet) > 0) return;
  waiting_deliveries_.push_back({.packet = std::move(packet), .is_failure_report = true});
  ++pending_report_count_;
}

void LiveKitDataBridge::erase_delivery(const std::deque<Delivery>::iterator& delivery) {
  if ((waiting_fragment_counts_[delivery->sender_id] -= delivery->fragment_count) == 0)
    waiting_fragment_counts_.erase(delivery->sender_id);
  waiting_deliveries_.erase(delivery);
}

void LiveKitDataBridge::queue_delivery(TimePoint now, Delivery delivery) {
  if (waiting_deliveries_.size() < kMaxWaitingCount)
    waiting_deliveries_.push_back(std::move(delivery));
  write_packets(now);
}

void LiveKitDataBridge::write_packets(TimePoint now) {
  sctp::DataChannels& channels = transports_.front().channels;
  const sctp::Association& association = channels.get_association();
  if (association.is_established() && !channels.has_channel(kReliableLabel)) {
    channels.open_channel(now, kOpenedLossyStreamId, kLossyLabel, /*is_reliable=*/false);
    channels.open_channel(now, kOpenedReliableStreamId, kReliableLabel, /*is_reliable=*/true);
  }
  while (!waiting_deliveries_.empty()) {
    Delivery& delivery = waiting_deliveries_.front();
    const auto received =
        received_sequences_.find(livekit::format_participant_sid(delivery.sender_id));
    const uint32_t sequence = compress_message_id(delivery.message_id);
    const bool is_repeated =
        received != received_sequences_.end() && sequence != 0 && sequence <= received->second;
    if (!is_repeated &&
        !channels.send_message(now, {kReliableLabel, delivery.packet}, /*is_reliable=*/true)) {
      break;
    }
    delivery.packet = std::string();
    unacknowledged_deliveries_.emplace_back(association.get_sent_count(), delivery);
    erase_delivery(waiting_deliveries_.begin());
  }
  while (!unacknowledged_deliveries_.empty()) {
    const auto& [count, delivery] = unacknowledged_deliveries_.front();
    if (count > association.get_acknowledged_count()) break;
    core_.confirm_data(delivery.sender_id, delivery.message_id);
    pending_report_count_ -= delivery.is_failure_report;
    unacknowledged_deliveries_.pop_front();
  }
}

}  // namespace listcast::gateway
