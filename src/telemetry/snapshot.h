// Copies of one relay thread's telemetry, which other threads may read.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "telemetry/episode_log.h"
#include "telemetry/loss_period.h"
#include "telemetry/loss_report.h"

namespace listcast::telemetry {

struct StreamLoss {
  StreamId stream;
  LossCount count;
};

// A hop's own counters.
struct Evidence {
  LossCount count;  // Before repair
  // For a link: the records that were still missing after repair.
  LossCount residual;
  // For a relay: its drops by DropReason, and the inbound datagrams missing while it overflowed.
  std::array<uint64_t, kRelayFaultCount> drop_counts{};
  uint64_t overflow_loss_count = 0;
  // The stream that lost the largest share on this hop.
  std::optional<StreamLoss> worst_stream;
};

struct VerdictKey {
  VerdictKind kind = VerdictKind::kLoss;
  PathHop hop;

  friend auto operator<=>(const VerdictKey&, const VerdictKey&) = default;
};

// Over ten times the calls of a busy relay.
inline constexpr size_t kMaxListedCallCount = 8192;

using CallSet = absl::btree_set<CallId>;

inline void insert_call(CallId call, CallSet& calls) {
  if (calls.size() < kMaxListedCallCount) calls.insert(call);
}

struct VerdictDetail {
  Evidence current;      // The loss window
  Evidence peak;         // The window with the most lost packets
  Evidence total;        // The verdict's whole period
  Duration max_delay{};  // For kSlow
  // For kSlow: the end of its latest delay of kSampleInterval or more.
  std::optional<TimePoint> stall_time;
  // For kClientQueue: the longest delays in the client's uplink and downlink during the drops.
  std::pair<Duration, Duration> max_queue_delays;
  SocketAddress client_address;  // For a client's hop
  std::string gateway_name;      // Empty unless that client is a gateway
  CallSet calls;
  // The source of the counts of `total`.
  LossPeriodSum periods;
};
using Verdict = Episode<VerdictKey, VerdictDetail>;

// Clients leave a failed or overloaded relay, and their senders learn of that, within this time.
// Their old sessions meanwhile look like dead links, and pauses within it are one failover.
inline constexpr Duration kFailoverDuration = 5s;
// Of one thread's degradations, and of its failovers.
inline constexpr size_t kMaxActiveEpisodeCount = 4096;
inline constexpr size_t kMaxEndedEpisodeCount = 1024;

struct DegradationKey {
  Hop receiver;
  uint64_t episode = 0;  // See LossReport

  friend auto operator<=>(const DegradationKey&, const DegradationKey&) = default;
};

// The hop with the highest loss ratio, from the probe whose path had the highest.
struct WorstHop {
  PathHop hop;
  double path_loss_ratio = 0;
};

// A receiver's own counts, from its latest LossReport of one episode.
struct DegradationDetail {
  // Returns nothing unless the counters on the worst flow's path show half of its loss ratio.
  std::optional<PathHop> find_lossy_hop() const {
    for (const WorstHop& worst : {after_repair, before_repair}) {
      if (2 * worst.path_loss_ratio >= peak.get_ratio()) return worst.hop;
    }
    return std::nullopt;
  }

  // The flow with the highest ratio in one loss window, that window, and the time from the flow's
  // first loss to its last.
  StreamLoss worst_flow;
  LossCount peak;
  Duration duration{};
  std::vector<StreamLoss> flows;
  std::vector<VideoOutage> video_outages;
  uint64_t lost_count = 0;
  RelayId relay = kNoRelay;  // That has received the report
  WorstHop after_repair;
  WorstHop before_repair;
};
using Degradation = Episode<DegradationKey, DegradationDetail>;

struct FailoverKey {
  CallId call{};
  RelayId primary{};
  RelayId backup{};

  friend auto operator<=>(const FailoverKey&, const FailoverKey&) = default;
};

struct FailoverDetail {
  uint64_t packet_count = 0;
  // The latest sender that has reported it as its own ClientFailover.
  std::optional<MemberId> reporting_member;
};
using Failover = Episode<FailoverKey, FailoverDetail>;

struct HopMeasurement {
  PathHop hop;
  LossCount count;     // Before repair
  LossCount residual;  // After repair
  Duration delay{};
  // False for a link that is silent, and so shows no gaps.
  bool is_responsive = true;
  // The part of a downlink's loss that the relay's queue has dropped.
  uint64_t queue_drop_count = 0;
};

// The path of a stream's latest probe to one receiver.
struct Trace {
  StreamId stream;
  MemberId receiver{};
  Duration age{};
  std::vector<HopMeasurement> hops;
  // The receiver's own counts of the loss window, unless it reports no loss of the stream.
  std::optional<LossCount> receiver_count;
};

// Returns the share of packets that `hops` lose together, by the field `count` of each.
inline double compute_path_loss_ratio(const auto& hops, LossCount HopMeasurement::*count) {
  double delivery_ratio = 1;
  for (const HopMeasurement& hop : hops) delivery_ratio *= 1 - (hop.*count).get_ratio();
  return 1 - delivery_ratio;
}

// A stream as its sender's latest probe has reached this relay.
struct IngressStream {
  StreamId stream;
  Duration age{};
  bool is_video = false;
  // See kWithheldVideoFlag.
  bool withholds_video = false;
  std::vector<MemberId> receivers;
};

struct AttachmentState {
  MemberId member{};
  bool is_responsive = false;
  Duration silence{};
};

// Returns the share of the stream's packets that the receiver has missed. Without its own counts,
// only relays and relay links count, because a home link's counts are of all its streams.
inline double compute_residual_loss_ratio(const Trace& trace) {
  if (trace.receiver_count) return trace.receiver_count->get_ratio();
  std::vector<HopMeasurement> hops = trace.hops;
  std::erase_if(hops, [](const HopMeasurement& hop) { return is_client_hop(hop.hop.type); });
  return compute_path_loss_ratio(hops, &HopMeasurement::residual);
}

// Datagram counts of the link to one neighbor. Outbound loss is what the neighbor reports.
struct LinkSnapshot {
  RelayId neighbor{};
  bool is_responsive = false;
  bool is_avoided = false;
  Duration rtt{};
  LossCount inbound_window;
  LossCount outbound_window;
  LossCount inbound_total;
  uint64_t sent_record_count = 0;  // Media records since the relay started
};

// Cumulative since the relay started.
struct RelayCounters {
  uint64_t received_record_count = 0;
  uint64_t delivered_record_count = 0;  // To clients
  uint64_t forwarded_record_count = 0;  // To neighbors
  uint64_t uncounted_record_count = 0;  // Of streams that did not fit the stream table
  uint64_t probe_count = 0;
  uint64_t failover_record_count = 0;
  std::array<uint64_t, kDropReasonCount> drop_counts{};
  LossCount uplink_total;
  LossCount downlink_total;
};

struct Snapshot {
  TimePoint time;
  RelayCounters counters;
  std::vector<LinkSnapshot> links;
  std::vector<Verdict> verdicts;
  std::vector<Degradation> degradations;
  std::vector<Failover> failovers;
  // When each neighbor last advertised a drain.
  std::map<RelayId, TimePoint> drain_times;
};

}  // namespace listcast::telemetry
