#pragma once

#include <map>
#include <string_view>

#include "admin/metrics_writer.h"
#include "gateway/gateway_config.h"
#include "gateway/load_meter.h"
#include "webrtc/counters.h"

namespace listcast::gateway {

// A copy of what the HTTP threads report.
struct GatewayStatus {
  std::shared_ptr<const GatewayConfig> config;
  bool is_draining = false;
  size_t member_count = 0;
  size_t standby_count = 0;
  uint64_t resumption_count = 0;
  uint64_t socket_overflow_count = 0;
  // From the thread that has received them to that of their session.
  uint64_t transferred_datagram_count = 0;
  size_t thread_count = 1;
  webrtc::Counters counters;
  std::map<std::string_view, uint64_t> error_counts;
  Load load;
  // See Admission::get_limit_utilization.
  double limit_utilization = 0;
  // Why the gateway sheds video or delays audio.
  std::optional<std::string> overload;
  bool admits_joins = true;
  // No relay answers it.
  bool is_isolated = false;
  // Only the status of the whole gateway has it.
  bool is_cut_off_from_browsers = false;
  // When the thread made this copy. Of a gateway, the oldest.
  TimePoint update_time;
};

// Returns the status of a gateway whose threads have `statuses`, of which there is at least one. It
// has their mean utilization, is overloaded if any is, and admits joins if any does.
GatewayStatus combine_statuses(std::span<const GatewayStatus> statuses);
// Returns why new browsers should use another gateway.
std::optional<std::string> find_problem(const GatewayStatus& status);
nlohmann::json describe_status(const GatewayStatus& status);
void write_metrics(const GatewayStatus& status, admin::MetricsWriter& writer);

}  // namespace listcast::gateway
