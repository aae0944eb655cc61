#include "lab/runner/run_command.h"

#include <fmt/format.h>

#include <csignal>

#include "io/cpu_affinity.h"
#include "io/process_resources.h"
#include "io/temporary_directory.h"
#include "lab/runner/output_directory.h"
#include "lab/runner/scenario_run.h"
#include "lab/summary/machine_summary.h"
#include "lab/timing/timing_report.h"

namespace listcast::lab {
namespace {

constexpr int kFailedExitCode = 1;

// The report of a run that did not finish.
check::Report create_aborted_report(const Scenario& scenario, const std::string& reason) {
  check::Report report{{reason}};
  for (const Expectation& expectation : scenario.expect) {
    report.checks.push_back({expectation.promise, expectation.metric});
  }
  return report;
}

}  // namespace

check::Report check_history_directory(const Scenario& scenario,
                                      const std::filesystem::path& directory) {
  if (!scenario.phases.empty()) {
    const size_t thread_count = io::list_allowed_cpus().size();
    const auto history = history::History::read_directory(directory, thread_count);
    fmt::print(
        "{}",
        timing::format_timing_report(
            scenario, {{0, timing::measure_task_times(scenario, history, thread_count)}}, history));
  }
  return check::check_history(scenario, directory);
}

int print_report(const check::Report& report) {
  fmt::print("{}{}\n", check::format_summary(report), check::format_result_line(report));
  return check::is_success(report) ? 0 : kFailedExitCode;
}

int run_and_check_scenario(const Scenario& scenario, const std::filesystem::path& scenario_file,
                           RunOptions& options, Backend& backend) {
  const bool is_temporary = options.output_directory.empty();
  if (is_temporary) {
    options.output_directory =
        io::create_unique_directory(std::filesystem::temp_directory_path(), "listcast-lab-");
  }
  prepare_output_directory(options.output_directory, scenario_file);
  fmt::print("{}, seed {}, output in {}\n", scenario.name, scenario.seed,
             options.output_directory.string());
  io::raise_descriptor_limit();  // Each participant of a distributed run has its own socket.
  std::signal(SIGPIPE, SIG_IGN);
  try {
    io::SignalReader signals({SIGINT, SIGTERM});
    run_scenario(scenario, options, backend, signals);
  } catch (const std::exception& error) {
    return print_report(create_aborted_report(scenario, error.what()));
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (options.machines.is_distributed()) {
    const size_t machine = options.machines.own_index;
    const size_t thread_count = io::list_allowed_cpus().size();
    const std::filesystem::path path =
        options.output_directory / fmt::format("machine{}{}", machine, kSummarySuffix);
    save_summary(summarize_history(scenario, machine,
                                   history::History::read_directory(
                                       options.output_directory / "history", thread_count),
                                   thread_count),
                 path);
    fmt::print("Collect {} of every machine and run `listcast-lab merge` on them.\n",
               path.string());
    return 0;
  }
  const check::Report report =
      check_history_directory(scenario, options.output_directory / "history");
  if (is_temporary && check::is_success(report))
    std::filesystem::remove_all(options.output_directory);
  return print_report(report);
}

}  // namespace listcast::lab
