#include "gateway/livekit/data_input.h"

#include <nlohmann/json.hpp>

#include "livekit/connect_request.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

constexpr int kMaxJoinBoundaryCount = 8;
// Both count from the request to move. The second leaves time within a drain's default timeout.
constexpr Duration kAcknowledgementStopDuration = 1s;
constexpr Duration kForcedReleaseDelay = 3s;
// Of a message before its forced release. The other recipients get it meanwhile, and the client's
// shortest retransmission timeout is longer.
constexpr Duration kMinHoldDuration = 300ms;

std::vector<std::string> list_recipients(const livekit::proto::DataPacket& packet,
                                         const RosterInfo& roster) {
  const auto& identities = packet.destination_identities().empty()
                               ? packet.user().destination_identities()
                               : packet.destination_identities();
  std::vector<std::string> recipients(identities.begin(), identities.end());
  for (const std::string& sid : packet.user().destination_sids()) {
    const auto member = std::ranges::find_if(roster.members, [&](const MemberInfo& entry) {
      return livekit::is_participant_sid(sid, roster.call_id, entry.member_id);
    });
    recipients.push_back(member != roster.members.end() ? member->identity : sid);
  }
  return recipients;
}

}  // namespace

void LiveKitDataInput::read_packets(TimePoint now) {
  record_joins();
  while (!blocked_submission_ || submit_message(now, *blocked_submission_)) {
    blocked_submission_.reset();
    const std::optional<sctp::ChannelMessage> message = channels_.receive_message(now);
    if (!message) break;
    blocked_submission_ = read_submission(*message);
  }
  sctp::Association& association = channels_.get_association();
  if (association.take_loss()) options_.report_failure({{"reason", "interrupted"}});
  release_messages(now);
  if (stop_end_time_) {
    if (now < *stop_end_time_) return association.hold_messages(0);
    stop_end_time_.reset();
    association.hold_partial_messages(false);
  }
  const auto held = pending_messages_.upper_bound(released_id_);
  const uint64_t blocked_position =
      blocked_submission_ ? blocked_submission_->position : UINT64_MAX;
  association.hold_messages(held != pending_messages_.end() ? held->second.position
                                                            : blocked_position);
}

void LiveKitDataInput::record_joins() {
  const membership::Roster* roster = core_.find_directory_roster();
  if (roster == nullptr || roster->members.empty()) return;
  const uint32_t member_id = to_integer(roster->members.back().id);
  if (member_id <= last_member_id_) return;
  auto& boundaries = *state_.mutable_join_boundaries();
  if (last_id_ > (boundaries.empty() ? 0 : boundaries.rbegin()->last_message_id())) {
    if (boundaries.size() >= kMaxJoinBoundaryCount) boundaries.erase(boundaries.begin());
    livekit::state::JoinBoundary& boundary = *boundaries.Add();
    boundary.set_last_message_id(last_id_);
    boundary.set_last_member_id(last_member_id_);
  }
  last_member_id_ = member_id;
}

void LiveKitDataInput::release_messages(TimePoint now) {
  // A SACK with gap blocks covers every message before the gap.
  if (channels_.get_association().has_gap_blocks()) released_id_ = last_id_;
  awaits_release_ = false;
  while (now >= get_release_time()) {
    awaits_release_ = !options_.prepare_release();
    if (awaits_release_) return;
    released_id_ = pending_messages_.upper_bound(released_id_)->first;
  }
}

TimePoint LiveKitDataInput::get_release_time() const {
  const auto held = pending_messages_.upper_bound(released_id_);
  if (held == pending_messages_.end()) return kNever;
  const TimePoint forced_time =
      std::max(forced_release_time_, held->second.submission_time + kMinHoldDuration);
  // Without a recipient that lacks the message, its result is about to follow.
  const TimePoint time = core_.get_data_progress_time(held->first);
  if (time == TimePoint::min() || is_migrating_) return forced_time;
  return std::min(forced_time, time + client::kDataSilenceTimeout);
}

TimePoint LiveKitDataInput::get_next_deadline() const {
  return std::min({awaits_release_ ? kNever : get_release_time(), stop_end_time_.value_or(kNever),
                   blocked_submission_ ? forced_release_time_ : kNever});
}

void LiveKitDataInput::prepare_migration() {
  is_migrating_ = true;
  channels_.get_association().hold_partial_messages(true);
}

void LiveKitDataInput::stop_acknowledgements(TimePoint now) {
  stop_end_time_ = now + kAcknowledgementStopDuration;
  forced_release_time_ = now + kForcedReleaseDelay;
}

bool LiveKitDataInput::is_completing_message(TimePoint now) const {
  const sctp::Association& association = channels_.get_association();
  if (association.has_split_message() || association.has_gap_blocks()) return true;
  if (pending_messages_.empty()) return false;
  const auto& [id, message] = *pending_messages_.begin();
  if (id > released_id_ && message.position > association.get_acknowledged_position()) return false;
  return now <
         core_.get_data_progress_time(std::max(id, released_id_)) + client::kDataSilenceTimeout;
}

uint32_t LiveKitDataInput::get_completed_sequence() const {
  const uint32_t open_sequence = !pending_messages_.empty()
                                     ? pending_messages_.begin()->second.sequence
                                 : blocked_submission_ ? blocked_submission_->sequence
                                                       : 0;
  return std::max(state_.completed_sequence(),
                  open_sequence != 0 ? open_sequence - 1 : last_sequence_);
}

// The same packet gets the same id at the next gateway, so its receivers drop a repetition.
uint64_t LiveKitDataInput::assign_id(const Submission& submission) {
  if (submission.sequence == 0) state_.set_has_unnumbered_packets(true);
  const auto compute_id = [&] {
    return (uint64_t{options_.connection_index + state_.restart_count()} << 32) +
           (state_.has_unnumbered_packets() ? submission.position : submission.sequence);
  };
  // The client has restarted its association, and has forgotten the earlier messages.
  if (submission.position < last_position_) released_id_ = last_id_;
  if (compute_id() <= last_id_) state_.set_restart_count(state_.restart_count() + 1);
  return compute_id();
}

bool LiveKitDataInput::submit_message(TimePoint now, const Submission& submission) {
  const auto& [payload, options, sequence, position] = submission;
  client::DataOrigin origin{options.is_reliable ? assign_id(submission) : 0};
  for (const livekit::state::JoinBoundary& boundary : state_.join_boundaries()) {
    if (options.is_reliable && origin.id <= boundary.last_message_id())
      origin.last_member_id = std::min(origin.last_member_id, boundary.last_member_id());
  }
  const DataSendResult result = core_.send_data(now, as_bytes(payload), options, origin);
  if (result.error == ErrorCode::kQueueFull && now < forced_release_time_) return false;
  if (options.is_reliable && result.error == ErrorCode::kOk) {
    pending_messages_[origin.id] = {sequence, options.topic, position, now};
    last_id_ = origin.id;
    last_position_ = position;
    has_activity_ = true;
  } else if (options.is_reliable) {
    options_.report_failure({{"reason", to_string(result.error)},
                             {"sequence", sequence},
                             {"topic", options.topic.substr(0, kMaxDataTopicBytes)}});
  }
  return true;
}

void LiveKitDataInput::handle_result(const DataResult& result) {
  const auto entry = pending_messages_.find(result.message_id);
  if (entry == pending_messages_.end()) return;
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
  if (!is_reliable && message.label != kLossyLabel) return std::nullopt;
  if (!livekit::parse_bounded_message(message.payload, packet)) {
    if (is_reliable) options_.report_failure({{"reason", to_string(ErrorCode::kInvalidArgument)}});
    return std::nullopt;
  }
  has_reliable_packets_ |= is_reliable;
  const uint32_t sequence = is_reliable ? packet.sequence() : 0;
  if (sequence != 0) {
    if (sequence <= std::max(last_sequence_, state_.completed_sequence())) return std::nullopt;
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
