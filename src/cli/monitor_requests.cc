#include "cli/monitor_requests.h"

#include "cli/node_requests.h"
#include "monitor/wall_clock.h"

namespace listcast::cli {

void throw_name_error(const admin::HttpError& error, const std::string& failures) {
  if (failures.empty()) throw admin::HttpError(error);
  throw CommandError(ExitCode::kUnavailable,
                     std::string(error.what()) + ", but not every monitor answered" + failures);
}

MonitorResponses query_monitors(const CommonOptions& options, const cluster::ClusterConfig& config,
                                const std::string& monitor_name, const std::string& path,
                                const admin::QueryParameters& query,
                                const std::function<bool(const nlohmann::json&)>& is_sufficient,
                                std::optional<std::chrono::milliseconds> answer_timeout) {
  std::vector<cluster::MonitorNode> monitors = config.monitors;
  if (!monitor_name.empty()) monitors = {get_node(monitors, "monitor", monitor_name)};
  const std::string token = options.load_admin_token();
  std::string failures;
  std::vector<MonitorResponse> responses;
  std::optional<admin::HttpError> refusal_error;
  std::optional<admin::HttpError> not_found_error;
  for (const cluster::MonitorNode& monitor : monitors) {
    try {
      admin::AdminClient client = make_admin_client(monitor.admin_address.advertised, token);
      if (answer_timeout) {
        // A silent monitor costs only the usual timeout.
        admin::AdminClient{client.host, client.port}.send_request(admin::Method::kGet, "/healthz");
        client.timeout = *answer_timeout;
      }
      responses.push_back({client.get_json(path, query), monitor::read_unix_seconds()});
      if (is_sufficient(responses.back().body)) break;
    } catch (const admin::HttpError& error) {
      if (error.get_status() == 404) {
        // Its history may be younger than another monitor's.
        not_found_error = error;
        continue;
      }
      if (get_exit_code(error) != ExitCode::kUnavailable) refusal_error = error;
      failures += "\n  " + monitor.name + ": " + error.what();
    }
  }
  if (!responses.empty()) return {std::move(responses), failures};
  if (not_found_error) throw_name_error(*not_found_error, failures);
  if (refusal_error) throw admin::HttpError(*refusal_error);
  throw CommandError(ExitCode::kUnavailable, monitors.empty() ? "the cluster file lists no monitor"
                                                              : "no monitor answered" + failures);
}

}  // namespace listcast::cli
