#include <fmt/core.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"

namespace listcast::cli {
namespace {

class ValidateCommand final : public Command {
 public:
  void add_options(CLI::App& app) override { options_.add_all_options(app); }

  ExitCode run_command() override {
    const cluster::ClusterConfig config = options_.load_config();
    options_.print_result({{"relay_count", config.relays.size()}},
                          fmt::format("{} relays\n", config.relays.size()));
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
};

const Registration<ValidateCommand> kValidate("cluster validate", "Check a cluster file");

}  // namespace
}  // namespace listcast::cli
