#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <span>

#include "client/common/local_stream.h"
#include "gateway/isolation_detector.h"
#include "telemetry/attribution.h"
#include "webrtc/counters.h"

namespace listcast::gateway {

// The running totals of one browser that is in a call.
struct BrowserSample {
  telemetry::Hop member;
  SocketAddress address;
  webrtc::LossCount uplink;
  webrtc::LossCount downlink;
  // Including the packets that the browser has not reported on.
  uint64_t sent_packet_count = 0;
  // The browser has sent transport-wide feedback, so it answers media within a round.
  bool has_feedback = false;
  // Video that did not fit the downlink.
  uint64_t congestion_drop_count = 0;
  // Shed video, and drops at the full receive buffer of the member's socket to the relays.
  uint64_t overload_drop_count = 0;
  Duration round_trip_time{};
  // Since the browser's last authentic datagram.
  Duration silence{};
  std::vector<client::LocalStream> streams;
};

// The counters of one call's session with one relay.
struct RelaySessionSample {
  telemetry::Hop hop;
  SocketAddress address;
  link::SessionStatistics statistics;
};

// What a gateway measured for all its browsers. The drop counts of its interfaces and `max_delay`
// are since the previous sample, and the others are running totals.
struct GatewaySample {
  uint64_t packet_count = 0;
  // Of the socket to the browsers.
  uint64_t overflow_count = 0;
  uint64_t send_failure_count = 0;
  // Of the sockets to the relays.
  uint64_t relay_send_failure_count = 0;
  uint64_t interface_receive_drop_count = 0;
  uint64_t interface_send_drop_count = 0;
  // The longest time that a datagram waited in a socket.
  Duration max_delay{};
  // The gateway lacks the CPU time for all video.
  bool limits_video = false;
  ConnectivitySample connectivity;
};

// A time in which a member's browser was connected to this gateway.
struct Connection {
  telemetry::Hop member;
  TimePoint start_time;
  TimePoint end_time = kNever;
};

// The hops of one browser, over the loss window.
struct BrowserHops {
  telemetry::HopMeasurement uplink;
  telemetry::HopMeasurement gateway;
  telemetry::HopMeasurement downlink;
  std::vector<client::LocalStream> streams;
};

// Judges a gateway and its browsers' home links, by the rules of a relay: in its verdicts, the
// gateway is the hop of type kRelay. Sans-I/O and thread-safe.
class GatewayTelemetry {
 public:
  struct Status {
    // Of the latest round.
    TimePoint time;
    Duration max_delay{};
    telemetry::RelayCounters counters;
    bool is_cut_off_from_browsers = false;
  };

  // Call it every telemetry::kSampleInterval.
  void add_round(TimePoint now, const GatewaySample& gateway,
                 std::span<const BrowserSample> browsers,
                 std::span<const RelaySessionSample> relay_sessions = {});

  Status get_status() const;
  std::vector<telemetry::Verdict> list_verdicts(TimePoint now, TimePoint since = kNever) const;
  // Includes those whose browsers have left in the last seconds.
  telemetry::CallSet list_calls() const;
  // Returns the calls of the latest round's browsers.
  telemetry::CallSet list_current_calls() const;
  // Returns the connections that started or ended at or after `since`.
  std::vector<Connection> list_connections(TimePoint since) const;
  std::vector<BrowserHops> list_hops(TimePoint now, CallId call) const;

 private:
  struct Browser {
    TimePoint start_time;
    TimePoint sample_time;
    BrowserSample sample;
    // The latest round with its media or its feedback.
    TimePoint media_time = TimePoint::min();
    // The previous round has sent it media.
    bool awaits_feedback = false;
    // Its uplink has lost most of the latest media, and so probably its feedback too.
    bool may_lose_feedback = false;
    // The rounds in which it was heard, but reported no media of that round or the previous one.
    uint64_t unanswered_round_count = 0;
  };

  void sample_browser(TimePoint now, Browser& browser, const BrowserSample& previous);
  telemetry::CallSet collect_browser_calls() const;
  void judge_isolation(TimePoint now, const GatewaySample& gateway);
  void remove_absent_browsers(TimePoint now);
  void report_counts(TimePoint now);

  mutable std::mutex mutex_;
  // A browser's counters show a gap only once it has settled, and its feedback has arrived.
  telemetry::Attribution attribution_{kNoRelay, /*gap_delay=*/1200ms};
  // Of all browsers together.
  link::SendDropCounts send_drops_;
  IsolationDetector isolation_;
  Status status_;
  telemetry::RelayCounters reported_counters_;
  std::map<telemetry::Hop, Browser> browsers_;
  std::deque<Connection> ended_connections_;
};

}  // namespace listcast::gateway
