#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace listcast::relay {

// A relay's load, its neighbors' loads, and the calls that it has moved or accepted. It decides
// which calls to offer and to accept (journal/call-placement.md). All cores of a relay share one,
// and every function is thread-safe. Forwarding never reads it.
//
// A load is a fraction of one relay's capacity.
class LoadLedger {
 public:
  // A relay offers no call up to this load.
  static constexpr double kMinOfferLoad = 1.0 / 3;

  struct CallWork {
    CallId call{};
    // In copies per second.
    double work = 0;
  };

  // A neighbor with a working link.
  struct Candidate {
    RelayId relay = kNoRelay;
    bool is_in_site = false;
    Duration rtt{};
  };

  struct Offer {
    RelayId target = kNoRelay;
    CallId call{};
    double call_load = 0;
  };

  void set_utilization(TimePoint now, double utilization);
  // A draining relay reports itself as full.
  void start_drain();
  // The smoothed utilization, corrected for the moves that it does not show yet.
  double get_load(TimePoint now) const;
  void set_neighbor_load(RelayId neighbor, double load);

  // Returns the offers to send now for `calls`, which are all active calls of `core`. A
  // `demand_ratio` above 1 means that the core sheds, and replaces the utilization, which cannot
  // show by how much. `other_work` belongs to no call, and moves with none.
  std::vector<Offer> select_offers(TimePoint now, const void* core, double demand_ratio,
                                   double other_work, std::vector<CallWork> calls,
                                   std::span<const Candidate> candidates);
  // Reserves capacity for a neighbor's call and returns true, or refuses it.
  bool accept_offer(TimePoint now, CallId call, double call_load);
  void handle_answer(TimePoint now, RelayId neighbor, CallId call, bool is_accepted);

  // Returns the relay that accepted `call`, or kNoRelay.
  RelayId find_move_target(CallId call) const;
  void forget_move(CallId call);
  // The calls that neighbors accepted in about the last second, and their targets.
  absl::flat_hash_map<CallId, RelayId> list_recent_moves() const;
  // Changes whenever a neighbor accepts a call.
  uint64_t get_move_count() const { return move_count_; }

 private:
  struct CallEntry {
    // The neighbor that accepted the call, if any.
    RelayId target = kNoRelay;
    // The call is not offered before this time.
    TimePoint pin_end;
  };

  // Load that is moving, and that no measurement shows yet. kNoRelay is this relay.
  struct Transfer {
    TimePoint time;
    CallId call{};
    RelayId target = kNoRelay;
    double load = 0;
    bool is_accepted = false;
  };

  struct CoreReport {
    const void* core = nullptr;
    TimePoint time;
    double work = 0;
  };

  double compute_load(TimePoint now) const;
  double compute_neighbor_load(RelayId neighbor) const;
  double compute_offer_threshold(TimePoint now, std::span<const Candidate> candidates) const;
  RelayId select_target(double load, double call_load, std::span<const Candidate> candidates) const;
  void remove_expired_entries(TimePoint now);

  mutable std::mutex mutex_;
  double utilization_ = 0;
  TimePoint utilization_time_ = kNever;
  bool is_draining_ = false;
  absl::flat_hash_map<RelayId, double> neighbor_loads_;
  std::vector<CoreReport> cores_;
  std::vector<Transfer> transfers_;
  absl::flat_hash_map<CallId, CallEntry> calls_;
  // When the load was last no reason to offer calls.
  TimePoint balanced_time_;
  TimePoint sweep_time_;
  std::atomic<uint64_t> move_count_ = 0;
};

}  // namespace listcast::relay
