#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "link/send_drop_log.h"
#include "telemetry/attribution.h"
#include "telemetry/receiver_log.h"
#include "telemetry/snapshot.h"
#include "telemetry/stream_path.h"
#include "telemetry/stream_table.h"
#include "wire/records.h"

namespace listcast::telemetry {

// What all threads of a relay share. Only probes, samples and readers lock it.
struct SharedAttribution {
  explicit SharedAttribution(RelayId relay) : attribution(relay) {}

  std::vector<SocketAddress> list_peer_addresses() {
    const std::lock_guard lock(mutex);
    return attribution.list_peer_addresses();
  }

  // See Attribution::add_interface_drops.
  void add_interface_drops(TimePoint now, uint64_t receive_count, uint64_t send_count) {
    send_drops.add_unidentified_batches(send_count);
    const std::lock_guard lock(mutex);
    attribution.add_interface_drops(now, receive_count, send_count);
  }

  // It has its own lock.
  link::SendDropLog send_drops;
  std::recursive_mutex mutex;
  Attribution attribution;
  // Indexed by RelayId. The data path reads it without `mutex`.
  std::array<std::atomic<bool>, kMaxRelayId + 1> is_neighbor{};
};

struct TelemetryOptions {
  RelayId relay{};
  // Off keeps only relay and link totals: no stream counters, probes, listed verdicts or link
  // avoidance.
  bool is_enabled = true;
  // Over ten times the streams that cross a mean relay of the design target.
  size_t stream_capacity = 20'000;
  // A relay with one thread may leave it null.
  std::shared_ptr<SharedAttribution> shared;
  // True for one thread per relay. Its rounds judge the relay, and only its snapshots have links'
  // counters and verdicts.
  bool is_primary = true;
};

// A probe between receive_probe and the end of its forwarding. It does not outlive the record.
struct ReceivedProbe {
  TimePoint time;
  StreamId stream;
  StreamCounters* counters = nullptr;
  StreamPath* path = nullptr;
};

// The counters and traces of one relay thread, and the verdicts of its relay. Sans-I/O, in bounded
// memory. One thread at a time uses an instance.
class RelayTelemetry {
 public:
  explicit RelayTelemetry(const TelemetryOptions& options);

  bool is_enabled() const { return options_.is_enabled; }

  // Starts loading what count_received uses into the cache.
  void prefetch_stream(const StreamId& id) const { streams_.prefetch_stream(id); }

  // Counts `count` media records, not probes. Pass the result, which may be null, to count_sent
  // and count_dropped for the same records.
  StreamCounters* count_received(const StreamId& id, const Hop& from, size_t count = 1) {
    counters_.received_record_count += count;
    if (!options_.is_enabled) return nullptr;
    StreamCounters* stream = streams_.find_or_insert(id);
    if (stream == nullptr) {
      counters_.uncounted_record_count += count;
      return nullptr;
    }
    stream->received_count += count;
    if (!from.is_client()) stream->get_link_counter(from.relay, Direction::kInbound) += count;
    return stream;
  }

  // Returns what count_received returned, for a record that is sent again or shed. It keeps other
  // streams' pointers valid.
  StreamCounters* find_stream(const StreamId& id) { return streams_.find_stream(id); }

  // Counts `count` copies that a session accepted.
  void count_sent(StreamCounters* stream, const Hop& to, size_t count = 1) {
    if (to.is_client()) {
      counters_.delivered_record_count += count;
      return;
    }
    counters_.forwarded_record_count += count;
    sent_record_counts_[to_integer(to.relay) & kMaxRelayId] += count;
    if (stream != nullptr) stream->get_link_counter(to.relay, Direction::kOutbound) += count;
  }

  // Counts a record, or one branch of it, that was not offered to a session. A session's own drops
  // reach telemetry through sample_link.
  void count_dropped(StreamCounters* stream, DropReason reason, size_t count = 1) {
    if (stream == nullptr || !is_relay_fault(reason)) return count_dropped(reason, count);
    counters_.drop_counts[to_integer(reason)] += count;
    stream->dropped_count += count;
    stream->has_unreported_drops = has_stream_drops_ = true;
  }

  // Counts `count` further drops that belong to no known stream.
  void count_dropped(DropReason reason, uint64_t count = 1) {
    counters_.drop_counts[to_integer(reason)] += count;
    has_streamless_drops_ |= count > 0 && is_relay_fault(reason) && !is_kernel_drop(reason);
  }

  // Counts `count` records of stream `id` that were shed to fit the link to `neighbor`.
  void count_link_congestion(const StreamId& id, RelayId neighbor, size_t count);

  // Counts drops in the kernel. The other threads' next samples take them into account.
  void count_kernel_drops(TimePoint now, DropReason reason, uint64_t count);

  uint64_t get_drop_count(DropReason reason) const {
    return counters_.drop_counts[to_integer(reason)];
  }

  // Counts a media record that the link from `neighbor` delivered late, as it does after a repair.
  void count_repaired(TimePoint now, const StreamId& id, RelayId neighbor);

  // Takes a wire::kLossReportRecord of `client`. Returns false if it is malformed.
  bool receive_loss_report(TimePoint now, const Hop& client, ByteView record);

  // Takes the place of count_received for a probe. Returns nothing if the probe is to be discarded.
  std::optional<ReceivedProbe> receive_probe(TimePoint now, const StreamId& id, const Hop& from,
                                             ByteView payload);
  // Returns the payload for the branch to neighbor `to`, valid until the next call. Queue it with
  // the priority of the probe's class, so that it keeps its position in the stream.
  ByteView extend_probe(const ReceivedProbe& probe, RelayId to);
  // Takes the header of a probe from a client.
  static void note_ingress_probe(const ReceivedProbe& probe, const wire::MediaHeader& header);
  // Ends the probe's path at the local attachment of `receiver`. It is not sent to the client.
  void consume_probe(const ReceivedProbe& probe, MemberId receiver);

  // See LinkSample.
  void sample_link(TimePoint now, const Hop& hop, const link::SessionStatistics& statistics,
                   bool is_responsive, const SocketAddress& peer_address, bool is_idle = false,
                   TimePoint peer_deadline = TimePoint::min());
  // See Attribution::note_unheard_link.
  void note_unheard_link(TimePoint now, RelayId neighbor);
  // `neighbor` has advertised that it drains.
  void note_neighbor_drain(TimePoint now, RelayId neighbor) { drain_times_[neighbor] = now; }
  // Returns the time of each neighbor's latest note_neighbor_drain.
  const std::map<RelayId, TimePoint>& get_drain_times() const { return drain_times_; }
  // See Attribution::set_gateway.
  void set_gateway(const Hop& client, std::string gateway_name);
  // See Attribution::share_link.
  void share_link(TimePoint now, const Hop& member, const Hop& client);
  // See LinkMeter::discard_pending_loss.
  void discard_pending_loss(const Hop& client);
  void remove_link(const Hop& hop);
  // Moves the counters and traces of the calls that satisfy `is_moved` to another thread's
  // instance.
  void transfer_calls(const std::function<bool(CallId)>& is_moved, RelayTelemetry& target);

  // Records a list entry of `call` whose primary is unusable. `backup` is the relay that it was
  // rewritten to, or kNoRelay if it was dropped. Call it for every such entry.
  void record_failover(TimePoint now, CallId call, RelayId primary, RelayId backup);

  // Reports how long a packet waited in this relay, apart from the time that it was held on
  // purpose.
  void note_delay(Duration delay) { max_delay_ = std::max(max_delay_, delay); }

  // Reports a datagram that another thread has read and passed on, after `delay` in all.
  void note_misdirected_datagram(Duration delay) {
    has_misdirected_datagrams_ = true;
    note_delay(delay);
  }

  // Ends a sampling round.
  void handle_timeout(TimePoint now);

  // Whether routing should prefer a clean detour to the direct link. Changes only in sample_link.
  bool is_link_lossy(RelayId neighbor) const;

  // Includes the episodes that are active or were last seen at or after `since`.
  Snapshot take_snapshot(TimePoint now, TimePoint since = kNever) const;
  // Returns only the verdicts of a snapshot, at a cost that is independent of the link count.
  std::vector<Verdict> list_verdicts(TimePoint now, TimePoint since = kNever) const;
  // Adds the calls whose media crosses this relay to `calls`.
  void copy_calls(CallSet& calls) const;
  // Returns the paths of the call's flows that leave the overlay at this relay.
  std::vector<Trace> list_traces(TimePoint now, CallId call) const;
  // Returns the call's streams that enter the overlay at this relay.
  std::vector<IngressStream> list_ingress_streams(TimePoint now, CallId call) const;

 private:
  using PathKey = std::pair<StreamId, RelayId>;
  using PathHops = absl::InlinedVector<HopMeasurement, 2 * kMaxProbeBlockCount + 1>;

  void report_counts(TimePoint now);
  void report_dropped_calls(TimePoint now);
  void report_link_congestion();
  // Returns null if no episode can start.
  FailoverDetail* extend_failover(TimePoint now, const FailoverKey& key, TimePoint time);
  ProbeBlock measure_stream(const ReceivedProbe& probe, const Hop& from,
                            const BranchCounters& upstream);
  PathHops list_path_hops(TimePoint now, const StreamId& stream, const StreamPath& path,
                          MemberId receiver) const;

  TelemetryOptions options_;
  RelayCounters counters_;
  std::vector<uint64_t> sent_record_counts_;  // Indexed by RelayId
  // Since report_link_congestion.
  std::map<RelayId, Attribution::LinkCongestion> link_congestion_;
  StreamTable streams_;
  absl::flat_hash_map<PathKey, std::unique_ptr<StreamPath>> paths_;
  TimePoint next_sweep_time_;
  Duration max_delay_{};                    // Since report_counts
  bool has_misdirected_datagrams_ = false;  // Since report_counts
  // Whether this thread dropped a record of a known or an unknown stream since
  // report_dropped_calls.
  bool has_stream_drops_ = false;
  bool has_streamless_drops_ = false;
  std::shared_ptr<SharedAttribution> shared_;
  Attribution& attribution_;
  // What `attribution_` has of `counters_`.
  RelayCounters reported_counters_;
  ReceiverLog receivers_;
  EpisodeLog<FailoverKey, FailoverDetail> failovers_;
  ProbeBuffer probe_buffer_{};
  std::map<RelayId, TimePoint> drain_times_;
};

}  // namespace listcast::telemetry
