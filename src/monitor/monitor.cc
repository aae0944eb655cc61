#include "monitor/monitor.h"

#include <fmt/format.h>

#include "auth/token.h"
#include "cluster/find_node.h"
#include "cluster/reload.h"
#include "io/clock.h"
#include "membership/placement.h"
#include "monitor/call_lookup.h"
#include "monitor/call_search.h"
#include "monitor/call_trace.h"
#include "monitor/dashboard.h"
#include "monitor/fleet_summary.h"
#include "monitor/history_merge.h"
#include "monitor/node_poller.h"
#include "monitor/recording_periods.h"
#include "monitor/wall_clock.h"

namespace listcast::monitor {
namespace {

using admin::HttpRequest;
using nlohmann::json;

constexpr uint64_t kMaxResultCount = 10'000;
// A trace can hold a thread for several request timeouts.
constexpr size_t kServerThreadCount = 8;
constexpr Duration kCapacitySaveInterval = 1min;
// See CachedValue. Commands wait 2 s for a response.
constexpr Duration kSummaryTimeout = 500ms;
constexpr Duration kMaxSummaryAge = 5s;

const std::string& get_call_parameter(const HttpRequest& request) {
  const std::string& name = request.get_parameter("call");
  if (auth::is_valid_name(name)) return name;
  throw admin::HttpError(
      400, fmt::format("query parameter 'call' must be 1 to {} bytes of UTF-8 without control "
                       "characters",
                       auth::kMaxNameSize));
}

HistoryCursor get_cursor_parameter(const HttpRequest& request) {
  if (!request.query.contains("cursor")) return make_first_cursor(read_unix_seconds());
  if (const auto cursor = parse_cursor(request.query.at("cursor"))) return *cursor;
  throw admin::HttpError(400, "query parameter 'cursor' must be a response's 'next_cursor'");
}

const cluster::RelayNode& get_relay(const Fleet& fleet, const std::string& name) {
  const cluster::RelayNode* relay = cluster::find_node(fleet.get_access().config.relays, name);
  if (relay == nullptr) throw admin::HttpError(404, "the cluster has no relay '" + name + "'");
  return *relay;
}

const cluster::GatewayNode& get_gateway(const Fleet& fleet, const std::string& name) {
  const auto* gateway = cluster::find_node(fleet.get_access().config.gateways, name);
  if (gateway == nullptr) throw admin::HttpError(404, "the cluster has no gateway '" + name + "'");
  return *gateway;
}

}  // namespace

Monitor::Monitor(const MonitorOptions& options, cluster::ClusterConfig config,
                 const cluster::ClusterKeys& keys)
    : name_(options.name),
      poll_interval_(options.poll_interval),
      history_(options.data_directory, options.retention, poll_interval_ / 4),
      fleet_(std::make_shared<Fleet>(ClusterAccess{std::move(config), keys.admin.at(0)},
                                     poll_interval_)),
      nodes_(std::make_shared<NodePoller>(fleet_->get_access().config, keys, poll_interval_)),
      keys_fingerprint_(cluster::compute_fingerprint(keys, cluster::KeyRole::kMonitor)),
      capacity_file_(options.data_directory / "capacity.json"),
      verdicts_([this] { return compute_verdicts(); }, kSummaryTimeout, kMaxSummaryAge),
      health_([this] { return compute_health(); }, kSummaryTimeout, kMaxSummaryAge),
      sites_([this] { return summarize_sites(*get_fleet()); }, kSummaryTimeout, kMaxSummaryAge),
      capacity_task_(poll_interval_, 2 * poll_interval_, [this] { sample_capacity(); }),
      store_task_(poll_interval_, poll_interval_, [this] { store_events(); }),
      resolve_task_(CallResolver::kInterval, CallResolver::kInterval, [this] { resolve_calls(); }),
      server_(
          {.host = options.listen_address.get_host(),
           .port = options.listen_address.port,
           .tokens = keys.admin,
           .thread_count = kServerThreadCount,
           .collect_metrics = [this](admin::MetricsWriter& writer) { write_metrics(writer); }}) {
  add_routes();
  add_dashboard_routes(server_);
  server_.start();
}

Monitor::~Monitor() {
  capacity_task_.request_stop();
  // The task may not have loaded it yet.
  capacity_history_.load_file(capacity_file_);
  capacity_history_.save_file(capacity_file_);
}

void Monitor::reload_cluster(cluster::ClusterConfig config, const cluster::ClusterKeys& keys) {
  const std::shared_ptr<Fleet> previous = get_fleet();
  cluster::check_node_reload(previous->get_access().config, config);
  cluster::check_start_settings(previous->get_access().config, config, name_);
  auto nodes = std::make_shared<NodePoller>(config, keys, poll_interval_, get_nodes().get());
  auto fleet = std::make_shared<Fleet>(ClusterAccess{std::move(config), keys.admin.at(0)},
                                       poll_interval_, previous.get());
  server_.set_tokens(keys.admin);
  const std::lock_guard lock(mutex_);
  fleet_.swap(fleet);
  nodes_.swap(nodes);
  keys_fingerprint_ = cluster::compute_fingerprint(keys, cluster::KeyRole::kMonitor);
}

std::shared_ptr<Fleet> Monitor::get_fleet() const {
  const std::lock_guard lock(mutex_);
  return fleet_;
}

std::shared_ptr<NodePoller> Monitor::get_nodes() const {
  const std::lock_guard lock(mutex_);
  return nodes_;
}

void Monitor::add_routes() {
  const auto add_route = [this](const char* pattern, auto handler) {
    server_.add_route(admin::Method::kGet, pattern, [handler](const HttpRequest& request) {
      try {
        return admin::make_json_response(handler(request));
      } catch (const admin::HttpError& error) {
        // A node refused this monitor's token, which says nothing about the caller's.
        if (error.get_status() == 401) throw admin::HttpError(502, error.what());
        throw;
      }
    });
  };
  add_route("/v1/status", std::bind_front(&Monitor::get_status, this));
  server_.add_route(admin::Method::kGet, "/v1/verdicts",
                    std::bind_front(&Monitor::list_verdicts, this));
  add_route("/v1/history", std::bind_front(&Monitor::list_history, this));
  add_route("/v1/relays/(.+)", std::bind_front(&Monitor::get_relay_status, this));
  add_route("/v1/gateways/(.+)", [this](const HttpRequest& request) {
    const std::shared_ptr<Fleet> fleet = get_fleet();
    const cluster::GatewayNode& gateway = get_gateway(*fleet, request.path_parameters.at(0));
    return fleet->get_access().make_gateway_client(gateway).get_json("/v1/status");
  });
  add_route("/v1/sites", [this](const HttpRequest&) { return *sites_.get_value(); });
  add_route("/v1/health", [this](const HttpRequest&) { return *health_.get_value(); });
  add_route("/v1/capacity", std::bind_front(&Monitor::get_capacity, this));
  add_route("/v1/links", [this](const HttpRequest& request) {
    const std::shared_ptr<Fleet> fleet = get_fleet();
    if (request.query.contains("relay")) {
      return list_relay_links(*fleet, get_relay(*fleet, request.get_parameter("relay")).name);
    }
    return list_site_links(*fleet, request.get_parameter("from_site"),
                           request.get_parameter("to_site"));
  });
  add_route("/v1/calls", [this](const HttpRequest& request) {
    return list_running_calls(get_fleet()->get_access(), request);
  });
  add_route("/v1/recorded-calls", [this](const HttpRequest& request) {
    return list_recorded_calls(get_fleet()->get_access(), history_, request);
  });
  add_route("/v1/traces", [this](const HttpRequest& request) {
    const std::shared_ptr<Fleet> fleet = get_fleet();
    return trace_call(fleet->get_access(), get_call_parameter(request),
                      {.may_carry_call = [&](const std::string& node_name, CallId call) {
                        return fleet->get_poller(node_name).carries_call(call);
                      }});
  });
}

json Monitor::get_status(const HttpRequest&) const {
  const std::string cluster_fingerprint =
      cluster::compute_fingerprint(get_fleet()->get_access().config);
  const std::optional<std::string> problem = history_.find_problem();
  const std::lock_guard lock(mutex_);
  return {{"name", name_},
          {"ready", !problem},
          {"problem", problem ? json("cannot write the history: " + *problem) : json()},
          {"cluster_fingerprint", cluster_fingerprint},
          {"keys_fingerprint", keys_fingerprint_}};
}

VerdictList Monitor::compute_verdicts() const {
  const double time = read_unix_seconds();
  const std::shared_ptr<Fleet> fleet = get_fleet();
  json verdicts = fleet->list_verdicts();
  resolver_.erase_former_member_silences(verdicts);
  resolver_.add_names(verdicts);
  const size_t omitted_count = fleet->count_omitted_verdicts();
  return {std::vector<VerdictList::Row>(verdicts.begin(), verdicts.end()),
          {{"time", time},
           {"total_count", verdicts.size() + omitted_count},
           {"omitted_count", omitted_count},
           {"cluster_fingerprint", cluster::compute_fingerprint(fleet->get_access().config)},
           {"polled_node_count", fleet->list_answer_periods().size()},
           {"unread_node_count", fleet->list_unread_nodes(read_unix_seconds()).size()}}};
}

json Monitor::compute_health() {
  const std::shared_ptr<Fleet> fleet = get_fleet();
  json health = count_fleet_states(*fleet, *verdicts_.get_value());
  health.update(get_nodes()->summarize_health(*fleet));
  health.update({{"cluster", fleet->get_access().config.name},
                 {"has_telemetry", fleet->get_access().config.relay.telemetry},
                 {"is_history_failing", history_.find_problem().has_value()}});
  return health;
}

admin::HttpResponse Monitor::list_verdicts(const HttpRequest& request) {
  VerdictList::Query query{
      .offset = request.get_integer_parameter("offset", INT32_MAX, 0),
      .limit = request.get_integer_parameter("limit", kMaxResultCount, kMaxResultCount)};
  if (request.query.contains("gateway"))
    query.gateway = get_gateway(*get_fleet(), request.get_parameter("gateway")).name;
  if (request.query.contains("relay"))
    query.relay = get_relay(*get_fleet(), request.get_parameter("relay")).name;
  return verdicts_.get_value()->format_page(query);
}

json Monitor::list_history(const HttpRequest& request) const {
  HistoryQuery query;
  const std::shared_ptr<Fleet> fleet = get_fleet();
  if (request.query.contains("call")) {
    query.call_name = get_call_parameter(request);
    query.shard = membership::get_shard_index(fleet->get_access().config, *query.call_name);
  }
  query.since = request.get_time_parameter("since", query.since);
  query.until = request.get_time_parameter("until", query.until);
  query.limit = request.get_integer_parameter("limit", kMaxResultCount, query.limit);
  query.cursor = get_cursor_parameter(request);
  const bool is_for_merge = request.get_integer_parameter("merge", 1, 0) == 1;
  query.keeps_active_field = is_for_merge;
  json page = history_.list_events(query);
  if (const auto nodes = fleet->list_unread_nodes(query.until); !nodes.empty()) {
    page.emplace(
        "incomplete_reason",
        fmt::format("{} cannot poll {}{}", name_, nodes[0],
                    nodes.size() > 1 ? fmt::format(" and {} more", nodes.size() - 1) : ""));
  }
  const std::vector<Period> periods = history_.list_periods();
  const bool lists_periods = request.get_integer_parameter("periods", 1, 0) == 1;
  if (lists_periods) {
    json& listed_periods = page[kRecordingPeriodsField] = json::array();
    for (const Period& period : periods) listed_periods.push_back({period.start, period.end});
  } else if (json gaps =
                 list_recording_gaps(periods, read_unix_seconds(), {query.since, query.until});
             !gaps.empty()) {
    page["gaps"] = std::move(gaps);
    if (page["events"].empty()) page.emplace("incomplete_reason", kRecordingGapReason);
  }
  try {
    // The name may be among what is missing.
    if (query.call_name && page["events"].empty() && !page.contains("incomplete_reason"))
      check_call_name(*query.call_name);
  } catch (const admin::HttpError& error) {
    if (!lists_periods) throw;
    page[kNameErrorField] = {{"status", error.get_status()}, {"error", error.what()}};
  }
  if (!is_for_merge) return page;
  page["time"] = read_unix_seconds();
  for (const auto& [name, period] : fleet->list_answer_periods()) {
    page[kAnswerPeriodsField][name] = {period.start, period.end};
  }
  return page;
}

void Monitor::check_call_name(const std::string& name) const {
  if (history_.has_call(name)) return;
  try {
    fetch_roster(get_fleet()->get_access(), name);
  } catch (const admin::HttpError& error) {
    if (error.get_code() == "call_ended") return;
    if (error.get_status() == 404) {
      std::string message =
          fmt::format("neither the history nor the directory has a call named '{}'", name);
      if (const std::vector<std::string> names = suggest_call_names(history_, name); !names.empty())
        message += fmt::format("; similar names are '{}'", fmt::join(names, "', '"));
      throw admin::HttpError(404, message);
    }
    throw admin::HttpError(
        503, fmt::format("the history has no call named '{}', and {}", name, error.what()));
  }
}

json Monitor::get_relay_status(const HttpRequest& request) const {
  const std::shared_ptr<Fleet> fleet = get_fleet();
  const cluster::RelayNode& relay = get_relay(*fleet, request.path_parameters.at(0));
  return fleet->get_access().make_client(relay.admin_address).get_json("/v1/status");
}

void Monitor::write_metrics(admin::MetricsWriter& writer) {
  write_fleet_metrics(*get_fleet(), *verdicts_.get_value(), writer);
  get_nodes()->write_metrics(*get_fleet(), writer);
  writer.add_counter("listcast_monitor_history_errors_total", "Failed writes to the history.",
                     history_.get_error_count());
  writer.add_gauge("listcast_monitor_history_bytes", "Used size of the history file.",
                   history_.get_size_bytes());
}

json Monitor::get_capacity(const HttpRequest&) const {
  json sites = json::array();
  for (const SiteCapacity& capacity : get_nodes()->assess_capacity(*get_fleet())) {
    sites.emplace_back(capacity)["peak_percents"] =
        capacity_history_.list_peaks(read_unix_seconds(), capacity);
  }
  return {{"max_utilization", kMaxUtilization},
          {"interval_s", CapacityHistory::kIntervalSeconds},
          {"sites", std::move(sites)}};
}

void Monitor::sample_capacity() {
  if (!capacity_save_time_) {
    capacity_history_.load_file(capacity_file_);
    capacity_save_time_ = io::read_clock() + kCapacitySaveInterval;
  }
  capacity_history_.add_sample(read_unix_seconds(), get_nodes()->assess_capacity(*get_fleet()));
  if (io::read_clock() < *capacity_save_time_) return;
  capacity_save_time_ = io::read_clock() + kCapacitySaveInterval;
  capacity_history_.save_file(capacity_file_);
}

void Monitor::store_events() {
  const TimePoint now = io::read_clock();
  const std::shared_ptr<Fleet> fleet = get_fleet();
  json events = fleet->take_events();
  resolver_.request_event_calls(now, events);
  resolver_.request_calls(now, fleet->take_new_calls());
  for (json& event :
       directory_outages_.add_sample(read_unix_seconds(), get_nodes()->assess_directory(*fleet))) {
    events.push_back(std::move(event));
  }
  history_.add_events(std::move(events), fleet->list_read_positions());
}

void Monitor::resolve_calls() {
  const TimePoint now = io::read_clock();
  resolver_.remove_idle_calls(now);
  resolver_.request_event_calls(now, history_.take_unnamed_events());
  history_.add_unknown_calls(resolver_.resolve_batch(
      now, get_fleet()->get_access(), [this](const json& calls) { history_.add_calls(calls); }));
}

}  // namespace listcast::monitor
