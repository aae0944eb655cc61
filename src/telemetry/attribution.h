#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "telemetry/link_avoidance.h"
#include "telemetry/link_meter.h"
#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Judges the hops whose own counters this relay holds: itself, its inbound relay links and its
// clients' home links. Only the receiving end judges a relay link, because only it can tell link
// loss from its own socket overflow.
class Attribution {
 public:
  explicit Attribution(RelayId relay);

  // Adds the session's queue drops and home-link totals to `counters`.
  void sample_link(TimePoint now, const Hop& hop, const link::SessionStatistics& statistics,
                   bool is_responsive, const SocketAddress& peer_address, RelayCounters& counters);
  void remove_link(const Hop& hop);
  // Judges the relay itself, and ends the verdicts that no longer hold.
  void finish_round(TimePoint now, const RelayCounters& counters);

  // Evidence from probes: one stream's loss on the link from `neighbor`, or inside this relay.
  void note_link_stream(TimePoint now, RelayId neighbor, const StreamLoss& loss);
  void note_relay_stream(TimePoint now, const StreamLoss& loss);
  void note_upstream_send_failure(TimePoint now, RelayId neighbor);

  // Returns an empty meter for a hop that has not been sampled.
  const LinkMeter& get_meter(const Hop& hop) const;
  // Includes the records that the relay dropped to fit the downlink.
  LossCount get_downlink_loss(TimePoint now, const Hop& client) const;
  // Whether the socket that receives from `hop` overflowed recently.
  bool is_overflowing(TimePoint now, const Hop& hop) const;
  uint64_t count_recent_send_failures(TimePoint now) const;
  bool is_neighbor(RelayId relay) const { return neighbors_.contains(relay); }
  bool is_link_avoided(RelayId neighbor) const;

  std::vector<LinkSnapshot> list_links(TimePoint now) const;
  std::vector<Verdict> list_verdicts(TimePoint now, TimePoint since) const {
    return verdicts_.list_episodes(now, since);
  }

 private:
  // The stream with the highest loss ratio among recent probes.
  class WorstStream {
   public:
    void add_loss(TimePoint now, const StreamLoss& loss);
    std::optional<StreamLoss> get_loss(TimePoint now) const;

   private:
    std::optional<StreamLoss> loss_;
    TimePoint update_time_;
  };

  struct Neighbor {
    LinkMeter meter;
    LinkAvoidance avoidance;
    WorstStream worst_stream;
    LossCount inbound_total;
    bool is_responsive = false;
    std::optional<TimePoint> last_responsive_time;
    TimePoint send_failure_end_time;
  };

  struct Client {
    LinkMeter meter;
    LossWindow congestion;
  };

  void sample_neighbor(TimePoint now, RelayId relay, const link::SessionStatistics& statistics,
                       bool is_responsive, RelayCounters& counters);
  void sample_client(TimePoint now, const Hop& hop, const link::SessionStatistics& statistics,
                     bool is_responsive, const SocketAddress& address, RelayCounters& counters);
  void record_overflow_loss(TimePoint now, const LinkMeter& meter);
  void update_drop_windows(TimePoint now, const RelayCounters& counters);
  uint64_t count_recent_drops(TimePoint now, DropReason reason) const;
  // Raises or extends the verdict if `evidence` supports it, and returns it. Otherwise null.
  VerdictDetail* evaluate_hop(TimePoint now, const VerdictKey& key, const Evidence& evidence);
  VerdictDetail* raise_verdict(TimePoint now, const VerdictKey& key, const Evidence& evidence);
  void add_affected_call(const PathHop& hop, const StreamLoss& loss);

  RelayId relay_;
  std::map<RelayId, Neighbor> neighbors_;
  absl::flat_hash_map<Hop, std::unique_ptr<Client>> clients_;
  EpisodeLog<VerdictKey, VerdictDetail> verdicts_;

  std::array<LossWindow, kRelayFaultCount> drop_windows_;
  std::array<uint64_t, kRelayFaultCount> previous_drop_counts_{};
  LossWindow received_window_;
  uint64_t previous_received_count_ = 0;
  WorstStream worst_relay_stream_;
  // Over this round's links: the loss that socket overflow explains, and whether one link's share
  // alone would have been a verdict.
  uint64_t overflow_loss_count_ = 0;
  bool has_significant_overflow_loss_ = false;
};

}  // namespace listcast::telemetry
