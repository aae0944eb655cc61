#include "cli/directory_requests.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/check_name.h"
#include "cli/node_requests.h"
#include "membership/placement.h"

namespace listcast::cli {
namespace {

// Longer than a replica takes to give up on a majority, so that its verdict arrives.
constexpr std::chrono::milliseconds kCallRequestTimeout = 10s;
// Covers the two round trips of a health check at 340 ms each.
constexpr std::chrono::milliseconds kHealthCheckTimeout = 1s;

}  // namespace

nlohmann::json send_call_request(const cluster::ClusterConfig& config, const std::string& token,
                                 const CallRequest& request) {
  check_name("call", request.call_name);
  const std::string path = request.path.empty()
                               ? "/v1/calls/" + admin::encode_url_component(request.call_name)
                               : request.path;
  std::vector<std::string> failures;
  for (const size_t index : membership::get_call_nodes(config, request.call_name)) {
    const cluster::DirectoryNode& node = config.directories[index];
    admin::AdminClient client = make_admin_client(node.admin_address.advertised, token);
    bool is_change_sent = false;
    try {
      // A paused replica would accept a change and apply it much later, so check it first.
      client.timeout = kHealthCheckTimeout;
      client.send_request(admin::Method::kGet, "/healthz");
      client.timeout = kCallRequestTimeout;
      is_change_sent = request.method != admin::Method::kGet;
      return client.request_json(request.method, path, request.query);
    } catch (const admin::HttpError& error) {
      if (get_exit_code(error) != ExitCode::kUnavailable) throw;
      // Repeating a change that may have been applied could remove a member who has rejoined.
      if (is_change_sent && error.get_status() != 503) {
        throw CommandError(
            ExitCode::kUnavailable,
            fmt::format("the outcome is unknown; check with `listcast call show`: {}",
                        error.what()));
      }
      failures.push_back(fmt::format("{}: {}", node.name, error.what()));
    }
  }
  throw CommandError(ExitCode::kUnavailable,
                     fmt::format("no directory replica could serve call {:?}\n  {}",
                                 request.call_name, fmt::join(failures, "\n  ")));
}

}  // namespace listcast::cli
