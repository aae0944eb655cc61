#include "client/rate/rate_controller.h"

#include <cmath>

#include "client/rate/layer_fitting.h"

namespace listcast::client {
namespace {

constexpr double kSignificantChangeRatio = 0.015;
// Video may run this far ahead of the rate, and delay audio by as much.
constexpr Duration kBurstDuration = 5ms;
// The encoders leave room for a backlog beyond one measurement interval to drain in this time.
constexpr Duration kBacklogDrainTime = 2 * kMaxVideoBacklog;

// By chance, the recent loss of two paths through one link differs by less.
constexpr double kMaxLossRatioError = 0.02;

bool differs_significantly(double value, double reference) {
  return std::abs(value - reference) > reference * kSignificantChangeRatio;
}

// An absent rate is no limit, and so is an infinite `limit`.
std::optional<double> limit_rate(std::optional<double> rate, double limit) {
  return std::isinf(limit) ? rate : std::min(rate.value_or(limit), limit);
}

congestion::PathId get_path_id(const link::Session& session) {
  return reinterpret_cast<uintptr_t>(&session);
}

// Returns how many results at the start of `results` were lost in an outage. A full link keeps
// delivering, but the controller cannot see one path's gap while another path delivers.
size_t count_outage_losses(RateController::PacketResults results) {
  const auto end = std::ranges::find_if(
      results, [](const link::PacketResult& result) { return result.arrival_time.has_value(); });
  const bool is_outage =
      end != results.begin() &&
      (end - 1)->send_time - results.front().send_time > congestion::kMeasurementInterval;
  return is_outage ? static_cast<size_t>(end - results.begin()) : 0;
}

// Ignores the loss of an outage, and of what was sent before `loss_start_time`.
void add_results(TimePoint now, const link::Session& session, RateController::PacketResults results,
                 TimePoint loss_start_time, bool is_delay_ignored, auto& controller) {
  uint32_t size = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    if (index == 0 || results[index - 1].arrival_time)
      index += count_outage_losses(results.subspan(index));
    if (index == results.size()) break;
    const link::PacketResult& result = results[index];
    if (!result.arrival_time && result.send_time < loss_start_time) continue;
    size += result.wire_size;
    // It counts as a part of the next datagram.
    if (result.is_arrival_time_estimated) continue;
    congestion::PacketFeedback packet{
        result.send_time.time_since_epoch(), {}, result.wire_size, is_delay_ignored};
    if (result.arrival_time) packet.size = size;
    size -= packet.size;
    if (result.arrival_time) packet.arrival_time = result.arrival_time->time_since_epoch();
    controller.add_packet(now, get_path_id(session), packet);
  }
}

void send_control(TimePoint now, link::Session& session, const wire::DownlinkControl& control) {
  session.send_record(now, wire::kDownlinkControlRecord, {},
                      Payload(wire::encode_downlink_control(control)),
                      {.reliability = link::Reliability::kLatestValue});
}

void add_demand(const Demand& demand, Demand& total) {
  total.bits_per_second += demand.bits_per_second;
  total.is_restricted |= demand.is_restricted;
  total.is_assumed |= demand.is_assumed;
  total.is_starved |= demand.is_starved;
  total.has_paused_video |= demand.has_paused_video;
}

// The sum has no restricted_peers, whose slots are each member's own.
void add_load(const DirectLoad& load, DirectLoad& total) {
  total.demand += load.demand;
  total.is_demand_assumed |= load.is_demand_assumed;
  total.audio_rate += load.audio_rate;
  total.relayed_video_rate += load.relayed_video_rate;
  total.has_relay |= load.has_relay;
  total.has_copies |= load.has_copies;
}

}  // namespace

void RateController::remove_member(const PeerTable& peers) {
  std::erase_if(members_, [&](const Member& member) { return member.peers == &peers; });
}

void RateController::restore_uplink_history(TimePoint now, const UplinkHistory& history) {
  endpoint_.set_mean_history(history.sent_bytes);
  // The network may have changed, so only a recent bound that restricts the copies is kept.
  const congestion::CapacityBound& bound = history.bound;
  if (bound.get_estimate() && bound.get_rate() < max_direct_bits_per_second_ &&
      now < bound.get_saturation().end_time + congestion::kRateMemory) {
    uplink_.restore_bound(bound, history.former_link);
  }
}

void RateController::handle_established(TimePoint now, link::Session& session) {
  uplink_.remove_path(get_path_id(session));
  downlink_.remove_path(get_path_id(session));
  path_classifier_.remove_path(get_path_id(session));
  if (session.get_tag() == kRelaySessionTag && downlink_pacing_kbps_ != 0) {
    send_control(now, session, {downlink_pacing_kbps_});
  }
}

void RateController::handle_feedback(TimePoint now, const link::Session& session,
                                     const link::FeedbackSample& sample) {
  // The uplink's delay then includes the relay's own.
  if (sample.is_peer_backlogged) uplink_.handle_remote_backlog(now);
  if (!session.is_shared() || !session.carries_media(now)) return;
  const link::SessionStatistics& statistics = session.get_statistics();
  const Duration queue_delay =
      std::max(statistics.inbound_queue_delay, statistics.outbound_queue_delay);
  // One late datagram may have waited for a processor.
  const bool has_queue = std::min(queue_delay, std::exchange(previous_queue_delay_, queue_delay)) >=
                         congestion::kStandingQueueDelay;
  const link::SessionHealth health = session.get_health(now);
  if (!has_host_stalled(now) &&
      (has_queue ||
       std::max(health.inbound_loss_ratio, health.outbound_loss_ratio) > kMaxLossRatioError)) {
    measurement_end_time_ = now + kTiming.hold_down_time;
  }
  if (!needs_packet_results(now)) relay_acknowledged_time_ = sample.outbound_send_time;
  update_measurement(now);
}

void RateController::update_measurement(TimePoint now) const {
  for (const RelayPath& path : attachments_.get_paths()) {
    if (link::Session* session = path.find_session())
      session->set_reports_packet_results(needs_packet_results(now));
  }
}

void RateController::handle_acknowledgements(TimePoint now, const link::Session& session,
                                             PacketResults results) {
  if (has_host_stalled(now) || is_abandoned_relay(session)) return;
  if (!uplink_.get_rate()) uplink_unlimited_time_ = now;
  if (session.get_tag() != kRelaySessionTag && !has_relayed_and_direct_load())
    add_results(now, session, results, relay_change_time_, /*is_delay_ignored=*/false,
                path_classifier_);
  if (!path_classifier_.has_own_bottleneck(get_path_id(session))) {
    // A relay reports what its outage has lost once it is back.
    const bool is_loss_remote = has_remote_loss(now, session);
    if (is_loss_remote) direct_limit_->handle_copy_loss(now);
    add_results(now, session, results, is_loss_remote ? kNever : relay_change_time_,
                is_concurrent_with_relayed_video(session) || is_concurrent_with_probe(session),
                uplink_);
  }
  if (session.get_tag() == kRelaySessionTag && !results.empty())
    relay_acknowledged_time_ = results.back().send_time;
  if (!uplink_.is_update_due(now)) return;
  update_uplink_rate(now);
  update_uplink_pacer(now);
}

void RateController::update_uplink_rate(TimePoint now) {
  const Duration round_trip_time = get_round_trip_time(now);
  for (const congestion::PathId path_id : path_classifier_.classify_paths(now, round_trip_time)) {
    uplink_.handle_path_change(now, path_id);
    if (direct_limit_) direct_limit_->skip_search_interval();
  }
  if (direct_limit_ && direct_limit_->is_probing()) uplink_.handle_bound_probe(now);
  // An unpaced keyframe and its repairs would come on top of the direct copies.
  if (direct_limit_) uplink_.retain_limit(now);
  const double previous_bound = uplink_.get_bound().get_rate();
  uplink_.update_rate(now, round_trip_time);
  if (uplink_.get_bound().get_rate() < kFillRatio * previous_bound && direct_limit_ &&
      uplink_.get_bound().get_rate() < uplink_demand_ &&
      path_classifier_.suspect_congested_path(now)) {
    uplink_.forget_saturation(now);
    direct_limit_->restart_search();
  }
}

double RateController::get_path_capacity(const Peer& peer) const {
  const link::Session* session =
      peer.route == Route::kDirect ? peer.find_direct_session() : nullptr;
  return session != nullptr ? path_classifier_.get_capacity(get_path_id(*session))
                                  .value_or(congestion::kUnlimitedRate)
                            : congestion::kUnlimitedRate;
}

bool RateController::may_have_own_bottleneck(const Peer& peer) const {
  const link::Session* session = peer.find_direct_session();
  return session != nullptr && path_classifier_.may_have_own_bottleneck(get_path_id(*session));
}

void RateController::handle_arrivals(TimePoint now, const link::Session& session,
                                     PacketResults results) {
  // In a fallback a sender's uplink passes for this downlink, and no probe can refute that.
  if (!attachments_.has_relay()) {
    is_downlink_estimate_direct_ |= session.get_tag() != kRelaySessionTag;
  } else if (std::exchange(is_downlink_estimate_direct_, false)) {
    downlink_ = congestion::CongestionController(congestion::Side::kReceiver);
  }
  // A relay that fails or slows down looks like a congested downlink until the client has left it.
  const RelayId relay = attachments_.get_plan().media_relay;
  if (std::exchange(downlink_relay_, relay) != relay &&
      now < downlink_unlimited_time_ + kTiming.convergence_time) {
    downlink_ = congestion::CongestionController(congestion::Side::kReceiver);
  }
  // A direct path includes its sender's uplink, which that sender's probes fill.
  const bool is_direct = session.get_tag() != kRelaySessionTag;
  if (has_host_stalled(now) || (is_direct ? attachments_.has_relay() : is_abandoned_relay(session)))
    return;
  if (!downlink_.get_rate()) downlink_unlimited_time_ = now;
  if (is_direct && std::ranges::any_of(results, &link::PacketResult::is_padding)) {
    downlink_.handle_remote_backlog(now + congestion::kMaxBucketDuration / 2);
  }
  add_results(now, session, results, TimePoint::min(), /*is_delay_ignored=*/false, downlink_);
  if (!downlink_.is_update_due(now)) return;
  downlink_.update_rate(now, get_round_trip_time(now) + uplink_.get_queue_delay());
  update_downlink_pacers(now);
}

std::optional<double> RateController::get_uplink_capacity() const {
  const std::optional<double> rate = uplink_.get_sustained_rate();
  return share_uplink(direct_limit_ ? limit_rate(rate, direct_limit_->get_layer_capacity()) : rate);
}

std::optional<double> RateController::share_uplink(std::optional<double> rate) const {
  if (!rate || members_.size() <= 1) return rate;
  double remainder = *rate;
  double sender_count = 0;
  for (const Member& member : members_) {
    sender_count += member.load.demand > 0 ? 1 : 0;
    remainder -= member.load.demand > 0 ? 0 : member.load.audio_rate;
  }
  return std::max(*rate / static_cast<double>(members_.size()),
                  remainder / std::max(sender_count, 1.0));
}

// The members may select different layers, of which the link then carries all.
std::optional<double> RateController::get_downlink_capacity() const {
  const std::optional<double> rate = downlink_.get_sustained_rate();
  if (!rate) return std::nullopt;
  const auto receiver_count = std::ranges::count_if(members_, [](const Member& member) {
    return member.downlink.bits_per_second > 0 || member.downlink.is_restricted;
  });
  return *rate / std::max(static_cast<double>(receiver_count), 1.0);
}

std::optional<double> RateController::get_burst_capacity() const {
  const std::optional<double> rate = uplink_.get_rate();
  return direct_limit_ ? limit_rate(rate, direct_limit_->get_burst_capacity()) : rate;
}

std::optional<double> RateController::get_relay_burst_capacity() const {
  return relay_exemption_ == Exemption::kFull ? uplink_.get_rate() : get_burst_capacity();
}

std::optional<double> RateController::get_encoder_capacity() const {
  std::optional<double> rate = uplink_.get_rate();
  if (direct_limit_) rate = limit_rate(rate, direct_limit_->get_encoder_capacity());
  if (!rate) return std::nullopt;
  const Duration backlog =
      get_backlog(has_relayed_and_direct_load() ? Route::kRelay : Route::kDirect);
  const Duration excess_backlog =
      std::clamp(backlog - congestion::kMeasurementInterval, 0ns, kMaxVideoBacklog);
  return share_uplink(*rate * (1 - uplink_.get_random_loss_ratio()) *
                      (1 - to_seconds(excess_backlog) / to_seconds(kBacklogDrainTime)));
}

Duration RateController::get_backlog(Route route) const {
  // A gateway sends once per round, and what waits for that is no backlog.
  const bool sends_all =
      attachments_.requests_sharing() && uplink_pacing_rate_ == 0 && !direct_limit_;
  // Exempt video has a pacer of its own.
  const bool is_relay_separate = route != Route::kRelay && is_relay_exempt();
  size_t size = 0;
  for (const link::Session* session : list_media_sessions()) {
    if (route == Route::kRelay && session->get_tag() != kRelaySessionTag) continue;
    if (is_relay_separate && session->get_tag() == kRelaySessionTag) continue;
    if (sends_all && !session->is_window_closed()) continue;
    // A direct receiver's closed window must not drop the frames of the other receivers.
    const bool is_separate = is_concurrent_with_relayed_video(*session) ||
                             path_classifier_.has_own_bottleneck(get_path_id(*session));
    if (!is_separate || !session->is_window_closed()) size += session->get_queue_size();
  }
  // Behind a closed window, an unlimited link collects video at the rate of the sources.
  const double rate = (route == Route::kRelay ? get_relay_burst_capacity() : get_burst_capacity())
                          .value_or(uplink_demand_);
  return std::max(rate > 0 ? from_seconds(8.0 * size / (rate * congestion::kPacingRatio)) : 0ns,
                  is_relay_separate ? get_backlog(Route::kRelay) : 0ns);
}

bool RateController::is_overloaded(Route route) const {
  const Duration backlog = get_backlog(route);
  const Duration queue_delay = uplink_.get_queue_delay();
  // A longer queue than a probe's means that the capacity has fallen.
  const bool has_capacity_fallen =
      !uplink_.is_competing() && queue_delay > congestion::kMeasurementInterval;
  return is_video_suspended_ || backlog > kMaxVideoBacklog / (has_capacity_fallen ? 2 : 1);
}

void RateController::discard_backlog(TimePoint now) {
  const bool is_relay_overloaded = is_overloaded(Route::kRelay);
  for (link::Session* session : list_media_sessions()) {
    if (is_relay_overloaded || session->get_tag() != kRelaySessionTag)
      session->expire_bulk_records(now);
  }
}

bool RateController::can_forward_video(TimePoint now) const {
  // The last quarter of the backlog limit is kept for this member's own video, and so is the
  // exemption from the direct limit.
  return get_backlog(Route::kRelay) < kMaxVideoBacklog * 3 / 4 &&
         (!is_relay_exempt() || endpoint_.get_mean_allowance(now) >= 0);
}

bool RateController::can_resend_video(TimePoint now, Route route) const {
  // The exemption is for one copy, and each receiver's repair is another.
  return !has_long_backlog(route) &&
         (route != Route::kRelay || !is_relay_exempt() || fits_relay_queue_in_mean_limit(now));
}

bool RateController::fits_relay_queue_in_mean_limit(TimePoint now, double added_size) const {
  const link::Session* session = find_relay_session(attachments_.get_plan().media_relay);
  return endpoint_.get_mean_allowance(now) >=
         added_size + static_cast<double>(session != nullptr ? session->get_queue_size() : 0);
}

bool RateController::can_send_keyframe_for_direct_receiver(TimePoint now,
                                                           size_t keyframe_size) const {
  return !has_relayed_and_direct_load() ||
         endpoint_.get_mean_allowance(now) >= 2 * static_cast<double>(keyframe_size);
}

double RateController::get_keyframe_budget(TimePoint now) const {
  if (!has_relayed_and_direct_load() || now > uplink_.get_fall_time() + congestion::kRateMemory)
    return congestion::kUnlimitedRate;
  // Below the maximum the pacer enforces the limit.
  const double spare_rate = direct_limit_->get_max_rate() - direct_limit_->get_mean_rate();
  return endpoint_.get_mean_allowance(now) +
         spare_rate / 8 * to_seconds(link::MeanRateLimiter::kWindow);
}

void RateController::set_direct_load(TimePoint now, const PeerTable& peers,
                                     const DirectLoad& member_load) {
  get_member(peers).load = member_load;
  DirectLoad load;
  for (const Member& member : members_) add_load(member.load, load);
  if (!load.has_copies) {
    if (!direct_limit_) return;
    const double max_backlog_size = load.relayed_video_rate / 8 * to_seconds(kMaxVideoBacklog);
    if (!direct_limit_->limits_after_copies(now,
                                            !fits_relay_queue_in_mean_limit(now, max_backlog_size)))
      return direct_limit_.reset();
  }
  const double max_rate = max_direct_bits_per_second_ * static_cast<double>(members_.size());
  if (!direct_limit_) {
    // Without samples the bound would hold back the relayed video too, until a search has ended.
    if (const link::Session* session = attachments_.get_primary_session();
        session != nullptr && session->is_shared() && !needs_packet_results(now)) {
      uplink_.assume_bound(max_rate + load.relayed_video_rate);
    }
    direct_limit_.emplace(uplink_, max_rate);
    update_measurement(now);
    // What a relay acknowledged before its failure would delay the search of a loose bound.
    if (!load.has_relay && direct_limit_->is_bound_loose()) {
      endpoint_.restart_mean_rate(relay_acknowledged_time_);
    }
  }
  direct_limit_->set_max_bit_rate(max_rate);
  direct_limit_->set_load(now, load);
  update_uplink_pacer(now);
}

void RateController::set_demand(TimePoint now, const PeerTable& peers, Demand member_uplink,
                                Demand member_downlink) {
  get_member(peers).uplink = member_uplink;
  get_member(peers).downlink = member_downlink;
  Demand uplink;
  Demand downlink;
  for (const Member& member : members_) {
    add_demand(member.uplink, uplink);
    add_demand(member.downlink, downlink);
  }
  if (uplink_relay_ != attachments_.get_plan().media_relay) relay_change_time_ = now;
  // A delay that set a limit just before the client left a faulty relay was that relay's.
  if (const link::Session* session =
          find_relay_session(std::exchange(uplink_relay_, attachments_.get_plan().media_relay));
      session && is_abandoned_relay(*session) && !direct_limit_ &&
      !uplink_.get_measured_capacity() && now < uplink_unlimited_time_ + kTiming.convergence_time) {
    uplink_.remove_limit();
  }
  if (std::exchange(uplink_demand_, uplink.bits_per_second) == 0) video_start_time_ = now;
  has_paused_video_ = uplink.has_paused_video;
  update_uplink_pacer(now);
  // A source's mean rate does not show that an outdated limit cuts its large frames.
  uplink.is_restricted |= is_overloaded(Route::kRelay);
  // The search of the bound replaces that of the controller.
  uplink_.set_demand(direct_limit_ ? Demand{} : uplink);
  has_downlink_video_ = downlink.bits_per_second > 0 || downlink.has_paused_video;
  downlink_.set_demand(downlink);
  retry_direct_downlink(now, downlink);
  allocated_capacities_ = get_capacities();
}

// The limit may be a sender's, and without video nothing can refute it. A retry overloads a slow
// downlink for a moment, so the retries become rarer as the fallback lasts.
void RateController::retry_direct_downlink(TimePoint now, Demand demand) {
  if (!is_downlink_estimate_direct_) starvation_time_ = kNever;
  // A thin video, such as a static screen, tests the limit no more than audio does.
  // Nor does a source that follows it.
  const std::optional<double> rate = downlink_.get_rate();
  const bool is_limit_untested =
      demand.is_starved ||
      (demand.is_restricted ? 2 * congestion::compute_delivery_rate(downlink_.get_history()) < rate
                            : rate && 2 * demand.bits_per_second > *rate);
  if (is_downlink_estimate_direct_ && is_limit_untested) {
    if (now > std::exchange(last_starvation_time_, now) + congestion::kRateMemory)
      starvation_time_ = kNever;
    starvation_time_ = std::min(starvation_time_, now);
    if (now < downlink_retry_time_) return;
    downlink_.double_limit();
    if (demand.is_starved) return;
  }
  downlink_retry_time_ =
      now + std::max<Duration>(kTiming.hold_down_time, (now - std::min(now, starvation_time_)) / 2);
}

bool RateController::needs_allocation() const {
  return !std::ranges::equal(get_capacities(), allocated_capacities_,
                             std::not_fn(differs_significantly));
}

std::array<double, 3> RateController::get_capacities() const {
  return {get_uplink_capacity().value_or(0), get_encoder_capacity().value_or(0),
          get_downlink_capacity().value_or(0)};
}

link::Session* RateController::find_relay_session(RelayId relay) const {
  const RelayPath* path = relay != kNoRelay ? attachments_.find_path(relay) : nullptr;
  return path != nullptr ? path->find_session() : nullptr;
}

bool RateController::is_abandoned_relay(const link::Session& session) const {
  const auto& paths = attachments_.get_paths();
  const auto path = std::ranges::find(paths, &session, &RelayPath::find_session);
  return path != paths.end() && path->get_relay() != attachments_.get_plan().media_relay &&
         (path->is_down() || path->get_service() >= Service::kSlow);
}

bool RateController::is_concurrent_with_relayed_video(const link::Session& session) const {
  return session.get_tag() != kRelaySessionTag && has_relayed_and_direct_load();
}

bool RateController::is_concurrent_with_probe(const link::Session& session) const {
  return session.get_tag() != kRelaySessionTag && direct_limit_ && direct_limit_->is_probing() &&
         std::ranges::count(list_probe_sessions(), &session) == 0;
}

bool RateController::has_remote_loss(TimePoint now, const link::Session& session) const {
  const link::Session* relay_session = find_relay_session(attachments_.get_plan().media_relay);
  return is_concurrent_with_relayed_video(session) && relay_session != nullptr &&
         session.get_health(now).outbound_loss_ratio >
             2 * relay_session->get_health(now).outbound_loss_ratio + kMaxLossRatioError;
}

RateController::Sessions RateController::list_media_sessions() const {
  Sessions sessions;
  link::Session* relay_session = find_relay_session(attachments_.get_plan().media_relay);
  if (relay_session != nullptr && attachments_.has_relay()) sessions.push_back(relay_session);
  for (const Member& member : members_) {
    if (!member.load.has_copies && members_.size() > 1) continue;
    for (const Peer& peer : member.peers->list_peers()) {
      link::Session* session = peer.route == Route::kDirect ? peer.find_direct_session() : nullptr;
      if (session != nullptr && session->is_responsive()) sessions.push_back(session);
    }
  }
  return sessions;
}

RateController::Sessions RateController::list_probe_sessions() const {
  Sessions sessions = list_media_sessions();
  // Padding reaches other members' downlinks only if there is no relay.
  if (!sessions.empty() && sessions.front()->get_tag() == kRelaySessionTag)
    return {sessions.front()};
  // A limited downlink would end the search at its own rate.
  Sessions unlimited_sessions;
  for (const Member& member : members_) {
    const PeerMask restricted_peers = direct_limit_ ? member.load.restricted_peers : 0;
    for (const Peer& peer : member.peers->list_peers()) {
      link::Session* session = peer.find_direct_session();
      const double video_limit = peer.remote_state.video_limit_kbps() * 1000.0;
      const bool is_restricted = (restricted_peers & to_bit(peer.slot)) != 0 ||
                                 (video_limit > 0 && video_limit < max_direct_bits_per_second_);
      if (!is_restricted && !may_have_own_bottleneck(peer) &&
          std::ranges::count(sessions, session) > 0)
        unlimited_sessions.push_back(session);
    }
  }
  if (!unlimited_sessions.empty()) return unlimited_sessions;
  std::ranges::copy_if(sessions, std::back_inserter(unlimited_sessions),
                       [&](const link::Session* session) {
                         return !path_classifier_.may_have_own_bottleneck(get_path_id(*session));
                       });
  return unlimited_sessions.empty() ? sessions : unlimited_sessions;
}

Duration RateController::get_round_trip_time(TimePoint now) const {
  Duration longest{};
  for (const link::Session* session : list_media_sessions()) {
    longest = std::max(longest, session->get_health(now).min_rtt);
  }
  return longest;
}

void RateController::set_mean_limit(TimePoint now, double mean_limit) {
  const auto reserve_rate = [&](double rate) {
    // Feedback and repairs add to the media.
    endpoint_.set_mean_rate_limit(now, mean_limit, rate / congestion::kFillRatio);
  };
  const double audio_rate =
      direct_limit_ ? direct_limit_->get_load().audio_rate : kAssumedAudioBitsPerSecond;
  const Exemption previous = std::exchange(relay_exemption_, Exemption::kNone);
  if (direct_limit_ && direct_limit_->exempts_relayed_video()) {
    reserve_rate(audio_rate + direct_limit_->get_load().relayed_video_rate);
    if (previous != Exemption::kNone || fits_relay_queue_in_mean_limit(now)) {
      const bool has_drained =
          previous == Exemption::kFull || get_backlog(Route::kRelay) <= kBurstDuration;
      // A change of relay brings a replay and repairs.
      const bool has_same_relay = now >= relay_change_time_ + kTiming.convergence_time;
      relay_exemption_ = has_drained && has_same_relay ? Exemption::kFull : Exemption::kDraining;
    }
  }
  if (!is_relay_exempt()) reserve_rate(audio_rate);
}

void RateController::apply_uplink_limits(TimePoint now) {
  // Without video nothing probes a link, so a limit would outlast its cause. A starting fallback
  // has no demand only until its first direct session.
  // A paused video keeps a limit that is high enough for its next frame.
  const bool keeps_limit =
      has_paused_video_ && uplink_.get_sustained_rate() >= kMinSharedVideoBitsPerSecond * 3 / 2;
  if (uplink_demand_ == 0 && attachments_.has_relay() && !keeps_limit) uplink_.remove_limit();
  double mean_limit = 0;
  if (direct_limit_) {
    mean_limit = direct_limit_->get_mean_rate();
    uplink_.raise_to_bound();
  } else if (now < video_start_time_ + 2 * link::MeanRateLimiter::kWindow) {
    // Video starts unpaced, so its first seconds make up for that once the link has shown its
    // limit. Half of the pacer's margin for the error of the estimate is left to bursts.
    mean_limit = uplink_.get_measured_capacity().value_or(0) * (1 + congestion::kPacingRatio) / 2;
  }
  set_mean_limit(now, mean_limit);
  is_video_suspended_ =
      direct_limit_ && direct_limit_->is_search_starved() && is_overloaded(Route::kRelay);
  std::optional<double> relay_rate;
  if (is_relay_exempt())
    relay_rate = get_relay_burst_capacity().value_or(0) * congestion::kPacingRatio;
  for (const RelayPath& path : attachments_.get_paths()) {
    // A former relay's session may still hold a queue.
    const bool carries_video = path.get_relay() == attachments_.get_plan().media_relay;
    if (link::Session* session = path.find_session()) {
      session->set_shared_pacer_bypass(now, carries_video ? relay_rate : std::nullopt,
                                       kBurstDuration);
    }
  }
  const double rate = get_burst_capacity().value_or(0) * congestion::kPacingRatio;
  if (std::exchange(uplink_pacing_rate_, rate) != rate) {
    endpoint_.set_pacing_rate(now, rate, kBurstDuration);
  }
}

void RateController::update_uplink_pacer(TimePoint now) {
  apply_uplink_limits(now);
  std::optional<congestion::ProbeRequest> probe = uplink_.poll_probe_request();
  if (direct_limit_ && !list_media_sessions().empty()) {
    probe = direct_limit_->update_search(now, endpoint_.get_mean_allowance(now));
  }
  if (!probe || uplink_pacing_rate_ == 0) return;
  // The search has ended the exemption, with which its probe would bypass the limit over 2 s.
  if (is_relay_exempt()) apply_uplink_limits(now);
  for (link::Session* session : list_probe_sessions()) {
    session->start_capacity_probe(now, probe->bits_per_second, probe->duration);
    uplink_.expect_feedback(
        now, get_path_id(*session),
        now + session->get_health(now).min_rtt + congestion::kMeasurementInterval);
  }
}

void RateController::update_downlink_pacers(TimePoint now) {
  if (!has_downlink_video_) downlink_.remove_limit();
  const auto kbps = static_cast<uint32_t>(downlink_.get_rate().value_or(0) / 1000);
  if (differs_significantly(kbps, downlink_pacing_kbps_)) {
    downlink_pacing_kbps_ = kbps;
    // Any attached relay may carry the media next, and must not keep an old limit.
    for (const RelayPath& path : attachments_.get_paths()) {
      link::Session* session = path.find_session();
      if (session != nullptr) send_control(now, *session, {kbps});
    }
  }
  const auto probe = downlink_.poll_probe_request();
  if (link::Session* session = attachments_.get_primary_session(); probe && session != nullptr) {
    send_control(
        now, *session,
        {downlink_pacing_kbps_, static_cast<uint32_t>(std::max(probe->bits_per_second / 1000, 1.0)),
         static_cast<uint16_t>(to_milliseconds(probe->duration))});
  }
}

}  // namespace listcast::client
