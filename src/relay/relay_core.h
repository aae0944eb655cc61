#pragma once

#include <map>

#include "relay/attachments.h"
#include "relay/congested_link.h"
#include "relay/drop_notice_buffer.h"
#include "relay/hold_policy.h"
#include "relay/load.h"
#include "relay/neighbors.h"
#include "relay/round_budget.h"

namespace listcast::relay {

struct Branch;
class ListSplit;

struct RelayOptions {
  // In the topology, also after a reload.
  RelayId relay{};
  // For ticket expiry only.
  std::function<WallTime()> read_wall_clock;
  // Shared by all cores of the relay. A single core may leave it null.
  std::shared_ptr<CoreGroup> group;
};

// One thread's part of a relay. Sans-I/O and single-threaded. It forwards by the list in each
// packet and keeps no forwarding state per call or stream.
class RelayCore final : private MediaHandler {
 public:
  // The sinks are the thread's client and peer sockets. They and `random` outlive the core.
  RelayCore(TimePoint now, const RelayOptions& options, const RelayConfig& config,
            DatagramSink& client_sink, DatagramSink& peer_sink, Random& random);

  // These decrypt in place. Batches cost much less than their datagrams one by one.
  void handle_client_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  void handle_peer_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  // These take Backlog::age as the read delay.
  void handle_client_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
    handle_client_batches(now, {{{source, datagram, datagram.size(), {}, input_delay_}}});
  }
  void handle_peer_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
    handle_peer_batches(now, {{{source, datagram, datagram.size(), {}, input_delay_}}});
  }
  // Applies to the datagrams that follow.
  void set_backlog(TimePoint now, const Backlog& backlog);
  // Call it every 50 to 100 ms while the core runs.
  void set_load(TimePoint now, const Load& load);

  // Call it at get_next_deadline(), and after each batch of datagrams.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  void apply_config(TimePoint now, const RelayConfig& config);

  // Moves `slots` to another core of the group, with their sessions and waiting packets. They
  // belong to this core and exclude kControlSlot. Neither core may run during the call.
  void transfer_slots(TimePoint now, const SlotSet& slots, RelayCore& target);

  // Asks the clients to move. Forwarding continues.
  void start_drain(TimePoint now);
  // Whether a drain has moved all traffic away, or has reached its deadline.
  bool is_drained(TimePoint now) const;
  // Tells clients and neighbors that the relay stops, which spares them the silence timeout.
  void close_sessions(TimePoint now);

  // If this is not zero, the driver may read and call handle_timeout just once per tick. A wakeup
  // costs as much as forwarding several packets.
  Duration get_tick() const;
  // Whether the core has forwarded audio, video or bulk data in the last second.
  bool has_live_tracks(TimePoint now) const { return now - 1s < last_track_packet_time_; }
  // If so, the driver should read and call handle_timeout again without waiting for the tick.
  bool has_waiting_video() const;
  // How long the oldest video has waited for the thread.
  Duration get_video_delay(TimePoint now) const { return scheduler_.get_delay(now); }
  // Whether that video has missed its deadline, or is shed.
  bool is_video_late() const { return scheduler_.is_congested(); }
  const WorkCounts& get_work() const { return work_; }
  // The load has jumped, so batching must not wait for the smoothed utilization.
  void start_holding() { hold_policy_.start_holding(); }
  // Whether the thread is behind, or has just been.
  bool is_overloaded(TimePoint now) const;
  size_t get_attachment_count() const { return attachments_.get_count(); }
  const Attachments& get_attachments() const { return attachments_; }
  const RouteTable& get_routes() const { return neighbors_.get_routes(); }
  telemetry::RelayTelemetry& get_telemetry() { return telemetry_; }

 private:
  // What ListSplit asks about the packet that is being forwarded.
  struct Network;
  using SharedDownlinks = absl::InlinedVector<Downlink*, wire::kMaxReceiverCount>;
  // Malformed, unauthenticated, replayed and of another version.
  using InvalidDatagramCounts = std::array<uint64_t, 4>;

  // forwarding.cc
  void handle_media(TimePoint now, TimePoint arrival_time, const telemetry::Hop& from,
                    const wire::MediaRecord& record) override;
  void handle_path_suspect(TimePoint now, const telemetry::Hop& to,
                           link::Session& session) override;
  void forward_runs(TimePoint now);
  void forward_run(TimePoint now, const PacketRun& run);
  void forward_probe(TimePoint now, const PacketRun& run);
  TimePoint get_downlink_deadline(TimePoint now, const PacketRun& run) const;
  void send_copies(TimePoint now, const PacketRun& run, const ListSplit& split,
                   telemetry::StreamCounters* stream);
  void send_local_copies(TimePoint now, const PacketRun& run, const wire::ReceiverList& receivers,
                         telemetry::StreamCounters* stream);
  // For a downlink that does not read the call's log now. Returns how many its session took.
  size_t queue_copies(TimePoint now, const PacketRun& run, const Downlink& downlink,
                      const wire::ReceiverList& receivers, link::SendOptions options,
                      bool is_flood) const;
  // It clears the entries of `downlinks`.
  void send_shared_copies(TimePoint now, const PacketRun& run, SharedDownlinks& downlinks,
                          link::SendOptions options, bool is_flood);
  void count_undeliverable(TimePoint now, const PacketRun& run, const ListSplit& split,
                           telemetry::StreamCounters* stream);
  void send_branch(TimePoint now, const PacketRun& run, const Branch& branch,
                   telemetry::StreamCounters* stream);
  // Splits the lists of the runs that wait for the link to `neighbor` again.
  void reroute_waiting_video(TimePoint now, RelayId neighbor);
  bool send_transit_record(TimePoint now, const PacketRun& run, const Branch& branch,
                           const wire::MediaHeader& header, ByteView payload);

  // shedding.cc
  TimePoint get_shedding_deadline() const;
  void schedule_run(TimePoint now, PacketRun&& run);
  void shed_for_thread(TimePoint now, const PacketRun& run);
  void shed_for_link(TimePoint now, RelayId neighbor, const PacketRun& run);
  void forward_waiting_video(TimePoint now);
  // Returns false if the link to the branch's next hop is clean.
  bool try_schedule_branch(TimePoint now, const PacketRun& run, const Branch& branch);
  // Returns whether the link is still congested.
  bool feed_link(TimePoint now, RelayId neighbor, CongestedLink& link);

  // slot_transfer.cc
  void dispatch_batches(TimePoint now, std::span<const ReceivedBatch> batches,
                        link::Endpoint& endpoint);
  void handle_messages(TimePoint now);

  // placement.cc
  bool handle_peer_record(TimePoint now, RelayId neighbor, uint8_t type, ByteView record) override;
  void prepare_peer_feedback(TimePoint now, RelayId neighbor, link::Session& session) override;
  RelayId find_move_target(TimePoint now, CallId call) override;
  void offer_calls(TimePoint now);
  std::vector<LoadTable::Candidate> list_candidates() const;
  void send_placement(TimePoint now, RelayId neighbor, wire::Placement placement);

  InvalidDatagramCounts count_invalid_datagrams();
  void sample_counters(TimePoint now);

  RelayId self_;
  std::shared_ptr<CoreGroup> group_;
  size_t index_;  // In `group_`
  TimePoint start_time_;
  std::shared_ptr<const topology::Topology> topology_;
  cluster::RelayConfig settings_;
  telemetry::RelayTelemetry telemetry_;
  Attachments attachments_;
  Neighbors neighbors_;
  HoldPolicy hold_policy_;
  std::shared_ptr<LoadTable> load_table_;
  // The load table's move count that the attachments know.
  uint64_t move_count_ = 0;
  TimePoint offer_time_;
  TimePoint call_check_time_;
  // The invalid datagrams up to the last round of offers.
  uint64_t offer_invalid_count_ = 0;
  absl::flat_hash_map<RelayId, TimePoint> load_report_times_;
  // How long the datagrams that are being handled have waited.
  Duration input_delay_{};
  // Of the latest set_backlog.
  TimePoint read_time_;
  std::vector<CoreMessage> messages_;
  std::vector<PacketRun> runs_;
  RoundBudget round_budget_;
  // The video that waits for the thread.
  RunScheduler scheduler_{kMaxWaitingPacketCount, /*tolerates_bursts=*/true};
  std::map<RelayId, CongestedLink> congested_links_;
  DropNoticeBuffer drop_notices_;
  // The larger of the thread's and the relay's. It rises at once and falls gradually.
  double utilization_ = 0;
  // The utilization that forwarding all offered work would cause, at most.
  double demand_ = 0;
  // Its mean over about 400 ms, up to the start of shedding.
  double demand_before_shedding_ = 0;
  // Until then, a peer's silence may be due to this thread's late reads.
  TimePoint stall_end_;
  WorkCounts work_;
  // At the last round of offers.
  WorkCounts offer_work_;
  // The offered work that the load table has.
  uint64_t reported_work_ = 0;
  TimePoint sample_time_;
  TimePoint last_media_time_ = TimePoint::min();
  TimePoint earliest_drain_end_ = kNever;
  TimePoint drain_deadline_ = kNever;
  TimePoint last_track_packet_time_ = TimePoint::min();
  // The endpoints' drop counts that telemetry already has.
  InvalidDatagramCounts reported_drop_counts_{};
};

}  // namespace listcast::relay
