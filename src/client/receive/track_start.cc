#include "client/receive/track_start.h"

#include "client/common/repair_message.h"

namespace listcast::client {

bool TrackStart::admit_record(TimePoint now, const Peer& sender, const wire::MediaHeader& header) {
  const ControlChannel& channel = sender.channel;
  if (header.sequence < min_sequence_) return false;
  wait_end_time_ = std::min(wait_end_time_, now + kMaxWait);
  // What the sender sends after it has acknowledged the move is new. Video waits for a keyframe.
  const bool may_precede_move =
      header.media_class == wire::MediaClass::kAudio && now < wait_end_time_ &&
      channel.get_acknowledged_version() < get_epoch_start(channel.get_state_version());
  const bool may_be_replay = header.is_resent && now < introduction_time_ + kMaxRepairDuration;
  if (!may_precede_move && !may_be_replay) return true;
  min_sequence_ = header.sequence + 1;
  return false;
}

}  // namespace listcast::client
