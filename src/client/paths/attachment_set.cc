#include "client/paths/attachment_set.h"

#include <algorithm>
#include <stdexcept>

#include "client/common/timing_profile.h"
#include "client/paths/relay_ranking.h"

namespace listcast::client {
namespace {

// A relay that sheds video still reads its socket. One that loses more than this is flooded.
constexpr double kMaxOverloadLossRatio = 0.4;
// The overflow of one keyframe ends sooner.
constexpr Duration kMinLastingOverload = kTiming.convergence_time / 2;

SlowRelayDetector::Measurement measure_path(const RelayPath& path) {
  const link::SessionStatistics& statistics = path.find_session()->get_statistics();
  return {
      path.get_response_time(), path.is_backlogged(), {statistics.inbound, statistics.outbound}};
}

// Omits the relays without a session in each site that seems lost as a whole: one of its relays is
// down, and another one has not answered. It omits none unless some relay works.
std::vector<PathSummary> omit_spare_relays_of_lost_sites(const std::vector<PathSummary>& paths) {
  using enum Reachability;
  const auto works = [](const PathSummary& path) {
    return path.reachability == kResponsive && path.service < Service::kSlow;
  };
  if (std::ranges::none_of(paths, works)) return paths;
  const auto is_lost = [&](topology::SiteIndex site) {
    const auto count_paths = [&](Reachability first, Reachability last) {
      return std::ranges::count_if(paths, [&](const PathSummary& path) {
        return path.site == site && path.reachability >= first && path.reachability <= last;
      });
    };
    return count_paths(kDown, kDown) > 0 && count_paths(kConnecting, kDown) > 1 &&
           count_paths(kResponsive, kResponsive) == 0;
  };
  std::vector<PathSummary> remaining_paths;
  std::ranges::copy_if(paths, std::back_inserter(remaining_paths), [&](const PathSummary& path) {
    return path.reachability != kDetached || !is_lost(path.site);
  });
  return remaining_paths;
}

}  // namespace

AttachmentSet::AttachmentSet(const topology::Topology& topology, const AttachmentOptions& options,
                             link::Endpoint& endpoint, Random& random)
    : topology_(&topology),
      options_(options),
      endpoint_(endpoint),
      hold_down_factor_(to_seconds(random.draw_duration(1s, 2s))) {
  if (topology.get_config().sites.size() == 1) options_.home_site = 0;
  rank_paths();
  if (paths_.empty()) throw std::invalid_argument("the cluster file lists no relay");
  // The join request publishes these locators, before any attachment exists.
  std::ranges::copy(list_required_relays(summarize_paths({})), plan_.relays.begin());
  plan_.media_relay = plan_.relays[0];
  locators_ = {
      .version = 1, .relays = plan_.relays, .has_home_site = options_.home_site.has_value()};
}

void AttachmentSet::announce_ticket(TimePoint now, CallId call, AttachedMember& member) {
  registry_.announce_ticket(now, call, member);
  if (!options_.home_site) {
    for (const RelayId relay : list_measurement_relays(*topology_, options_.call_hash))
      connect_path(now, get_path(relay));
  }
  schedule_update(now);
}

void AttachmentSet::remove_member(TimePoint now, AttachedMember& member) {
  if (registry_.get_members().size() == 1) {
    for (RelayPath& path : paths_) close_path(now, path);
    keepalives_.stop_schedule();
  }
  registry_.remove_member(now, member);
  schedule_update(now);
}

void AttachmentSet::attach_previous_relay(TimePoint now, RelayId relay) {
  if (topology_->find_relay(relay) == nullptr) return;
  connect_path(now, get_path(relay));
  schedule_update(now);
}

void AttachmentSet::set_topology(TimePoint now, const topology::Topology& topology) {
  const topology::Topology& previous = *std::exchange(topology_, &topology);
  if (options_.home_site) {
    options_.home_site = topology.find_site(previous.get_config().sites[*options_.home_site].name);
    options_.home_site = get_home_site();
  }
  for (RelayPath& path : paths_) {
    path.set_site(topology.find_site(path.get_relay()));
    const auto address = topology.find_client_address(path.get_relay());
    if (path.find_session() && address &&
        address != previous.find_client_address(path.get_relay())) {
      close_path(now, path);
      connect_path(now, path);
    }
  }
  rank_paths();
  if (has_members()) schedule_update(now);
}

bool AttachmentSet::set_saved_relays(TimePoint now, AttachedMember& member,
                                     const std::array<RelayId, 3>& relays) {
  const auto is_usable = [&](RelayId relay) {
    const RelayPath* path = find_path(relay);
    return path != nullptr && path->find_session() != nullptr && !path->is_down() &&
           path->get_service() < Service::kDraining;
  };
  const bool is_planned = std::ranges::any_of(plan_.relays, [&](RelayId relay) {
    return std::ranges::count(relays, relay) > 0 && is_usable(relay);
  });
  const auto usable = std::ranges::find_if(relays, is_usable);
  std::array<RelayId, 3> retained_relays = relays;
  if (usable != relays.end() && get_path(*usable).get_reachability() != Reachability::kConnecting)
    retained_relays.fill(is_planned ? kNoRelay : *usable);
  if (std::exchange(member.retained_relays, retained_relays) != retained_relays)
    schedule_update(now);
  return usable != relays.end();
}

void AttachmentSet::set_directory_round_trip(TimePoint now, Duration round_trip_time) {
  if (abs(round_trip_time - directory_round_trip_) < kTiming.answer_margin / 5) return;
  directory_round_trip_ = round_trip_time;
  schedule_update(now);
}

void AttachmentSet::set_has_tracks(TimePoint now, AttachedMember& member, bool has_tracks) {
  if (has_tracks && now < get_third_relay_time(now)) schedule_update(now);
  member.has_tracks = has_tracks;
  has_tracks_ = std::ranges::any_of(registry_.get_members(), &AttachedMember::has_tracks);
}

void AttachmentSet::handle_established(TimePoint now, link::Session& session) {
  const topology::SiteIndex site = get_path(session).get_site();
  if (!options_.home_site) {
    options_.home_site = site;
    plan_.media_relay = plan_.relays[0] = get_path(session).get_relay();
    rank_paths();
  }
  get_path(session).handle_established(now);
  if (get_path(session).get_relay() == announced_relay_) announced_relay_ = kNoRelay;
  registry_.handle_established(now, get_path(session));
  // The home site is normally nearer than one that has answered, but keeps max_round_trip.
  // A resumed member's media is waiting, and its relay may have failed together with its last host.
  const Duration sibling_timeout = registry_.get_members().front()->epoch > 0
                                       ? kTiming.answer_margin
                                       : kTiming.convergence_time / 3;
  const Duration home_timeout =
      sibling_timeout +
      std::max(kTiming.max_round_trip - session.get_statistics().smoothed_rtt, 0ns);
  for (RelayPath& path : paths_) {
    if (path.get_site() == site) path.limit_handshake(now + sibling_timeout);
    if (path.get_site() == get_home_site()) path.limit_handshake(now + home_timeout);
  }
  schedule_update(now);
}

void AttachmentSet::handle_health_change(TimePoint now, link::Session& session) {
  get_path(session).handle_health_change(now);
  schedule_update(now);
}

void AttachmentSet::handle_answer(TimePoint now, link::Session& session,
                                  const link::FeedbackSample& sample) {
  RelayPath& answering = get_path(session);
  if (answering.get_reachability() != Reachability::kResponsive) schedule_update(now);
  update_overload(now, session, sample);
  compare_silent_paths(now, session, sample.outbound_send_time);
  answering.handle_answer(now, sample);
  if (get_primary_session() == &session &&
      std::exchange(has_media_, session.carries_media(now)) != has_media_)
    schedule_update(now);
  if (answering.get_service() == Service::kSlow &&
      ((answering.is_backlogged() && answering.get_site() == get_primary().get_site()) ||
       answering.get_response_time() > get_primary().get_response_time() + kTiming.answer_margin)) {
    answering.mark_slow(now);
  }
  compare_with_backup(now);
  if (keepalives_.is_running()) update_keepalives(now);
}

void AttachmentSet::compare_silent_paths(TimePoint now, const link::Session& session,
                                         TimePoint send_time) {
  if (is_overloaded(now)) return;
  for (RelayPath& path : paths_) {
    if (path.find_session() == &session || path.get_reachability() < Reachability::kProbing)
      continue;
    path.handle_other_answer(std::max(now, get_stall_recovery_time()), send_time,
                             session.get_health(now).min_rtt);
    if (!path.is_down()) schedule_update(now);
  }
}

void AttachmentSet::handle_status(TimePoint now, link::Session& session,
                                  const wire::AttachmentStatus& status) {
  get_path(session).handle_status(now, status);
  registry_.handle_status(now, status);
  // Behind a NAT that maps each destination separately, the relays report different addresses.
  if (&session == get_primary_session() || !locators_.reflexive_address) {
    locators_.reflexive_address = status.reflexive_address;
  }
  schedule_update(now);
}

bool AttachmentSet::has_reported_address(const link::Session& session) const {
  if (&session == get_primary_session()) return true;
  const auto path = std::ranges::find(paths_, &session, &RelayPath::find_session);
  return path->find_status() &&
         path->find_status()->reflexive_address == locators_.reflexive_address;
}

void AttachmentSet::probe_idle_primary(TimePoint now) {
  const link::Session* session = get_primary_session();
  if (session != nullptr && !session->is_active(now) && !is_overloaded(now))
    probe_path(now, get_path(*session));
}

void AttachmentSet::handle_outgoing_packet(TimePoint now) {
  if (std::exchange(last_send_time_, now) > now - kTiming.convergence_time) return;
  if (get_primary().get_reachability() != Reachability::kResponsive) return;
  duplication_end_time_ = now + kTiming.convergence_time;
  schedule_update(now);
}

void AttachmentSet::probe_all_relays(TimePoint now) {
  for (RelayPath& path : paths_) probe_path(now, path);
}

ReplayRequest AttachmentSet::update_attachments(TimePoint now) {
  if (!has_members() || now < next_deadline_) return {};
  const Duration local_delay = std::max(now - next_deadline_, endpoint_.get_local_delay());
  for (RelayPath& path : paths_) {
    if (is_overloaded(now)) path.postpone_failure(overload_.get_end_time());
    path.advance_time(now, std::min(local_delay, kTiming.convergence_time));
  }
  scheduler_start_time_ = std::min(scheduler_start_time_, now + kTiming.hold_down_time);
  if (is_dormant(now)) probe_beside_overdue_relay(now);
  follow_move_request(now);

  const RelayPath& media_path = get_path(plan_.media_relay);
  const bool is_isolated = media_path.get_service() == Service::kIsolated;
  const bool is_overdue = media_path.get_reachability() >= Reachability::kSuspect;
  const bool was_overdue = std::exchange(is_media_path_overdue_, is_overdue);
  // Isolation can last, and the relay can still fail meanwhile.
  if (replay_start_time_ == kNever ? is_isolated || is_overdue
                                   : is_isolated && is_overdue && !was_overdue) {
    // An isolated relay has been acknowledging packets that it could not forward.
    replay_start_time_ =
        std::min(replay_start_time_,
                 media_path.get_unconfirmed_time() - (is_isolated ? kTiming.max_round_trip : 0ns));
    // All standbys are probed at once, so a failed site costs one timeout, not one per relay.
    if (!is_dormant(now) || is_isolated || probes_peers_) probe_all_relays(now);
  }
  update_sessions(now);
  next_deadline_ = has_resumed_sending(now) ? duplication_end_time_ : kNever;
  if (const TimePoint time = get_third_relay_time(now); time > now) schedule_update(time);
  if (is_dormant(now) && now < get_stall_recovery_time() && expects_relay_loss(now))
    schedule_update(get_stall_recovery_time());
  if (is_overloaded(now)) schedule_update(overload_.get_end_time());
  const PathPolicy policy{plan_.relays, has_resumed_sending(now) || always_duplicates_audio(),
                          is_primary_unconfirmed_, now < get_stall_recovery_time(),
                          is_overloaded(now) && now >= overload_start_time_ + kMinLastingOverload};
  return apply_plan(now, select_paths(summarize_paths(now), policy));
}

const RelayPath* AttachmentSet::find_path(RelayId relay) const {
  const auto found = std::ranges::find(paths_, relay, &RelayPath::get_relay);
  return found != paths_.end() ? &*found : nullptr;
}

bool AttachmentSet::expects_relay_loss(TimePoint now) const {
  const RelayPath& primary = get_primary();
  if (primary.is_down()) return true;
  if (is_overloaded(now)) return false;
  if (primary.get_reachability() < Reachability::kSilent && !is_primary_unconfirmed_) return false;
  for (const RelayPath& path : paths_) {
    const Reachability reachability = path.get_reachability();
    if (reachability == Reachability::kResponsive) return false;
    if (reachability == Reachability::kProbing &&
        path.find_session()->get_health(now).min_rtt < kTiming.max_round_trip / 2) {
      return false;
    }
  }
  return true;
}

bool AttachmentSet::has_lost_standbys() const {
  return paths_.size() > 1 && std::ranges::all_of(paths_, [&](const RelayPath& path) {
           return path.is_down() || path.get_service() >= Service::kDraining ||
                  &path == &get_primary();
         });
}

// The relays have reported the silence of a stalled process. If its dormant clients prepared for
// their loss, a handshake with every peer would keep an overloaded host overloaded.
bool AttachmentSet::needs_direct_sessions(TimePoint now) const {
  if (is_overloaded(now) || (is_dormant(now) && now < get_stall_recovery_time()))
    return !has_relay();
  return expects_relay_loss(now) || has_lost_standbys();
}

bool AttachmentSet::has_lost_two_relays(TimePoint now) const {
  return std::ranges::count_if(paths_,
                               [&](const RelayPath& path) { return path.is_suspected(now); }) >= 2;
}

topology::SiteIndex AttachmentSet::get_home_site() const {
  return options_.home_site.value_or(options_.call_hash % topology_->get_config().sites.size());
}

void AttachmentSet::rank_paths() {
  const std::vector<RelayPath> previous_paths = std::exchange(paths_, {});
  if (assigned_relay_ != kNoRelay) get_path(assigned_relay_);
  const std::vector<RelayId> candidates =
      rank_candidate_relays(*topology_, get_home_site(), options_.call_hash);
  home_relay_ = candidates.empty() ? kNoRelay : candidates.front();
  for (const RelayId relay : candidates) get_path(relay);
  for (const RelayPath& path : previous_paths) {
    const RelayId relay = path.get_relay();
    if (path.find_session() || find_path(relay) || relay == plan_.relays[0]) get_path(relay) = path;
  }
}

// Appends the path if it is new, which invalidates references to the others.
RelayPath& AttachmentSet::get_path(RelayId relay) {
  const auto found = std::ranges::find(paths_, relay, &RelayPath::get_relay);
  return found != paths_.end()
             ? *found
             : paths_.emplace_back(relay, topology_->find_site(relay).value_or(0));
}

RelayPath& AttachmentSet::get_path(const link::Session& session) {
  return *std::ranges::find(paths_, &session, &RelayPath::find_session);
}

void AttachmentSet::connect_path(TimePoint now, RelayPath& path) {
  if (path.find_session() || !has_members()) return;
  const auto address = topology_->find_client_address(path.get_relay());
  if (!address) return;
  path.attach_session(now, registry_.open_session(now, path.get_relay(), *address));
}

void AttachmentSet::close_path(TimePoint now, RelayPath& path) {
  if (link::Session* session = path.detach_session()) registry_.close_session(now, *session);
}

void AttachmentSet::probe_path(TimePoint now, RelayPath& path) {
  path.probe_liveness(now);
  schedule_update(now);
}

void AttachmentSet::update_overload(TimePoint now, const link::Session& session,
                                    const link::FeedbackSample& sample) {
  const bool was_overloaded = is_overloaded(now);
  overload_.add_sample(now, sample);
  if (is_overloaded(now) != was_overloaded) schedule_update(now);
  if (!is_overloaded(now)) return;
  if (!was_overloaded) overload_start_time_ = now;
  const bool is_lasting = now >= overload_start_time_ + kMinLastingOverload;
  for (RelayPath& path : paths_) {
    path.postpone_failure(overload_.get_end_time());
    // A relay that was blamed as the overload began is no worse than the answering one. Members of
    // one call on different relays load the network more, so the client returns as soon as it can.
    if (is_lasting && session.restricts_extra_traffic() && path.find_session() != &session)
      path.forget_failures();
  }
}

void AttachmentSet::compare_with_backup(TimePoint now) {
  using Verdict = SlowRelayDetector::Verdict;
  RelayPath& primary = get_path(plan_.relays[0]);
  const RelayPath* backup = find_path(plan_.relays[1]);
  const auto is_comparable = [](const RelayPath* path) {
    return path != nullptr && !path->is_down() && path->get_service() == Service::kNormal;
  };
  SlowRelayDetector::Sample sample;
  if (is_comparable(&primary) && is_comparable(backup) &&
      backup->get_reachability() <= Reachability::kProbing && !backup->is_busy(now) &&
      primary.find_session()->carries_media(now)) {
    const link::SessionHealth health = primary.find_session()->get_health(now);
    sample = {measure_path(primary), measure_path(*backup),
              std::max(health.inbound_loss_ratio, health.outbound_loss_ratio)};
    // A busy relay gets time to move its calls one by one. If all its clients left at once, they
    // would overload the next.
    if (primary.is_busy(now) && sample.recent_loss_ratio < kMaxOverloadLossRatio &&
        now < primary.get_busy_start_time() + randomize_duration(kTiming.hold_down_time))
      sample = {};
    // The distance to another site is no fault of its relay, and a detour through it adds more
    // delay than a backlog that the response time does not show.
    if (primary.get_site() != backup->get_site()) {
      sample.primary.is_backlogged = false;
      sample.primary.response_time -=
          std::max(health.min_rtt - backup->find_session()->get_health(now).min_rtt, 0ns);
    }
  }
  const Verdict verdict = slow_relay_detector_.add_sample(now, sample);
  if (verdict == Verdict::kSlow) primary.mark_slow(now);
  const bool was_measuring = std::exchange(is_measuring_backup_, verdict == Verdict::kUndecided);
  if (verdict == Verdict::kSlow || was_measuring != is_measuring_backup_) schedule_update(now);
}

void AttachmentSet::follow_move_request(TimePoint now) {
  RelayId assigned_relay = assigned_relay_;
  if (const RelayId target = get_path(plan_.relays[0]).take_move_request();
      topology_->find_relay(target)) {
    assigned_relay = target;
    pin_end_time_ = now + wire::kPinDuration;
  } else if (const RelayPath* path = find_path(assigned_relay_);
             path != nullptr && path->get_relay() != plan_.relays[0] &&
             replay_start_time_ == kNever &&
             (path->is_down() || path->get_service() >= Service::kDraining)) {
    assigned_relay = kNoRelay;
  }
  if (std::exchange(assigned_relay_, assigned_relay) == assigned_relay) return;
  rank_paths();
  if (assigned_relay != kNoRelay) probe_path(now, get_path(assigned_relay));
}

// Only a change is followed, so a relay that this client has given up is not tried again.
void AttachmentSet::follow_peers(TimePoint now, const PeerTable& peers) {
  if (!has_members() || !options_.home_site) return;
  RelayId relay = kNoRelay;
  for (const Peer& peer : peers.list_peers()) {
    const membership::Locators& locators = peer.member.locators;
    if (locators.home_relay != home_relay_) continue;
    if (relay != kNoRelay && relay != locators.relays[0]) return;
    relay = locators.relays[0];
  }
  if (std::exchange(peer_assigned_relay_, relay) == relay || relay == assigned_relay_ ||
      now < pin_end_time_ || topology_->find_relay(relay) == nullptr) {
    return;
  }
  assigned_relay_ = relay;
  rank_paths();
  schedule_update(now);
}

void AttachmentSet::announce_assignment(TimePoint now) {
  const RelayPath& primary = get_primary();
  const RelayId relay = primary.get_relay() == assigned_relay_ ? assigned_relay_ : kNoRelay;
  // During a further move, the peers must not take the old relay for the call's.
  locators_.home_relay = relay != kNoRelay ? home_relay_ : kNoRelay;
  if (std::exchange(announced_relay_, relay) == relay || relay == kNoRelay ||
      primary.find_session() == nullptr) {
    return;
  }
  send_latest_value(
      now, *primary.find_session(), wire::kAssignmentRecord,
      wire::encode_assignment({primary.get_site() != get_home_site() ? home_relay_ : kNoRelay,
                               static_cast<uint16_t>(std::max(pin_end_time_ - now, 0ns) / 1ms)}));
}

std::vector<PathSummary> AttachmentSet::summarize_paths(TimePoint now) {
  const RelayPath* primary = find_path(plan_.relays[0]);
  std::vector<PathSummary> summaries;
  summaries.reserve(paths_.size());
  for (RelayPath& path : paths_) {
    // A detour through another site adds delay, so it ends sooner. After a long outage, a site is
    // at first busy with handshakes.
    const bool is_in_other_site = primary != nullptr && primary->get_site() != path.get_site();
    const bool ends_detour = is_in_other_site && !path.is_persistently_slow() &&
                             path.get_outage_duration() < 2 * kTiming.hold_down_time;
    const Duration hold_down_time = ends_detour ? kTiming.convergence_time : kTiming.hold_down_time;
    PathSummary& summary = summaries.emplace_back();
    schedule_update(path.summarize_path(now, randomize_duration(hold_down_time), summary));
    summary.machine = topology_->find_machine(path.get_relay());
    // A detour also adds work, so it is kept only while it spares a busy relay.
    if (is_in_other_site && (primary->is_busy(now) || !path.was_busy(now)))
      summary.is_avoided = false;
    // While a move waits for its target, the call's hash must not pull the client back.
    if (assigned_relay_ != kNoRelay) summary.is_avoided = path.get_relay() != assigned_relay_;
    // Only a relay that sheds video moves a call so far, so the move waits neither for the probe
    // nor for the first status.
    if (path.get_relay() == assigned_relay_ && summary.is_distant &&
        summary.service == Service::kUnreported &&
        summary.reachability == Reachability::kResponsive)
      summary.service = Service::kNormal;
    summary.has_recent_answer |= path.get_relay() == assigned_relay_ && summary.is_distant &&
                                 summary.reachability == Reachability::kProbing;
  }
  return summaries;
}

void AttachmentSet::update_sessions(TimePoint now) {
  std::vector<PathSummary> summaries = summarize_paths(now);
  const bool defers_replacement = now < get_third_relay_time(now);
  // Their handshakes would be a third of what the site's loss costs a dormant client.
  if (defers_replacement) summaries = omit_spare_relays_of_lost_sites(summaries);
  std::vector<RelayId> required_relays = list_required_relays(summaries);
  if (defers_replacement && get_path(required_relays.back()).find_session() == nullptr &&
      std::ranges::count_if(required_relays, [&](RelayId relay) {
        const RelayPath& path = get_path(relay);
        return !path.is_down() && path.get_service() < Service::kSlow;
      }) == std::ssize(plan_.relays)) {
    required_relays.pop_back();
  }
  std::vector<RelayId> retained_relays;
  for (const AttachedMember* member : registry_.get_members())
    std::ranges::copy(member->retained_relays, std::back_inserter(retained_relays));
  for (const RelayId relay : retained_relays) {
    if (has_relay() && topology_->find_relay(relay) != nullptr) connect_path(now, get_path(relay));
  }
  for (RelayPath& path : paths_) {
    if (path.get_relay() == plan_.relays[0] ||
        std::ranges::count(required_relays, path.get_relay()) > 0) {
      connect_path(now, path);
      path.set_close_time(kNever);
    } else if (path.get_close_time() == kNever ||
               std::ranges::count(plan_.relays, path.get_relay()) > 0 ||
               (now >= path.get_close_time() &&
                std::ranges::count(retained_relays, path.get_relay()) > 0)) {
      // It stays open until every sender has the locators without it.
      path.set_close_time(now + kTiming.hold_down_time);
    } else if (now >= path.get_close_time()) {
      close_path(now, path);
    }
  }
}

// A dormant client's checks are seconds apart. The answers of the other relays end the retries of
// an overdue one, and the loss of a site changes the locators only once.
void AttachmentSet::probe_beside_overdue_relay(TimePoint now) {
  const auto overdue = std::ranges::find_if(paths_, [&](const RelayPath& path) {
    return path.get_reachability() >= Reachability::kSuspect && !path.is_down();
  });
  if (overdue == paths_.end() || now < dormant_probe_time_ + kTiming.convergence_time) return;
  dormant_probe_time_ = now;
  for (RelayPath& path : paths_) {
    if (path.get_reachability() != Reachability::kResponsive) continue;
    // Another site is unlikely to have failed too, and a probe is repeated before its answer.
    path.get_site() == overdue->get_site() ? probe_path(now, path)
                                           : path.find_session()->request_answer(now);
  }
}

// A dormant client that has two relays first retries a failed one, so a short outage of a site
// costs neither handshakes nor announcements in the sites around it.
TimePoint AttachmentSet::get_third_relay_time(TimePoint now) const {
  TimePoint time = TimePoint::min();
  for (const RelayPath& path : paths_) {
    if (is_dormant(now) && path.is_down())
      time = std::max(time, path.get_down_time() + get_idle_retry_interval());
  }
  return time;
}

// The primary has reported this process's silence, and needs two round trips to retract that.
TimePoint AttachmentSet::get_stall_recovery_time() const {
  return endpoint_.get_stall_time() + 2 * get_primary().get_latest_rtt() + kTiming.answer_margin;
}

// A stall of the client's own link can move it to a distant standby too, but ends before any other
// path has shown that the silence was the relay's.
void AttachmentSet::count_failover() {
  const RelayPath* path = find_path(abandoned_relay_);
  if (path == nullptr) {
    abandoned_relay_ = kNoRelay;
    return;
  }
  const Reachability reachability = path->get_reachability();
  const bool has_failed =
      reachability >= Reachability::kStalled || path->get_service() == Service::kIsolated;
  failover_count_ += has_failed ? 1 : 0;
  if (has_failed && failed_relay_ == kNoRelay) failed_relay_ = abandoned_relay_;
  if (has_failed || reachability <= Reachability::kResponsive) abandoned_relay_ = kNoRelay;
}

std::optional<telemetry::ClientFailover> AttachmentSet::find_recent_failover(TimePoint now) const {
  const auto [from, to, age] = last_failover_;
  // Outlasts one lost probe.
  if (from == to ||
      last_failover_time_ < now - 2 * telemetry::get_probe_interval(/*is_video=*/false))
    return std::nullopt;
  return telemetry::ClientFailover{from, to, now - last_failover_time_};
}

ReplayRequest AttachmentSet::apply_plan(TimePoint now, const PathPlan& plan) {
  const auto has_failed = [&](RelayId relay) {
    const RelayPath& path = get_path(relay);
    return path.is_down() || path.get_reachability() == Reachability::kSilent ||
           path.get_service() == Service::kIsolated;
  };
  const PathPlan previous = std::exchange(plan_, plan);
  announce_assignment(now);
  locators_.relays = plan.relays;
  locators_.has_home_site = options_.home_site.has_value();
  ReplayRequest replay;
  if (plan.relays[0] != previous.relays[0]) {
    slow_relay_detector_ = {};
    // A request that it sent to a standby attachment was meant for its own members of the call.
    if (plan.relays[0] == assigned_relay_ && now < pin_end_time_)
      get_path(assigned_relay_).take_move_request();
    if (const auto* status = get_primary().find_status())
      locators_.reflexive_address = status->reflexive_address;
    is_primary_unconfirmed_ |= has_failed(previous.relays[0]);
    const TimePoint outage_time = replay_start_time_ != kNever
                                      ? replay_start_time_
                                      : get_path(previous.relays[0]).get_unconfirmed_time();
    outage_duration_ = is_primary_unconfirmed_ && has_lost_two_relays(now)
                           ? std::min(now - outage_time, kTiming.convergence_time)
                           : 0ns;
    if (is_primary_unconfirmed_ && abandoned_relay_ == kNoRelay)
      abandoned_relay_ = previous.relays[0];
  }
  count_failover();
  is_primary_unconfirmed_ &= get_primary().get_reachability() != Reachability::kResponsive;
  if (failed_relay_ != kNoRelay && !is_primary_unconfirmed_) {
    last_failover_ = {std::exchange(failed_relay_, kNoRelay), plan.relays[0]};
    last_failover_time_ = now;
  }
  has_video_moved_ |= plan.media_relay != previous.media_relay;
  // A relay that recovers would otherwise get video that has been replayed since.
  for (const RelayPath& path : paths_) {
    if (path.is_down()) path.find_session()->expire_bulk_records(now);
  }
  if (plan.media_relay != previous.media_relay && replay_start_time_ == kNever) {
    last_move_ = {previous.media_relay, now};
  }
  for (const RelayId relay : {plan.media_relay, plan.duplicate_relay}) {
    if (relay != kNoRelay && relay != previous.media_relay && relay != previous.duplicate_relay) {
      replay.audio_start_time = replay_start_time_;
    }
  }
  if (get_path(plan.media_relay).get_reachability() == Reachability::kResponsive &&
      !has_failed(plan.media_relay)) {
    if (std::exchange(has_video_moved_, false)) replay.video_start_time = replay_start_time_;
    replay_start_time_ = kNever;
  }
  // The relay may have failed just before this client left it for another reason.
  if (const RelayPath* old_path = find_path(last_move_.old_relay);
      old_path && old_path->get_reachability() >= Reachability::kSuspect &&
      old_path->get_unconfirmed_time() < std::exchange(last_move_, {}).time) {
    for (TimePoint* time : {&replay.audio_start_time, &replay.video_start_time})
      *time = std::min(*time, old_path->get_unconfirmed_time());
  }
  for (RelayPath& path : paths_) {
    link::Session* session = path.find_session();
    if (session == nullptr) continue;
    const RelayId relay = path.get_relay();
    if (relay == plan.candidate_relay && path.get_reachability() == Reachability::kResponsive)
      probe_path(now, path);
    session->set_idle_interval(now, select_idle_interval(now, path));
    session->set_retries_slowly(now, path.is_down() && has_backup() && is_dormant(now));
    session->set_keepalive_interval(now, relay == plan.relays[0] && !uses_keepalive_scheduler(now)
                                             ? get_keepalive_interval()
                                             : 0ns);
  }
  if (is_dormant(now) && now < scheduler_start_time_) schedule_update(scheduler_start_time_);
  if (uses_keepalive_scheduler(now) && has_relay()) {
    update_keepalives(now);
  } else {
    keepalives_.stop_schedule();
  }
  return replay;
}

void AttachmentSet::update_keepalives(TimePoint now) {
  if (get_primary_session() == nullptr) return keepalives_.stop_schedule();
  keepalives_.update_schedule(now, get_primary(), paths_, get_keepalive_interval());
}

// After a NAT rebinding nothing reaches a client until it sends. It then needs one round trip to
// its relay and two to the directory, to have a change within the 2 s of P2.
Duration AttachmentSet::get_keepalive_interval() const {
  const Duration round_trips = get_primary().get_latest_rtt() + 2 * directory_round_trip_;
  return std::max(2 * kTiming.convergence_time - round_trips - 3 * kTiming.answer_margin,
                  kTiming.keepalive_interval);
}

// The idle clients of a site return to it over 30 s.
Duration AttachmentSet::get_idle_retry_interval() const {
  return randomize_duration(3 * kTiming.pinhole_interval);
}

Duration AttachmentSet::select_idle_interval(TimePoint now, const RelayPath& path) const {
  const RelayId relay = path.get_relay();
  if (relay == plan_.relays[1] && is_measuring_backup_ && has_relay())
    return kTiming.answer_margin / 2;
  if (path.get_service() == Service::kSlow && !is_idle(now)) return kTiming.convergence_time / 5;
  if (relay == plan_.relays[0] && !is_dormant(now)) return kTiming.keepalive_interval;
  if (&path == &paths_.front() && !has_relay() && is_dormant(now)) return get_keepalive_interval();
  // Without the directory, a change can arrive only through a relay.
  if (!is_idle(now) || (path.is_down() && (has_tracks_ || (has_relay() && !has_backup()))) ||
      (!has_relay() && directory_round_trip_ == link::kMaxRtt))
    return kTiming.standby_check_interval;
  return path.is_down() && std::ranges::count(plan_.relays, relay) == 0 ? get_idle_retry_interval()
                                                                        : kTiming.pinhole_interval;
}

}  // namespace listcast::client
