// Compares the two delay controllers on the simulated cases (journal/rate-control.md).
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "experiments/congestion/gcc_controller.h"
#include "tests/bottleneck/cases.h"

namespace listcast::bottleneck {
namespace {

struct Totals {
  double interval_count = 0;
  double failure_count = 0;
  double mean_rate = 0;
  double min_rate = 0;
  double tcp_rate = 0;
  double queue_delay_ms = 0;
  double loss_ratio = 0;
};

void run_case(const Case& test_case, const ControllerFactory& factory, uint64_t seed,
              bool is_verbose, Totals& totals) {
  Simulation simulation(test_case.scenario, factory, seed);
  simulation.run_until(test_case.scenario.duration);
  for (const Expectation& expected : test_case.expectations) {
    const Measurement actual = simulation.measure_interval(expected.start_time, expected.end_time);
    const std::vector<double>& rates = actual.media_rates;
    const std::string violation = describe_violation(expected, actual);
    if (is_verbose && !violation.empty()) fmt::print("  seed {}: {}\n", seed, violation);
    totals.interval_count += 1;
    totals.failure_count += !violation.empty();
    totals.mean_rate += std::reduce(rates.begin(), rates.end()) / rates.size();
    totals.min_rate += std::ranges::min(rates);
    totals.tcp_rate += std::reduce(actual.tcp_rates.begin(), actual.tcp_rates.end());
    totals.queue_delay_ms += actual.queue_delay_p95_ms;
    totals.loss_ratio += actual.loss_ratio;
  }
}

void print_totals(std::string_view case_name, std::string_view controller, const Totals& totals) {
  const double count = totals.interval_count;
  fmt::print("{:30} {:4} {:5.2f} {:7.2f} {:5.2f} {:8.0f} {:6.2f} {:5}/{}\n", case_name, controller,
             totals.mean_rate / count / 1e6, totals.min_rate / count / 1e6,
             totals.tcp_rate / count / 1e6, totals.queue_delay_ms / count,
             totals.loss_ratio / count * 100, totals.failure_count, count);
}

void print_trace(const Case& test_case, const ControllerFactory& factory, uint64_t seed) {
  const emulation::LinkConfig& link = test_case.scenario.link;
  fmt::print("{:.0f} bps, bucket {}, queue type {} of {:.0f} ms, jitter {:.0f} ms, loss {:.1f}%\n",
             link.bits_per_second, link.burst_bytes.value_or(0), static_cast<int>(link.queue),
             to_milliseconds(link.queue_limit), to_milliseconds(link.jitter), link.loss_percent);
  Simulation simulation(test_case.scenario, factory, seed);
  for (Duration time = 250ms; time <= test_case.scenario.duration; time += 250ms) {
    simulation.run_until(time);
    const Measurement actual = simulation.measure_interval(time - 250ms, time);
    const congestion::CongestionController& controller = simulation.get_controller(0);
    fmt::print("{:6.2f} s rate {:5.2f}{} queue {:3.0f} ms loss {:.2f} delivered {:.0f}\n",
               to_seconds(time), controller.get_rate().value_or(0) / 1e6,
               controller.is_competing() ? '*' : ' ', actual.queue_delay_p95_ms, actual.loss_ratio,
               fmt::join(actual.media_rates, " "));
  }
}

int run_comparison(int argument_count, char** arguments) {
  CLI::App app("Compares NADA and GCC. Rates are in Mbps; each figure is a mean over intervals.");
  uint64_t seed_count = 5, random_case_count = 200, trace_seed = 0;
  std::string case_name, controller_name;
  bool is_verbose = false;
  app.add_option("--seeds", seed_count, "Runs of each fixed case");
  app.add_option("--random-cases", random_case_count, "Number of randomly drawn links");
  app.add_option("--case", case_name, "Only this case, or Random");
  app.add_option("--controller", controller_name)->check(CLI::IsMember({"nada", "gcc"}));
  app.add_option("--trace", trace_seed, "Prints the first flow's time series for this seed");
  app.add_flag("--verbose", is_verbose, "Prints each missed expectation");
  CLI11_PARSE(app, argument_count, arguments);

  std::map<std::string, ControllerFactory> factories{
      {"nada", [] { return std::make_unique<congestion::NadaController>(); }},
      {"gcc", [] { return std::make_unique<congestion::GccController>(); }}};
  std::vector<Case> cases = list_cases();
  cases.push_back({"Random"});
  fmt::print("{:35}  mean slowest   TCP queue_ms loss_% missed\n", "");
  for (const Case& test_case : cases) {
    if (!case_name.empty() && test_case.name != case_name) continue;
    const bool is_random = &test_case == &cases.back();
    const auto get_case = [&](uint64_t seed) { return is_random ? draw_case(seed) : test_case; };
    for (const auto& [name, factory] : factories) {
      if (!controller_name.empty() && name != controller_name) continue;
      if (trace_seed != 0) {
        print_trace(get_case(trace_seed), factory, trace_seed);
        continue;
      }
      Totals totals;
      for (uint64_t seed = 1; seed <= (is_random ? random_case_count : seed_count); ++seed) {
        run_case(get_case(seed), factory, seed, is_verbose, totals);
      }
      print_totals(test_case.name, name, totals);
    }
  }
  return 0;
}

}  // namespace
}  // namespace listcast::bottleneck

int main(int argument_count, char** arguments) {
  return listcast::bottleneck::run_comparison(argument_count, arguments);
}
