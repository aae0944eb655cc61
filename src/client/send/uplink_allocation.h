// Divides the uplink among the local tracks, their receivers, and other members' video.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "client/rate/layer_fitting.h"

namespace listcast::client {

struct UplinkTrack {
  uint8_t id = 0;
  // Of one copy, without a receiver list.
  double bits_per_second = 0;
  double packets_per_second = 0;
  // The peers that the previous allocation selected, and those that decline the track.
  PeerMask current_receivers = 0;
  PeerMask declining_receivers = 0;
  // The peers whose direct path cannot carry a copy.
  PeerMask slow_receivers = 0;
};

struct UplinkRequest {
  // Absent for an uplink without a known limit.
  std::optional<double> capacity;
  std::vector<UplinkTrack> audio_tracks;
  // Each source's layers, lowest first.
  std::vector<std::vector<UplinkTrack>> video_sources;
  // The subscribed peers that one copy with a list reaches.
  PeerMask listed_receivers = 0;
  // The subscribed peers on this host, whose packets do not use the uplink.
  PeerMask local_receivers = 0;
  // The slots of the subscribed peers that need a copy of their own, in order of preference.
  std::vector<size_t> direct_receivers;
  // Set if the list goes to a forwarding member instead of a relay. It carries only video, up to
  // this rate, and its receivers get their audio directly.
  std::optional<double> forwarder_capacity;
  // The rate of the video that this member forwards for others.
  double forwarded_bits_per_second = 0;
};

struct UplinkAllocation {
  std::array<PeerMask, kMaxTracksPerMember> receivers{};  // Indexed by track id
  // The rate of the video that is sent with a list.
  double listed_bits_per_second = 0;
  double audio_bits_per_second = 0;
  // The budget that is left after all audio and the listed video.
  double forwarding_budget = 0;
  // The rate that would give every receiver its best layer.
  double demand = 0;
  // Whether some receiver gets less than it accepts.
  bool is_restricted = false;

  // As in congestion::Demand.
  double get_video_demand() const { return demand > audio_bits_per_second ? demand : 0; }
};

// In order of priority: audio to everyone, video for the list, forwarded video, and video for
// direct receivers. So a member with a bad link takes nothing away from the others.
UplinkAllocation allocate_uplink(const UplinkRequest& request);

}  // namespace listcast::client
