#pragma once

#include <map>

#include "gateway/gateway_config.h"
#include "gateway/host.h"

namespace listcast::gateway {

// Finds the other sites of the gateway's region that run and are near enough for its browsers'
// standbys, by pinging their relays (journal/standby-in-another-site.md). Sans-I/O.
class NearSiteMonitor {
 public:
  // A failover to a standby takes about three of these longer than one within the site.
  static constexpr Duration kMaxRoundTrip = 40ms;

  // `host` outlives the monitor.
  explicit NearSiteMonitor(Host& host) : host_(host) {}

  void handle_tick(TimePoint now, const GatewayConfig& config);
  std::vector<topology::SiteIndex> list_sites(TimePoint now, const GatewayConfig& config) const;

 private:
  struct Site {
    // Of the latest ping.
    SocketAddress relay;
    TimePoint answer_time = TimePoint::min();
    // Of the latest answer within kMaxRoundTrip.
    TimePoint fast_answer_time = TimePoint::min();
  };

  void send_ping(const SocketAddress& relay);
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);

  Host& host_;
  // Null until the first ping.
  std::unique_ptr<ClusterPort> port_;
  std::map<std::string, Site> sites_;  // By name
  TimePoint ping_time_ = TimePoint::min();
  size_t round_count_ = 0;
};

}  // namespace listcast::gateway
