#pragma once

#include <utility>

#include "link/timing.h"

namespace listcast::link {

// Bounds what a hop sends in addition to first transmissions: retransmissions, redundant copies,
// duplicates and replays. Only acknowledged bytes refill it, so a hop that delivers less may send
// less, never more. A steady flow keeps about 750 ms of itself in it, which is one failover's
// replay. Behind a standing queue each extra byte displaces a first transmission, and costs more.
class ExtraTrafficBudget {
 public:
  void add_acknowledged_bytes(size_t size) { balance_ += kShare * static_cast<double>(size); }
  // The balance decays toward zero, so that it follows the recent rate.
  void advance_time(TimePoint now) {
    balance_ /= 1 + to_seconds(now - std::exchange(time_, now)) / to_seconds(kMaxResultAge);
  }

  // Returns what `size` bytes are charged as.
  static size_t get_cost(size_t size, bool is_congested) {
    return is_congested ? kCongestedCostFactor * size : size;
  }

  // Whether try_charge would accept bytes without priority.
  bool has_balance() const { return balance_ >= -kMaxDeficitBytes; }
  // Returns whether the budget allows `size` more bytes, and then charges them.
  bool try_charge(size_t size, bool is_priority) {
    return try_charge_above(size, -kMaxDeficitBytes * (is_priority ? 2 : 1));
  }
  // The same for bytes that must leave `reserve` for others.
  bool try_charge_above(size_t size, double reserve) {
    if (balance_ < reserve) return false;
    balance_ -= static_cast<double>(size);
    return true;
  }

 private:
  // It repairs 20% of loss.
  static constexpr double kShare = 0.25;
  // It leaves a share of 5%, so a hop whose first transmissions take 90% of its rate drains.
  static constexpr size_t kCongestedCostFactor = 5;
  // For a hop with little traffic. Priority records have twice as much, so audio is repaired when
  // nothing else is.
  static constexpr double kMaxDeficitBytes = 6000;

  double balance_ = 0;
  TimePoint time_;
};

}  // namespace listcast::link
