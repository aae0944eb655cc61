#pragma once

#include "client/paths/path_monitor.h"
#include "client/rate/capacity_estimator.h"
#include "client/rate/pacer.h"
#include "client/rate/saturation_detector.h"
#include "client/rate/uplink_prober.h"

namespace listcast::client {

// Estimates both directions of the home link from the feedback of the sessions that carry media,
// paces the uplink, and has the relay pace the downlink (docs/home-links.md). It counts what the
// client sends by being the link layer's sink.
class RateController final : public DatagramSink {
 public:
  // The bits per second that the allocations would use on an unlimited link, and whether they have
  // to withhold anything.
  struct Demand {
    double bits_per_second = 0;
    bool is_restricted = false;
  };

  RateController(DatagramSink& sink, Pacer& pacer, const PeerTable& peers,
                 const AttachmentSet& attachments)
      : sink_(sink), pacer_(pacer), attachments_(attachments), prober_(pacer, peers, attachments) {}

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  // Dates what has been sent since the previous call.
  void commit_sent_bytes(TimePoint now);
  void count_received_datagram(TimePoint now, const SocketAddress& source, size_t size);

  void handle_established(const link::Session& session);
  // Returns whether a budget has changed enough to repeat the allocation.
  bool handle_feedback(TimePoint now, link::Session& session, const link::FeedbackSample& sample);

  // With direct receivers the uplink is budgeted even before it has shown a limit.
  void set_mode(TimePoint now, TransportMode mode);
  void set_demand(TimePoint now, Demand uplink, Demand downlink);

  // The capacity to allocate, or nothing for a link without a known limit.
  std::optional<double> get_uplink_capacity() const;
  std::optional<double> get_downlink_capacity() const;
  bool may_relay_hold() const { return may_relay_hold_; }

  void handle_timeout(TimePoint now) { prober_.handle_timeout(now, sent_bytes_); }
  TimePoint get_next_deadline() const { return prober_.get_next_deadline(); }

 private:
  PathMonitor& get_path(TimePoint now, const link::Session& session);
  // All paths share the home link, so the least delayed one shows its queue.
  Duration find_shared_queue_delay(TimePoint now, QueueDelayFilter PathMonitor::*direction) const;
  void handle_stall(TimePoint now);
  // Returns whether the new counters show the loss of a burst.
  bool update_delivery_ratio(TimePoint now, PathMonitor& path,
                             const link::DirectionCounters& outbound);
  void estimate_uplink(TimePoint now, PathMonitor& path, const link::FeedbackSample& sample);
  void estimate_downlink(TimePoint now, PathMonitor& path, const link::DirectionCounters& inbound);
  void handle_uplink_saturation(TimePoint now, double bits_per_second, Duration queue_delay);
  void probe_uplink(TimePoint now);
  void control_downlink(TimePoint now);
  void update_pacer(TimePoint now);

  DatagramSink& sink_;
  Pacer& pacer_;
  const AttachmentSet& attachments_;
  UplinkProber prober_;
  std::vector<PathMonitor> paths_;
  bool may_relay_hold_ = true;
  bool has_direct_receivers_ = false;
  TimePoint stall_end_time_ = TimePoint::min();

  // The uplink keeps its whole margin, because it must never be offered more than it carries.
  CapacityEstimator uplink_{{.rising_burst_duration = 40ms, .rising_probe_duration = 130ms}};
  SaturationDetector uplink_detector_;
  Demand uplink_demand_;
  double allocated_uplink_capacity_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t committed_sent_bytes_ = 0;
  // Uncommitted MTU probes and handshakes. No feedback reports their loss.
  uint64_t unreported_bytes_ = 0;
  // Decaying sums over all paths, for the recent delivery ratio.
  double uplink_expected_count_ = 0;
  double uplink_received_count_ = 0;
  TimePoint uplink_feedback_time_;
  TimePoint uplink_uncongested_time_;
  TimePoint uplink_saturation_time_ = TimePoint::min();
  // Pacing outlasts the last direct receiver until then.
  TimePoint pacing_end_time_ = TimePoint::min();
  bool is_uplink_paced_ = false;

  // A relay can only send bursts.
  CapacityEstimator downlink_{{.rising_burst_duration = 60ms, .max_margin_refund = 1.08}};
  SaturationDetector downlink_detector_;
  Demand downlink_demand_;
  double allocated_downlink_capacity_ = 0;
  DeliverySample downlink_totals_;
  TimePoint receive_time_;
  // The last instruction to the relay, when to repeat it, and until when.
  const link::Session* controlled_session_ = nullptr;
  uint32_t pacing_rate_kbps_ = 0;
  TimePoint control_time_;
  TimePoint control_end_time_ = TimePoint::min();
};

}  // namespace listcast::client
