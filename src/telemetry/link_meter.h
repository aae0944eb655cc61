#pragma once

#include <optional>

#include "base/socket_address.h"
#include "link/types.h"
#include "telemetry/drop_allowance.h"
#include "telemetry/interface_send_loss.h"
#include "telemetry/loss_period.h"

namespace listcast::telemetry {

// A node's cumulative drops of inbound datagrams, which may be of any session or of a stranger.
struct ReceiveDropCounts {
  uint64_t socket_batch_count = 0;
  uint64_t interface_datagram_count = 0;
};

// One reading of a session.
struct LinkSample {
  const link::SessionStatistics& statistics;
  bool is_responsive = false;
  SocketAddress peer_address;
  // The session has had no media within the loss window, so the age of its gaps is unknown, and
  // the next sample may come at any time.
  bool is_idle = false;
  // Until this time, a queue or an idle peer explains that no datagram arrives.
  TimePoint peer_deadline = TimePoint::min();
};

// Missing datagrams that this node has dropped itself.
struct HostLoss {
  uint64_t socket_overflow_count = 0;
  uint64_t interface_receive_count = 0;
  uint64_t send_failure_count = 0;
  uint64_t interface_send_count = 0;

  uint64_t count_inbound() const { return socket_overflow_count + interface_receive_count; }
  uint64_t count_outbound() const { return send_failure_count + interface_send_count; }
};

// What one sample added.
struct LinkIncrement {
  LossCount inbound;
  LossCount outbound;
  // Like `inbound`, but with every gap at once, although a reordered datagram may still fill it.
  LossCount unsettled_inbound;
  uint64_t outbound_gap_count = 0;
  // Each end has received most of the datagrams that it has learned of, and at least one.
  bool has_two_way_traffic = false;
  uint64_t queue_drop_count = 0;
  // A part of `queue_drop_count`, see link::SessionStatistics.
  uint64_t outage_drop_count = 0;
  HostLoss host_loss;
  // What the peer's feedback has said of itself, and of the direction to it.
  bool has_peer_stalled = false;
  bool is_unheard = false;
};

struct RawLoss {
  LossWindow raw;
  LossPeriodTracker periods;
};

// The loss of one direction of a link, whose `raw` counts datagrams.
struct LinkLoss : RawLoss {
  LossWindow residual;  // Records
};

// Turns a session's cumulative datagram counters into loss windows. It charges each missing
// datagram to one of the sending host, the receiving host and the link, in this order. Counters
// that restart, or that a peer misreports, never produce loss in the inbound window.
class LinkMeter {
 public:
  LinkMeter() = default;
  // Only drops beyond `receive_drops` can be the session's.
  explicit LinkMeter(const ReceiveDropCounts& receive_drops) : receive_drops_(receive_drops) {}

  // The sample includes the datagrams that reached the host until `arrival_time`.
  LinkIncrement add_sample(TimePoint now, const LinkSample& sample,
                           const ReceiveDropCounts& receive_drops, TimePoint arrival_time);

  // Discards every gap in the counters until datagrams have arrived in two more samples, by which
  // time both ends have seen the gaps of an outage.
  void discard_pending_loss() { discarding_sample_count_ = 2; }
  // Discards the gaps of a direction that has paused. They settle only with later datagrams, and
  // would then count as recent loss.
  void discard_stale_gaps(TimePoint now);
  // Call it before add_sample. If `statistics` ends a pause of the inbound direction and misses no
  // record, its gaps are not of the new media, and are dated before the pause. Those of an idle
  // session are discarded, as at its next keepalive.
  void backdate_inbound_gaps(TimePoint now, const link::SessionStatistics& statistics);

  const LinkLoss& get_inbound() const { return inbound_.loss; }
  const LinkLoss& get_outbound() const { return outbound_.loss; }
  // The inbound datagrams that this node has dropped itself.
  const LossWindow& get_overflow_loss() const { return overflow_loss_; }
  // The same for the outbound datagrams of the loss window.
  LossCount get_send_loss(TimePoint now) const;
  // The `is_idle` of the latest sample.
  bool was_idle() const { return was_idle_; }
  uint32_t get_restart_count() const { return restart_count_; }
  Duration get_rtt() const { return previous_.smoothed_rtt; }
  TimePoint get_echo_time() const { return previous_.latest_rtt_time; }

 private:
  struct DirectionMeter {
    void discard_gaps(const link::DirectionCounters& counters);
    // Adds `sent_count` datagrams and the new loss, of at most `max_lost_count`, and returns them.
    LossCount add_counters(TimePoint now, uint64_t sent_count, uint64_t max_lost_count,
                           const link::DirectionCounters& previous,
                           const link::DirectionCounters& current);

    // Settled loss counts only above this value.
    uint64_t baseline = 0;
    int settling_sample_count = 0;
    uint64_t previous_sent_count = 0;
    // Of the last sample with a new datagram.
    TimePoint progress_time;
    // Of the last sample with a new gap.
    TimePoint gap_time;
    // The counters below `pause_counter` were sent by `pause_time`, and reported after a pause.
    uint64_t pause_counter = 0;
    TimePoint pause_time;
    // kNever, unless the gaps of `gap_time` may all be from before a pause that began then.
    TimePoint paused_gap_time = kNever;
    LinkLoss loss;
  };

  // They refer to the counters of one epoch.
  struct Allowances {
    DropAllowance peer;
    DropAllowance socket_overflow;
    DropAllowance interface_receive;
    DropAllowance send_failure;
    DropAllowance interface_send;
  };

  void add_host_drops(TimePoint now, const link::SessionStatistics& previous,
                      const link::SessionStatistics& current,
                      const ReceiveDropCounts& receive_drops);

  link::SessionStatistics previous_;
  ReceiveDropCounts receive_drops_;
  std::optional<TimePoint> sample_time_;
  bool was_idle_ = false;
  uint32_t restart_count_ = 0;
  int discarding_sample_count_ = 0;
  Allowances allowances_;
  DirectionMeter inbound_;
  DirectionMeter outbound_;
  LossWindow overflow_loss_;
  LossWindow send_failure_loss_;
  InterfaceSendLoss interface_send_loss_;
};

}  // namespace listcast::telemetry
