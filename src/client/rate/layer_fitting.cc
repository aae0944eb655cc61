#include "client/rate/layer_fitting.h"

#include <algorithm>

namespace listcast::client {
namespace {

constexpr double kCurrentLayerDiscount = 0.95;

}  // namespace

double get_layer_cost(const Layer& layer) {
  return layer.bits_per_second * (layer.is_current ? kCurrentLayerDiscount : 1);
}

double fit_layers(std::span<LayerChoice> choices, double budget) {
  for (size_t level = 0; level < kMaxTracksPerMember; ++level) {
    for (LayerChoice& choice : choices) {
      if (choice.chosen_count != level || level == choice.layers.size()) continue;
      const double extra_cost = get_layer_cost(choice.layers[level]) -
                                (level > 0 ? get_layer_cost(choice.layers[level - 1]) : 0);
      if (extra_cost > budget) continue;
      budget -= extra_cost;
      ++choice.chosen_count;
    }
  }
  return budget;
}

std::vector<std::vector<const proto::Track*>> list_video_sources(
    const google::protobuf::RepeatedPtrField<proto::Track>& tracks) {
  std::vector<std::vector<const proto::Track*>> sources;
  for (const proto::Track& track : tracks) {
    if (!track.is_video() || track.is_muted()) continue;
    auto source = std::ranges::find_if(sources, [&](const auto& layers) {
      return track.simulcast_group() != 0 &&
             layers.front()->simulcast_group() == track.simulcast_group();
    });
    if (source == sources.end()) source = sources.emplace(sources.end());
    source->insert(std::ranges::upper_bound(*source, track.layer(), {}, &proto::Track::layer),
                   &track);
  }
  return sources;
}

std::vector<Peer*> list_peers_after(const PeerTable& peers, MemberId member) {
  std::vector<Peer*> ordered;
  for (Peer& peer : peers.list_peers()) ordered.push_back(&peer);
  std::ranges::sort(ordered, {}, [&](const Peer* peer) -> uint32_t {
    return to_integer(peer->member.id) - to_integer(member);
  });
  return ordered;
}

}  // namespace listcast::client
