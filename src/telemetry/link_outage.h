#pragma once

#include <optional>

#include "telemetry/types.h"

namespace listcast::telemetry {

// A session works again this long after its peer does, at the longest retry interval.
inline constexpr Duration kReconnectTimeout = 12s;

// Returns how often a relay tells a neighbor whether it hears it, once their link has been down
// for `outage_duration`.
constexpr Duration get_outage_notice_interval(Duration outage_duration) {
  return std::clamp<Duration>(outage_duration / 4, kSampleInterval, kReconnectTimeout / 3);
}

// Decides from a session's samples whether its link is dead, and in which direction.
class LinkOutageDetector {
 public:
  // The drops of a blackout under 2 s also count as a burst of loss. Its session takes up to 1 s
  // more to recover, and an outage's `start_time` is up to one sample early.
  static constexpr Duration kMaxBlackoutDuration = 3s + kSampleInterval / 2;

  struct Sample {
    bool is_responsive = false;
    // Since the previous sample: the advance of the peer's datagram counter, and the gaps in it.
    LossCount input;
    // This relay has just been stalled, so the peer may have given the session up.
    bool follows_own_stall = false;
    // Since the previous sample, the peer has said that it does not hear this relay.
    bool is_unheard = false;
    // See LinkIncrement. A slow node at either end makes such a session fail between samples.
    bool has_two_way_traffic = false;
    Duration inbound_queue_delay{};
  };

  struct Outage {
    // Whether only the direction to the peer has failed.
    bool is_outbound_only(TimePoint now) const {
      return inbound_time &&
             now - *inbound_time <= 3 * get_outage_notice_interval(now - start_time);
    }
    bool replaces_loss(TimePoint now) const { return now - start_time > kMaxBlackoutDuration; }

    // The latest sample that showed both directions working.
    TimePoint start_time;
    bool follows_own_stall = false;
    // The link has not worked since it was first sampled.
    bool is_initial = false;
    LossCount input;
    // The latest sample that showed the direction from the peer working.
    std::optional<TimePoint> inbound_time;
    // That sample's evidence on the direction to the peer was this old.
    Duration inbound_queue_delay{};
  };

  // Two samples in a row.
  static constexpr Duration kMinOutageDuration = 2 * kSampleInterval;

  // Returns whether an outage begins with this sample.
  bool add_sample(TimePoint now, const Sample& sample);
  // Returns nothing for a link that has failed too recently, or may still be connecting.
  std::optional<Outage> get_outage(TimePoint now) const;

 private:
  std::optional<TimePoint> responsive_time_;
  std::optional<Outage> outage_;
};

}  // namespace listcast::telemetry
