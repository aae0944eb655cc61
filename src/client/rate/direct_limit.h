#pragma once

#include "client/common/peer.h"
#include "congestion/bound_search.h"
#include "congestion/congestion_controller.h"
#include "link/mean_rate_limiter.h"

namespace listcast::client {

// What a member would send while some receivers need copies of their own, in bits per second.
struct DirectLoad {
  // With every copy of the video; 0 without video.
  double demand = 0;
  // Whether `demand` includes the assumed rate of a video that is not measured yet.
  bool is_demand_assumed = false;
  // The parts that no limit holds back: all audio, and the one copy of video for the relay.
  double audio_rate = 0;
  double relayed_video_rate = 0;
  bool has_relay = false;
  // False once every receiver is back on a relay.
  bool has_copies = false;
  // The peers that decline the best layer of some video, perhaps for a slow downlink.
  PeerMask restricted_peers = 0;
};

// Direct copies multiply the load at once, so they are sent only within a lower bound of the
// uplink's capacity, which a search raises. There is also a fixed maximum, because
// a policer gives no signal before it is exceeded.
class DirectLimit {
 public:
  DirectLimit(const congestion::CongestionController& uplink, double max_bits_per_second)
      : uplink_(uplink), max_bits_per_second_(max_bits_per_second) {}

  void set_max_bit_rate(double bits_per_second) { max_bits_per_second_ = bits_per_second; }
  void set_load(TimePoint now, const DirectLoad& load);
  const DirectLoad& get_load() const { return load_; }
  // The relayed copy of a frame leaves first, so a policer may drop only the direct ones.
  void handle_copy_loss(TimePoint now) { copy_loss_time_ = now; }
  // Whether the last copies still count toward a limit that the link may really have. A limit that
  // holds back video lasts another window, because that video would otherwise leave in one burst.
  bool limits_after_copies(TimePoint now, bool is_limit_reached) const {
    return now <= end_time_ + (is_limit_reached ? link::MeanRateLimiter::kWindow : 0s);
  }
  // Whether the member has been without a relay. The others may return to theirs later.
  bool is_fallback() const { return is_fallback_; }

  // Whether the bound shows only what the member has sent, and the link may carry much more.
  bool is_bound_loose() const;
  // Whether the bound needs no search. The limits then hold back only the copies, which get what
  // the relayed video leaves.
  bool exempts_relayed_video() const;
  // Whether video has to make room for the search of a link whose capacity has fallen.
  bool is_search_starved() const;
  // The limit over any 2 s, probes included, or 0 without one.
  double get_mean_rate() const;
  // The upper limit of get_mean_rate().
  double get_max_rate() const;
  // These replace the congestion controller's rate where they are lower.
  double get_burst_capacity() const;
  double get_layer_capacity() const;
  double get_encoder_capacity() const;

  // `spare_byte_count` is what the limit over 2 s allows now.
  std::optional<congestion::ProbeRequest> update_search(TimePoint now, double spare_byte_count);
  void skip_search_interval() { search_.skip_interval(); }
  // The next search is a first one again, and so has the room of the direct video.
  void restart_search() { search_ = {}; }
  bool is_probing() const { return search_.is_probing(); }

 private:
  double get_base_rate() const { return load_.audio_rate + load_.relayed_video_rate; }
  double get_max_media_rate() const;
  double get_target_rate(double demand_ratio) const;
  // The rate up to which a link whose capacity has fallen is searched; otherwise 0.
  double get_recovery_rate() const;
  bool is_policed() const;
  // The usable share of the lowest estimate of the capacity; infinite without one.
  double get_estimated_rate() const;
  // Returns half as much again as `rate`, unless the measured capacity is lower.
  double add_headroom(double rate) const;
  double get_proven_rate() const;

  const congestion::CongestionController& uplink_;
  double max_bits_per_second_;
  DirectLoad load_;
  TimePoint end_time_ = TimePoint::min();
  // When relayed video may become exempt, or the minimum once that has passed.
  TimePoint exemption_time_ = TimePoint::min();
  // The minimum once kRateMemory has passed.
  TimePoint copy_loss_time_ = TimePoint::min();
  // An assumed demand counts only until a measured one replaces it.
  double peak_demand_ = 0;
  double peak_measured_demand_ = 0;
  bool is_fallback_ = false;
  // Whether the running search has followed a fall of the capacity.
  bool is_recovery_search_ = false;
  congestion::BoundSearch search_;
};

}  // namespace listcast::client
