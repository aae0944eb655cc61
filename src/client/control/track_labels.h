// Leaves the codecs and labels of tracks out of a state for a peer that already has them. They can
// be most of its bytes, and a failover sends the state to each peer through several relays.
#pragma once

#include "client/common/control.pb.h"

namespace listcast::client {

// Whether they take more bytes together than one label may.
bool has_long_labels(const proto::PeerState& state);
// Valid only within this process.
size_t hash_labels(const proto::PeerState& state);
// Replaces the state of `message` with its state_without_labels.
void remove_labels(proto::ControlMessage& message);
// Copies to each track of `state` the codec and label of the one with its id in `known_tracks`.
void restore_labels(const google::protobuf::RepeatedPtrField<proto::Track>& known_tracks,
                    proto::PeerState& state);

}  // namespace listcast::client
