#pragma once

#include <optional>

#include "base/socket_address.h"
#include "link/types.h"
#include "telemetry/drop_allowance.h"
#include "telemetry/gap_log.h"
#include "telemetry/interface_send_loss.h"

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
  // How much later than at other links of the node a gap shows in `statistics`.
  Duration extra_gap_delay{};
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
  // This node's queues have dropped datagrams that may be the link's. Their gaps show later.
  bool has_own_send_drops = false;
  // What the peer's feedback has said of itself, and of the direction to it.
  bool has_peer_stalled = false;
  bool is_unheard = false;
};

// Turns a session's cumulative datagram counters into loss windows. It charges each missing
// datagram to one of the sending host, the receiving host and the link, in this order. Counters
// that restart, or that a peer misreports, never produce loss in the inbound window.
class LinkMeter {
 public:
  LinkMeter() = default;
  // Only drops beyond `receive_drops` can be the session's.
  LinkMeter(const ReceiveDropCounts& receive_drops, bool is_client)
      : receive_drops_(receive_drops), is_client_(is_client) {}

  // The sample includes the datagrams that reached the host until `arrival_time`.
  LinkIncrement add_sample(TimePoint now, const LinkSample& sample,
                           const ReceiveDropCounts& receive_drops, TimePoint arrival_time);

  // Discards every gap in the counters until datagrams have arrived in two more samples, by which
  // time both ends have seen the gaps of an outage.
  void discard_pending_loss() { discarding_sample_count_ = 2; }

  const LinkLoss& get_inbound() const { return inbound_.loss; }
  const LinkLoss& get_outbound() const { return outbound_.loss; }
  // The inbound datagrams that this node has dropped itself.
  const LossWindow& get_overflow_loss() const { return overflow_loss_; }
  // The same for the outbound datagrams of the loss window.
  LossCount get_send_loss(TimePoint now) const;
  // The `is_idle` of the latest sample.
  bool was_idle() const { return was_idle_; }
  std::optional<TimePoint> get_sample_time() const { return sample_time_; }
  uint32_t get_restart_count() const { return restart_count_; }
  Duration get_rtt() const { return previous_.smoothed_rtt; }
  TimePoint get_echo_time() const { return previous_.latest_rtt_time; }

 private:
  struct DirectionMeter {
    // Adds `sent_count` datagrams and the newly settled loss, of at most `max_lost_count`, and
    // returns them. `range` has the new gaps of the counters.
    LossCount add_range(TimePoint now, GapLog::Range range, uint64_t sent_count,
                        uint64_t max_lost_count, const link::DirectionCounters& previous,
                        const link::DirectionCounters& current);
    // The same for a sample that measures nothing.
    void skip_range(const GapLog::Range& range, const link::DirectionCounters& previous,
                    const link::DirectionCounters& current);

    GapLog gaps;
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

  // These return the gaps that have opened between `previous` and `current`, which is of `time`.
  GapLog::Range date_inbound_gaps(TimePoint time, const link::SessionStatistics& previous,
                                  const link::SessionStatistics& current, bool was_idle);
  GapLog::Range date_outbound_gaps(TimePoint time, const link::SessionStatistics& previous,
                                   const link::SessionStatistics& current);
  void add_host_drops(TimePoint now, const link::SessionStatistics& previous,
                      const link::SessionStatistics& current,
                      const ReceiveDropCounts& receive_drops);

  link::SessionStatistics previous_;
  ReceiveDropCounts receive_drops_;
  std::optional<TimePoint> sample_time_;
  bool is_client_ = true;
  bool was_idle_ = false;
  uint32_t restart_count_ = 0;
  int discarding_sample_count_ = 0;
  Allowances allowances_;
  DirectionMeter inbound_;
  DirectionMeter outbound_;
  // Of the last sample with a new inbound datagram.
  TimePoint receive_time_;
  SendTimeLog send_times_;
  // The gaps below this outbound counter are of an idle time, and no loss.
  uint64_t idle_sent_count_ = 0;
  uint64_t previous_outbound_count_ = 0;
  LossWindow overflow_loss_;
  LossWindow send_failure_loss_;
  InterfaceSendLoss interface_send_loss_;
};

}  // namespace listcast::telemetry
