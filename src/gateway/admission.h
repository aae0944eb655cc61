#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/random.h"
#include "gateway/load_meter.h"
#include "gateway/request_class.h"

namespace listcast::gateway {

// Follows a new member until the measured load includes it. Sans-I/O.
class LoadReservation {
 public:
  // The gateway has admitted the member.
  void start(TimePoint now);
  // Its media can flow from `now` on.
  void note_connection(TimePoint now);
  // Returns the part of the member's load that the measured one has yet to include.
  double get_weight(TimePoint now) const;

 private:
  // When the measured load starts to include the member.
  TimePoint media_time_;
};

// Decides which new connections fit a media thread (journal/gateway-admission.md). Sans-I/O.
class Admission {
 public:
  // The topology::SiteIndex of a standby's active gateway, unless that is in this gateway's site.
  using RemoteSite = std::optional<uint16_t>;

  struct State {
    Load load;
    // The members that the VideoScheduler limits.
    size_t limited_member_count = 0;
    // Includes the joins that have started.
    size_t member_count = 0;
    // Those whose active gateway is in this site, and the others by its site.
    size_t local_standby_count = 0;
    std::map<uint16_t, size_t> remote_standby_counts;
    // See count_standby_peers.
    size_t peer_count = 0;
    // What the new members will add to the measured load.
    Utilization reservation;
    // The same for those without an offer, in members.
    double undescribed_count = 0;

    // `weight` is that of the member's LoadReservation. The others in its call are assumed to send
    // video if it does.
    void reserve_load(double weight, size_t call_size, bool sends_video);
    void add_standby(RemoteSite site) {
      ++(site ? remote_standby_counts[*site] : local_standby_count);
    }
    bool has_standbys() const { return local_standby_count > 0 || !remote_standby_counts.empty(); }
  };

  struct Refusal {
    std::string reason;
    // Whether the request may fit as soon as earlier ones are measured or served.
    bool is_transient = false;
  };

  // Of the jobs that are at least as urgent as a request. It is about 0.5 s of work for a worker
  // that shares a saturated processor.
  static constexpr size_t kMaxWaitingJobCount = 128;
  // How long a join may wait while its refusal is transient.
  static constexpr Duration kMaxJoinWait = 400ms;
  // The same for a client that does not try again. LiveKit's SDKs wait for 5 s or more.
  static constexpr Duration kMaxFinalJoinWait = 4s;

  // Call it about every 100 ms.
  void set_state(const State& state) { state_ = state; }
  // `is_behind` is whether the previous round has delayed media.
  void start_round(bool is_behind) { round_join_count_ = is_behind ? kMaxJoinsPerRound : 0; }
  // Whether a join that fits should start now. Its setup takes about a millisecond of later rounds.
  bool has_time_for_join() const { return round_join_count_ < kMaxJoinsPerRound; }

  // Returns why the gateway sheds video or delays audio.
  std::optional<std::string> find_overload() const;
  // `waiting_job_count` is the result of HandshakeWorker::count_waiting_jobs for `request_class`.
  // `site` is that of a standby.
  std::optional<Refusal> check_request(RequestClass request_class, size_t waiting_job_count,
                                       RemoteSite site = {}) const;
  // Returns the share of the nearest limit of joins, scaled so that joins are refused at the same
  // value as for processor time. `connection_share` is that of the gateway's connections.
  double get_limit_utilization(double connection_share) const;
  // Both count a connection until the next set_state includes it.
  void add_member();
  void add_standby(RemoteSite site = {}) { state_.add_standby(site); }

  // Returns when a refused browser should ask again. Browsers that were refused together return one
  // by one.
  static Duration draw_retry_delay(Random& random) { return random.draw_duration(1s, 3s); }

 private:
  bool is_audio_late() const;
  // Returns what a member is expected to cost whose call and tracks are unknown.
  Utilization estimate_undescribed_member() const;
  // Returns how many of `standby_count` local standbys the failure of one machine activates.
  double count_machine_failovers(size_t standby_count) const;
  // Returns how many standbys the worst failure of one machine or one other site activates.
  double count_worst_failovers() const;
  // Returns the audio utilization once `failover_count` standbys have become active.
  double predict_failover_load(double reserved_utilization, double failover_count) const;
  std::optional<std::string> find_join_obstacle(const Utilization& reservation) const;

  static constexpr size_t kMaxJoinsPerRound = 2;

  State state_;
  size_t round_join_count_ = 0;
};

}  // namespace listcast::gateway
