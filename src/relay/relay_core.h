#pragma once

#include "relay/attachments.h"
#include "relay/hold_policy.h"
#include "relay/load_shedder.h"
#include "relay/neighbors.h"
#include "relay/video_queue.h"

namespace listcast::relay {

struct Branch;

struct RelayOptions {
  // In the topology, also after a reload.
  RelayId relay{};
  uint16_t worker_index = 0;
  // For ticket expiry only.
  std::function<WallTime()> read_wall_clock;
  // Needed only if the relay has several workers.
  CopyRateExchange exchange_copy_rate;
};

// One worker of a relay. Sans-I/O and single-threaded. It forwards by the list in each packet and
// keeps no forwarding state per call or stream.
class RelayCore final : private MediaHandler {
 public:
  // The sinks are the worker's client and peer sockets. They and `random` outlive the core.
  RelayCore(TimePoint now, const RelayOptions& options, const RelayConfig& config,
            DatagramSink& client_sink, DatagramSink& peer_sink, Random& random);

  // These decrypt in place. Batches cost much less than their datagrams one by one.
  void handle_client_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  void handle_peer_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  void handle_client_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
    handle_client_batches(now, {{{source, datagram, datagram.size()}}});
  }
  void handle_peer_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
    handle_peer_batches(now, {{{source, datagram, datagram.size()}}});
  }
  // Applies to the datagrams that follow.
  void set_backlog(TimePoint now, Backlog backlog);

  // Call it at get_next_deadline(), and after each batch of datagrams.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  void apply_config(TimePoint now, const RelayConfig& config);

  // Asks the clients to move. Forwarding continues.
  void start_drain(TimePoint now);
  // Whether a drain has moved all traffic away, or has reached its deadline.
  bool is_drained(TimePoint now) const;
  // Tells clients and neighbors that the relay stops, which spares them the silence timeout.
  void close_sessions(TimePoint now);

  // If this is not zero, the driver may read and call handle_timeout just once per tick. A wakeup
  // costs as much as forwarding several packets.
  Duration get_tick() const { return hold_policy_.get_tick(); }
  // Whether the worker has forwarded audio or video in the last second.
  bool has_live_tracks(TimePoint now) const { return now - 1s < last_track_packet_time_; }
  void set_thread_busy(bool is_busy) { hold_policy_.set_thread_busy(is_busy); }
  // If so, the driver should read and call handle_timeout again without waiting for the tick.
  bool has_waiting_video() const { return video_queue_.get_oldest_read_time() != kNever; }
  size_t get_attachment_count() const { return attachments_.get_count(); }
  telemetry::RelayTelemetry& get_telemetry() { return telemetry_; }

 private:
  // What ListSplit asks about the packet that is being forwarded.
  struct Network;
  // Malformed, unauthenticated and replayed.
  using InvalidDatagramCounts = std::array<uint64_t, 3>;

  void handle_media(TimePoint now, const telemetry::Hop& from,
                    const wire::MediaRecord& record) override;
  void forward_batch(TimePoint now);
  void forward_waiting_video(TimePoint now);
  void forward_packet(TimePoint now, const Packet& packet);
  void forward_media(TimePoint now, const Packet& packet);
  void forward_probe(TimePoint now, const Packet& packet);
  bool send_branch(TimePoint now, const telemetry::Hop& from, wire::MediaHeader header,
                   const Branch& branch, ByteView payload);
  InvalidDatagramCounts count_invalid_datagrams();
  void sample_counters(TimePoint now);

  RelayId self_;
  cluster::RelayConfig settings_;
  telemetry::RelayTelemetry telemetry_;
  Attachments attachments_;
  Neighbors neighbors_;
  HoldPolicy hold_policy_;
  LoadShedder shedder_;
  std::vector<Packet> batch_;
  VideoQueue video_queue_;
  TimePoint sample_time_;
  TimePoint last_media_time_ = TimePoint::min();
  TimePoint earliest_drain_end_ = kNever;
  TimePoint drain_deadline_ = kNever;
  TimePoint last_track_packet_time_ = TimePoint::min();
  // The endpoints' drop counts that telemetry already has.
  InvalidDatagramCounts reported_drop_counts_{};
};

}  // namespace listcast::relay
