#pragma once

#include <map>
#include <set>

#include "gateway/admission.h"
#include "gateway/connection_table.h"
#include "gateway/directory_port.h"
#include "gateway/gateway_config.h"
#include "gateway/health_monitor.h"
#include "gateway/host.h"
#include "gateway/ice_server.h"
#include "gateway/isolation_detector.h"
#include "gateway/near_site_monitor.h"
#include "gateway/source_packet_cache.h"
#include "gateway/timer_queue.h"
#include "gateway/video_scheduler.h"
#include "webrtc/dtls.h"

namespace listcast::gateway {

class BrowserSession;
class LocalCall;

// What the calls and sessions of one GatewayCore share.
struct CoreResources {
  Host& host;
  Random& random;
  std::shared_ptr<const GatewayConfig> config;
  // See membership::JoinParameters.
  const uint64_t clock_id;
  const std::shared_ptr<const webrtc::DtlsContext> dtls;
  ConnectionTable connections;
  webrtc::Counters counters;
  const std::string username_prefix;
  IceServer ice{host, counters, username_prefix};
  TimerQueue timers;
  // Those of the InputQueues. Each runs after all `timers` that the previous one has woken.
  TimerQueue input_timers;
  HoldPolicy hold_policy;
  Admission admission;
  HealthMonitor health{host, random};
  NearSiteMonitor near_sites{host};
  // Null until the first round, and while the process has no free socket.
  std::unique_ptr<DirectoryPort> directory;
  VideoScheduler video;
  SourcePacketCache source_packets;
  std::map<std::string, std::weak_ptr<LocalCall>> calls;  // By name
  // The closed sessions that undo a join for longer than a moment.
  std::set<const BrowserSession*> cancelling_sessions;
  // The longest wait of a datagram in a socket, since the last telemetry sample.
  Duration max_read_delay{};
  // Since the last telemetry sample.
  std::vector<Departure> departures;
  uint64_t resumption_count = 0;
  std::map<std::string_view, uint64_t> error_counts;  // By code
};

}  // namespace listcast::gateway
