#include "client/receive/downlink_allocation.h"

#include <algorithm>
#include <limits>

#include "client/common/timing_profile.h"
#include "client/rate/layer_fitting.h"

namespace listcast::client {
namespace {

VideoPreference find_preference(const VideoPreferences& preferences, const Peer& peer) {
  const auto found = preferences.find(peer.member.identity);
  return found != preferences.end() ? found->second : VideoPreference{};
}

// Whether the peer has sent nothing although it should, as after its crash. `receive_time` is when
// anything last arrived from anyone.
bool is_silent(const Peer& peer, TimePoint receive_time) {
  return std::max(peer.last_receive_time, peer.video_start_time) + 2 * kTiming.convergence_time <
         receive_time;
}

enum class Motion : uint8_t { kStatic, kIntermittent, kContinuous };

Motion classify_motion(const Peer& peer, uint32_t track_id) {
  const auto& pauses = peer.remote_state.pauses();
  const auto pause = std::ranges::find(pauses, track_id, &proto::TrackPause::track_id);
  if (pause == pauses.end()) return Motion::kContinuous;
  return pause->is_static() ? Motion::kStatic : Motion::kIntermittent;
}

// Appends a choice for each of the peer's video sources.
void append_choices(const Peer& peer, VideoPreference preference, bool is_limited, bool is_silent,
                    std::vector<LayerChoice>& choices) {
  for (const auto& source : list_video_sources(peer.remote_state.tracks())) {
    LayerChoice choice{peer.slot};
    for (const proto::Track* track : source) {
      // A limit below the lowest layer still admits that layer.
      if (track->layer() > preference.max_layer && track != source.front()) break;
      const TrackMask bit = to_bit(track->id());
      const bool is_accepted = (peer.declined_tracks & bit) == 0;
      // A limited link admits another track only once its rate is known.
      if (is_limited && !is_accepted && track->rate_kbps() == 0) continue;
      double rate =
          track->rate_kbps() > 0 ? track->rate_kbps() * 1000.0 : kAssumedVideoBitsPerSecond;
      if ((peer.remote_state.withheld_tracks() & bit) != 0 || is_silent) rate = 0;
      choice.layers.push_back(
          {static_cast<uint8_t>(track->id()), rate, false, track->follows_target()});
      if (is_accepted) choice.current_count = choice.layers.size();
    }
    if (choice.current_count > 0) choice.layers[choice.current_count - 1].is_current = true;
    if (!choice.layers.empty()) choices.push_back(std::move(choice));
  }
}

bool keeps_video_limit(const Peer& peer) {
  uint64_t kbps = 0;
  for (const proto::Track& track : peer.remote_state.tracks()) {
    if (track.is_video() && !track.is_muted()) kbps += track.rate_kbps();
  }
  return kbps > 0 && kbps <= peer.video_limit_kbps;
}

// A source needs time to show that it follows the first limit below its rate. If it does not, the
// excess of that time must fit a queue.
bool may_follow_limit(TimePoint now, const Peer& peer, const Layer& layer) {
  const Duration duration = 2 * kTiming.convergence_time;
  const double limit = peer.video_limit_kbps * 1000.0;
  return layer.is_current && now < peer.limit_compliance_time + duration &&
         (layer.bits_per_second - limit) * duration < limit * kMaxVideoBacklog;
}

// Divides `budget` equally among as many of `choices` as can get kMinSharedVideoBitsPerSecond. A
// source that uses less than half of its share leaves the rest to the others.
void request_video_limits(TimePoint now, const PeerTable& peers, std::span<LayerChoice> choices,
                          double budget) {
  if (choices.empty() || budget <= 0) return;
  choices =
      choices.first(std::clamp<size_t>(budget / kMinSharedVideoBitsPerSecond, 1, choices.size()));
  const double equal_share = budget / choices.size();
  size_t limited_count = choices.size();
  for (const LayerChoice& choice : choices) {
    const double reserved_rate = 2 * choice.layers.back().bits_per_second;
    if (reserved_rate >= equal_share || limited_count == 1) continue;
    budget -= reserved_rate;
    --limited_count;
  }
  // Steps of 6% keep small changes from causing messages.
  const double kbps = std::exp2(std::floor(std::log2(budget / limited_count / 1000) * 12) / 12);
  for (LayerChoice& choice : choices) {
    if (choice.layers.size() != 1) continue;
    peers.get_peer(choice.slot).video_limit_kbps += std::ceil(kbps);
    // The announced rate is a mean over many seconds, and says nothing about the new limit.
    if (Layer& layer = choice.layers.front();
        layer.follows_target || may_follow_limit(now, peers.get_peer(choice.slot), layer)) {
      layer.bits_per_second =
          std::min(layer.bits_per_second, std::max(1000 * kbps, kMinSharedVideoBitsPerSecond));
    }
  }
}

// Divides `capacity` among `senders`.
Demand allocate_share(TimePoint now, TimePoint receive_time, const PeerTable& peers,
                      std::span<Peer* const> senders, const VideoPreferences& preferences,
                      std::optional<double> capacity) {
  Demand demand{.is_starved = true};
  double budget = capacity ? *capacity * kFillRatio : std::numeric_limits<double>::infinity();
  std::map<uint8_t, std::vector<LayerChoice>, std::greater<>> choices_by_priority;
  for (Peer* peer : senders) {
    const VideoPreference preference = find_preference(preferences, *peer);
    const auto is_expected = [&](const proto::Track& track) {
      return track.is_video() && !track.is_muted() &&
             ((peer->declined_tracks | peer->remote_state.withheld_tracks()) &
              to_bit(track.id())) == 0;
    };
    if (std::ranges::none_of(peer->remote_state.tracks(), is_expected))
      peer->video_start_time = now;
    peer->is_video_expected = peer->is_accepted && preference.is_enabled;
    if (peer->is_accepted) {
      for (const proto::Track& track : peer->remote_state.tracks()) {
        if (track.is_video() || track.is_muted()) continue;
        budget -= track.rate_kbps() * 1000.0;
        demand.bits_per_second += track.rate_kbps() * 1000.0;
      }
      if (preference.is_enabled) {
        demand.has_paused_video |= !peer->remote_state.pauses().empty();
        append_choices(*peer, preference, capacity.has_value(), is_silent(*peer, receive_time),
                       choices_by_priority[preference.priority]);
      }
    }
    // A restricted receiver also declines the tracks that it does not know of yet.
    const bool is_restricted =
        capacity || !preference.is_enabled || preference.max_layer != VideoPreference{}.max_layer;
    if (keeps_video_limit(*peer)) peer->limit_compliance_time = now;
    peer->video_limit_kbps = 0;
    peer->declined_tracks = is_restricted ? std::numeric_limits<TrackMask>::max() : 0;
    peer->unneeded_tracks = peer->declined_tracks;
  }

  for (auto& [priority, choices] : choices_by_priority) {
    // Video that is flowing keeps its share, because every switch costs a keyframe. A source that
    // pauses was admitted at its lowest rate, so it yields first, and a slide show before a camera.
    std::ranges::stable_sort(choices, std::greater{}, [&](const LayerChoice& choice) {
      return std::pair(choice.current_count, classify_motion(peers.get_peer(choice.slot),
                                                             choice.layers.front().track_id));
    });
    if (capacity) request_video_limits(now, peers, choices, budget);
    budget = fit_layers(choices, std::max(budget, 0.0));
    for (const LayerChoice& choice : choices) {
      demand.bits_per_second += choice.layers.back().bits_per_second;
      demand.is_restricted |= choice.chosen_count < choice.layers.size();
      demand.is_starved &= choice.chosen_count == 0;
      // The lower layers stay acceptable, because the sender's uplink may not carry the chosen one.
      for (const Layer& layer : std::span(choice.layers).first(choice.chosen_count)) {
        peers.get_peer(choice.slot).declined_tracks &= ~to_bit(layer.track_id);
      }
      const size_t needed_count = std::min(choice.chosen_count + 1, choice.layers.size());
      for (const Layer& layer : std::span(choice.layers).first(needed_count))
        peers.get_peer(choice.slot).unneeded_tracks &= ~to_bit(layer.track_id);
    }
  }
  const auto has_video = [](const auto& entry) { return !entry.second.empty(); };
  return std::ranges::any_of(choices_by_priority, has_video) ? demand : Demand{};
}

}  // namespace

Demand allocate_downlink(TimePoint now, TimePoint receive_time, const PeerTable& peers,
                         MemberId member, const VideoPreferences& preferences,
                         std::optional<double> link_capacity, std::optional<double> user_capacity) {
  const auto allocate = [&](std::span<Peer* const> senders, std::optional<double> capacity) {
    return allocate_share(now, receive_time, peers, senders, preferences, capacity);
  };
  std::vector<Peer*> senders = list_peers_after(peers, member);
  if (!link_capacity || (user_capacity && user_capacity < link_capacity))
    return allocate(senders, user_capacity);
  const auto first_local =
      std::stable_partition(senders.begin(), senders.end(),
                            [](const Peer* peer) { return peer->local_member == nullptr; });
  const Demand remote_demand = allocate({senders.begin(), first_local}, link_capacity);
  if (first_local == senders.end()) return remote_demand;
  if (user_capacity)
    *user_capacity -= std::min(*link_capacity, remote_demand.bits_per_second / kFillRatio);
  Demand demand = allocate({first_local, senders.end()}, user_capacity);
  demand.bits_per_second += remote_demand.bits_per_second;
  demand.is_restricted |= remote_demand.is_restricted;
  demand.has_paused_video |= remote_demand.has_paused_video;
  return demand;
}

}  // namespace listcast::client
