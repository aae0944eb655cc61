#include "client/common/track_restrictions.h"

#include <bitset>
#include <utility>

namespace listcast::client {

bool TrackRestrictions::set_member(const membership::Member& sender) {
  const auto previous = std::pair(blocked_sources_, is_hidden_);
  blocked_sources_ = sender.get_undelivered_sources();
  is_hidden_ = sender.grants.is_hidden;
  return previous != std::pair(blocked_sources_, is_hidden_);
}

void TrackRestrictions::restrict_tracks(Tracks& tracks) {
  announced_tracks_ = tracks;
  if (is_hidden_) tracks.Clear();
  for (const TrackKind kind : {TrackKind::kAudio, TrackKind::kVideo}) {
    // A track that is not announced could be any source of its kind.
    std::bitset<kMaxTracksPerMember> blocked;
    if (blocks_source(kind, "") || blocks_source(kind, "screen")) blocked.set();
    for (proto::Track& track : tracks) {
      const bool is_blocked =
          blocks_source(track.is_video() ? TrackKind::kVideo : TrackKind::kAudio, track.label());
      if (is_blocked) track.set_is_muted(true);
      blocked[track.id()] = is_blocked || blocks_source(kind, track.label());
    }
    blocked_tracks_[kind == TrackKind::kVideo] = static_cast<uint16_t>(blocked.to_ulong());
  }
}

}  // namespace listcast::client
