#include "link/path_mtu.h"

#include <algorithm>
#include <array>

#include "link/loss_counter.h"
#include "link/timing.h"

namespace listcast::link {
namespace {

// Ethernet, and what common tunnels leave of it. Ascending.
constexpr std::array<size_t, 4> kCandidates{1340, 1400, 1440, PathMtu::kMaxMtu};
constexpr Duration kSearchInterval = 60s;

}  // namespace

void PathMtu::begin_round(TimePoint now, bool verifies) {
  is_verifying_ = verifies;
  remaining_attempt_count_ = kAttemptCount + (verifies ? 0 : 1);
  probe_time_ = now;
  if (verifies) {
    verification_count_ =
        now - kSearchInterval > verification_time_ ? 0 : std::min(verification_count_ + 1, 4);
    verification_time_ = now;
  } else {
    next_search_time_ = now + kSearchInterval;
  }
}

void PathMtu::handle_loss(TimePoint now, bool is_severe) {
  // The peer counts new loss no more often than this.
  const Duration interval =
      LossCounter::kReorderAllowance * (is_severe ? 1 : 1 << verification_count_);
  if (mtu_ > kBaseMtu && probe_time_ == kNever && now >= verification_time_ + interval) {
    begin_round(now, /*verifies=*/true);
  }
}

void PathMtu::handle_acknowledgement(size_t size) {
  if (probe_time_ == kNever || size < mtu_ || !std::ranges::binary_search(kCandidates, size))
    return;
  mtu_ = size;
  if (is_verifying_ || mtu_ == kMaxMtu) probe_time_ = kNever;
}

std::span<const size_t> PathMtu::select_probes(TimePoint now, Duration rtt) {
  if (now < probe_time_) return {};
  if (remaining_attempt_count_ == 0) {
    probe_time_ = kNever;
    if (!is_verifying_) return {};
    mtu_ = kBaseMtu;
    begin_round(now, /*verifies=*/false);
  }
  --remaining_attempt_count_;
  probe_time_ = now + rtt + kMaxFeedbackInterval;
  if (is_verifying_) return {&mtu_, 1};
  // Most paths carry the largest size, and a search often starts during a failover.
  if (remaining_attempt_count_ == kAttemptCount)
    return std::span(kCandidates).last(mtu_ < kMaxMtu ? 1 : 0);
  return {std::ranges::upper_bound(kCandidates, mtu_), kCandidates.end()};
}

}  // namespace listcast::link
