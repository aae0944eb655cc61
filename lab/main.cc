// The `listcast-lab` command: runs a scenario on real node processes and checks its history.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>

#include "io/child_process.h"
#include "lab/capacity/capacity_model.h"
#include "lab/check/checker.h"
#include "lab/runner/cpu_plan.h"
#include "lab/runner/process_backend.h"
#include "lab/runner/run_command.h"
#include "lab/summary/merge.h"

namespace listcast::lab {
namespace {

constexpr int kUsageExitCode = 2;

struct Arguments {
  std::filesystem::path scenario_file;
  std::filesystem::path history_directory;
  bool is_reduced = false;
  std::optional<uint64_t> seed;
  std::vector<std::string> hosts;
  double start_time_s = 0;
  std::optional<double> max_hold_time_ms;
  RunOptions options;
  RelayCosts costs;
};

void add_scenario_options(CLI::App& command, Arguments& arguments) {
  command.add_option("scenario", arguments.scenario_file, "The scenario file")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_flag("--reduced", arguments.is_reduced, "Apply environment.reduced_profile");
}

void add_run_options(CLI::App& run, Arguments& arguments) {
  RunOptions& options = arguments.options;
  run.add_option("--seed", arguments.seed, "Replace the scenario's seed");
  run.add_option("--output", options.output_directory,
                 "The directory for logs and history (default: a temporary one, kept on failure)");

  run.option_defaults()->group("Several machines");
  CLI::Option* hosts =
      run.add_option("--hosts", arguments.hosts, "The IPv4 address of each machine, with commas")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->check(CLI::ValidIPV4);
  hosts->needs(run.add_option("--machine-index", options.machines.own_index,
                              "This machine's position in --hosts, from 0")
                   ->needs(hosts));
  hosts->needs(run.add_option("--start-time", arguments.start_time_s,
                              "The Unix time at which the scenario clock reads 0")
                   ->needs(hosts));
  run.add_option("--first-port", options.machines.first_port, "The lowest port used on each host")
      ->capture_default_str()
      ->check(CLI::Range(1024, 60000));

  run.option_defaults()->group("Experiments");
  run.add_option("--listcast", options.program, "The node program (default: beside this one)")
      ->check(CLI::ExistingFile);
  run.add_flag("--gro", options.uses_gro, "Let participants receive with UDP GRO");
  run.add_option("--generator-threads", options.generator_thread_count, "Default: from the load")
      ->check(CLI::Range(1, 1024));
  run.add_option("--proxy-threads", options.proxy_thread_count, "Default: from the load")
      ->check(CLI::Range(1, 1024));
  run.add_flag("!--no-pinning", options.pins_threads, "Never give emulator threads their own CPUs");
  run.add_option("--relay-threads", options.relay.max_thread_count, "The most threads per relay")
      ->check(CLI::Range(1, 64));
  run.add_option("--relay-hold-ms", arguments.max_hold_time_ms, "The relays' batching budget")
      ->check(CLI::Range(0.0, 100.0));
  run.add_flag("--two-path-audio", options.duplicates_audio, "Always send audio on two paths");
  run.add_flag("!--no-telemetry", options.relay.telemetry, "Turn the relays' telemetry off");
}

RunOptions complete_options(const Arguments& arguments) {
  RunOptions options = arguments.options;
  if (options.program.empty())
    options.program = io::get_executable_path().parent_path() / "listcast";
  if (arguments.max_hold_time_ms) {
    options.relay.max_hold_time = from_seconds(*arguments.max_hold_time_ms / 1000);
  }
  options.start_time = WallTime(from_seconds(arguments.start_time_s));
  std::set<std::string> seen_hosts;
  for (const std::string& host : arguments.hosts) {
    const std::optional<SocketAddress> address = SocketAddress::parse_host(host, 0);
    if (!address || !seen_hosts.insert(host).second) {
      throw std::invalid_argument("--hosts has a malformed or repeated address: " + host);
    }
    options.machines.hosts.push_back(address->get_ipv4());
  }
  return options;
}

int execute_command(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Runs scenarios on real Listcast nodes and checks their promises.", "listcast-lab");
  app.require_subcommand(1);
  app.footer(
      "Exit codes: 0 every check passed, 1 a check failed or the run is invalid, 2 bad input.");
  CLI::App& run = *app.add_subcommand("run", "Run a scenario and check its expectations");
  add_scenario_options(run, arguments);
  add_run_options(run, arguments);
  CLI::App& check = *app.add_subcommand("check", "Check a recorded or merged history");
  add_scenario_options(check, arguments);
  check
      .add_option("directory", arguments.history_directory,
                  "Searched recursively for history files")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::App& merge =
      *app.add_subcommand("merge", "Check a run on several machines by their summaries");
  add_scenario_options(merge, arguments);
  merge
      .add_option("directory", arguments.history_directory,
                  "Searched recursively for summary files")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::App& model = *app.add_subcommand("model", "Extrapolate relay load without running anything");
  add_scenario_options(model, arguments);
  model
      .add_option("--packet-cost-us", arguments.costs.packet_cost_us,
                  "Relay CPU time per media packet received or sent")
      ->required()
      ->check(CLI::NonNegativeNumber);
  model.add_option("--idle-cores", arguments.costs.idle_core_count, "CPU use of an idle relay")
      ->check(CLI::NonNegativeNumber);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }

  Scenario scenario = load_scenario(arguments.scenario_file, arguments.is_reduced);
  scenario.seed = arguments.seed.value_or(scenario.seed);
  if (run.parsed()) {
    RunOptions options = complete_options(arguments);
    ProcessBackend backend(scenario, options);
    return run_and_check_scenario(scenario, arguments.scenario_file, options, backend);
  }
  if (check.parsed())
    return print_report(check_history_directory(scenario, arguments.history_directory));
  if (merge.parsed()) {
    const MergedReport merged =
        merge_summaries(scenario, load_summaries(arguments.history_directory));
    fmt::print("{}", merged.notes);
    return print_report(merged.report);
  }
  fmt::print("{}", format_capacity_model(scenario, arguments.costs));
  return 0;
}

}  // namespace
}  // namespace listcast::lab

int main(int argument_count, char** argument_values) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    return listcast::lab::execute_command(argument_count, argument_values);
  } catch (const std::exception& error) {
    fmt::print(stderr, "listcast-lab: {}\n", error.what());
    return listcast::lab::kUsageExitCode;
  }
}
