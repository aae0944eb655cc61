#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "telemetry/congestion_filter.h"
#include "telemetry/delay_meter.h"
#include "telemetry/link_avoidance.h"
#include "telemetry/link_meter.h"
#include "telemetry/link_outage.h"
#include "telemetry/recent_calls.h"
#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Judges the hops whose own counters this relay holds: itself, its inbound relay links and its
// clients' home links. Only the receiving end judges a relay link, because only it can tell link
// loss from its own socket overflow. Only the sending end knows of its congestion.
class Attribution {
 public:
  // The video that a thread has shed to fit one relay link.
  struct LinkCongestion {
    uint64_t shed_count = 0;
    CallSet calls;
  };

  // Sessions' counters show a gap up to `gap_delay` after the datagram behind it has been read.
  explicit Attribution(RelayId relay, Duration gap_delay = {});

  // Takes what one of the relay's threads has counted since its previous call.
  void add_counts(TimePoint now, const RelayCounters& previous, const RelayCounters& current);
  // Adds the session's queue drops and home-link totals to `counters`.
  void sample_link(TimePoint now, const Hop& hop, const LinkSample& sample,
                   RelayCounters& counters);
  // For a session whose peer judges the link, such as a gateway's with a relay: only charges this
  // node with the missing datagrams that its host has dropped. Call it in every round of the
  // session.
  void sample_host_loss(TimePoint now, const Hop& hop, const link::SessionStatistics& statistics,
                        RelayCounters& counters);
  void add_link_congestion(RelayId neighbor, const LinkCongestion& congestion);
  // The neighbor's notice that their link is down has arrived.
  void note_unheard_link(TimePoint now, RelayId neighbor);
  // Until remove_link, the verdicts on the links of `client` name this gateway.
  void set_gateway(const Hop& client, std::string name) {
    gateway_names_[client] = std::move(name);
  }
  // Until remove_link of either, `member` has the link of `client`. Only one of them is sampled.
  void share_link(TimePoint now, const Hop& member, const Hop& client);
  // See LinkMeter::discard_pending_loss.
  void discard_pending_loss(const Hop& client);
  void remove_link(const Hop& hop);
  // Takes how long a packet waited in the relay.
  void note_delay(TimePoint now, Duration delay);
  // A datagram has passed between the relay's threads, so a backlog can reorder its session.
  void note_misdirected_datagram(TimePoint now) { misdirection_time_ = now; }
  // The node keeps its delay short only by limiting its input, so this round counts as slow.
  void note_load_limit(TimePoint now);
  // Raises or extends the `unreachable` verdict on `links`: kAllRelayLinks or kAllHomeLinks.
  void note_isolation(TimePoint now, HopType links, TimePoint start_time, const CallSet& calls);
  // Judges the relay itself, and ends the verdicts that no longer hold.
  void finish_round(TimePoint now);

  // Evidence from probes: one stream's loss on the link from `neighbor`, or inside this relay.
  void note_link_stream(TimePoint now, RelayId neighbor, const StreamLoss& loss);
  void note_relay_stream(TimePoint now, const StreamLoss& loss);
  void note_outbound_call(TimePoint now, RelayId neighbor, CallId call);
  // The relay has dropped a record of `call`, or one whose call is unknown.
  void note_dropped_call(TimePoint now, CallId call);
  void note_drop_of_any_call(TimePoint now) { dropped_calls_.add_calls(now, calls_); }

  // Takes the drops of any process on the interfaces that lead to list_peer_addresses. They become
  // the relay's as far as its sessions miss datagrams.
  void add_interface_drops(TimePoint now, uint64_t receive_count, uint64_t send_count);
  std::vector<SocketAddress> list_peer_addresses() const;
  // Returns the relay's own total of kInterfaceSendOverflow.
  uint64_t get_interface_send_loss_count() const {
    return drop_counts_[to_integer(DropReason::kInterfaceSendOverflow)];
  }

  // Returns an empty meter for a hop that has not been sampled.
  const LinkMeter& get_meter(const Hop& hop) const;
  // Includes the records that the relay dropped to fit the downlink.
  HopMeasurement measure_downlink(TimePoint now, const Hop& client) const;
  // Returns the packets that reached the relay in the loss window, and those that it dropped.
  const LossCount& get_relay_loss() const { return relay_loss_; }
  // Whether video for `neighbor` was shed within the loss window.
  bool is_link_congested(TimePoint now, RelayId neighbor) const;
  bool is_link_avoided(RelayId neighbor) const;
  bool is_link_responsive(RelayId neighbor) const {
    const auto entry = neighbors_.find(neighbor);
    return entry == neighbors_.end() || entry->second.is_responsive;
  }

  void copy_calls(CallSet& calls) const { calls_.copy_calls(calls); }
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
    // All video that was shed, and the part that the link's capacity explains.
    LossWindow shedding;
    CongestionFilter congestion_filter;
    RawLoss congestion;
    // Since the last sample.
    bool is_unheard = false;
    LinkCongestion new_congestion;
    WorstStream worst_stream;
    LossCount inbound_total;
    bool is_responsive = false;
    LinkOutageDetector outage_detector;
    std::optional<Silence> silence;
    // Until this time, the neighbor may be between two outage notices.
    TimePoint notice_deadline = TimePoint::min();
    RecentCalls inbound_calls;
    RecentCalls outbound_calls;
    CallSet interrupted_calls;  // By the latest outage
    RttBaseline rtt_baseline;
    SocketAddress address;
  };

  struct Client {
    LinkMeter meter;
    CongestionFilter congestion_filter;
    RawLoss congestion;
    LinkOutageDetector outage_detector;
    std::optional<Silence> silence;
    bool is_call_interrupted = false;  // By the latest outage
    bool is_responsive = true;
    SocketAddress address;
  };

  static Evidence get_window_evidence(TimePoint now, const RawLoss& loss) {
    // Loss that has settled late is older than its bucket.
    if (loss.raw.get_loss_age(now) >= kWindowSeconds * 1s) return {};
    return {loss.raw.get_sum(now)};
  }
  static Evidence get_window_evidence(TimePoint now, const LinkLoss& loss) {
    return {get_window_evidence(now, static_cast<const RawLoss&>(loss)).count,
            loss.residual.get_sum(now)};
  }

  void sample_neighbor(TimePoint now, RelayId relay, const LinkSample& sample,
                       RelayCounters& counters);
  const std::shared_ptr<Client>& get_client(TimePoint now, const Hop& hop);
  void sample_client(TimePoint now, const Hop& hop, const LinkSample& sample,
                     RelayCounters& counters);
  void judge_link_congestion(TimePoint now, RelayId relay, const LinkIncrement& increment,
                             bool is_working);
  void judge_link_outage(TimePoint now, const PathHop& hop, const LinkSample& sample,
                         const LinkIncrement& increment, Neighbor& neighbor);
  // Returns the verdict on a dead direction of the client's link, or null.
  VerdictDetail* judge_home_link_outage(TimePoint now, const Hop& hop, const LinkSample& sample,
                                        const LinkIncrement& increment, Client& client);
  // Raises or extends the `unreachable` verdict on a silent direction of the link to `peer`, if
  // the silence is proven or `increment` has gaps in that direction. Otherwise returns null.
  VerdictDetail* evaluate_silence(TimePoint now, const Hop& peer, const LinkIncrement& increment,
                                  std::optional<Silence>& silence);
  void split_off_former_calls(TimePoint now);
  void judge_relay_loss(TimePoint now);
  void judge_relay_delay(TimePoint now, Duration max_delay);
  void count_queue_drops(TimePoint now, const Hop& hop, bool is_responsive,
                         const LinkIncrement& increment, Client& client, RelayCounters& counters);
  // Adds the sample to `meter`, and charges the relay with the datagrams that its host dropped.
  LinkIncrement measure_link(TimePoint now, const Hop& hop, const LinkSample& sample,
                             LinkMeter& meter, RelayCounters& counters);
  LinkMeter create_meter(TimePoint now, const Hop& hop) const;
  // Returns when the relay, or the peer of the session that `increment` is of, was last overloaded.
  TimePoint get_overload_time(TimePoint now, const LinkIncrement& increment) const;
  // Whether the relay was overloaded within `duration` before `now`.
  bool was_overloaded(TimePoint now, Duration duration) const;
  // Raises or extends the verdict if `evidence` supports it, and returns it. Otherwise null.
  VerdictDetail* evaluate_hop(TimePoint now, const VerdictKey& key, const Evidence& evidence,
                              const LossPeriod& loss);
  VerdictDetail* raise_verdict(TimePoint now, const VerdictKey& key, const Evidence& evidence,
                               const LossPeriod& loss);
  void add_affected_call(const PathHop& hop, const StreamLoss& loss);

  RelayId relay_;
  Duration gap_delay_;
  std::map<RelayId, Neighbor> neighbors_;
  absl::flat_hash_map<Hop, std::shared_ptr<Client>> clients_;
  absl::flat_hash_map<Hop, std::unique_ptr<LinkMeter>> host_loss_meters_;
  absl::flat_hash_map<Hop, std::string> gateway_names_;
  EpisodeLog<VerdictKey, VerdictDetail> verdicts_;
  TimePoint split_time_;
  RecentCalls calls_;
  RecentCalls dropped_calls_{kWindowSeconds * 1s};
  // The calls that were present at a drop in the kernel, whose loss settles later.
  RecentCalls overflow_calls_{kWindowSeconds * 1s};
  DelayMeter delay_meter_;

  std::array<LossWindow, kRelayFaultCount> drop_windows_;
  std::array<uint64_t, kRelayFaultCount> drop_counts_{};
  LossWindow interface_receive_drops_;
  uint64_t interface_receive_drop_count_ = 0;
  bool has_round_kernel_drops_ = false;
  // The latest time at which the relay was slow, or dropped records of arbitrary clients.
  TimePoint overload_time_ = TimePoint::min();
  uint64_t round_read_count_ = 0;
  TimePoint misdirection_time_ = TimePoint::min();
  // When a datagram last waited long enough for those that overtook it to settle its gap.
  TimePoint long_delay_time_ = TimePoint::min();
  Duration round_max_delay_{};
  Duration previous_round_max_delay_{};
  // This round's drops by reason, and the missing datagrams that the kernel's drops explain.
  std::array<uint64_t, kRelayFaultCount> round_drop_counts_{};
  uint64_t round_overflow_loss_count_ = 0;
  LossPeriodTracker relay_loss_periods_;
  LossWindow received_window_;
  LossCount relay_loss_;
  WorstStream worst_relay_stream_;
  // Over this round's links: the loss that the kernel's drops explain, and whether one link's share
  // alone would have been a verdict.
  uint64_t overflow_loss_count_ = 0;
  bool has_significant_overflow_loss_ = false;
};

}  // namespace listcast::telemetry
