#pragma once

#include "client/common/peer.h"
#include "client/paths/attachment_set.h"
#include "client/rate/direct_limit.h"
#include "congestion/congestion_controller.h"
#include "congestion/path_classifier.h"

namespace listcast::client {

using congestion::Demand;

// A frame is dropped rather than queued behind more video than this. It admits two keyframes of
// 1.5 Mbps video on a 3 Mbps uplink.
inline constexpr Duration kMaxVideoBacklog = 600ms;
// A frame that has been admitted may need longer to leave.
inline constexpr Duration kMaxVideoQueueDelay = kMaxVideoBacklog * 5 / 2;

// What one membership passes to the client's next, which shares its uplink.
struct UplinkHistory {
  link::MeanRateLimiter sent_bytes;
  congestion::CapacityBound bound;
  congestion::CongestionController::FormerLink former_link;
};

// Runs one congestion controller for each direction of the home link, over all sessions. It sets
// the endpoint's pacer for the uplink, and the relays' pacers for the downlink
// (docs/home-links.md). The members of a transport get equal shares of both rates.
class RateController {
 public:
  using PacketResults = std::span<const link::PacketResult>;

  // `max_direct_bits_per_second` is per member.
  RateController(link::Endpoint& endpoint, const AttachmentSet& attachments,
                 double max_direct_bits_per_second)
      : endpoint_(endpoint),
        attachments_(attachments),
        max_direct_bits_per_second_(max_direct_bits_per_second) {}

  // A member is known by its `peers`, here and below.
  void add_member(const PeerTable& peers) { members_.push_back({&peers}); }
  void remove_member(const PeerTable& peers);

  UplinkHistory get_uplink_history() const {
    return {endpoint_.get_mean_history(), uplink_.get_bound(), uplink_.get_former_link()};
  }
  void restore_uplink_history(TimePoint now, const UplinkHistory& history);

  void handle_established(TimePoint now, link::Session& session);
  // `session` is a relay's, and `sample` has a round-trip time.
  void handle_feedback(TimePoint now, const link::Session& session,
                       const link::FeedbackSample& sample);
  void handle_acknowledgements(TimePoint now, const link::Session& session, PacketResults results);
  void handle_arrivals(TimePoint now, const link::Session& session, PacketResults results);
  // Each session reports what it has lost at the old address within this time.
  void handle_address_change(TimePoint now) {
    uplink_.ignore_loss_until(now + kTiming.convergence_time);
    downlink_.ignore_loss_until(now + kTiming.convergence_time);
  }

  // A member's rates to divide among layers, or nothing for a link without a known limit.
  std::optional<double> get_uplink_capacity() const;
  std::optional<double> get_downlink_capacity() const;
  // The rate of a bottleneck that only the direct path to `peer` has; infinite without one.
  double get_path_capacity(const Peer& peer) const;
  bool may_have_own_bottleneck(const Peer& peer) const;
  // Whether the copies of a mixed call are held back by their maximum alone, if at all.
  bool is_direct_bound_sufficient() const {
    return direct_limit_ && direct_limit_->exempts_relayed_video();
  }
  // The rate for the encoders. It is lower while a queue or the pacer's backlog has to drain.
  std::optional<double> get_encoder_capacity() const;
  // How long the waiting video needs to leave. Direct copies yield to relayed video, so
  // Route::kRelay counts only the relay's queue, and Route::kDirect every queue, or the longer of
  // both kinds while relayed video is exempt.
  Duration get_backlog(Route route) const;
  bool has_long_backlog(Route route) const { return get_backlog(route) > kMaxVideoBacklog / 3; }
  // Whether a new frame would wait too long, here and in a queue that this client has built.
  bool is_overloaded(Route route) const;
  // Discards the waiting video of the routes that are overloaded.
  void discard_backlog(TimePoint now);
  // Whether there is room for another member's video packet.
  bool can_forward_video(TimePoint now) const;
  // Whether there is room to repair or replay video.
  bool can_resend_video(TimePoint now, Route route) const;
  // A keyframe that only a direct receiver needs also goes to the relay, and must not cost the
  // relayed receivers their video or exceed the direct limit.
  bool can_send_keyframe_for_direct_receiver(TimePoint now, size_t keyframe_size) const;
  // The bytes that keyframes for relayed receivers may add without exceeding the maximum over 2 s,
  // from which they are exempt. Infinite unless the uplink of a mixed call has recently fallen.
  double get_keyframe_budget(TimePoint now) const;

  // Call before each allocation.
  void set_direct_load(TimePoint now, const PeerTable& peers, const DirectLoad& member_load);
  // Call after each allocation.
  void set_demand(TimePoint now, const PeerTable& peers, Demand member_uplink,
                  Demand member_downlink);
  // Whether a rate has changed enough since then to repeat the allocation.
  bool needs_allocation() const;

 private:
  using Sessions = absl::InlinedVector<link::Session*, kMaxPeerCount + 1>;
  // Of relayed video from the direct limit. Its earlier backlog first drains at that limit's rate,
  // because a policer would drop most of one burst, and the repairs would exceed the uplink.
  enum class Exemption : uint8_t { kNone, kDraining, kFull };

  struct Member {
    const PeerTable* peers = nullptr;
    DirectLoad load;
    Demand uplink;
    Demand downlink;
  };

  Member& get_member(const PeerTable& peers) {
    return *std::ranges::find(members_, &peers, &Member::peers);
  }
  // Returns the part of `rate` for each member that sends video.
  std::optional<double> share_uplink(std::optional<double> rate) const;
  // Delays and losses around a stall of this host measure the stall, not the link.
  bool has_host_stalled(TimePoint now) const {
    return now - kTiming.convergence_time < endpoint_.get_stall_time();
  }
  // A shared session is usually a clean link inside a site, on which nothing is measured per packet
  // until its feedback shows a queue or loss, or the members send direct copies.
  bool needs_packet_results(TimePoint now) const {
    return now < measurement_end_time_ || direct_limit_ || uplink_.get_rate() ||
           downlink_.get_rate();
  }
  void update_measurement(TimePoint now) const;
  // The rate for the pacer, before its margin.
  std::optional<double> get_burst_capacity() const;
  std::optional<double> get_relay_burst_capacity() const;
  bool has_relayed_and_direct_load() const {
    return direct_limit_ && direct_limit_->get_load().relayed_video_rate > 0;
  }
  bool is_relay_exempt() const { return direct_limit_ && relay_exemption_ != Exemption::kNone; }
  bool fits_relay_queue_in_mean_limit(TimePoint now, double added_size = 0) const;
  std::array<double, 3> get_capacities() const;
  link::Session* find_relay_session(RelayId relay) const;
  bool is_abandoned_relay(const link::Session& session) const;
  // Whether `session` is direct while video also goes to a relay. That video shows the state of the
  // uplink, so what only `session` suffers is its receiver's.
  bool is_concurrent_with_relayed_video(const link::Session& session) const;
  // The same while only other sessions carry the padding of a probe.
  bool is_concurrent_with_probe(const link::Session& session) const;
  bool has_remote_loss(TimePoint now, const link::Session& session) const;
  // The relay's session comes first.
  Sessions list_media_sessions() const;
  Sessions list_probe_sessions() const;
  Duration get_round_trip_time(TimePoint now) const;
  void update_uplink_rate(TimePoint now);
  void retry_direct_downlink(TimePoint now, Demand demand);
  // Also decides whether the relayed video is exempt from `mean_limit`.
  void set_mean_limit(TimePoint now, double mean_limit);
  void apply_uplink_limits(TimePoint now);
  // Also starts the probe that is due.
  void update_uplink_pacer(TimePoint now);
  void update_downlink_pacers(TimePoint now);

  link::Endpoint& endpoint_;
  const AttachmentSet& attachments_;
  const double max_direct_bits_per_second_;
  std::vector<Member> members_;
  congestion::CongestionController uplink_{congestion::Side::kSender};
  // Of the direct paths, while no relayed video shows the state of the uplink.
  congestion::PathClassifier path_classifier_;
  std::optional<DirectLimit> direct_limit_;
  congestion::CongestionController downlink_{congestion::Side::kReceiver};
  std::array<double, 3> allocated_capacities_{};
  TimePoint video_start_time_;
  TimePoint relay_change_time_;
  // When the last datagram that a relay acknowledged was sent.
  TimePoint relay_acknowledged_time_;
  TimePoint measurement_end_time_ = TimePoint::min();
  // In the previous feedback of a shared session with media.
  Duration previous_queue_delay_{};
  double uplink_demand_ = 0;
  bool has_paused_video_ = false;
  // Video that overloads the limit anyway stays dropped while a search waits for the budget. Its
  // keyframes would take that budget again and again.
  bool is_video_suspended_ = false;
  Exemption relay_exemption_ = Exemption::kNone;
  bool has_downlink_video_ = false;
  // 0 without a limit.
  double uplink_pacing_rate_ = 0;
  RelayId uplink_relay_ = kNoRelay;
  TimePoint uplink_unlimited_time_;
  RelayId downlink_relay_ = kNoRelay;
  TimePoint downlink_unlimited_time_;  // When the downlink last had no limit
  bool is_downlink_estimate_direct_ = false;
  // When that estimate first and last held back video without being tested.
  TimePoint starvation_time_ = kNever;
  TimePoint last_starvation_time_;
  TimePoint downlink_retry_time_;
  uint32_t downlink_pacing_kbps_ = 0;
};

}  // namespace listcast::client
