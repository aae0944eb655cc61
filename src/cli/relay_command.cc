#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/node_runner.h"
#include "http/client.h"
#include "io/clock.h"
#include "node/relay_node.h"

namespace listcast::cli {
namespace {

// How long after its drain timeout a relay may take to exit.
constexpr Duration kExitTimeout = 5s;
constexpr Duration kPollInterval = 50ms;

class RelayCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    options_.add_options(app);
    app.footer(
        "SIGHUP reloads the cluster and keys files. SIGTERM drains the relay, and SIGINT stops it "
        "at once.");
  }

  bool is_node() const override { return true; }

  ExitCode run_command() override {
    options_.run_node(node::run_relay);
    return ExitCode::kSuccess;
  }

 private:
  RegistrationOptions options_{/*is_gateway=*/false};
};

// Returns the error that ends the wait at its deadline, or nothing if the relay has exited. A
// supervisor may restart the relay between two polls, so a relay that answers can be done too.
std::optional<CommandError> check_exit(const admin::AdminClient& client, const std::string& name,
                                       Duration timeout) {
  try {
    if (!client.get_json("/v1/status").at("draining")) return std::nullopt;
    return CommandError(ExitCode::kFailure,
                        fmt::format("{} is still draining after {} s", name, to_seconds(timeout)));
  } catch (const admin::HttpError& error) {
    if (error.get_code() == http::kConnectionRefusedCode) return std::nullopt;
    if (get_exit_code(error) != ExitCode::kUnavailable) throw;
    return CommandError(
        ExitCode::kUnavailable,
        fmt::format("the outcome is unknown, and {} may still be running: {}", name, error.what()));
  }
}

class DrainCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("relay", name_, "Relay name")->type_name("NAME")->required();
    app.add_flag("--no-wait", no_wait_, "Return as soon as the drain has started");
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    const cluster::ClusterConfig config =
        find_newest_config(options_.load_config(), options_.load_keys());
    const admin::AdminClient client =
        make_admin_client(get_node(config.relays, "relay", name_).admin_address.advertised,
                          options_.load_admin_token());
    client.request_json(admin::Method::kPost, "/v1/drain");
    const Duration timeout = config.relay.drain_timeout + kExitTimeout;
    const TimePoint deadline = io::read_clock() + timeout;
    while (!no_wait_) {
      const std::optional<CommandError> error = check_exit(client, name_, timeout);
      if (!error) break;
      if (io::read_clock() > deadline) throw CommandError(*error);
      std::this_thread::sleep_for(kPollInterval);
    }
    const std::string state = no_wait_ ? "draining" : "drained";
    options_.print_result({{"name", name_}, {"state", state}},
                          fmt::format("{} is {}\n", name_, state));
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
  std::string name_;
  bool no_wait_ = false;
};

const Registration<RelayCommand> kRelay("relay", "Run one relay");
const Registration<DrainCommand> kDrain("relay drain",
                                        "Move a relay's clients to other relays and stop it");

}  // namespace
}  // namespace listcast::cli
