// A gateway's verdicts, events and traces on its admin address (docs/monitoring-api.md).
#pragma once

#include "admin/admin_server.h"
#include "gateway/gateway_status.h"
#include "gateway/gateway_telemetry.h"
#include "node/drain_exit.h"

namespace listcast::gateway {

// `telemetry` and `drain_exit` outlive `server`. `get_status` is thread-safe.
void add_telemetry_routes(admin::AdminServer& server, const GatewayTelemetry& telemetry,
                          node::DrainExit& drain_exit, std::function<GatewayStatus()> get_status);

void write_telemetry_metrics(const GatewayTelemetry& telemetry, const std::string& gateway_name,
                             admin::MetricsWriter& writer);

}  // namespace listcast::gateway
