#pragma once

#include <memory>

#include "congestion/capacity_bound.h"
#include "congestion/capacity_prober.h"
#include "congestion/competition_mode.h"
#include "congestion/feedback_merger.h"
#include "congestion/loss_classifier.h"
#include "congestion/nada_controller.h"

namespace listcast::congestion {

// What the sources would send on an unlimited link, and whether the current rate restricts them.
struct Demand {
  // 0 without video, for which alone a higher rate is worth a probe.
  double bits_per_second = 0;
  bool is_restricted = false;
  // Whether the rate of some source is only assumed.
  bool is_assumed = false;
  // Whether the current rate admits no video at all.
  bool is_starved = false;
  // Whether a source without a rate, such as a static screen, may send a large frame at any time.
  bool has_paused_video = false;
};

// Controls one direction of one link: per-packet feedback in, a rate and probe requests out
// (docs/home-links.md). A link has no rate limit until it shows one.
class CongestionController {
 public:
  // The link before the last decrease of its capacity.
  struct FormerLink {
    // Of the last step of the decrease, or of the recovery.
    TimePoint time = TimePoint::min();
    // Holds for the deepest bucket, so a constant link never has a lower capacity.
    double proven_rate = 0;
    double capacity = kUnlimitedRate;
    bool is_policed = false;
    // From a capacity far below `proven_rate` until the link has recovered.
    bool has_fallen = false;
  };

  explicit CongestionController(Side side, std::unique_ptr<DelayController> delay_controller =
                                               std::make_unique<NadaController>())
      : side_(side), merger_(side), delay_controller_(std::move(delay_controller)) {}

  // Reports each packet once, about in the order in which its path sent them.
  void add_packet(TimePoint now, PathId path_id, const PacketFeedback& packet) {
    if (packet.arrival_time || now >= loss_start_time_) merger_.add_packet(now, path_id, packet);
  }
  // A probe of the bound is meant to exceed the capacity, and the bound judges its loss.
  void handle_bound_probe(TimePoint now) {
    loss_classifier_.reset();
    bound_probe_time_ = now;
  }
  // See FeedbackMerger::expect_feedback.
  void expect_feedback(TimePoint now, PathId path_id, TimePoint end_time) {
    merger_.expect_feedback(now, path_id, end_time);
  }
  void ignore_loss_until(TimePoint time) { loss_start_time_ = time; }
  // The remote clock or the route has changed.
  void remove_path(PathId path_id) { merger_.remove_path(path_id); }
  // The samples of `path_id` end or resume, so the recent queue and loss give no rate of this link.
  void handle_path_change(TimePoint now, PathId path_id);
  // They may have been another link's, so they must not set the rate of the next probe.
  void forget_saturation(TimePoint now) { bound_.forget_saturation(now - kMinSearchInterval / 2); }
  // Restarts the time after which a limit that no demand reaches is removed.
  void retain_limit(TimePoint now) { limit_expiry_time_ = now + kRateMemory; }
  bool is_update_due(TimePoint now) const { return now - update_time_ >= kMeasurementInterval / 5; }
  // Call after a group of packets, if it is due. `round_trip_time` is without queues.
  void update_rate(TimePoint now, Duration round_trip_time);

  // The recent delays may be the remote process's, and so measure no capacity.
  void handle_remote_backlog(TimePoint now) { remote_backlog_time_ = now; }
  void set_demand(Demand demand);
  void remove_limit() { limit_ = limit_before_loss_test_ = {}; }
  // For a link that cannot be probed. The load then shows whether the old limit was right.
  void double_limit() {
    if (get_rate()) set_capacity(2 * limit_.bits_per_second);
  }
  // Corrects a capacity that the bound has refuted, or that the link has recovered from.
  void raise_to_bound();

  // In bits per second, with IP and UDP headers. Absent without a limit.
  std::optional<double> get_rate() const;
  // For choices that are expensive to change: the rate without its short dips and without the share
  // that repairs of random loss take.
  std::optional<double> get_sustained_rate() const;
  // Absent unless a queue or loss has shown it.
  std::optional<double> get_measured_capacity() const;
  // While a sender's link is slower than it has provably been, the bound at which its former limit
  // returns. Otherwise 0.
  double get_recovery_rate() const;
  // When that rate was last above 0.
  TimePoint get_fall_time() const { return fall_time_; }
  // Only a sender has one.
  const CapacityBound& get_bound() const { return bound_; }
  const FormerLink& get_former_link() const { return former_link_; }
  // Continues with what an earlier controller of the same link has proven.
  void restore_bound(const CapacityBound& bound, const FormerLink& former_link) {
    bound_ = bound;
    former_link_ = former_link;
  }
  void assume_bound(double bits_per_second) { bound_.assume_rate(bits_per_second); }
  Samples get_history() const { return history_; }
  double get_carried_rate() const { return carried_bits_per_second_; }
  double get_random_loss_ratio() const { return loss_classifier_.get_random_loss_ratio(); }
  std::optional<ProbeRequest> poll_probe_request() { return prober_.poll_request(); }
  Duration get_queue_delay() const { return queue_delay_; }
  bool is_competing() const { return competition_.is_competing(); }

 private:
  struct Limit {
    // The last measured capacity. It bounds `bits_per_second`.
    double capacity = kUnlimitedRate;
    double bits_per_second = kUnlimitedRate;
  };

  // Reads the capacity from the last queue. Returns whether that stands and holds only this flow.
  bool measure_capacity(Duration excess_jitter);
  void correct_capacity(Duration excess_jitter);
  void limit_bursts();
  void detect_fall(double capacity);
  void detect_recovery();
  void set_capacity(double capacity);
  void follow_loss(const Observation& observation);
  void follow_delay(const Observation& observation, bool is_queue_shared, bool has_overflowed);
  void update_overflow(const Observation& observation, bool is_loss_own);
  void probe_capacity(const Observation& observation);
  double get_search_limit() const;
  double get_rate_floor(Duration excess_jitter) const;
  double get_unlimited_threshold() const;

  Side side_;
  FeedbackMerger merger_;
  std::unique_ptr<DelayController> delay_controller_;
  CapacityBound bound_;
  CapacityProber prober_;
  CompetitionMode competition_;
  LossClassifier loss_classifier_;

  Demand demand_;
  // An encoder that follows the rate hides its demand.
  double peak_demand_ = 0;
  FormerLink former_link_;
  // When the bound last restored the limit of `former_link_`.
  TimePoint restoration_time_ = TimePoint::min();
  TimePoint fall_time_ = TimePoint::min();
  Limit limit_;
  Limit limit_before_loss_test_;
  // The highest rates of the current period and of the previous one.
  std::array<double, 2> peak_rates_{};
  TimePoint peak_period_end_time_;
  std::vector<Sample> history_;
  TimePoint update_time_;
  TimePoint queue_time_;
  TimePoint loss_start_time_;
  TimePoint bound_probe_time_;
  // An earlier overflow was a probe's, or has been handled.
  TimePoint overflow_time_;
  TimePoint limit_expiry_time_ = kNever;
  TimePoint remote_backlog_time_ = TimePoint::min();
  Duration queue_delay_{};
  Duration compensation_duration_{};
  // A decaying maximum.
  double carried_bits_per_second_ = 0;
};

}  // namespace listcast::congestion
