#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/time.h"
#include "cli/event_text.h"
#include "cli/monitor_requests.h"
#include "cli/node_requests.h"
#include "cluster/reload.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

constexpr Duration kWatchInterval = 500ms;

class LossListCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_flag("--watch", is_watching_, "Keep running, and print the list whenever it changes");
    app.add_option("--limit", limit_, "The most verdicts to list")
        ->check(CLI::Range(1, 10'000))
        ->capture_default_str();
    auto* monitor = app.add_option("--monitor", monitor_name_, "Ask only this monitor");
    app.add_option("--relay", relay_name_, "Ask this relay instead of a monitor")
        ->excludes(monitor);
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    std::set<std::string> printed_keys = print_verdicts(fetch_verdicts());
    for (bool has_failed = false; is_watching_;) {
      std::this_thread::sleep_for(kWatchInterval);
      json response;
      try {
        response = fetch_verdicts();
      } catch (const std::runtime_error& error) {
        if (!std::exchange(has_failed, true)) fmt::print(stderr, "listcast: {}\n", error.what());
        continue;
      }
      if (std::exchange(has_failed, false) || list_keys(response) != printed_keys) {
        if (!options_.is_json()) write_output("\n");
        printed_keys = print_verdicts(response);
      }
    }
    return ExitCode::kSuccess;
  }

 private:
  static size_t count_unread_nodes(const json& response) {
    return response.value("unread_node_count", size_t{0});
  }

  json fetch_verdicts() {
    const cluster::ClusterConfig config =
        find_newest_config(options_.load_config(), options_.load_keys());
    has_telemetry_ = config.relay.telemetry;
    const admin::QueryParameters query = {{"limit", std::to_string(limit_)}};
    if (relay_name_.empty()) {
      const size_t node_count = config.relays.size() + config.gateways.size();
      const std::string fingerprint = cluster::compute_fingerprint(config);
      // A monitor with an outdated cluster file may poll removed nodes.
      const auto rank_response = [&](const json& response) {
        return std::tuple(std::min(response.at("polled_node_count").get<size_t>(), node_count),
                          count_unread_nodes(response) == 0,
                          response.at("cluster_fingerprint") == fingerprint);
      };
      const MonitorResponses answers = query_monitors(
          options_, config, monitor_name_, "/v1/verdicts", query, [&](const json& response) {
            return rank_response(response) == std::tuple(node_count, true, true);
          });
      return std::ranges::max(
                 answers.responses, {},
                 [&](const MonitorResponse& response) { return rank_response(response.body); })
          .body;
    }
    return make_admin_client(get_node(config.relays, "relay", relay_name_).admin_address.advertised,
                             options_.load_admin_token())
        .get_json("/v1/verdicts", query);
  }

  static std::set<std::string> list_keys(const json& response) {
    std::set<std::string> keys;
    for (const json& verdict : response.at("verdicts")) {
      keys.insert(verdict.at("kind").dump() + verdict.at("hop").dump());
    }
    return keys;
  }

  // Returns the keys of the printed verdicts.
  std::set<std::string> print_verdicts(const json& response) const {
    const json& verdicts = response.at("verdicts");
    std::string text = has_telemetry_ ? "" : kNoTelemetryText;
    if (!verdicts.empty()) text += format_event_table(verdicts);
    if (text.empty()) text = "No hop is losing packets\n";
    const size_t omitted_count = response.at("total_count").get<size_t>() - verdicts.size();
    if (omitted_count > 0) text += fmt::format("{} more; see --limit and --relay\n", omitted_count);
    if (const size_t count = count_unread_nodes(response); count > 0) {
      text += fmt::format(
          "Verdicts may be missing: the monitor cannot poll {} of the relays and gateways\n",
          count);
    }
    options_.print_result(response, text);
    return list_keys(response);
  }

  CommonOptions options_;
  bool is_watching_ = false;
  bool has_telemetry_ = true;
  size_t limit_ = 100;
  std::string monitor_name_;
  std::string relay_name_;
};

const Registration<LossListCommand> kLossList("loss list",
                                              "List the hops that lose packets or do not answer");

}  // namespace
}  // namespace listcast::cli
