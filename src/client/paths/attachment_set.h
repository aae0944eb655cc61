#pragma once

#include <optional>
#include <vector>

#include "client/common/peer.h"
#include "client/paths/keepalive_scheduler.h"
#include "client/paths/member_registry.h"
#include "client/paths/slow_relay_detector.h"
#include "link/endpoint.h"
#include "listcast/types.h"
#include "membership/roster.h"
#include "telemetry/probe.h"

namespace listcast::client {

struct AttachmentOptions {
  uint64_t call_hash = 0;
  // Without it, the site whose relay answers first becomes the home site.
  std::optional<topology::SiteIndex> home_site;
  AudioDuplication audio_duplication = AudioDuplication::kOnSuspicion;
  // Sent to each relay, unless it is empty.
  Bytes gateway_credential;
  // Whether the sessions may carry several members. See link::Session::is_shared.
  bool requests_sharing = false;
};

// Keeps a client attached to three relays, and carries out the plan of select_paths. Never contacts
// the directory. The handle_* methods record an event; update_attachments() acts on it.
class AttachmentSet {
 public:
  AttachmentSet(const topology::Topology& topology, const AttachmentOptions& options,
                link::Endpoint& endpoint, Random& random);

  // See MemberRegistry. The first member starts the attachments, and the last one ends them.
  void announce_ticket(TimePoint now, CallId call, AttachedMember& member);
  void remove_member(TimePoint now, AttachedMember& member);
  const MemberRegistry& get_registry() const { return registry_; }
  // After a resumption, a peer that has resumed too knows only the previous host's relays. The
  // attachment ends like any that is no longer published.
  void attach_previous_relay(TimePoint now, RelayId relay);
  // Moves to the relays that `topology` prefers. The previous topology is still alive.
  void set_topology(TimePoint now, const topology::Topology& topology);
  // Makes every present and future relay drop what `senders` send to `member`.
  void set_denied_senders(TimePoint now, AttachedMember& member, std::vector<MemberId> senders) {
    member.denied_senders = std::move(senders);
    registry_.announce_denied_senders(now, member);
  }
  // The longest to any replica that this client watches.
  void set_directory_round_trip(TimePoint now, Duration round_trip_time);
  // `relays` are those in the roster, at which a joiner looks for `member`. One of them stays
  // attached. Returns false if none is.
  bool set_saved_relays(TimePoint now, AttachedMember& member,
                        const std::array<RelayId, 3>& relays);
  // See AttachedMember::has_tracks.
  void set_has_tracks(TimePoint now, AttachedMember& member, bool has_tracks);
  // A client that probes its peers takes their silence for a partition, so it must notice the loss
  // of its relays as soon as one with tracks.
  void note_peer_probe() { probes_peers_ = true; }

  void handle_established(TimePoint now, link::Session& session);
  void handle_health_change(TimePoint now, link::Session& session);
  // The relay of `session` has acknowledged a datagram. `sample` has a round-trip time.
  void handle_answer(TimePoint now, link::Session& session, const link::FeedbackSample& sample);
  // The peer of `session`, a relay or a member, has answered a datagram of `send_time`.
  void compare_silent_paths(TimePoint now, const link::Session& session, TimePoint send_time);
  void handle_status(TimePoint now, link::Session& session, const wire::AttachmentStatus& status);
  // Checks the primary if it is idle, because traffic has arrived through another relay.
  void probe_idle_primary(TimePoint now);
  void probe_relay(TimePoint now, const link::Session& session) {
    probe_path(now, get_path(session));
  }
  // After a silence, in which any path may have failed unnoticed, audio takes two paths for a
  // while.
  void handle_outgoing_packet(TimePoint now);
  bool has_resumed_sending(TimePoint now) const { return now < duplication_end_time_; }
  // Also makes every relay learn this client's new address.
  void probe_all_relays(TimePoint now);
  // The next status of a relay supplies it again.
  void clear_reflexive_address() { locators_.reflexive_address.reset(); }

  // Joins the members from this site on the relay to which their call was moved.
  void follow_peers(TimePoint now, const PeerTable& peers);
  ReplayRequest update_attachments(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }
  // The keepalives of a dormant client and repeated claims have their own timer, because they need
  // no update.
  void send_due_records(TimePoint now) {
    if (now >= keepalives_.get_next_deadline()) update_keepalives(now);
    registry_.handle_timeout(now);
  }
  TimePoint get_send_deadline() const {
    return std::min(keepalives_.get_next_deadline(), registry_.get_next_deadline());
  }
  void add_send_deadline_to_working_set(WorkingSet& set) const {
    set.add_object(keepalives_);
    set.add_object(registry_);
  }

  // Whether `session` is the primary's, or its relay last saw this client at the same address.
  bool has_reported_address(const link::Session& session) const;
  const membership::Locators& get_locators() const { return locators_; }
  const cluster::ClusterConfig& get_cluster() const { return topology_->get_config(); }
  const PathPlan& get_plan() const { return plan_; }
  // While no relay is reachable, the session of the last primary. Null before the first ticket.
  link::Session* get_primary_session() const { return get_primary().find_session(); }
  // Returns null unless `relay` is one of this client's candidates.
  std::span<const RelayPath> get_paths() const { return paths_; }
  const RelayPath* find_path(RelayId relay) const;
  const RelayPath& get_primary() const { return *find_path(plan_.relays[0]); }
  // For a second after a relay's request has moved the call: the relay that its hash selects.
  // Otherwise kNoRelay.
  RelayId find_vacated_relay(TimePoint now) const {
    return now + wire::kPinDuration < pin_end_time_ + kTiming.convergence_time
               ? locators_.home_relay
               : kNoRelay;
  }
  bool requests_sharing() const { return options_.requests_sharing; }
  bool always_duplicates_audio() const {
    return options_.audio_duplication == AudioDuplication::kAlways;
  }
  // Whether the paths to all relays share a full queue. A silent relay has then not failed.
  bool is_overloaded(TimePoint now) const { return overload_.is_overloaded(now); }
  bool has_relay() const { return !get_primary().is_down(); }
  // Whether all relays are silent, apart from those whose answers take too long to wait for before
  // preparing the direct fallback.
  bool expects_relay_loss(TimePoint now) const;
  // Whether the client has standbys, and all of them have failed, drain or are isolated.
  bool has_lost_standbys() const;
  // Whether the direct fallback is in use or should be prepared.
  bool needs_direct_sessions(TimePoint now) const;
  // Whether two relays have just failed, as with their site.
  bool has_lost_two_relays(TimePoint now) const;
  // How long the downlink had been lost at the last change of the primary. 0 unless two relays had
  // failed.
  Duration get_outage_duration() const { return outage_duration_; }
  // Whether no media is sent or received.
  bool is_idle(TimePoint now) const {
    return !has_media_ && now >= last_send_time_ + kTiming.convergence_time;
  }
  // Whether nobody can unmute either.
  bool is_dormant(TimePoint now) const { return is_idle(now) && !has_tracks_; }
  bool uses_keepalive_scheduler(TimePoint now) const {
    return is_dormant(now) && now >= scheduler_start_time_;
  }
  Duration get_keepalive_interval() const;
  uint64_t get_failover_count() const { return failover_count_; }
  std::optional<telemetry::ClientFailover> find_recent_failover(TimePoint now) const;

 private:
  bool has_members() const { return !registry_.get_members().empty(); }
  topology::SiteIndex get_home_site() const;
  void rank_paths();
  RelayPath& get_path(RelayId relay);
  RelayPath& get_path(const link::Session& session);
  void connect_path(TimePoint now, RelayPath& path);
  void close_path(TimePoint now, RelayPath& path);
  void probe_path(TimePoint now, RelayPath& path);
  bool has_backup() const { return has_relay() && plan_.relays[1] != kNoRelay; }
  void probe_beside_overdue_relay(TimePoint now);
  void update_keepalives(TimePoint now);
  Duration get_idle_retry_interval() const;
  TimePoint get_third_relay_time(TimePoint now) const;
  Duration select_idle_interval(TimePoint now, const RelayPath& path) const;
  void update_overload(TimePoint now, const link::Session& session,
                       const link::FeedbackSample& sample);
  void compare_with_backup(TimePoint now);
  void follow_move_request(TimePoint now);
  void announce_assignment(TimePoint now);
  std::vector<PathSummary> summarize_paths(TimePoint now);
  void update_sessions(TimePoint now);
  TimePoint get_stall_recovery_time() const;
  void count_failover();
  ReplayRequest apply_plan(TimePoint now, const PathPlan& plan);
  Duration randomize_duration(Duration duration) const {
    return from_seconds(to_seconds(duration) * hold_down_factor_);
  }
  void schedule_update(TimePoint time) { next_deadline_ = std::min(next_deadline_, time); }

  const topology::Topology* topology_;
  AttachmentOptions options_;
  link::Endpoint& endpoint_;
  // In [1, 2]. Spreads the return of a recovered relay's clients over time.
  const double hold_down_factor_;
  // In order of preference. It includes every relay of plan_.
  std::vector<RelayPath> paths_;
  MemberRegistry registry_{endpoint_, paths_, options_.gateway_credential,
                           options_.requests_sharing};
  // The relay to which the call was moved. It outranks all others while it works.
  RelayId assigned_relay_ = kNoRelay;
  // The relay that the call's hash selects in the home site.
  RelayId home_relay_ = kNoRelay;
  // The assigned relay on which the peers from this site last agreed.
  RelayId peer_assigned_relay_ = kNoRelay;
  // The primary, once it knows of the assignment.
  RelayId announced_relay_ = kNoRelay;
  TimePoint pin_end_time_;
  PathPlan plan_;
  membership::Locators locators_;
  KeepaliveScheduler keepalives_;
  // A track usually follows the join, and no check is due before this time.
  TimePoint scheduler_start_time_ = kNever;
  SlowRelayDetector slow_relay_detector_;
  link::OverloadDetector overload_;
  TimePoint overload_start_time_;
  bool is_primary_unconfirmed_ = false;
  bool is_measuring_backup_ = false;
  // Whether the primary carried media when the idle intervals were set.
  bool has_media_ = false;
  // Set from the first doubt in the media relay until a responsive one has taken over.
  TimePoint replay_start_time_ = kNever;
  // Video is replayed only to a relay that has answered. If all have failed, a replay to each in
  // turn would fill the uplink.
  bool has_video_moved_ = false;
  bool is_media_path_overdue_ = false;
  // The last change of the media relay that no failure caused.
  struct {
    RelayId old_relay = kNoRelay;
    TimePoint time;
  } last_move_;
  Duration outage_duration_{};
  Duration directory_round_trip_ = kTiming.max_round_trip;
  TimePoint duplication_end_time_;
  TimePoint dormant_probe_time_ = TimePoint::min();
  bool probes_peers_ = false;
  bool has_tracks_ = false;
  TimePoint last_send_time_ = TimePoint::min();
  TimePoint next_deadline_ = kNever;
  // The former primary, until it has answered or is known to have failed.
  RelayId abandoned_relay_ = kNoRelay;
  uint64_t failover_count_ = 0;
  // The first primary that has failed since a primary was last responsive.
  RelayId failed_relay_ = kNoRelay;
  telemetry::ClientFailover last_failover_;
  TimePoint last_failover_time_ = TimePoint::min();
};

}  // namespace listcast::client
