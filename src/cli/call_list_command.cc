#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "backend/call_reader.h"
#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/table.h"
#include "telemetry/published_verdict.h"

namespace listcast::cli {
namespace {

class ListCommand final : public Command {
 public:
  void add_options(CLI::App& app) override { options_.add_all_options(app); }

  ExitCode run_command() override {
    const backend::DirectoryAdmin directory{
        std::make_shared<const cluster::ClusterConfig>(options_.load_config()),
        options_.load_admin_token()};
    nlohmann::json calls = nlohmann::json::array();
    std::vector<TableRow> rows = {{"CALL", "MEMBERS", "VERSION"}};
    std::optional<admin::HttpError> error;
    for (std::optional<std::string> after_name = ""; after_name;) {
      backend::CallPage page = backend::list_calls(directory, *after_name, backend::kMaxPageSize);
      for (const membership::Roster& call : page.calls) {
        calls.push_back({{"name", call.call_name},
                         {"call_id", telemetry::format_call_id(call.call_id)},
                         {"version", call.version},
                         {"member_count", call.members.size()}});
        rows.push_back(
            {call.call_name, std::to_string(call.members.size()), std::to_string(call.version)});
      }
      if (page.error) error = page.error;
      after_name = std::move(page.next_after);
    }
    options_.print_result({{"calls", std::move(calls)}, {"complete", !error}}, format_table(rows));
    if (!error) return ExitCode::kSuccess;
    throw CommandError(get_exit_code(*error),
                       fmt::format("the list may be incomplete: {}", error->what()));
  }

 private:
  CommonOptions options_;
};

const Registration<ListCommand> kList("call list", "List the calls that have not ended");

}  // namespace
}  // namespace listcast::cli
