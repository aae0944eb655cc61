#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "relay/load_meter.h"
#include "topology/topology.h"

namespace listcast::relay {

// A relay's load and its neighbors' loads. It decides which calls to offer and to accept
// (journal/call-placement.md). Of a call it keeps only a reservation, for about a second; the
// members remember the rest. All cores of a relay share one, and every function is thread-safe.
// Forwarding never reads it.
//
// A load is a fraction of one relay's capacity.
class LoadTable {
 public:
  // Twice the period of a CPU quota. Clients leave a relay that is silent for this long, and
  // return.
  static constexpr Duration kStallDelay = 200ms;

  struct CallWork {
    CallId call{};
    // In copies per second.
    double work = 0;
    // It has moved in the last minute.
    bool is_pinned = false;
    // The relay and site of its remote members, which were moved here from another site.
    RelayId home_relay = kNoRelay;
    std::optional<topology::SiteIndex> home_site;
    // Their part of `work`.
    double remote_site_work = 0;
    // A relay to which its members are already attached.
    RelayId backup = kNoRelay;
  };

  // A neighbor with a working link.
  struct Candidate {
    RelayId relay = kNoRelay;
    bool is_in_site = false;
    Duration rtt{};
    topology::SiteIndex site = 0;
  };

  struct CoreReport {
    const void* core = nullptr;
    // The offered over the forwarded work, if the core is behind by more than a burst.
    std::optional<double> demand_ratio;
    // Belongs to no call, and moves with none.
    double other_work = 0;
    // How long datagrams wait in the core's sockets.
    Duration input_delay{};
  };

  struct Offer {
    RelayId target = kNoRelay;
    CallId call{};
    double call_load = 0;
    // See wire::Placement.
    bool is_urgent = false;
  };

  struct Move {
    RelayId target = kNoRelay;
    // Unless this is kNoRelay, only the remote members from this relay move.
    RelayId home_relay = kNoRelay;
  };
  using Moves = absl::flat_hash_map<CallId, Move>;

  // As LoadMeter::add_sample.
  void set_utilization(TimePoint now, double utilization, uint64_t work, bool is_shedding = false);
  // Input has waited for kStallDelay or longer, so the relay accepts no call until it has
  // recovered.
  void note_backlog(TimePoint now);
  bool is_recovering(TimePoint now) const;
  // The same, because a thread has not run for that long. The load then shows a backlog, not work
  // that remains, so the relay offers no call either.
  void note_stall(TimePoint now);
  bool has_stalled(TimePoint now) const;
  // A draining relay reports itself as full.
  void start_drain();
  // The smoothed utilization, corrected for the moves that it does not show yet.
  double get_load(TimePoint now) const;
  // For neighbors. A relay that has had to evacuate looks idle, and is not.
  double get_advertised_load(TimePoint now) const;
  void set_neighbor_load(RelayId neighbor, double load);
  // If not, select_offers can only return remote members to their site.
  bool has_excess_load(TimePoint now) const;

  // Returns the offers to send now for `calls`, which are all active calls of the core.
  std::vector<Offer> select_offers(TimePoint now, const CoreReport& report,
                                   std::vector<CallWork> calls,
                                   std::span<const Candidate> candidates);
  // Reserves capacity for a neighbor's call and returns true, or refuses it.
  bool accept_offer(TimePoint now, CallId call, double call_load, bool is_urgent = false);
  void handle_answer(TimePoint now, RelayId neighbor, CallId call, bool is_accepted);

  // Returns the relay to which all of `call` has just begun to move, or kNoRelay.
  RelayId find_move_target(TimePoint now, CallId call) const;
  // Whether calls were offered in about the last second, so that the load is likely to fall.
  bool is_offering_calls() const;
  // The moves that began in about the last second.
  Moves list_recent_moves() const;
  // Changes whenever a move begins.
  uint64_t get_move_count() const { return move_count_; }

 private:
  // Load that is moving, and that no measurement shows yet.
  struct Transfer {
    TimePoint time;
    CallId call{};
    // A target of kNoRelay is this relay.
    Move move;
    // The call's load here and at the target.
    double load = 0;
    double target_load = 0;
    // A neighbor that has not answered by then has failed or is overloaded.
    TimePoint answer_deadline = kNever;
    bool is_accepted = false;
    bool is_refused = false;
    // The call's members are told to move.
    bool is_started = false;
  };

  struct CoreWork {
    const void* core = nullptr;
    TimePoint time;
    double work = 0;
  };

  // One call of select_offers.
  struct Round;

  double compute_load(TimePoint now) const;
  double compute_neighbor_load(RelayId neighbor) const;
  double compute_site_load(TimePoint now, std::span<const Candidate> candidates) const;
  double compute_offer_threshold(TimePoint now, std::span<const Candidate> candidates) const;
  // Returns the work of all cores.
  double update_core_work(TimePoint now, const CoreReport& report, std::span<const CallWork> calls);
  void return_remote_members(Round& round);
  void offer_within_site(Round& round);
  void offer_to_other_sites(Round& round);
  void level_site(Round& round);
  bool can_offer(const Round& round, const CallWork& call) const;
  // Offers `call`, or its members from `home_relay`, to the nearest and then least loaded candidate
  // that satisfies `is_allowed` and stays within `max_load`, if there is one.
  void offer_call(Round& round, const CallWork& call, RelayId home_relay, double max_load,
                  const auto& is_allowed);
  void cancel_unanswered_offers(TimePoint now, Duration input_delay);
  void start_move(TimePoint now, Transfer& transfer);
  void remove_expired_transfers(TimePoint now);

  mutable std::mutex mutex_;
  LoadMeter meter_;
  bool is_draining_ = false;
  // False from an overload until the load is low again, so that full relays do not exchange calls.
  bool accepts_urgent_offers_ = true;
  absl::flat_hash_map<RelayId, double> neighbor_loads_;
  std::vector<CoreWork> cores_;
  std::vector<Transfer> transfers_;
  // When the load was last no reason to offer calls.
  TimePoint balanced_time_;
  // A relay that has become too slow for its calls offers all of them until this time.
  TimePoint evacuation_end_;
  // What its work cost before that.
  double usual_load_per_work_ = 0;
  TimePoint refusal_end_;
  // After a backlog, and after a stall.
  TimePoint recovery_end_;
  TimePoint stall_recovery_end_;
  std::atomic<uint64_t> move_count_ = 0;
};

}  // namespace listcast::relay
