#include "client/receive/track_start.h"

namespace listcast::client {
namespace {

// Whether the sender's host of `epoch` has answered this member's move.
bool has_answered_move(const Peer& sender, uint64_t epoch) {
  const ControlChannel& channel = sender.channel;
  const proto::PeerState& state = sender.remote_state;
  // Release 0.5.0 sends no resumption point.
  const uint64_t answered_epoch = state.has_resumption_point()
                                      ? state.resumption_point().epoch()
                                      : channel.get_acknowledged_version() >> kEpochShift;
  return channel.get_peer_epoch() >= epoch && answered_epoch >= channel.get_epoch();
}

// Whether the sender has sent the packet before it learned of this member's move.
bool precedes_move(const Peer& sender, const wire::MediaHeader& header) {
  const proto::ResumptionPoint& point = sender.remote_state.resumption_point();
  const int track_id = to_integer(header.track);
  return track_id < point.next_sequences_size() && header.sequence < point.next_sequences(track_id);
}

}  // namespace

bool follows_later_move(const Peer& sender, const wire::MediaHeader& header) {
  return sender.remote_state.resumption_point().epoch() > sender.channel.get_epoch() &&
         !precedes_move(sender, header);
}

bool TrackStart::admit_record(TimePoint now, const Peer& sender, const wire::MediaHeader& header,
                              bool can_start) {
  if (header.sequence < min_sequence_) return false;
  if (has_started_) return true;
  // No timeout could replace the answer, because a packet can be delayed for any time.
  const bool may_be_repeated =
      !has_answered_move(sender, header.sequence >> kEpochShift) || precedes_move(sender, header);
  const bool may_be_replay = header.is_resent && now < introduction_time_ + kMaxRepairDuration;
  has_started_ = can_start && !may_be_repeated && !may_be_replay;
  min_sequence_ = header.sequence + (has_started_ ? 0 : 1);
  return has_started_;
}

}  // namespace listcast::client
