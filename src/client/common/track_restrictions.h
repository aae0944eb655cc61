#pragma once

#include <array>

#include "client/common/control.pb.h"
#include "listcast/types.h"
#include "membership/roster.h"

namespace listcast::client {

// Enforces a sender's roster entry at a receiver, whatever the sender announces and sends.
class TrackRestrictions {
 public:
  using Tracks = google::protobuf::RepeatedPtrField<proto::Track>;

  // Returns whether the restrictions have changed, so that restrict_tracks must follow.
  bool set_member(const membership::Member& sender);
  // Stores `tracks` as the sender's announcement. Then marks the blocked ones as muted, or removes
  // all those of a hidden sender.
  void restrict_tracks(Tracks& tracks);
  const Tracks& get_announced_tracks() const { return announced_tracks_; }

  // A bit per track id.
  uint16_t get_blocked_videos() const { return blocked_tracks_[1]; }
  bool blocks_packet(TrackKind kind, uint8_t track_id) const {
    return (blocked_tracks_[kind == TrackKind::kVideo] >> track_id & 1) != 0;
  }

 private:
  bool blocks_source(TrackKind kind, std::string_view label) const {
    return (blocked_sources_ & to_mask(classify_source(kind, label))) != 0;
  }

  // By the kind in a packet's header, which need not be the announced one: a bit per track id.
  std::array<uint16_t, 2> blocked_tracks_{};
  SourceMask blocked_sources_ = 0;
  bool is_hidden_ = false;
  Tracks announced_tracks_;
};

}  // namespace listcast::client
