#pragma once

#include "link/session.h"
#include "relay/packet_run.h"

namespace listcast::relay {

// The video for a relay link whose session cannot send at once. It waits here, where ranks apply,
// and the session gets only what it is about to send. A core has none for a clean link.
class CongestedLink {
 public:
  // A session's queue that is older than this is no mere burst in its pacer.
  static constexpr Duration kMaxSessionDelay = 10ms;

  RunScheduler& get_scheduler() { return scheduler_; }
  const RunScheduler& get_scheduler() const { return scheduler_; }

  // Whether the next run should go to `session` now.
  bool can_feed(const link::Session& session) const {
    return !scheduler_.is_empty() && session.get_queue_size() < session_queue_limit_;
  }

  // Twice what the session has just sent keeps it busy, and lets its rate grow.
  void update_queue_limit(TimePoint now, const link::Session& session) {
    if (now < sample_time_ + kMaxSessionDelay) return;
    const uint64_t sent_bytes = session.get_statistics().sent_bytes;
    const uint64_t increase = sent_bytes - std::min(sent_bytes, sampled_sent_bytes_);
    session_queue_limit_ = std::max(2 * increase, kMinSessionQueueLimit);
    sampled_sent_bytes_ = sent_bytes;
    sample_time_ = now;
  }

 private:
  static constexpr uint64_t kMinSessionQueueLimit = 4096;

  // A session holds video back only once its link has shown congestion.
  RunScheduler scheduler_{kMaxWaitingPacketCount, /*tolerates_bursts=*/false};
  uint64_t session_queue_limit_ = kMinSessionQueueLimit;
  uint64_t sampled_sent_bytes_ = UINT64_MAX;
  TimePoint sample_time_;
};

}  // namespace listcast::relay
