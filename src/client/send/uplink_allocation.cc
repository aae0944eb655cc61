#include "client/send/uplink_allocation.h"

#include "client/paths/router.h"

namespace listcast::client {
namespace {

// The feedback frames of one active session.
constexpr double kSessionBitsPerSecond = 10e3;

double compute_listed_rate(const UplinkTrack& track, PeerMask receivers) {
  if (receivers == 0) return 0;
  return track.bits_per_second +
         track.packets_per_second * std::popcount(receivers) * kListEntrySize * 8;
}

Layer make_listed_layer(const UplinkTrack& track, PeerMask receivers) {
  return {track.id, compute_listed_rate(track, receivers),
          (track.current_receivers & receivers) != 0};
}

double allocate_audio(const UplinkRequest& request, UplinkAllocation& allocation) {
  const PeerMask relayed = request.forwarder_capacity ? 0 : request.listed_receivers;
  PeerMask direct = request.listed_receivers & ~relayed;
  for (const size_t slot : request.direct_receivers) direct |= to_bit(slot);
  double rate = std::popcount(direct) * kSessionBitsPerSecond;
  for (const UplinkTrack& track : request.audio_tracks) {
    allocation.receivers[track.id] = relayed | direct;
    rate += compute_listed_rate(track, relayed) + track.bits_per_second * std::popcount(direct);
  }
  return rate;
}

// Returns the cost of the chosen layers.
double allocate_listed_video(const UplinkRequest& request, double budget,
                             UplinkAllocation& allocation) {
  // First each source gets the best single layer that fits.
  std::vector<LayerChoice> choices;
  for (const auto& source : request.video_sources) {
    LayerChoice& choice = choices.emplace_back();
    for (const UplinkTrack& track : source) {
      const PeerMask receivers = request.listed_receivers & ~track.declining_receivers;
      if (receivers != 0) choice.layers.push_back(make_listed_layer(track, receivers));
    }
  }
  double remainder = fit_layers(choices, budget);

  // Then lower layers serve the receivers that decline it, if there is room.
  for (size_t index = 0; index < choices.size(); ++index) {
    LayerChoice& choice = choices[index];
    if (choice.layers.empty()) continue;
    allocation.demand += choice.layers.back().bits_per_second;
    allocation.is_restricted |= choice.chosen_count < choice.layers.size();
    if (choice.chosen_count == 0) {
      if (request.forwarder_capacity) continue;
      // The encoder may follow the target bit rate. If it does not, whole frames are dropped.
      remainder -= get_layer_cost(choice.layers.front());
      choice.chosen_count = 1;
    }
    PeerMask unserved = request.listed_receivers;
    const std::vector<UplinkTrack>& source = request.video_sources[index];
    for (size_t count = source.size(); count > 0; --count) {
      const UplinkTrack& track = source[count - 1];
      const PeerMask receivers = unserved & ~track.declining_receivers;
      const Layer layer = make_listed_layer(track, receivers);
      if (unserved == request.listed_receivers) {
        if (track.id != choice.layers[choice.chosen_count - 1].track_id) continue;
      } else if (receivers != 0 && get_layer_cost(layer) > remainder) {
        allocation.is_restricted = true;
        continue;
      } else {
        remainder -= get_layer_cost(layer);
        allocation.demand += layer.bits_per_second;
      }
      allocation.receivers[track.id] |= receivers;
      allocation.listed_bits_per_second += layer.bits_per_second;
      unserved &= ~receivers;
    }
  }
  return budget - remainder;
}

void allocate_direct_video(const UplinkRequest& request, double budget,
                           UplinkAllocation& allocation) {
  PeerMask direct = 0;
  for (const size_t slot : request.direct_receivers) direct |= to_bit(slot);
  std::vector<LayerChoice> choices;
  for (const auto& source : request.video_sources) {
    // The preferred receivers inherit the discount of flowing copies, whoever got those first.
    std::array<int, kMaxTracksPerMember> copy_counts{};
    for (const size_t slot : request.direct_receivers) {
      LayerChoice choice{slot};
      for (const UplinkTrack& track : source) {
        if (((track.declining_receivers | track.slow_receivers) & to_bit(slot)) != 0) continue;
        choice.layers.push_back(
            {track.id, track.bits_per_second,
             ++copy_counts[track.id] <= std::popcount<PeerMask>(track.current_receivers & direct)});
      }
      if (!choice.layers.empty()) choices.push_back(std::move(choice));
    }
  }
  fit_layers(choices, budget);
  for (const LayerChoice& choice : choices) {
    allocation.demand += choice.layers.back().bits_per_second;
    allocation.is_restricted |= choice.chosen_count < choice.layers.size();
    if (choice.chosen_count == 0) continue;
    allocation.receivers[choice.layers[choice.chosen_count - 1].track_id] |= to_bit(choice.slot);
  }
}

// Each local receiver gets the best layer that it accepts.
void allocate_local_tracks(const UplinkRequest& request, UplinkAllocation& allocation) {
  for (const UplinkTrack& track : request.audio_tracks)
    allocation.receivers[track.id] |= request.local_receivers;
  for (const auto& source : request.video_sources) {
    PeerMask unserved = request.local_receivers;
    for (auto track = source.rbegin(); track != source.rend(); ++track) {
      allocation.receivers[track->id] |= unserved & ~track->declining_receivers;
      unserved &= track->declining_receivers;
    }
  }
}

}  // namespace

UplinkAllocation allocate_uplink(const UplinkRequest& request) {
  // Finite, so that budgets can be subtracted from each other.
  constexpr double kUnlimitedCapacity = 1e12;
  UplinkAllocation allocation;
  const double audio_rate = allocate_audio(request, allocation);
  allocation.demand = audio_rate + request.forwarded_bits_per_second;
  allocation.audio_bits_per_second = audio_rate;
  const double video_budget =
      request.capacity.value_or(kUnlimitedCapacity) * kFillRatio - audio_rate;
  const double listed_budget =
      std::min(video_budget, request.forwarder_capacity.value_or(kUnlimitedCapacity));
  allocation.forwarding_budget =
      video_budget - allocate_listed_video(request, listed_budget, allocation);
  allocate_direct_video(request, allocation.forwarding_budget - request.forwarded_bits_per_second,
                        allocation);
  allocate_local_tracks(request, allocation);
  return allocation;
}

}  // namespace listcast::client
