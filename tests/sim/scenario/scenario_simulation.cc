#include "tests/sim/scenario/scenario_simulation.h"

#include <fstream>

#include "io/temporary_directory.h"
#include "lab/runner/output_directory.h"
#include "lab/runner/run_command.h"
#include "lab/runner/scenario_run.h"
#include "tests/sim/scenario/gateway_scenario.h"
#include "tests/sim/scenario/simulated_cluster.h"
#include "tests/sim/scenario/simulated_dtls.h"

namespace listcast::sim {
namespace {

constexpr uint32_t kLoopbackBlock = 0x7f010000;
constexpr double kInitialJoinsPerSecond = 1000;

class SimulatedBackend final : public lab::Backend {
 public:
  SimulatedBackend(const lab::Scenario& scenario, double relay_speed,
                   std::vector<SharedNetwork::RateChange> network_rates,
                   std::vector<SharedNetwork::RateChange> relay_cpu_rates = {})
      : world_(scenario.seed, /*is_traced=*/false),
        network_rates_(std::move(network_rates)),
        relay_cpu_rates_(std::move(relay_cpu_rates)) {
    for (const lab::Site& site : scenario.sites) {
      relay_core_counts_.push_back(
          relay_speed * site.relay_cores.value_or(scenario.environment.cores_per_machine));
    }
  }

  SimulatedPlatform& get_platform() override { return platform_; }
  Random& get_random() override { return world_.get_random(); }
  uint32_t get_loopback_block() const override { return kLoopbackBlock; }

  lab::CpuPlan plan_cpus(const lab::ClusterLayout& /*layout*/, const lab::Workload& /*workload*/,
                         double /*growth_factor*/) const override {
    return {.initial_joins_per_second = kInitialJoinsPerSecond};
  }

  std::unique_ptr<lab::Cluster> start_cluster(const lab::ClusterLayout& layout,
                                              const cluster::GeneratedCluster& cluster,
                                              const lab::NodeCpus& /*cpus*/) override {
    node_count_ = layout.nodes.size();
    auto nodes =
        std::make_unique<SimulatedCluster>(world_, platform_, layout, cluster, relay_core_counts_);
    cluster_ = nodes.get();
    return nodes;
  }
  void set_origin(TimePoint origin) override {
    platform_.schedule_network_rates(origin, network_rates_);
    cluster_->schedule_relay_cpu_rates(origin, relay_cpu_rates_);
  }
  void stall_host(const lab::Fault& fault, const lab::Cluster& cluster,
                  lab::LoadGenerator& generator, const lab::TrafficSampler& sampler) override {
    const Duration duration = from_seconds(fault.pause_ms / 1000);
    generator.emulate_host_stall(duration, fault.simulated_utilization);
    for (lab::EndpointIndex index = 0; index < node_count_; ++index) {
      lab::Node& node = *cluster.find_process(index);
      if (const double core_count = sampler.get_recent_core_count(index); core_count > 0) {
        node.set_cpu_limit(core_count / fault.simulated_utilization);
      }
      node.pause_process();
      world_.schedule_after(duration, [&node] { node.resume_process(); });
    }
  }

 private:
  World world_;
  ScopedDtlsWorld dtls_world_{world_};
  SimulatedPlatform platform_{world_};
  std::vector<SharedNetwork::RateChange> network_rates_;
  std::vector<SharedNetwork::RateChange> relay_cpu_rates_;
  // The run owns it.
  SimulatedCluster* cluster_ = nullptr;
  std::vector<double> relay_core_counts_;
  size_t node_count_ = 0;
};

void select_calls(const ScenarioOptions& options, lab::Scenario& scenario) {
  for (const std::string& name : options.groups) {
    if (std::ranges::count(scenario.calls, name, &lab::CallGroup::name) == 0) {
      throw std::invalid_argument(fmt::format("--group {}: the scenario has no such group", name));
    }
  }
  for (lab::CallGroup& group : scenario.calls) {
    const bool is_selected =
        options.groups.empty() || std::ranges::count(options.groups, group.name) > 0;
    group.count = is_selected ? options.call_count.value_or(group.count) : 0;
  }
}

// No host delays a simulated process, so P7 is judged in every scenario and for every kind.
void add_verdict_expectations(lab::Scenario& scenario) {
  using enum lab::Metric;
  for (const lab::Metric metric : {kFalseBlameCount, kAdjacentLinkBlameCount, kFalseVerdictCount}) {
    if (std::ranges::count(scenario.expect, metric, &lab::Expectation::metric) == 0) {
      scenario.expect.push_back({"P7", metric, lab::Comparison::kEqual, 0});
    }
  }
}

}  // namespace

int simulate_scenario(const ScenarioOptions& options) {
  lab::Scenario scenario = lab::load_scenario(options.scenario_file);
  scenario.seed = options.seed.value_or(scenario.seed);
  select_calls(options, scenario);
  if (std::erase_if(scenario.expect, lab::needs_call_histories) > 0) {
    fmt::print("The checks of call histories are left out: they need a real monitor.\n");
  }
  // A history does not record the drops of the shared network.
  if (options.network_rates.empty()) add_verdict_expectations(scenario);
  const io::TemporaryDirectory temporary_directory;
  lab::RunOptions run_options{options.output_directory.empty() ? temporary_directory.get_path()
                                                               : options.output_directory};
  run_options.duplicates_audio = options.duplicates_audio;
  SimulatedBackend backend(scenario, options.relay_speed, options.network_rates);
  return lab::run_and_check_scenario(scenario, options.scenario_file, run_options, backend);
}

SimulationResult simulate_gateway_seed(uint64_t seed, std::optional<Profile> profile,
                                       const std::filesystem::path& output_directory) {
  const GatewayScenario drawn = draw_gateway_scenario(seed, profile);
  SimulationResult result{drawn.profile};
  try {
    const lab::Scenario scenario = lab::parse_scenario(drawn.json_text);
    const io::TemporaryDirectory temporary_directory;
    const std::filesystem::path scenario_file = temporary_directory.get_path() / "scenario.json";
    std::ofstream(scenario_file) << drawn.json_text;
    lab::RunOptions options{output_directory.empty() ? temporary_directory.get_path()
                                                     : output_directory};
    lab::prepare_output_directory(options.output_directory, scenario_file);
    const std::shared_ptr<std::FILE> progress_file(
        std::fopen((options.output_directory / "logs" / "progress.txt").c_str(), "w"), std::fclose);
    options.progress_file = progress_file.get();
    SimulatedBackend backend(scenario, /*relay_speed=*/1, drawn.network_rates,
                             drawn.relay_cpu_rates);
    io::SignalReader signals({});
    lab::run_scenario(scenario, options, backend, signals);
    const auto record = history::History::read_directory(options.output_directory / "history", 1);
    const lab::check::Report report = lab::check::check_history(scenario, record, 1);
    result.add_checks(report.checks);
    for (const std::string& reason : report.invalidity_reasons) {
      // Overlapping faults can leave a fault without a target.
      if (reason.find(" did not run: ") == std::string::npos) result.failures.push_back(reason);
    }
    result.traffic_hash = backend.get_platform().get_traffic_hash();
    result.fault_count = std::ranges::count_if(
        record.get_events<history::AppliedFault>(), [&](const history::AppliedFault& applied) {
          return scenario.faults[applied.fault].action != lab::FaultAction::kHeal;
        });
    result.request_count = record.get_events<history::Request>().size();
  } catch (const std::exception& error) {
    result.failures.push_back(fmt::format("exception: {}", error.what()));
  }
  return result;
}

}  // namespace listcast::sim
