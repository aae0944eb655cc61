// listcast-bench: the single-forwarder benchmark of docs/performance.md.

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/peer/trial.h"
#include "io/cpu_affinity.h"
#include "io/process_resources.h"

namespace listcast::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrialResult, participant_count, delivered_pps, loss_percent,
                                   audio_loss_percent, final_loss_percent, p50_ms, p99_ms,
                                   audio_p99_ms, cpu_cores, relay_cpu_cores, resident_mib,
                                   datagrams_per_packet, downlink_byte_ratio, failover_count,
                                   invalid_count, generator_drop_count, send_lag_p99_ms)

namespace {

constexpr double kSearchDurationS = 4;
constexpr int kConfirmationSeedCount = 3;
// The search ends when it has bracketed the capacity this closely.
constexpr double kResolution = 0.03;

bool run_and_report(const TrialOptions& options) {
  const TrialResult result = run_trial(options);
  nlohmann::ordered_json line{
      {"forwarder", options.forwarder},   {"core_count", options.forwarder_cpus.size()},
      {"call_count", options.call_count}, {"seed", options.seed},
      {"duration_s", options.duration_s}, {"valid", result.is_valid()},
      {"passed", result.has_passed()}};
  const nlohmann::json fields = result;
  for (const auto& [name, value] : fields.items()) {
    line[name] = value;
    if (value.is_number_float()) line[name] = std::round(value.get<double>() * 1000) / 1000;
  }
  std::cout << line << std::endl;
  return result.has_passed();
}

// Finds the highest call count that passes a short trial, and then lowers it until consecutive
// full trials pass. One trial per step, so that several searches can alternate.
class CapacitySearch {
 public:
  explicit CapacitySearch(TrialOptions options) : options_(std::move(options)) {}

  bool is_finished() const {
    return confirmed_count_ == kConfirmationSeedCount || failing_count_ == 1;
  }

  void run_next_trial() {
    TrialOptions trial = options_;
    const size_t step =
        std::max<size_t>(1, std::lround(kResolution * static_cast<double>(passing_count_)));
    if (failing_count_ == 0 || failing_count_ - passing_count_ > step) {
      trial.duration_s = std::min(trial.duration_s, kSearchDurationS);
      trial.call_count = failing_count_ == 0 ? std::max(options_.call_count, 2 * passing_count_)
                                             : (passing_count_ + failing_count_) / 2;
      (run_and_report(trial) ? passing_count_ : failing_count_) = trial.call_count;
      return;
    }
    trial.call_count = passing_count_;
    trial.seed += confirmed_count_;
    if (run_and_report(trial)) {
      ++confirmed_count_;
    } else {
      confirmed_count_ = 0;
      failing_count_ = std::exchange(passing_count_, passing_count_ - step);
    }
  }

  size_t get_participant_count() const {
    size_t count = 0;
    for (size_t index = 0; index < passing_count_; ++index) count += options_.get_call_size(index);
    return count;
  }

 private:
  TrialOptions options_;
  size_t passing_count_ = 0;
  size_t failing_count_ = 0;  // 0 until a trial has failed
  int confirmed_count_ = 0;
};

// Returns the capacity of each configuration, in participants.
std::vector<size_t> search_capacities(const std::vector<TrialOptions>& configurations) {
  std::vector<CapacitySearch> searches(configurations.begin(), configurations.end());
  while (!std::ranges::all_of(searches, &CapacitySearch::is_finished)) {
    for (CapacitySearch& search : searches) {
      if (!search.is_finished()) search.run_next_trial();
    }
  }
  std::vector<size_t> capacities(searches.size());
  std::ranges::transform(searches, capacities.begin(), &CapacitySearch::get_participant_count);
  return capacities;
}

// Gives the generator the last CPUs of this process, and the forwarder those before them. The first
// CPU, which takes most interrupts, stays free if possible.
void assign_cpus(size_t core_count, TrialOptions& options) {
  const std::vector<int> cpus = io::list_allowed_cpus();
  if (cpus.size() <= core_count) {
    throw std::runtime_error("--cores " + std::to_string(core_count) +
                             " leaves no CPU for the generator");
  }
  const size_t generator_count =
      std::clamp<size_t>((cpus.size() - core_count) * 7 / 8, 1, 12 * core_count);
  options.forwarder_cpus.assign(cpus.end() - generator_count - core_count,
                                cpus.end() - generator_count);
  options.generator_cpus.assign(cpus.end() - generator_count, cpus.end());
}

// Returns `options` for `forwarder`.
TrialOptions select_forwarder(TrialOptions options, const std::string& forwarder) {
  options.forwarder = forwarder;
  if (!options.uses_webrtc()) return options;
  // Browsers send datagram by datagram.
  options.sends_batches = false;
  // All three get the same generator, whether or not they use the CPU that it leaves.
  const int spare_cpu = options.generator_cpus.front();
  if (options.generator_cpus.size() > 1)
    options.generator_cpus.erase(options.generator_cpus.begin());
  if (forwarder == "gateway") options.relay_cpus = {spare_cpu};
  return options;
}

int run_main(int argument_count, char** arguments) {
  TrialOptions options{.call_count = 32};
  size_t core_count = 1;
  CLI::App app(
      "Measures how many participants one forwarder carries. Prints one JSON line per trial.");
  app.require_subcommand(1)->fallthrough();
  app.option_defaults()->always_capture_default();
  const CLI::Validator is_forwarder =
      CLI::IsMember({"listcast", "janus"}) | CLI::IsMember(kWebRtcForwarders);
  app.add_option("--forwarder", options.forwarder)->check(is_forwarder);
  app.add_option("--calls", options.call_count, "The load of a trial, or of a search's first")
      ->check(CLI::Range(1, 2000));
  app.add_option("--surge-calls", options.surge_call_count, "Calls that stop 2 s before the end");
  app.add_option("--call-sizes", options.call_sizes)->delimiter(',')->check(CLI::Range(2, 12));
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(1, 600));
  app.add_option("--seed", options.seed);
  app.add_option("--cores", core_count, "Forwarder CPUs")->check(CLI::Range(1, 16));
  app.add_option("--max-hold-time-ms", options.max_hold_time_ms);
  app.add_option("--janus-event-loops", options.janus_event_loop_count, "0: one per connection")
      ->check(CLI::Range(0, 64));
  app.add_flag("--audio-only", options.is_audio_only);
  app.add_flag("--simultaneous-keyframes", options.has_simultaneous_keyframes);
  app.add_flag("--receiver-gro", options.receives_batches);
  app.add_flag("!--no-sender-gso", options.sends_batches);
  app.add_option("--link-loss-percent", options.link_loss_percent)->check(CLI::Range(0.0, 20.0));
  app.add_flag("!--no-telemetry", options.has_telemetry);
  const CLI::App* trial = app.add_subcommand("trial", "Run one trial");
  const CLI::App* search = app.add_subcommand("search", "Find one forwarder's capacity");
  std::vector<std::string> names{"listcast", "janus"};
  app.add_subcommand("compare", "Find the capacities of several forwarders, in alternating trials")
      ->add_option("forwarders", names, "The ratios refer to the last")
      ->expected(2, 5)
      ->check(is_forwarder);
  const CLI::App* scale = app.add_subcommand(
      "scale", "Find the capacities on --cores and on one core, in alternating trials");
  CLI11_PARSE(app, argument_count, arguments);

  assign_cpus(core_count, options);
  options.scratch_directory =
      std::filesystem::temp_directory_path() / ("listcast-bench-" + std::to_string(getpid()));
  listcast::io::raise_descriptor_limit();

  if (trial->parsed()) return run_and_report(select_forwarder(options, options.forwarder)) ? 0 : 1;
  if (search->parsed()) names = {options.forwarder};
  if (scale->parsed()) names = {"all_cores", "one_core"};
  std::vector<TrialOptions> configurations(names.size(), options);
  if (scale->parsed()) {
    configurations[0].call_count *= core_count;
    assign_cpus(1, configurations[1]);
  }
  for (size_t index = 0; index < names.size(); ++index) {
    configurations[index] =
        select_forwarder(configurations[index], scale->parsed() ? options.forwarder : names[index]);
  }
  const std::vector<size_t> capacities = search_capacities(configurations);
  nlohmann::ordered_json summary;
  for (size_t index = 0; index < names.size(); ++index) summary[names[index]] = capacities[index];
  for (size_t index = 0; index + 1 < names.size(); ++index) {
    summary[names.size() == 2 ? "ratio" : names[index] + "_ratio"] =
        std::round(100.0 * static_cast<double>(capacities[index]) /
                   static_cast<double>(capacities.back())) /
        100;
  }
  std::cout << summary << std::endl;
  return std::ranges::count(capacities, 0) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace listcast::bench

int main(int argument_count, char** arguments) {
  try {
    return listcast::bench::run_main(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "listcast-bench: " << error.what() << '\n';
    return 1;
  }
}
