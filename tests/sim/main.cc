// listcast-sim: runs a range of simulator seeds and prints each failure with its seed, or runs
// a scenario file.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "lab/check/measurement.h"
#include "lab/history/parallel.h"
#include "tests/sim/scenario/gateway_scenario.h"
#include "tests/sim/scenario/scenario_simulation.h"
#include "tests/sim/simulation.h"

namespace listcast::sim {
namespace {

struct Options {
  SimulationOptions first;
  size_t seed_count = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  std::optional<Profile> profile;
  bool has_gateways = false;
  // With has_gateways.
  std::filesystem::path output_directory;
  bool checks_replay = false;
  std::string expected_failure;
  std::optional<double> reported_gap_ms;
};

// Formatted in advance, because a signal handler may only write it.
thread_local std::array<char, 64> crash_message;

void report_crash(int signal_number) {
  [[maybe_unused]] const ssize_t size =
      write(STDERR_FILENO, crash_message.data(), strlen(crash_message.data()));
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

SimulationResult run_seed(const Options& options, uint64_t seed) {
  *fmt::format_to(crash_message.data(), "seed {} crashed\n", seed) = '\0';
  SimulationOptions simulation = options.first;
  simulation.seed = seed;
  const auto run_once = [&] {
    return options.has_gateways
               ? simulate_gateway_seed(seed, options.profile, options.output_directory)
               : run_simulation(simulation);
  };
  SimulationResult result = run_once();
  if (options.checks_replay && run_once().traffic_hash != result.traffic_hash) {
    result.failures.emplace_back("replay: a second run of the seed sent different datagrams");
  }
  return result;
}

Profile draw_profile(const Options& options, uint64_t seed) {
  World world(seed, /*is_traced=*/false);
  return options.has_gateways ? draw_gateway_scenario(seed, options.profile).profile
                              : draw_plan(world).profile;
}

struct CheckCounts {
  size_t seed_count = 0;
  size_t exercised_count = 0;
};

// A check with nothing to measure passes. Returns how many had that in most of their seeds.
size_t report_unexercised_checks(const std::map<std::string, CheckCounts>& check_counts) {
  constexpr size_t kMinSeedCount = 10;
  size_t count = 0;
  for (const auto& [name, counts] : check_counts) {
    if (counts.seed_count < kMinSeedCount || 2 * counts.exercised_count > counts.seed_count)
      continue;
    fmt::print("{} was measured in only {} of {} seeds\n", name, counts.exercised_count,
               counts.seed_count);
    ++count;
  }
  return count;
}

int run_batch(const Options& options) {
  std::mutex mutex;
  std::atomic<bool> has_expected_failure = false;
  size_t run_count = 0;
  size_t failure_count = 0;
  size_t fault_count = 0;
  size_t request_count = 0;
  std::map<Profile, std::vector<double>> gaps_ms;
  std::vector<double> load_ratios;
  std::map<std::string, CheckCounts> check_counts;
  history::run_in_parallel(options.job_count, options.seed_count, [&](size_t index) {
    if (has_expected_failure) return;
    const uint64_t seed = options.first.seed + index;
    if (options.profile && draw_profile(options, seed) != options.profile) return;
    const SimulationResult result = run_seed(options, seed);
    const std::lock_guard lock(mutex);
    ++run_count;
    for (const auto& [name, is_exercised] : result.exercised_checks) {
      ++check_counts[name].seed_count;
      check_counts[name].exercised_count += is_exercised ? 1 : 0;
    }
    failure_count += result.failures.empty() ? 0 : 1;
    fault_count += result.fault_count;
    request_count += result.request_count;
    if (result.max_gap_ms > 0) gaps_ms[result.profile].push_back(result.max_gap_ms);
    if (result.max_uplink_load_ratio > 0) load_ratios.push_back(result.max_uplink_load_ratio);
    if (options.reported_gap_ms && result.max_gap_ms > options.reported_gap_ms) {
      fmt::print("gap of {:.0f} ms in seed {} ({}): {}\n", result.max_gap_ms, seed,
                 get_name(result.profile), result.max_gap_evidence);
    }
    for (const std::string& failure : result.failures) {
      fmt::print("seed {} ({}): {}\n", seed, get_name(result.profile), failure);
      if (!options.expected_failure.empty() && failure.starts_with(options.expected_failure)) {
        has_expected_failure = true;
      }
    }
    std::fflush(stdout);
  });
  for (const auto& entry : gaps_ms) {
    const auto get_gap_ms = [&](size_t percent) {
      return lab::check::get_percentile(entry.second, percent).value_or(0);
    };
    fmt::print(
        "worst gap of each of {} {} seeds: p50 {:.0f} ms, p99 {:.0f} ms, "
        "maximum {:.0f} ms\n",
        entry.second.size(), get_name(entry.first), get_gap_ms(50), get_gap_ms(99),
        get_gap_ms(100));
  }
  if (!load_ratios.empty()) {
    const auto get_ratio = [&](size_t percent) {
      return lab::check::get_percentile(load_ratios, percent).value_or(0);
    };
    fmt::print(
        "worst uplink load over 2 s of each of {} fallback seeds: p50 {:.2f}, p90 {:.2f}, p99 "
        "{:.2f}, maximum {:.2f}\n",
        load_ratios.size(), get_ratio(50), get_ratio(90), get_ratio(99), get_ratio(100));
  }
  fmt::print("{} of {} seeds from {} failed, with {} faults and {} requests\n", failure_count,
             run_count, options.first.seed, fault_count, request_count);
  if (!options.expected_failure.empty()) return has_expected_failure ? 0 : 1;
  if (failure_count > 0) {
    fmt::print("replay one with: listcast-sim --seed N {}\n",
               options.has_gateways ? "--gateways --output DIRECTORY" : "--trace");
  }
  return report_unexercised_checks(check_counts) + failure_count > 0 ? 1 : 0;
}

}  // namespace
}  // namespace listcast::sim

int main(int argc, char** argv) {
  using listcast::sim::DiskDefect;
  using listcast::sim::Profile;
  listcast::sim::Options options;
  CLI::App app("Runs the relay, gateway, directory and client cores under simulated faults.");
  app.add_option("--seed", options.first.seed, "The first seed")->capture_default_str();
  auto* count = app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "The number of threads")->check(CLI::PositiveNumber);
  auto* gateways = app.add_flag("--gateways", options.has_gateways,
                                "Draw seeds with gateways and WebRTC participants");
  app.add_flag("--trace", options.first.is_traced, "Print every fault, request, roster and gap")
      ->excludes(count, gateways);
  app.add_flag("--check-replay", options.checks_replay,
               "Run each seed twice and compare all datagrams");
  std::map<std::string, Profile> profiles;
  for (const std::string_view name : listcast::sim::kProfileNames) {
    profiles.emplace(name, static_cast<Profile>(profiles.size()));
  }
  app.add_option("--profile", options.profile,
                 "Skip the seeds of other profiles, or give every seed drains or overload")
      ->transform(CLI::CheckedTransformer(profiles));
  const std::map<std::string, DiskDefect> defects = {
      {"early_completion", DiskDefect::kEarlyCompletion},
      {"always_current", DiskDefect::kAlwaysCurrent}};
  app.add_option("--disk-defect", options.first.disk_defect, "Use faulty disks, to test the checks")
      ->transform(CLI::CheckedTransformer(defects))
      ->excludes(gateways);
  app.add_option("--report-gap", options.reported_gap_ms,
                 "Also print each seed whose worst gap exceeds this many milliseconds");
  app.add_option("--expect-failure", options.expected_failure,
                 "Succeed, and stop, only once a failure starts with this text");
  auto* output =
      app.add_option(
             "--output", options.output_directory,
             "With --scenario or --gateways: keep the scenario and its history in this directory")
          ->excludes(count);
  listcast::sim::ScenarioOptions scenario;
  app.option_defaults()->group("Scenario files");
  auto* file = app.add_option("--scenario", scenario.scenario_file,
                              "Run this scenario of listcast-lab on simulated time")
                   ->check(CLI::ExistingFile)
                   ->excludes(count, gateways);
  app.add_option("--group", scenario.groups, "Run only these call groups")->needs(file);
  app.add_option("--call-count", scenario.call_count, "Replace the count of each group")
      ->needs(file);
  app.add_option("--relay-speed", scenario.relay_speed, "Multiply the CPU capacity of every relay")
      ->check(CLI::Range(0.001, 1000.0))
      ->needs(file);
  app.add_option("--network-rate", scenario.network_rates,
                 "SECONDS MULTIPLE: from then on, all datagrams share a FIFO with this multiple of "
                 "their rate before the first such time")
      ->check(CLI::PositiveNumber)
      ->needs(file);
  app.add_flag("--two-path-audio", scenario.duplicates_audio, "Always send audio on two paths")
      ->needs(file);
  CLI11_PARSE(app, argc, argv);
  if (!output->empty() && file->empty() && gateways->empty())
    return app.exit(CLI::RequiresError("--output", "--scenario or --gateways"));
  if (!file->empty()) {
    scenario.output_directory = options.output_directory;
    if (app.count("--seed") > 0) scenario.seed = options.first.seed;
    try {
      return listcast::sim::simulate_scenario(scenario);
    } catch (const std::exception& error) {
      fmt::print(stderr, "listcast-sim: {}\n", error.what());
      return 2;
    }
  }
  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE}) {
    std::signal(signal_number, listcast::sim::report_crash);
  }
  return listcast::sim::run_batch(options);
}
