#include "client/send/uplink_planner.h"

#include <cmath>

namespace listcast::client {
namespace {

using congestion::kUnlimitedRate;

// Rates in control messages are multiples of this, so that small changes cause no message.
constexpr double kAnnouncedStepKbps = 100;
constexpr double kMaxOfferKbps = 20'000;
// The payload's share of a full video packet with a list.
constexpr double kPayloadRatio = 0.9;
constexpr double kMinTargetBitRate = 100e3;
constexpr double kTargetChangeThreshold = 0.05;

bool is_forwarded_here(const Peer& peer, MemberId member) {
  return peer.route == Route::kDirect && peer.remote_state.has_forwarder() &&
         peer.remote_state.forwarder() == to_integer(member);
}

size_t count_video_copies(const UplinkRequest& request, const UplinkAllocation& allocation) {
  size_t count = 0;
  for (const auto& source : request.video_sources) {
    for (const UplinkTrack& track : source) count += std::popcount(allocation.receivers[track.id]);
  }
  return count;
}

PeerMask find_restricted_peers(const UplinkRequest& request) {
  PeerMask peers = 0;
  for (const auto& source : request.video_sources) peers |= source.back().declining_receivers;
  return peers & ~request.local_receivers;
}

bool has_unmeasured_video(const UplinkRequest& request) {
  return std::ranges::any_of(request.video_sources, [](const std::vector<UplinkTrack>& layers) {
    return layers.front().packets_per_second == 0;
  });
}

}  // namespace

Demand UplinkPlanner::update_plan(TimePoint now, MemberId member, const Tracks& tracks) {
  const std::vector<Peer*> ordered_peers = list_peers_after(peers_, member);
  UplinkRequest request = build_request(now, tracks, ordered_peers);
  request.capacity = rate_controller_.get_uplink_capacity();
  for (const Peer* peer : ordered_peers) {
    if (!is_forwarded_here(*peer, member)) continue;
    request.forwarded_bits_per_second +=
        1000.0 * std::min(peer->remote_state.forwarded_kbps(), peer->forwarding_offer_kbps);
  }
  UplinkAllocation allocation = allocate_uplink(request);
  const TransportMode mode = router_.get_mode();
  const bool has_relay = mode == TransportMode::kMixed || mode == TransportMode::kRelay;
  rate_controller_.set_direct_load(
      now, peers_,
      {.demand = allocation.get_video_demand(),
       .is_demand_assumed = has_unmeasured_video(request),
       .audio_rate = allocation.audio_bits_per_second,
       .relayed_video_rate = has_relay ? allocation.listed_bits_per_second : 0,
       .has_relay = has_relay,
       .has_copies = !request.direct_receivers.empty() || mode == TransportMode::kDirect,
       .restricted_peers = find_restricted_peers(request)});
  if (const auto capacity = rate_controller_.get_uplink_capacity(); capacity != request.capacity) {
    request.capacity = capacity;
    allocation = allocate_uplink(request);
  }
  select_forwarder(request, ordered_peers, allocation);
  offer_forwarding(member, ordered_peers, allocation.forwarding_budget);
  apply_allocation(now, tracks, allocation, allocate_paused_sources(now, tracks, request));
  list_withheld_tracks(now, request, allocation);
  update_target_bit_rate(request, allocation);
  const auto is_paused = [&](const proto::Track& track) {
    return sender_.is_paused(now, track.id());
  };
  return {.bits_per_second = allocation.get_video_demand(),
          .is_restricted = allocation.is_restricted,
          .is_assumed = has_unmeasured_video(request),
          .has_paused_video = std::ranges::any_of(tracks, is_paused)};
}

UplinkRequest UplinkPlanner::build_request(TimePoint now, const Tracks& tracks,
                                           const std::vector<Peer*>& ordered_peers) const {
  UplinkRequest request;
  for (const proto::Track& track : tracks) {
    if (!track.is_video() && sender_.is_active(now, track.id())) {
      request.audio_tracks.push_back(describe_track(track.id(), false));
    }
  }
  append_video_sources(
      tracks, [&](uint8_t id) { return sender_.is_active(now, id); }, request);
  for (const Peer* peer : ordered_peers) {
    if (!peer->is_subscribed) continue;
    if (peer->route == Route::kRelay) request.listed_receivers |= to_bit(peer->slot);
    if (peer->route == Route::kLocal) request.local_receivers |= to_bit(peer->slot);
    if (peer->route == Route::kDirect) request.direct_receivers.push_back(peer->slot);
  }
  std::stable_partition(request.direct_receivers.begin(), request.direct_receivers.end(),
                        [&](size_t slot) {
                          return !rate_controller_.may_have_own_bottleneck(peers_.get_peer(slot));
                        });
  // A member that has crashed keeps its session for a while, but no copy that another could get.
  std::stable_partition(
      request.direct_receivers.begin(), request.direct_receivers.end(),
      [&](size_t slot) { return !peers_.get_peer(slot).has_direct_path_failed(now); });
  return request;
}

void UplinkPlanner::append_video_sources(const Tracks& tracks,
                                         absl::FunctionRef<bool(uint8_t)> is_included,
                                         UplinkRequest& request) const {
  for (const auto& source : list_video_sources(tracks)) {
    std::vector<UplinkTrack> layers;
    for (const proto::Track* track : source) {
      if (is_included(track->id())) layers.push_back(describe_track(track->id(), true));
    }
    if (!layers.empty()) request.video_sources.push_back(std::move(layers));
  }
}

// A paused source has no share of the uplink, but keeps the receivers that its next frame would
// get.
UplinkAllocation UplinkPlanner::allocate_paused_sources(TimePoint now, const Tracks& tracks,
                                                        UplinkRequest request) const {
  const size_t active_count = request.video_sources.size();
  append_video_sources(
      tracks, [&](uint8_t id) { return sender_.is_paused(now, id); }, request);
  return request.video_sources.size() > active_count ? allocate_uplink(request)
                                                     : UplinkAllocation{};
}

UplinkTrack UplinkPlanner::describe_track(uint8_t track_id, bool is_video) const {
  const MediaSender::Track& state = sender_.get_track(track_id);
  UplinkTrack track{track_id, state.meter.get_bits_per_second(),
                    state.meter.get_packets_per_second(), state.selected};
  if (track.bits_per_second == 0) {
    track.bits_per_second = is_video ? kAssumedVideoBitsPerSecond : kAssumedAudioBitsPerSecond;
  }
  const double min_rate =
      state.meter.follows_target() && state.sibling_tracks == 0
          ? std::min(track.bits_per_second, kMinSharedVideoBitsPerSecond / kFillRatio / kFillRatio)
          : track.bits_per_second;
  for (const Peer& peer : peers_.list_peers()) {
    if (is_video && (peer.remote_state.declined_tracks() & to_bit(track_id)) != 0) {
      track.declining_receivers |= to_bit(peer.slot);
    }
    if (rate_controller_.get_path_capacity(peer) < min_rate)
      track.slow_receivers |= to_bit(peer.slot);
  }
  return track;
}

void UplinkPlanner::select_forwarder(const UplinkRequest& request,
                                     const std::vector<Peer*>& ordered_peers,
                                     UplinkAllocation& allocation) {
  const std::optional<MemberId> previous = std::exchange(forwarder_, std::nullopt);
  const uint32_t previous_kbps = std::exchange(forwarded_kbps_, 0);
  if (router_.get_mode() != TransportMode::kDirect || !allocation.is_restricted) return;

  UplinkRequest forwarded = request;
  forwarded.direct_receivers.clear();
  for (const size_t slot : request.direct_receivers) {
    if (peers_.get_peer(slot).remote_state.has_no_relay()) {
      forwarded.direct_receivers.push_back(slot);
    } else {
      forwarded.listed_receivers |= to_bit(slot);
    }
  }
  const Peer* best = nullptr;
  UplinkAllocation best_allocation = allocation;
  for (const Peer* peer : ordered_peers) {
    const link::Session* session = peer->find_direct_session();
    forwarded.forwarder_capacity = std::min(peer->remote_state.forwarding_offer_kbps() * 1000.0,
                                            kFillRatio * rate_controller_.get_path_capacity(*peer));
    if (!session || !session->is_responsive() || *forwarded.forwarder_capacity == 0) continue;
    const UplinkAllocation candidate = allocate_uplink(forwarded);
    const auto get_score = [&](const UplinkAllocation& scored, const Peer* forwarder) {
      return std::tuple(count_video_copies(request, scored), !scored.is_restricted,
                        !forwarder || !rate_controller_.may_have_own_bottleneck(*forwarder),
                        forwarder && forwarder->member.id == previous);
    };
    if (candidate.listed_bits_per_second > 0 &&
        get_score(candidate, peer) > get_score(best_allocation, best)) {
      best = peer;
      best_allocation = candidate;
    }
  }
  if (best == nullptr) return;

  forwarder_ = best->member.id;
  const double kbps = best_allocation.listed_bits_per_second / 1000;
  forwarded_kbps_ = std::abs(kbps - previous_kbps) < kAnnouncedStepKbps ? previous_kbps : kbps + 1;
  // A receiver accepts forwarded packets only after this member has named the forwarder to it.
  for (Peer& peer : peers_.list_peers()) {
    if (forwarder_ != previous || peer.forwarder_state_version == 0) {
      peer.forwarder_state_version = peer.channel.get_state_version() + 1;
    }
    if ((forwarded.listed_receivers & to_bit(peer.slot)) == 0 ||
        (peer.channel.get_acknowledged_version() >= peer.forwarder_state_version &&
         best->channel.get_acknowledged_version() >= best->forwarder_state_version)) {
      continue;
    }
    for (const auto& source : request.video_sources) {
      for (const UplinkTrack& track : source) {
        best_allocation.receivers[track.id] &= ~to_bit(peer.slot);
      }
    }
  }
  router_.set_forwarder(best, forwarded.listed_receivers);
  allocation = best_allocation;
}

void UplinkPlanner::offer_forwarding(MemberId member, const std::vector<Peer*>& ordered_peers,
                                     double budget) {
  // Forwarded video crosses the downlink first.
  budget = std::min(budget,
                    kFillRatio * rate_controller_.get_downlink_capacity().value_or(kUnlimitedRate));
  double kbps = router_.get_mode() == TransportMode::kMixed ? budget / 1000 : 0;
  // Members that already forward here keep their share. The others all see what is left.
  for (const bool is_served : {true, false}) {
    for (Peer* peer : ordered_peers) {
      if (is_forwarded_here(*peer, member) != is_served) continue;
      const double offer = peer->route == Route::kDirect ? std::clamp(kbps, 0.0, kMaxOfferKbps) : 0;
      if (offer < kAnnouncedStepKbps) {
        peer->forwarding_offer_kbps = 0;
      } else if (std::abs(offer - peer->forwarding_offer_kbps) >= kAnnouncedStepKbps) {
        peer->forwarding_offer_kbps = offer;
      }
      if (is_served) kbps -= peer->remote_state.forwarded_kbps();
    }
  }
}

void UplinkPlanner::apply_allocation(TimePoint now, const Tracks& tracks,
                                     const UplinkAllocation& allocation,
                                     const UplinkAllocation& paused_allocation) {
  PeerMask reachable = 0;
  for (Peer& peer : peers_.list_peers()) {
    if (peer.is_subscribed && peer.route != Route::kNone) reachable |= to_bit(peer.slot);
    peer.pauses.Clear();
  }
  for (const proto::Track& track : tracks) {
    const uint8_t id = track.id();
    const bool is_paused = sender_.is_paused(now, id);
    const PeerMask selected = (is_paused ? paused_allocation : allocation).receivers[id];
    sender_.select_receivers(id, selected, is_paused || sender_.is_active(now, id) ? reachable : 0);
    const uint64_t pause_sequence = sender_.get_track(id).pause_sequence;
    for_each_slot(pause_sequence > 0 ? selected : 0, [&](size_t slot) {
      proto::TrackPause& pause = *peers_.get_peer(slot).pauses.Add();
      pause.set_track_id(id);
      pause.set_end_sequence(pause_sequence);
      pause.set_is_static(sender_.is_static_video(now, id));
    });
  }
}

void UplinkPlanner::list_withheld_tracks(TimePoint now, const UplinkRequest& request,
                                         const UplinkAllocation& allocation) {
  withheld_tracks_.clear();
  for (Peer& peer : peers_.list_peers()) {
    peer.withheld_tracks = 0;
    // A later member is subscribed once its state has arrived, which needs a path.
    const bool is_state_overdue =
        peer.is_permitted && now > peer.introduction_time + 2 * kTiming.convergence_time;
    if (!peer.is_subscribed && !is_state_overdue) continue;
    // A client without a relay or any direct session still tries the relay that has failed.
    const bool is_reachable =
        peer.is_subscribed &&
        (peer.route == Route::kLocal ||
         (peer.route == Route::kDirect && !peer.has_direct_path_failed(now)) ||
         (peer.route == Route::kRelay && router_.get_mode() != TransportMode::kDirect &&
          !peer.overlay_check.needs_direct_session()));
    const auto check_source = [&](std::span<const UplinkTrack> layers) {
      const PeerMask bit = to_bit(peer.slot);
      const auto is_sent = [&](const auto& track) { return allocation.receivers[track.id] & bit; };
      if (is_reachable && std::ranges::any_of(layers, is_sent)) return;
      WithholdReason reason = WithholdReason::kReceiverRequest;
      for (const UplinkTrack& track : layers) {
        if ((track.declining_receivers & bit) != 0) continue;
        reason = WithholdReason::kUplinkCapacity;
        if (!is_sent(track)) peer.withheld_tracks |= to_bit(track.id);
      }
      if (!is_reachable) reason = WithholdReason::kUnreachable;
      withheld_tracks_.push_back({to_integer(peer.member.id), layers.front().id, reason});
    };
    for (const UplinkTrack& track : request.audio_tracks) check_source({&track, 1});
    for (const auto& source : request.video_sources) check_source(source);
  }
}

double UplinkPlanner::find_receiver_limit(const UplinkRequest& request) const {
  // A lower layer serves such a receiver at no cost to the others.
  const auto has_layers = [](const auto& source) { return source.size() > 1; };
  if (std::ranges::any_of(request.video_sources, has_layers)) return kUnlimitedRate;
  std::vector<double> limits;
  for (const Peer& peer : peers_.list_peers()) {
    const double limit = peer.remote_state.video_limit_kbps() * 1000.0;
    // A receiver whose copy would not fit at its limit either gets no video that could raise it.
    const bool is_limit_useless =
        peer.route == Route::kDirect && request.listed_receivers != 0 &&
        peer.withheld_tracks != 0 &&
        2 * limit > kFillRatio * request.capacity.value_or(kUnlimitedRate);
    if (peer.is_subscribed)
      limits.push_back(
          std::min(limit > 0 && !is_limit_useless ? limit : kUnlimitedRate,
                   rate_controller_.get_path_capacity(peer) * kFillRatio * kFillRatio));
  }
  if (limits.empty()) return kUnlimitedRate;
  std::ranges::sort(limits);
  return *std::ranges::lower_bound(limits, std::min(limits.back(), kMinSharedVideoBitsPerSecond));
}

void UplinkPlanner::update_target_bit_rate(const UplinkRequest& request,
                                           const UplinkAllocation& allocation) {
  double rate = find_receiver_limit(request);
  if (const auto capacity = rate_controller_.get_encoder_capacity();
      capacity && !router_.has_only_local_peers()) {
    // In a mixed call the direct copies must not lower the quality that the other members get.
    const bool is_direct = router_.get_mode() == TransportMode::kDirect;
    const size_t copy_count =
        is_direct && !forwarder_ ? std::max<size_t>(request.direct_receivers.size(), 1) : 1;
    rate = std::min(rate, (*capacity * kFillRatio - allocation.audio_bits_per_second) / copy_count);
  }
  sender_.set_target_rate(rate);
  if (rate == kUnlimitedRate) {
    target_bit_rate_ = kUnlimitedBitRate;
    return;
  }
  const double target = std::max(kMinTargetBitRate, rate * kPayloadRatio);
  if (std::abs(target - static_cast<double>(target_bit_rate_)) > target * kTargetChangeThreshold) {
    target_bit_rate_ = target;
  }
}

}  // namespace listcast::client
