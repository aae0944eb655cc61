#include "client/control/message_exchange.h"

namespace listcast::client {

void MessageExchange::send_message(TimePoint now, std::string_view text) {
  const auto message = std::make_shared<proto::ControlMessage>();
  message->set_message_sequence(++last_sequence_);
  message->set_message_text(std::string(text));
  for (const Peer& peer : peers_.list_peers()) {
    auto& pending_messages = channels_[peer.member.id].pending_messages;
    if (pending_messages.size() < kMaxPendingCount) pending_messages.push_back(message);
  }
  next_deadline_ = now;
}

void MessageExchange::handle_message(TimePoint now, const Peer& peer,
                                     const proto::ControlMessage& message) {
  Channel& channel = channels_[peer.member.id];
  const uint64_t sequence = message.message_sequence();
  if (message.has_message_text()) {
    if (sequence > channel.received_sequence && peer.is_accepted &&
        received_messages_.size() < kMaxPendingCount) {
      received_messages_.push_back(
          {to_integer(peer.member.id), peer.member.identity, sequence, message.message_text()});
    }
    channel.received_sequence = std::max(channel.received_sequence, sequence);
    proto::ControlMessage acknowledgement;
    acknowledgement.set_message_sequence(sequence);
    transmit_message(now, peer, acknowledgement);
  } else if (!channel.pending_messages.empty() &&
             channel.pending_messages.front()->message_sequence() == sequence) {
    channel.pending_messages.pop_front();
    next_deadline_ = channel.send_time = now;
  }
}

void MessageExchange::handle_timeout(TimePoint now) {
  if (now < next_deadline_) return;
  next_deadline_ = kNever;
  for (auto& [member, channel] : channels_) {
    const Peer* peer = peers_.find_peer(member);
    if (peer == nullptr || channel.pending_messages.empty()) continue;
    if (now >= channel.send_time) {
      channel.send_time = now + 2 * (peer->channel.get_round_trip_time() + kTiming.answer_margin);
      transmit_message(now, *peer, *channel.pending_messages.front());
    }
    next_deadline_ = std::min(next_deadline_, channel.send_time);
  }
}

void MessageExchange::transmit_message(TimePoint now, const Peer& peer,
                                       const proto::ControlMessage& message) const {
  // An idle peer may not have noticed that its primary relay has failed.
  router_.send_control(now, peer.member, peer.find_direct_session(),
                       as_bytes(message.SerializeAsString()), /*is_for_all_locators=*/true);
}

}  // namespace listcast::client
