#include "relay/load_table.h"

#include <algorithm>
#include <utility>

#include "wire/records.h"

namespace listcast::relay {
namespace {

// A relay offers calls within its site above this load and this multiple of the site's mean.
constexpr double kMinOfferLoad = 1.0 / 3;
constexpr double kMaxImbalance = 1.12;
constexpr double kFullLoad = LoadMeter::kFullLoad;
constexpr double kMaxAcceptedLoad = 0.85;
// A relay sends longer batches as it saturates, so it carries a little more than its load predicts.
// Its calls then miss the delay limit, but no video stops.
constexpr double kMaxUrgentLoad = 1;
// The rest of the capacity drains the backlog.
constexpr double kRelievedLoad = 0.95;
// Far enough below kFullLoad that remote members who return do not have to leave again.
constexpr double kMaxReturnLoad = 0.7;
// Clients have moved and the smoothed utilization shows it after this time.
constexpr Duration kSettleTime = 3 * LoadMeter::kSmoothingTime;
// The backlog of a stall, and the keyframes that replace what was shed, take up to 2 s.
constexpr Duration kRecoveryDuration = 2s + kSettleTime;
// An evacuation relies on a more distant neighbor's reported load, and does not wait for its
// answer. Noticing the overload, a handshake and the detour take the rest of the second of P5.
constexpr Duration kMaxEvacuationWait = 150ms;
constexpr size_t kMaxOfferCount = 8;
constexpr size_t kMaxEvacuationOfferCount = 64;

}  // namespace

struct LoadTable::Round {
  TimePoint now;
  // The largest first, so that few calls move.
  std::span<const CallWork> calls;
  std::span<const Candidate> candidates;
  double load_per_work = 0;
  bool is_evacuating = false;
  Duration input_delay{};
  // Video is late, and is shed unless calls leave.
  bool is_overloaded = false;
  // See wire::Placement. It applies within the site.
  bool is_urgent = false;
  std::vector<Offer> offers;

  bool is_complete() const {
    return offers.size() == (is_evacuating ? kMaxEvacuationOfferCount : kMaxOfferCount);
  }
};

void LoadTable::set_utilization(TimePoint now, double utilization, uint64_t work,
                                bool is_shedding) {
  const std::lock_guard lock(mutex_);
  remove_expired_transfers(now);
  meter_.add_sample(now, utilization, work, is_shedding);
  if (meter_.get_load() <= kMinOfferLoad) balanced_time_ = now;
  accepts_urgent_offers_ |= meter_.get_load() <= kMaxAcceptedLoad;
}

void LoadTable::note_backlog(TimePoint now) {
  const std::lock_guard lock(mutex_);
  recovery_end_ = now + kRecoveryDuration;
}

void LoadTable::note_stall(TimePoint now) {
  const std::lock_guard lock(mutex_);
  recovery_end_ = stall_recovery_end_ = now + kRecoveryDuration;
  evacuation_end_ = {};
}

bool LoadTable::has_stalled(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < stall_recovery_end_;
}

bool LoadTable::is_recovering(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < recovery_end_;
}

void LoadTable::start_drain() {
  const std::lock_guard lock(mutex_);
  is_draining_ = true;
}

double LoadTable::get_load(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::clamp(compute_load(now), 0.0, 1.0);
}

double LoadTable::get_advertised_load(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < refusal_end_ ? 1 : std::clamp(compute_load(now), 0.0, 1.0);
}

void LoadTable::set_neighbor_load(RelayId neighbor, double load) {
  const std::lock_guard lock(mutex_);
  neighbor_loads_[neighbor] = load;
}

bool LoadTable::has_excess_load(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return compute_load(now) > kMinOfferLoad || now < evacuation_end_;
}

double LoadTable::compute_load(TimePoint now) const {
  if (is_draining_) return 1;
  double load = meter_.get_load();
  for (const Transfer& transfer : transfers_) {
    if (now >= transfer.time + kSettleTime) continue;
    // A reservation fades as the utilization begins to show the call.
    const double share = std::min(1.0, to_seconds(transfer.time + kSettleTime - now) /
                                           to_seconds(kSettleTime - LoadMeter::kSmoothingTime));
    load += transfer.move.target == kNoRelay ? share * transfer.load : -transfer.load;
  }
  return load;
}

// A neighbor's report includes the calls that it has accepted.
double LoadTable::compute_neighbor_load(RelayId neighbor) const {
  const auto report = neighbor_loads_.find(neighbor);
  if (report == neighbor_loads_.end()) return 1;
  double load = report->second;
  for (const Transfer& transfer : transfers_) {
    if (transfer.move.target == neighbor && !transfer.is_accepted) load += transfer.target_load;
  }
  return load;
}

double LoadTable::compute_site_load(TimePoint now, std::span<const Candidate> candidates) const {
  double sum = compute_load(now);
  int relay_count = 1;
  for (const Candidate& candidate : candidates) {
    if (!candidate.is_in_site) continue;
    sum += compute_neighbor_load(candidate.relay);
    ++relay_count;
  }
  return sum / relay_count;
}

double LoadTable::compute_offer_threshold(TimePoint now,
                                          std::span<const Candidate> candidates) const {
  return std::clamp(kMaxImbalance * compute_site_load(now, candidates), kMinOfferLoad, kFullLoad);
}

double LoadTable::update_core_work(TimePoint now, const CoreReport& report,
                                   std::span<const CallWork> calls) {
  std::erase_if(cores_, [&](const CoreWork& entry) {
    return entry.core == report.core || now >= entry.time + kSettleTime;
  });
  cores_.push_back({report.core, now, report.other_work});
  for (const CallWork& call : calls) cores_.back().work += call.work;
  double total_work = 0;
  for (const CoreWork& entry : cores_) total_work += entry.work;
  return total_work;
}

std::vector<LoadTable::Offer> LoadTable::select_offers(TimePoint now, const CoreReport& report,
                                                       std::vector<CallWork> calls,
                                                       std::span<const Candidate> candidates) {
  const std::lock_guard lock(mutex_);
  const double total_work = update_core_work(now, report, calls);
  if (is_draining_ || now < stall_recovery_end_ || total_work == 0) return {};
  if (report.demand_ratio) {
    const double core_share = cores_.back().work / total_work;
    if (meter_.set_demand_ratio(1 + (*report.demand_ratio - 1) * core_share)) {
      // Unlike the smoothed load, the demand already lacks the calls that have left.
      for (Transfer& transfer : transfers_) {
        if (transfer.is_started && now >= transfer.time + LoadMeter::kSmoothingTime)
          transfer.load = 0;
      }
    }
    // The meter soon takes a lasting cap for usual, and clients that had failed over return.
    const bool has_evacuated = now < std::max(evacuation_end_, refusal_end_);
    const std::optional<double> usual_load = meter_.find_usual_load();
    if (usual_load && !has_evacuated) usual_load_per_work_ = *usual_load / total_work;
    if (usual_load || has_evacuated) evacuation_end_ = now + kSettleTime;
  }
  cancel_unanswered_offers(now, report.input_delay);
  std::ranges::sort(calls, std::greater(),
                    [](const CallWork& call) { return std::pair(call.work, call.call); });
  Round round{now,
              calls,
              candidates,
              std::max(compute_load(now), 0.0) / total_work,
              now < evacuation_end_,
              report.input_delay,
              report.demand_ratio && meter_.get_load() > kFullLoad};
  // An answer that is not back by the next round may wait in the socket for much longer.
  for (Transfer& transfer : transfers_) {
    if (round.is_evacuating && transfer.move.target != kNoRelay && !transfer.is_refused &&
        now - transfer.time + report.input_delay >= kMaxEvacuationWait) {
      start_move(now, transfer);
    }
  }
  return_remote_members(round);

  if (compute_load(now) <= compute_offer_threshold(now, candidates)) balanced_time_ = now;
  // The smoothed load outlasts a stall, and a brief imbalance is measurement noise.
  const bool is_full =
      meter_.get_load() > kFullLoad && meter_.get_recent_utilization() > kMaxAcceptedLoad;
  accepts_urgent_offers_ &= !round.is_overloaded;
  // If the site's relays together cannot carry their load, those that still keep up are spared.
  round.is_urgent = round.is_overloaded && !round.is_evacuating &&
                    compute_site_load(now, candidates) <= kMaxUrgentLoad;
  // Shedding can leave a relay far from full.
  if (is_full || round.is_overloaded || round.is_evacuating ||
      now >= balanced_time_ + kSettleTime) {
    offer_within_site(round);
  }
  if (is_full || round.is_evacuating) offer_to_other_sites(round);
  if (round.is_urgent) level_site(round);
  return std::move(round.offers);
}

void LoadTable::return_remote_members(Round& round) {
  for (const CallWork& call : round.calls) {
    if (!call.home_site || !can_offer(round, call)) continue;
    offer_call(round, call, call.home_relay, kMaxReturnLoad,
               [&](const Candidate& candidate) { return candidate.site == call.home_site; });
  }
}

void LoadTable::offer_within_site(Round& round) {
  for (const CallWork& call : round.calls) {
    const double load = compute_load(round.now);
    double max_load = kMaxAcceptedLoad;
    if (!round.is_evacuating) {
      if (load <= compute_offer_threshold(round.now, round.candidates)) return;
      // A move must lower the larger of the two loads clearly.
      max_load = std::min(max_load, load - call.work * round.load_per_work * 3 / 4);
    }
    if (!can_offer(round, call)) continue;
    offer_call(round, call, kNoRelay, max_load,
               [](const Candidate& candidate) { return candidate.is_in_site; });
  }
}

// No call that offer_within_site has left fits into the site.
void LoadTable::offer_to_other_sites(Round& round) {
  for (const CallWork& call : round.calls) {
    const double load = compute_load(round.now);
    if (!can_offer(round, call)) continue;
    offer_call(round, call, kNoRelay, kMaxAcceptedLoad, [&](const Candidate& candidate) {
      // A move to a distant site takes most of the second of P5, so the first ones must suffice.
      const bool is_only_round = round.is_overloaded && candidate.rtt > kMaxEvacuationWait;
      return !candidate.is_in_site &&
             (round.is_evacuating ||
              load > (is_only_round ? kMaxReturnLoad / meter_.get_excess_demand() : kFullLoad));
    });
  }
}

// No call that remains fits anywhere within kMaxAcceptedLoad.
void LoadTable::level_site(Round& round) {
  for (const CallWork& call : round.calls) {
    if (compute_load(round.now) <= kRelievedLoad) break;
    if (!can_offer(round, call)) continue;
    offer_call(round, call, kNoRelay, kMaxUrgentLoad,
               [](const Candidate& candidate) { return candidate.is_in_site; });
  }
}

bool LoadTable::can_offer(const Round& round, const CallWork& call) const {
  return !round.is_complete() && (!call.is_pinned || round.is_evacuating) &&
         std::ranges::none_of(transfers_, [&](const Transfer& transfer) {
           return transfer.call == call.call && !(transfer.is_refused && round.is_overloaded);
         });
}

void LoadTable::offer_call(Round& round, const CallWork& call, RelayId home_relay, double max_load,
                           const auto& is_allowed) {
  const double work = home_relay != kNoRelay ? call.remote_site_work : call.work;
  const double load = work * round.load_per_work;
  const double target_load = round.is_evacuating ? work * usual_load_per_work_ : load;
  const Candidate* target = nullptr;
  std::pair<Duration, double> best_rank;
  for (const Candidate& candidate : round.candidates) {
    const auto has_refused = [&](const Transfer& transfer) {
      return transfer.call == call.call && transfer.move.target == candidate.relay;
    };
    if (!is_allowed(candidate) || std::ranges::any_of(transfers_, has_refused)) continue;
    const bool is_one_site = candidate.is_in_site || home_relay != kNoRelay;
    // A handshake prolongs the video's gap by a round trip.
    const int round_trip_count =
        (round.is_evacuating || round.is_overloaded) && candidate.relay != call.backup ? 2 : 1;
    const std::pair rank{is_one_site ? 0ns : round_trip_count * candidate.rtt,
                         compute_neighbor_load(candidate.relay)};
    if (rank.second + target_load <= max_load && (target == nullptr || rank < best_rank)) {
      target = &candidate;
      best_rank = rank;
    }
  }
  if (target == nullptr) return;
  transfers_.push_back({round.now,
                        call.call,
                        {target->relay, home_relay},
                        load,
                        target_load,
                        round.now + target->rtt + kMaxEvacuationWait});
  round.offers.push_back(
      {target->relay, call.call, target_load, round.is_urgent && target->is_in_site});
  // The input delay keeps growing while the offer is on its way.
  if (round.is_evacuating ? target->rtt + 2 * round.input_delay > kMaxEvacuationWait
                          : round.is_overloaded && target->rtt > kMaxEvacuationWait) {
    start_move(round.now, transfers_.back());
  }
}

void LoadTable::cancel_unanswered_offers(TimePoint now, Duration input_delay) {
  for (Transfer& transfer : transfers_) {
    if (transfer.is_started || transfer.is_refused || now - input_delay < transfer.answer_deadline)
      continue;
    neighbor_loads_.erase(transfer.move.target);
    transfer.load = transfer.target_load = 0;
    transfer.is_refused = true;
  }
}

void LoadTable::start_move(TimePoint now, Transfer& transfer) {
  if (std::exchange(transfer.is_started, true)) return;
  if (now < evacuation_end_) refusal_end_ = now + wire::kPinDuration;
  ++move_count_;
}

bool LoadTable::accept_offer(TimePoint now, CallId call, double call_load, bool is_urgent) {
  const std::lock_guard lock(mutex_);
  remove_expired_transfers(now);
  // The arriving members would be told to follow the leaving ones.
  const bool is_leaving = std::ranges::any_of(transfers_, [&](const Transfer& transfer) {
    return transfer.call == call && transfer.move.target != kNoRelay;
  });
  is_urgent &= accepts_urgent_offers_;
  // The failure that has saturated the neighbor has probably just added calls here too.
  const double load =
      is_urgent
          ? compute_load(now) + std::max(meter_.get_recent_utilization() - meter_.get_load(), 0.0)
          : compute_load(now);
  if (is_leaving || now < std::max({refusal_end_, evacuation_end_, recovery_end_}) ||
      now < meter_.get_slow_time() + kSettleTime ||
      (!is_urgent && meter_.get_recent_utilization() > kFullLoad) ||
      std::max(meter_.get_load(), load) + call_load >
          (is_urgent ? kMaxUrgentLoad : kMaxAcceptedLoad)) {
    return false;
  }
  transfers_.push_back({now, call, {}, call_load});
  return true;
}

void LoadTable::handle_answer(TimePoint now, RelayId neighbor, CallId call, bool is_accepted) {
  const std::lock_guard lock(mutex_);
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& entry) {
    return entry.call == call && entry.move.target == neighbor && !entry.is_accepted &&
           !entry.is_refused;
  });
  if (transfer == transfers_.end()) return;
  if (!is_accepted) {
    // The entry stays, so that the call is not offered again at once.
    transfer->load = transfer->target_load = 0;
    transfer->is_refused = true;
    return;
  }
  transfer->time = now;
  transfer->is_accepted = true;
  start_move(now, *transfer);
}

RelayId LoadTable::find_move_target(TimePoint now, CallId call) const {
  const std::lock_guard lock(mutex_);
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& entry) {
    return entry.call == call && entry.is_started && entry.move.home_relay == kNoRelay &&
           now < entry.time + kSettleTime;
  });
  return transfer != transfers_.end() ? transfer->move.target : kNoRelay;
}

bool LoadTable::is_offering_calls() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      transfers_, [](const Transfer& transfer) { return transfer.move.target != kNoRelay; });
}

LoadTable::Moves LoadTable::list_recent_moves() const {
  const std::lock_guard lock(mutex_);
  Moves moves;
  for (const Transfer& transfer : transfers_) {
    if (transfer.is_started) moves[transfer.call] = transfer.move;
  }
  return moves;
}

void LoadTable::remove_expired_transfers(TimePoint now) {
  std::erase_if(transfers_,
                [&](const Transfer& transfer) { return now >= transfer.time + kSettleTime; });
}

}  // namespace listcast::relay
