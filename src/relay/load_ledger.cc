#include "relay/load_ledger.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace listcast::relay {
namespace {

// A relay offers calls within its site above this multiple of the site's mean.
constexpr double kMaxImbalance = 1.12;
// Above the first load it also offers them to other sites. It accepts calls up to the second.
constexpr double kSpillLoad = 0.9;
constexpr double kMaxAcceptedLoad = 0.85;
// Beyond this the demand is mostly keyframes and repairs, which end with the overload.
constexpr double kMaxDemandRatio = 2;
constexpr Duration kSmoothingTime = 400ms;
// Clients have moved and the smoothed utilization shows it after this time.
constexpr Duration kSettleTime = 3 * kSmoothingTime;
constexpr Duration kPinDuration = 60s;
// Members who join within this time of a move follow it.
constexpr Duration kMoveLifetime = 12h;
constexpr size_t kMaxOffersPerRound = 8;
constexpr size_t kMaxCallCount = 100'000;

}  // namespace

void LoadLedger::set_utilization(TimePoint now, double utilization) {
  const std::lock_guard lock(mutex_);
  const Duration elapsed = now - std::min(now, std::exchange(utilization_time_, now));
  utilization_ += (utilization - utilization_) *
                  (1 - std::exp(-to_seconds(elapsed) / to_seconds(kSmoothingTime)));
  if (utilization_ <= kMinOfferLoad) balanced_time_ = now;
}

void LoadLedger::start_drain() {
  const std::lock_guard lock(mutex_);
  is_draining_ = true;
}

double LoadLedger::get_load(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::clamp(compute_load(now), 0.0, 1.0);
}

void LoadLedger::set_neighbor_load(RelayId neighbor, double load) {
  const std::lock_guard lock(mutex_);
  neighbor_loads_[neighbor] = load;
}

double LoadLedger::compute_load(TimePoint now) const {
  if (is_draining_) return 1;
  double load = utilization_;
  for (const Transfer& transfer : transfers_) {
    if (now >= transfer.time + kSettleTime) continue;
    // A reservation fades as the utilization begins to show the call.
    const double share = std::min(1.0, to_seconds(transfer.time + kSettleTime - now) /
                                           to_seconds(kSettleTime - kSmoothingTime));
    load += transfer.target == kNoRelay ? share * transfer.load : -transfer.load;
  }
  return load;
}

// A neighbor's report includes the calls that it has accepted.
double LoadLedger::compute_neighbor_load(RelayId neighbor) const {
  const auto report = neighbor_loads_.find(neighbor);
  if (report == neighbor_loads_.end()) return 1;
  double load = report->second;
  for (const Transfer& transfer : transfers_) {
    if (transfer.target == neighbor && !transfer.is_accepted) load += transfer.load;
  }
  return load;
}

double LoadLedger::compute_offer_threshold(TimePoint now,
                                           std::span<const Candidate> candidates) const {
  double sum = compute_load(now);
  int relay_count = 1;
  for (const Candidate& candidate : candidates) {
    if (!candidate.is_in_site) continue;
    sum += compute_neighbor_load(candidate.relay);
    ++relay_count;
  }
  return std::clamp(kMaxImbalance * sum / relay_count, kMinOfferLoad, kSpillLoad);
}

// The least loaded relay of this site, or else the nearest one with room.
RelayId LoadLedger::select_target(double load, double call_load,
                                  std::span<const Candidate> candidates) const {
  RelayId target = kNoRelay;
  std::pair<Duration, double> best_rank;
  for (const Candidate& candidate : candidates) {
    const double target_load = compute_neighbor_load(candidate.relay) + call_load;
    // A move must lower the larger of the two loads clearly.
    if (target_load > std::min(kMaxAcceptedLoad, load - call_load * 3 / 4) ||
        (!candidate.is_in_site && load <= kSpillLoad)) {
      continue;
    }
    const std::pair rank{candidate.is_in_site ? Duration::min() : candidate.rtt, target_load};
    if (target == kNoRelay || rank < best_rank) {
      target = candidate.relay;
      best_rank = rank;
    }
  }
  return target;
}

std::vector<LoadLedger::Offer> LoadLedger::select_offers(TimePoint now, const void* core,
                                                         double demand_ratio, double other_work,
                                                         std::vector<CallWork> calls,
                                                         std::span<const Candidate> candidates) {
  const std::lock_guard lock(mutex_);
  remove_expired_entries(now);
  std::erase_if(cores_, [&](const CoreReport& report) {
    return report.core == core || now >= report.time + kSmoothingTime;
  });
  cores_.push_back({core, now, other_work});
  for (const CallWork& call : calls) {
    const auto entry = calls_.find(call.call);
    const bool is_leaving =
        entry != calls_.end() && entry->second.target != kNoRelay && now < entry->second.pin_end;
    if (!is_leaving) cores_.back().work += call.work;
  }
  if (demand_ratio > 1) utilization_ = std::min(demand_ratio, kMaxDemandRatio);
  double total_work = 0;
  for (const CoreReport& report : cores_) total_work += report.work;
  if (is_draining_ || total_work == 0 || calls_.size() >= kMaxCallCount) return {};

  if (compute_load(now) <= compute_offer_threshold(now, candidates)) balanced_time_ = now;
  // A brief imbalance is measurement noise.
  if (utilization_ <= kSpillLoad && now < balanced_time_ + kSettleTime) return {};

  const double load_per_work = compute_load(now) / total_work;
  // The largest calls first, so that few calls move.
  std::ranges::sort(calls, std::greater(),
                    [](const CallWork& call) { return std::pair(call.work, call.call); });
  std::vector<Offer> offers;
  for (const auto& [call, work] : calls) {
    const double load = compute_load(now);
    if (offers.size() == kMaxOffersPerRound || load <= compute_offer_threshold(now, candidates)) {
      break;
    }
    if (const auto entry = calls_.find(call);
        entry != calls_.end() && now < entry->second.pin_end) {
      continue;
    }
    const double call_load = work * load_per_work;
    const RelayId target = select_target(load, call_load, candidates);
    if (target == kNoRelay) continue;
    calls_[call].pin_end = now + kSettleTime;
    transfers_.push_back({now, call, target, call_load});
    offers.push_back({target, call, call_load});
  }
  return offers;
}

bool LoadLedger::accept_offer(TimePoint now, CallId call, double call_load) {
  const std::lock_guard lock(mutex_);
  remove_expired_entries(now);
  if (std::max(utilization_, compute_load(now)) + call_load > kMaxAcceptedLoad ||
      calls_.size() >= kMaxCallCount) {
    return false;
  }
  calls_[call] = {.pin_end = now + kPinDuration};
  transfers_.push_back({now, call, kNoRelay, call_load});
  return true;
}

void LoadLedger::handle_answer(TimePoint now, RelayId neighbor, CallId call, bool is_accepted) {
  const std::lock_guard lock(mutex_);
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& entry) {
    return entry.call == call && entry.target == neighbor && !entry.is_accepted;
  });
  if (transfer == transfers_.end()) return;
  if (!is_accepted) {
    transfers_.erase(transfer);
    return;
  }
  transfer->time = now;
  transfer->is_accepted = true;
  calls_[call] = {neighbor, now + kPinDuration};
  ++move_count_;
}

RelayId LoadLedger::find_move_target(CallId call) const {
  const std::lock_guard lock(mutex_);
  const auto entry = calls_.find(call);
  return entry != calls_.end() ? entry->second.target : kNoRelay;
}

void LoadLedger::forget_move(CallId call) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = calls_.find(call); entry != calls_.end()) entry->second.target = kNoRelay;
}

absl::flat_hash_map<CallId, RelayId> LoadLedger::list_recent_moves() const {
  const std::lock_guard lock(mutex_);
  absl::flat_hash_map<CallId, RelayId> moves;
  for (const Transfer& transfer : transfers_) {
    if (transfer.is_accepted) moves[transfer.call] = transfer.target;
  }
  return moves;
}

void LoadLedger::remove_expired_entries(TimePoint now) {
  std::erase_if(transfers_,
                [&](const Transfer& transfer) { return now >= transfer.time + kSettleTime; });
  if (now < sweep_time_) return;
  sweep_time_ = now + kPinDuration;
  absl::erase_if(calls_, [&](const auto& entry) {
    return now >= entry.second.pin_end + (entry.second.target != kNoRelay ? kMoveLifetime : 0s);
  });
}

}  // namespace listcast::relay
