#include "client/rate/uplink_prober.h"

namespace listcast::client {
namespace {

// Each step sends a feedback frame, which measures when the earlier steps left the queue. On a
// fast link the burst has left after the first interval.
constexpr Duration kFirstStepInterval = 1ms;
constexpr Duration kStepInterval = 8ms;
// Spreading the padding keeps it from queueing in any one receiver's downlink.
constexpr double kMaxPaddingSize = 3600;

}  // namespace

void UplinkProber::start_probe(TimePoint now, const Probe& probe, uint64_t sent_bytes) {
  probe_ = probe;
  next_deadline_ = start_time_ = now;
  start_bytes_ = sent_bytes;
  step_count_ = 0;
}

void UplinkProber::handle_timeout(TimePoint now, uint64_t sent_bytes) {
  if (now < next_deadline_) return;
  link::Session* session = select_session();
  if (session == nullptr) return stop_probe();
  const bool is_burst = step_count_++ == 0;
  if (!is_burst) session->probe_peer(now);
  if (!is_burst && now >= start_time_ + probe_.duration) return stop_probe();
  next_deadline_ = now + (is_burst ? kFirstStepInterval : kStepInterval);

  const double due_size =
      probe_.burst_size + probe_.bits_per_second / 8 * to_seconds(now - start_time_);
  // Queued video serves as well as padding. A late timer must not cause a larger burst.
  double size = pacer_.send_queued_packets(
      now, std::min<double>(due_size - (sent_bytes - start_bytes_), probe_.burst_size));
  while (size > 0) {
    session->send_padding(now, std::min(size, kMaxPaddingSize));
    size -= kMaxPaddingSize;
    if (size > 0) session = select_session();
  }
}

link::Session* UplinkProber::select_session() {
  absl::InlinedVector<link::Session*, kMaxPeerCount + 1> sessions;
  if (attachments_.has_relay()) sessions.push_back(attachments_.get_primary_session());
  for (const Peer& peer : peers_.list_peers()) {
    link::Session* session = peer.route == Route::kDirect ? peer.find_direct_session() : nullptr;
    if (session && session->is_responsive()) sessions.push_back(session);
  }
  return sessions.empty() ? nullptr : sessions[session_index_++ % sessions.size()];
}

}  // namespace listcast::client
