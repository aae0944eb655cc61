#include "node/relay_api.h"

#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/processor_status.h"
#include "admin/relay_ping.h"
#include "base/token_bucket.h"
#include "cluster/reload.h"
#include "fleet/config_protocol.h"
#include "io/clock.h"
#include "node/relay_metrics.h"
#include "telemetry/published_verdict.h"
#include "telemetry/snapshot_limit.h"
#include "telemetry/snapshot_merge.h"
#include "wire/records.h"

namespace listcast::node {
namespace {

using admin::HttpRequest;
using nlohmann::json;

// A trace scans a thread's stream paths on the forwarding thread.
constexpr double kTracesPerSecond = 10;
constexpr double kTraceBurstCount = 20;
constexpr uint64_t kMaxEventAgeSeconds = telemetry::kMaxEventAge / 1s;

class RelayApi {
 public:
  explicit RelayApi(RelayAccess access) : access_(std::move(access)) {}

  json get_status(const HttpRequest& request) {
    const auto topology = access_.get_topology();
    const telemetry::ApiFormat format = make_format(*topology);
    const RelayState state = collect_state();
    const telemetry::RelayCounters& counters = state.snapshot.counters;
    const cluster::RelayNode* node = topology->find_relay(access_.relay);
    json status = {
        {"name", format.get_relay_name(access_.relay)},
        {"site", node != nullptr ? node->site : ""},
        {"ready", !state.is_draining && !is_starting(state.threads.has_all_links)},
        {"draining", state.is_draining},
        {"cluster_fingerprint", get_cluster_fingerprint(topology)},
        {"keys_fingerprint", access_.get_keys_fingerprint()},
        {"neighbor_count", state.snapshot.links.size()},
        {"live_neighbor_count",
         std::ranges::count_if(state.snapshot.links, &telemetry::LinkSnapshot::is_responsive)},
        {"attachment_count", state.threads.attachment_count},
        {"thread_count", state.host.active_thread_count},
        {"utilization", state.host.utilization},
        {"processor_count", state.host.processor_count},
        {"receive_buffer_bytes", state.host.receive_buffer_size},
        {"counters",
         {{"received_record_count", counters.received_record_count},
          {"delivered_record_count", counters.delivered_record_count},
          {"forwarded_record_count", counters.forwarded_record_count},
          {"failover_record_count", counters.failover_record_count},
          {"probe_count", counters.probe_count},
          {"received_datagram_count", state.threads.received_datagram_count},
          {"sent_datagram_count", state.threads.sent_datagram_count},
          {"send_call_count", state.threads.send_call_count}}}};
    status.update(admin::describe_processors());
    for (size_t index = 0; index < telemetry::kDropReasonCount; ++index) {
      status["drops"][std::string(telemetry::kDropReasonNames[index])] =
          counters.drop_counts[index];
    }
    if (request.get_integer_parameter("links", 1, 1) == 1) {
      json& links = status["links"] = json::array();
      for (const auto& link : state.snapshot.links) links.push_back(format.format_link(link));
    }
    return status;
  }

  json list_verdicts(const HttpRequest& request) {
    telemetry::Snapshot snapshot;
    std::vector<telemetry::Snapshot> snapshots;
    const bool lists_calls = request.get_integer_parameter("calls", 1, 0) == 1;
    telemetry::CallSet calls;
    access_.visit_threads([&](const telemetry::RelayTelemetry& thread, const RelayThreadStatus&) {
      snapshots.push_back({.verdicts = thread.list_verdicts(io::read_clock()),
                           .drain_times = thread.get_drain_times()});
      if (lists_calls) thread.copy_calls(calls);
    });
    for (const auto& thread : snapshots) telemetry::merge_snapshot(thread, snapshot);
    const size_t omitted_count = telemetry::limit_episodes(get_limit(request), snapshot);
    json response = format_events("verdicts", snapshot.verdicts);
    response["total_count"] = snapshot.verdicts.size() + omitted_count;
    response["process_started_at"] = telemetry::to_unix_seconds(start_time_);
    response["uptime_s"] = to_seconds(io::read_clock() - monotonic_start_time_);
    response["draining"] = access_.is_draining();
    response["neighbor_drain_ages_s"] = format_drain_ages(snapshot, telemetry::kReconnectTimeout);
    if (lists_calls) response["call_ids"] = telemetry::format_call_ids(calls);
    if (const Duration delay = calls.empty() ? 0s : access_.postpone_exit(); delay > 0s)
      response["exit_delay_s"] = to_seconds(delay);
    return response;
  }

  json list_events(const HttpRequest& request) {
    const std::chrono::seconds max_age(
        request.get_integer_parameter("max_age_s", kMaxEventAgeSeconds, kMaxEventAgeSeconds));
    telemetry::Snapshot snapshot = collect_state(io::read_clock() - max_age).snapshot;
    telemetry::limit_episodes(get_limit(request), snapshot);
    json response =
        format_events("events", snapshot.verdicts, snapshot.degradations, snapshot.failovers);
    response["neighbor_drain_ages_s"] = format_drain_ages(snapshot, max_age);
    return response;
  }

  json list_traces(const HttpRequest& request) {
    CallId call{};
    try {
      call = telemetry::parse_call_id(request.get_parameter("call_id"));
    } catch (const std::invalid_argument& error) {
      throw admin::HttpError(400, error.what());
    }
    if (const std::lock_guard lock(mutex_); !trace_limit_.try_consume(io::read_clock())) {
      throw admin::HttpError(429, "the relay answers at most 10 trace requests per second");
    }
    std::vector<telemetry::Trace> traces;
    std::vector<telemetry::IngressStream> streams;
    access_.visit_threads([&](const telemetry::RelayTelemetry& thread, const RelayThreadStatus&) {
      std::ranges::move(thread.list_traces(io::read_clock(), call), std::back_inserter(traces));
      std::ranges::move(thread.list_ingress_streams(io::read_clock(), call),
                        std::back_inserter(streams));
    });
    const auto topology = access_.get_topology();
    const telemetry::ApiFormat format = make_format(*topology);
    json flows = json::array();
    for (const telemetry::Trace& trace : traces) flows.push_back(format.format_trace(trace));
    return {{"flows", std::move(flows)},
            {"streams", telemetry::format_ingress_streams(streams)},
            {"attachments", telemetry::format_attachments(access_.list_attachments(call))}};
  }

  json start_drain(const HttpRequest&) {
    access_.start_drain();
    return {{"draining", true}};
  }

  std::optional<std::string> check_readiness() {
    if (access_.is_draining()) return "the relay is draining";
    bool has_all_links = true;
    // A stalled thread makes the check time out.
    access_.visit_threads([&](const auto&, const RelayThreadStatus& status) {
      has_all_links &= status.has_all_links;
    });
    if (is_starting(has_all_links)) return "the relay is connecting to its neighbors";
    return std::nullopt;
  }

  void write_metrics(admin::MetricsWriter& writer) {
    const auto topology = access_.get_topology();
    write_relay_metrics(access_.relay, collect_state(), make_format(*topology), writer);
  }

 private:
  // Cached, because it serializes the whole cluster file.
  std::string get_cluster_fingerprint(const std::shared_ptr<const topology::Topology>& topology) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(fingerprinted_topology_, topology) != topology) {
      cluster_fingerprint_ = cluster::compute_fingerprint(topology->get_config());
    }
    return cluster_fingerprint_;
  }

  telemetry::ApiFormat make_format(const topology::Topology& topology) const {
    const auto [now, wall_time] = io::read_clocks();
    return {topology, now, wall_time, {}, access_.get_former_relays()};
  }

  static size_t get_limit(const HttpRequest& request) {
    return request.get_integer_parameter("limit", telemetry::kMaxEpisodeCount,
                                         telemetry::kMaxEpisodeCount);
  }

  json format_events(const char* key, const auto&... episode_lists) const {
    const auto topology = access_.get_topology();
    const telemetry::ApiFormat format = make_format(*topology);
    json events = json::array();
    const auto append = [&](const auto& episodes) {
      for (const auto& episode : episodes) events.push_back(format.format_event(episode));
    };
    (append(episode_lists), ...);
    return {{"time", telemetry::to_unix_seconds(io::read_wall_clock())}, {key, std::move(events)}};
  }

  json format_drain_ages(const telemetry::Snapshot& snapshot, Duration max_age) const {
    const auto topology = access_.get_topology();
    const telemetry::ApiFormat format = make_format(*topology);
    const TimePoint now = io::read_clock();
    json ages = json::object();
    for (const auto& [neighbor, time] : snapshot.drain_times) {
      if (now - time <= max_age)
        ages[format.get_relay_name(neighbor, time)] = to_seconds(now - time);
    }
    return ages;
  }

  // The drain of another relay must not move calls to one that has no routes yet.
  bool is_starting(bool has_all_links) const {
    return !has_all_links && io::read_clock() < monotonic_start_time_ + wire::kRelayStartDuration;
  }

  // Threads only copy; merging and formatting stay on the HTTP thread.
  RelayState collect_state(TimePoint since = kNever) {
    RelayState state{.host = access_.get_host_status(), .is_draining = access_.is_draining()};
    std::vector<telemetry::Snapshot> snapshots;
    access_.visit_threads(
        [&](const telemetry::RelayTelemetry& thread, const RelayThreadStatus& status) {
          snapshots.push_back(thread.take_snapshot(io::read_clock(), since));
          state.threads.attachment_count += status.attachment_count;
          state.threads.has_all_links &= status.has_all_links;
          state.threads.received_datagram_count += status.received_datagram_count;
          state.threads.sent_datagram_count += status.sent_datagram_count;
          state.threads.send_call_count += status.send_call_count;
          state.threads.segmentation_fallback_count += status.segmentation_fallback_count;
        });
    for (const auto& snapshot : snapshots) telemetry::merge_snapshot(snapshot, state.snapshot);
    return state;
  }

  RelayAccess access_;
  const WallTime start_time_ = io::read_wall_clock();
  const TimePoint monotonic_start_time_ = io::read_clock();
  std::mutex mutex_;  // Guards the members below
  std::shared_ptr<const topology::Topology> fingerprinted_topology_;
  std::string cluster_fingerprint_;
  TokenBucket trace_limit_{kTracesPerSecond, kTraceBurstCount};
};

}  // namespace

std::unique_ptr<admin::AdminServer> start_relay_api(const SocketAddress& address,
                                                    std::vector<std::string> tokens,
                                                    RelayAccess access) {
  const auto sign_followed_config = access.sign_followed_config;
  const auto api = std::make_shared<RelayApi>(std::move(access));
  auto server = std::make_unique<admin::AdminServer>(admin::AdminServerOptions{
      .host = address.get_host(),
      .port = address.port,
      .tokens = std::move(tokens),
      .check_readiness = [api] { return api->check_readiness(); },
      .collect_metrics = [api](admin::MetricsWriter& writer) { api->write_metrics(writer); }});
  const auto add_route = [&](admin::Method method, const char* path, auto handler) {
    server->add_route(method, path, [api, handler](const HttpRequest& request) {
      return admin::make_json_response(std::invoke(handler, *api, request));
    });
  };
  add_route(admin::Method::kGet, "/v1/status", &RelayApi::get_status);
  add_route(admin::Method::kGet, "/v1/verdicts", &RelayApi::list_verdicts);
  add_route(admin::Method::kGet, "/v1/events", &RelayApi::list_events);
  add_route(admin::Method::kGet, "/v1/traces", &RelayApi::list_traces);
  add_route(admin::Method::kPost, "/v1/drain", &RelayApi::start_drain);
  server->add_route(admin::Method::kPost, admin::kPingPath, admin::answer_ping_request);
  server->add_route(admin::Method::kGet, fleet::kConfigPath, [=](const HttpRequest&) {
    return admin::HttpResponse{.body = sign_followed_config(),
                               .content_type = "application/octet-stream"};
  });
  server->start();
  return server;
}

}  // namespace listcast::node
