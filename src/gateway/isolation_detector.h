#pragma once

#include <optional>
#include <vector>

#include "base/socket_address.h"
#include "telemetry/snapshot.h"

namespace listcast::gateway {

// A member that was superseded or has sent a close frame, without a leave or a handover.
struct Departure {
  telemetry::Hop member;
  SocketAddress address;
  // Of its last authentic datagram.
  TimePoint receive_time;
  TimePoint close_time;
};

// What a gateway's threads hear from relays and browsers.
struct ConnectivitySample {
  // The time for which no relay has answered a thread's pings.
  Duration relay_silence{};
  // Of the last authentic datagram of any open session, standbys included.
  TimePoint browser_receive_time;
  // Since the previous sample.
  std::vector<Departure> departures;

  void merge_sample(const ConnectivitySample& other);
};

// Decides whether a gateway is cut off from all relays or from all browsers. Its browsers move
// within a second of either, before any single link has a verdict. Sans-I/O.
class IsolationDetector {
 public:
  // As long as a single link needs to count as dead.
  static constexpr Duration kMinSilence = 3s;

  struct Isolation {
    TimePoint start_time;
    telemetry::CallSet calls;
  };

  // Call it every telemetry::kSampleInterval. `sample` has only the departures of browsers that
  // were exchanging media, and `calls` are those of this round and the previous one.
  void add_round(TimePoint now, const ConnectivitySample& sample, Duration max_delay,
                 const telemetry::CallSet& calls);

  std::optional<Isolation> find_relay_isolation(TimePoint now) const;
  std::optional<Isolation> find_browser_isolation(TimePoint now) const;

 private:
  std::optional<Isolation> relay_silence_;
  // The latest round in which browsers had another reason to move: a delay, or the lack of relays.
  TimePoint disturbance_time_ = TimePoint::min();
  TimePoint browser_receive_time_;
  // Browsers that fell silent along with the last one, but still ran.
  std::vector<Departure> witnesses_;
};

}  // namespace listcast::gateway
