// The greedy choice of video layers within a bit rate, shared by both directions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/common/peer.h"
#include "congestion/congestion_controller.h"

namespace listcast::client {

struct Layer {
  uint8_t track_id = 0;
  double bits_per_second = 0;
  // Whether the layer is flowing already.
  bool is_current = false;
  // Whether its source keeps to a limit that the receiver requests.
  bool follows_target = false;
};

// One copy of one video source, of which at most one layer is chosen.
struct LayerChoice {
  size_t slot = 0;
  std::vector<Layer> layers;  // Lowest first
  // The number of layers up to and including the chosen one; 0 if none is chosen.
  size_t chosen_count = 0;
  // The same for the layer that is flowing.
  size_t current_count = 0;
};

using congestion::kFillRatio;

// One receiver's downlink does not push video below this rate if others could receive more. A
// downlink gets fewer videos of this rate rather than more of a lower one.
inline constexpr double kMinSharedVideoBitsPerSecond = 512e3;

// Stand in for a track's rate in the half second until its sender has measured it.
inline constexpr double kAssumedAudioBitsPerSecond = 64e3;
inline constexpr double kAssumedVideoBitsPerSecond = 1.5e6;

// Returns what `layer` counts against a budget. A flowing layer counts less, so that noise in the
// rates does not switch it on and off.
double get_layer_cost(const Layer& layer);

// Gives as many choices as possible their lowest layer, then raises them one layer at a time.
// Earlier choices go first. Returns what is left of `budget`.
double fit_layers(std::span<LayerChoice> choices, double budget);

// Groups video tracks into sources, and orders each source's tracks from the lowest layer up.
std::vector<std::vector<const proto::Track*>> list_video_sources(
    const google::protobuf::RepeatedPtrField<proto::Track>& tracks);

// Returns the peers in ascending order of id, starting after `member`. Each member thus favors
// different peers, which spreads scarce video evenly over the call.
std::vector<Peer*> list_peers_after(const PeerTable& peers, MemberId member);

}  // namespace listcast::client
