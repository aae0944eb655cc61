#include "gateway/livekit/data_input.h"

#include <nlohmann/json.hpp>

#include "livekit/connect_request.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

// Below libwebrtc's shortest retransmission timeout of 400 ms. Without this limit, one silent
// recipient would stop the messages to all others.
constexpr Duration kMaxHoldDuration = 300ms;

std::vector<std::string> list_recipients(const livekit::proto::DataPacket& packet,
                                         const RosterInfo& roster) {
  const auto& identities = packet.destination_identities().empty()
                               ? packet.user().destination_identities()
                               : packet.destination_identities();
  std::vector<std::string> recipients(identities.begin(), identities.end());
  for (const std::string& sid : packet.user().destination_sids()) {
    const auto member = std::ranges::find(roster.members, sid, [](const MemberInfo& entry) {
      return livekit::format_participant_sid(entry.member_id);
    });
    recipients.push_back(member != roster.members.end() ? member->identity : sid);
  }
  return recipients;
}

}  // namespace

void LiveKitDataInput::read_packets(TimePoint now) {
  while (!blocked_submission_ || submit_message(now, *blocked_submission_)) {
    blocked_submission_.reset();
    const std::optional<sctp::ChannelMessage> message = channels_.receive_message(now);
    if (!message) break;
    blocked_submission_ = read_submission(*message);
  }
  sctp::Association& association = channels_.get_association();
  if (association.take_loss()) options_.report_failure({{"reason", "interrupted"}});
  if (now >= get_next_deadline()) {
    for (auto entry = pending_messages_.upper_bound(released_id_);
         entry != pending_messages_.end() &&
         now - entry->second.submission_time >= kMaxHoldDuration;
         ++entry, --held_count_) {
      released_id_ = entry->first;
    }
  }
  if (is_stopped_) return association.hold_messages(0);
  const PendingMessage* message = find_first_held_message();
  const uint64_t blocked_position =
      blocked_submission_ ? blocked_submission_->position : UINT64_MAX;
  association.hold_messages(message != nullptr ? message->position : blocked_position);
}

const LiveKitDataInput::PendingMessage* LiveKitDataInput::find_first_held_message() const {
  return held_count_ > 0 ? &pending_messages_.upper_bound(released_id_)->second : nullptr;
}

TimePoint LiveKitDataInput::get_next_deadline() const {
  const PendingMessage* message = find_first_held_message();
  if (message == nullptr || is_migrating_) return kNever;
  return std::max(message->submission_time, progress_time_) + kMaxHoldDuration;
}

uint32_t LiveKitDataInput::get_completed_sequence() const {
  const uint32_t open_sequence = !pending_messages_.empty()
                                     ? pending_messages_.begin()->second.sequence
                                 : blocked_submission_ ? blocked_submission_->sequence
                                                       : 0;
  return std::max(options_.completed_sequence,
                  open_sequence != 0 ? open_sequence - 1 : last_sequence_);
}

bool LiveKitDataInput::submit_message(TimePoint now, const Submission& submission) {
  const auto& [payload, options, sequence, position] = submission;
  // The same packet gets the same id at the next gateway, so its receivers drop a repetition.
  const uint64_t id =
      (uint64_t{options_.connection_index} << 32) + (sequence != 0 ? sequence : position);
  const DataSendResult result = core_.send_data(now, as_bytes(payload), options, id);
  if (result.error == ErrorCode::kQueueFull) return false;
  if (options.is_reliable && result.error == ErrorCode::kOk) {
    pending_messages_[id] = {sequence, options.topic, position, now};
    ++held_count_;
    has_activity_ = true;
  } else if (options.is_reliable) {
    options_.report_failure({{"reason", to_string(result.error)},
                             {"sequence", sequence},
                             {"topic", options.topic.substr(0, kMaxDataTopicBytes)}});
  }
  return true;
}

void LiveKitDataInput::handle_result(TimePoint now, const DataResult& result) {
  const auto entry = pending_messages_.find(result.message_id);
  if (entry == pending_messages_.end()) return;
  if (&entry->second == find_first_held_message()) progress_time_ = now;
  held_count_ -= entry->first > released_id_;
  if (!result.unconfirmed_recipients.empty()) {
    options_.report_failure({{"reason", "unconfirmed"},
                             {"sequence", entry->second.sequence},
                             {"topic", entry->second.topic},
                             {"recipients", result.unconfirmed_recipients}});
  }
  pending_messages_.erase(entry);
}

std::optional<LiveKitDataInput::Submission> LiveKitDataInput::read_submission(
    const sctp::ChannelMessage& message) {
  livekit::proto::DataPacket packet;
  const bool is_reliable = message.label == kReliableLabel;
  if ((!is_reliable && message.label != kLossyLabel) ||
      !livekit::parse_bounded_message(message.payload, packet)) {
    return std::nullopt;
  }
  has_reliable_packets_ |= is_reliable;
  const uint32_t sequence = is_reliable ? packet.sequence() : 0;
  if (sequence != 0) {
    if (sequence <= std::max(last_sequence_, options_.completed_sequence)) return std::nullopt;
    // The SDK has discarded a packet, or will repeat it too late for its order.
    if (last_sequence_ != 0 && sequence != last_sequence_ + 1)
      options_.report_failure({{"reason", "skipped"}, {"sequence", last_sequence_ + 1}});
    last_sequence_ = sequence;
  }
  std::vector<std::string> recipients = list_recipients(packet, core_.get_roster());
  const bool is_user_packet = packet.has_user();
  if (!is_user_packet && recipients.size() == 1 &&
      recipients[0].starts_with(kGatewayIdentityPrefix)) {
    if (is_reliable) options_.handle_reply(recipients[0]);
    return std::nullopt;
  }
  return Submission{is_user_packet ? packet.user().payload() : message.payload,
                    {is_user_packet ? packet.user().topic() : std::string(kPacketTopic),
                     std::move(recipients), is_reliable},
                    sequence,
                    message.position};
}

}  // namespace listcast::gateway
