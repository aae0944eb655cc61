#include "client/control/track_labels.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "client/common/track_catalog.h"

namespace listcast::client {

bool has_long_labels(const proto::PeerState& state) {
  size_t size = 0;
  for (const proto::Track& track : state.tracks())
    size += track.codec().size() + track.label().size();
  return size > kMaxTrackLabelBytes;
}

size_t hash_labels(const proto::PeerState& state) {
  size_t hash = 0;
  for (const proto::Track& track : state.tracks())
    hash = absl::HashOf(hash, track.id(), track.codec(), track.label());
  return hash;
}

void remove_labels(proto::ControlMessage& message) {
  proto::PeerState state;
  state.ParseFromString(message.state());
  for (proto::Track& track : *state.mutable_tracks()) {
    track.clear_codec();
    track.clear_label();
  }
  message.set_state_without_labels(state.SerializeAsString());
  message.clear_state();
}

void restore_labels(const google::protobuf::RepeatedPtrField<proto::Track>& known_tracks,
                    proto::PeerState& state) {
  for (proto::Track& track : *state.mutable_tracks()) {
    const auto known = std::ranges::find(known_tracks, track.id(), &proto::Track::id);
    if (known == known_tracks.end()) continue;
    track.set_codec(known->codec());
    track.set_label(known->label());
  }
}

}  // namespace listcast::client
