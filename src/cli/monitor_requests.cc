#include "cli/monitor_requests.h"

#include <nlohmann/json.hpp>

#include "cli/node_requests.h"

namespace listcast::cli {

nlohmann::json query_monitor(const CommonOptions& options, const std::string& monitor_name,
                             const std::string& path, const admin::QueryParameters& query) {
  std::vector<cluster::MonitorNode> monitors = options.load_config().monitors;
  if (!monitor_name.empty()) monitors = {get_node(monitors, "monitor", monitor_name)};
  const std::string token = options.load_admin_token();
  std::string failures;
  for (const cluster::MonitorNode& monitor : monitors) {
    try {
      return make_admin_client(monitor.admin_address.advertised, token).get_json(path, query);
    } catch (const admin::HttpError& error) {
      if (get_exit_code(error) != ExitCode::kUnavailable) throw;
      failures += "\n  " + monitor.name + ": " + error.what();
    }
  }
  throw CommandError(ExitCode::kUnavailable, monitors.empty() ? "the cluster file lists no monitor"
                                                              : "no monitor answered" + failures);
}

}  // namespace listcast::cli
