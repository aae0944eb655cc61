#include "gateway/telemetry_api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "telemetry/api_format.h"
#include "telemetry/published_verdict.h"
#include "telemetry/snapshot_limit.h"

namespace listcast::gateway {
namespace {

using admin::HttpRequest;
using nlohmann::json;

// As long as a monitor waits for a stalled relay.
constexpr Duration kStallTimeout = 2s;

json format_streams(TimePoint now, std::span<const client::LocalStream> streams) {
  json rows = json::array();
  for (const client::LocalStream& stream : streams) {
    rows.push_back({{"track", stream.track_id},
                    {"kind", stream.kind == TrackKind::kVideo ? "video" : "audio"},
                    {"age_s", (now - stream.send_time) / 1ms / 1000.0},
                    {"receivers", stream.receivers},
                    {"local_receivers", stream.local_receivers}});
  }
  return rows;
}

class TelemetryApi {
 public:
  TelemetryApi(const GatewayTelemetry& telemetry, node::DrainExit& drain_exit,
               std::function<GatewayStatus()> get_status)
      : telemetry_(telemetry), drain_exit_(drain_exit), get_status_(std::move(get_status)) {}

  json list_verdicts(const HttpRequest& request) const {
    json response = format_verdicts(request, "verdicts", kNever);
    response["process_started_at"] = telemetry::to_unix_seconds(start_time_);
    response["uptime_s"] = to_seconds(io::read_clock() - monotonic_start_time_);
    const bool is_draining = get_status_().is_draining;
    response["draining"] = is_draining;
    if (request.get_integer_parameter("calls", 1, 0) == 0) return response;
    const telemetry::CallSet calls =
        is_draining ? telemetry_.list_current_calls() : telemetry_.list_calls();
    response["call_ids"] = telemetry::format_call_ids(calls);
    if (is_draining && !calls.empty())
      response["exit_delay_s"] = to_seconds(drain_exit_.postpone_exit(io::read_clock()));
    return response;
  }

  json list_events(const HttpRequest& request) const {
    const TimePoint now = io::read_clock();
    const uint64_t max_age_s = request.get_integer_parameter(
        "max_age_s", telemetry::kMaxEventAge / 1s, telemetry::kMaxEventAge / 1s);
    const TimePoint since = now - static_cast<int64_t>(max_age_s) * 1s;
    json response = format_verdicts(request, "events", since);
    json& connections = response["connections"] = json::array();
    for (const Connection& connection : telemetry_.list_connections(
             now - since == telemetry::kMaxEventAge ? TimePoint() : since)) {
      connections.push_back({{"call_id", telemetry::format_call_id(connection.member.call)},
                             {"member", to_integer(connection.member.member)},
                             {"age_s", to_seconds(now - connection.start_time)},
                             {"active", connection.end_time == kNever}});
    }
    return response;
  }

  json list_traces(const HttpRequest& request) const {
    CallId call{};
    try {
      call = telemetry::parse_call_id(request.get_parameter("call_id"));
    } catch (const std::invalid_argument& error) {
      throw admin::HttpError(400, error.what());
    }
    const GatewayStatus status = get_status_();
    const telemetry::ApiFormat format = make_format(status);
    json browsers = json::array();
    for (const BrowserHops& hops : telemetry_.list_hops(io::read_clock(), call)) {
      browsers.push_back({{"member", to_integer(hops.uplink.hop.peer.member)},
                          {"uplink", format.format_measurement(hops.uplink)},
                          {"gateway", format.format_measurement(hops.gateway)},
                          {"downlink", format.format_measurement(hops.downlink)},
                          {"streams", format_streams(io::read_clock(), hops.streams)}});
    }
    return {{"browsers", std::move(browsers)}};
  }

 private:
  static telemetry::ApiFormat make_format(const GatewayStatus& status) {
    const auto [now, wall_time] = io::read_clocks();
    return {*status.config->topology, now, wall_time, status.config->node.name};
  }

  json format_verdicts(const HttpRequest& request, const char* key, TimePoint since) const {
    if (const Duration age = io::read_clock() - telemetry_.get_status().time;
        age >= kStallTimeout) {
      throw admin::HttpError(
          503,
          fmt::format("the gateway's media thread has been stalled for {:.0f} s", to_seconds(age)));
    }
    const GatewayStatus status = get_status_();
    const telemetry::ApiFormat format = make_format(status);
    telemetry::Snapshot snapshot{.verdicts = telemetry_.list_verdicts(io::read_clock(), since)};
    const size_t total_count = snapshot.verdicts.size();
    telemetry::limit_episodes(request.get_integer_parameter("limit", telemetry::kMaxEpisodeCount,
                                                            telemetry::kMaxEpisodeCount),
                              snapshot);
    json events = json::array();
    for (const auto& verdict : snapshot.verdicts) events.push_back(format.format_event(verdict));
    return {{"time", telemetry::to_unix_seconds(io::read_wall_clock())},
            {"total_count", total_count},
            {key, std::move(events)}};
  }

  const GatewayTelemetry& telemetry_;
  node::DrainExit& drain_exit_;
  const std::function<GatewayStatus()> get_status_;
  const WallTime start_time_ = io::read_wall_clock();
  const TimePoint monotonic_start_time_ = io::read_clock();
};

}  // namespace

void add_telemetry_routes(admin::AdminServer& server, const GatewayTelemetry& telemetry,
                          node::DrainExit& drain_exit, std::function<GatewayStatus()> get_status) {
  const auto api = std::make_shared<TelemetryApi>(telemetry, drain_exit, std::move(get_status));
  for (const auto& route : {std::pair("/v1/verdicts", &TelemetryApi::list_verdicts),
                            std::pair("/v1/events", &TelemetryApi::list_events),
                            std::pair("/v1/traces", &TelemetryApi::list_traces)}) {
    server.add_route(admin::Method::kGet, route.first, [api, route](const HttpRequest& request) {
      return admin::make_json_response(std::invoke(route.second, *api, request));
    });
  }
}

void write_telemetry_metrics(const GatewayTelemetry& telemetry, const std::string& gateway_name,
                             admin::MetricsWriter& writer) {
  const GatewayTelemetry::Status status = telemetry.get_status();
  const admin::Labels labels = {{"gateway", gateway_name}};
  writer.add_gauge("listcast_gateway_delay_seconds",
                   "The longest recent wait of a packet in the gateway's sockets.",
                   to_seconds(status.max_delay), labels);
  for (const auto& [direction, count] : {std::pair("uplink", status.counters.uplink_total),
                                         std::pair("downlink", status.counters.downlink_total)}) {
    const admin::Labels link_labels = {{"gateway", gateway_name}, {"direction", direction}};
    writer.add_counter("listcast_gateway_home_link_packets_total",
                       "RTP packets sent on browsers' home links.", count.sent, link_labels);
    writer.add_counter("listcast_gateway_home_link_lost_packets_total",
                       "RTP packets lost on browsers' home links.", count.lost, link_labels);
  }
  // One series always exists, so that a healthy gateway differs from a missing metric.
  std::map<std::pair<std::string_view, std::string_view>, size_t> counts = {
      {{"loss", "gateway"}, 0}};
  for (const telemetry::Verdict& verdict : telemetry.list_verdicts(io::read_clock())) {
    const telemetry::HopType type = verdict.key.hop.type;
    ++counts[{telemetry::kVerdictKindNames[to_integer(verdict.key.kind)],
              type == telemetry::HopType::kRelay ? "gateway"
                                                 : telemetry::kHopTypeNames[to_integer(type)]}];
  }
  for (const auto& [key, count] : counts) {
    writer.add_gauge("listcast_gateway_verdicts", "Active verdicts.", count,
                     {{"gateway", gateway_name},
                      {"kind", std::string(key.first)},
                      {"hop", std::string(key.second)}});
  }
}

}  // namespace listcast::gateway
