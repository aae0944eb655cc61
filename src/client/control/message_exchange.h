#pragma once

#include <deque>
#include <map>

#include "client/common/event.h"
#include "client/paths/router.h"

namespace listcast::client {

// Delivers short messages to every other member once and in order, one per round trip.
class MessageExchange {
 public:
  // A member that is this far behind misses further messages.
  static constexpr size_t kMaxPendingCount = 256;

  MessageExchange(const PeerTable& peers, const Router& router) : peers_(peers), router_(router) {}

  void set_first_sequence(uint64_t sequence) { last_sequence_ = sequence; }
  void send_message(TimePoint now, std::string_view text);
  // `message` has a message or an acknowledgement.
  void handle_message(TimePoint now, const Peer& peer, const proto::ControlMessage& message);
  std::vector<MemberMessage> take_messages() { return std::exchange(received_messages_, {}); }
  void remove_peer(MemberId member) { channels_.erase(member); }

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct Channel {
    std::deque<std::shared_ptr<const proto::ControlMessage>> pending_messages;
    TimePoint send_time;
    uint64_t received_sequence = 0;
  };

  void transmit_message(TimePoint now, const Peer& peer,
                        const proto::ControlMessage& message) const;

  const PeerTable& peers_;
  const Router& router_;
  std::map<MemberId, Channel> channels_;
  uint64_t last_sequence_ = 0;
  std::vector<MemberMessage> received_messages_;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
