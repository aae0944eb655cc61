#pragma once

#include <optional>

#include "telemetry/types.h"

namespace listcast::telemetry {

// A session works again this long after its peer does, at the longest retry interval.
inline constexpr Duration kReconnectTimeout = 12s;

// The queue of a full home link can hold a datagram this long without dropping it.
inline constexpr Duration kMaxHomeLinkQueueDelay = 1s;

inline constexpr Duration kMaxOutageNoticeInterval = kReconnectTimeout / 3;

// Returns how often a relay tells a neighbor that their link is down, after `outage_duration`.
constexpr Duration get_outage_notice_interval(Duration outage_duration) {
  return std::clamp<Duration>(outage_duration / 4, kSampleInterval, kMaxOutageNoticeInterval);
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
    // When the peer last said that it does not hear this relay.
    TimePoint unheard_time = TimePoint::min();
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

// One direction of a link that has delivered nothing. A queue or an idle peer has the same effect,
// so it is an outage only once it has outlasted those causes, or datagrams turn out to be missing.
struct Silence {
  HopType hop_type = HopType::kRelayLink;
  bool is_proven = false;
  Period period;
};

}  // namespace listcast::telemetry
