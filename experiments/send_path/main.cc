// Compares the CPU time of designs for the relay's send path with its roofline
// (journal/send-path.md). Run it in the repository's root, on a machine that runs nothing else.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "experiments/send_path/log_relay.h"
#include "experiments/send_path/queue_relay.h"
#include "experiments/send_path/roofline.h"
#include "io/cpu_affinity.h"
#include "io/process_resources.h"

namespace listcast::send_path {
namespace {

constexpr double kMinDeliveryRatio = 0.999;

struct Arguments {
  std::string scenario_path = "scenarios/reference.json";
  size_t participant_count = 200;
  size_t round_count = 4;
  double duration_s = 3.5;
  double hold_time_ms = 8;
  int tick_count = 3;
  double loss_percent = 0;
  std::vector<int> cpus;
  std::vector<std::string> variant_names{"queues",       "send-only",     "receive-send",
                                         "log",          "log-receivers", "log-acked",
                                         "log-combined", "encrypt-once"};
};

// `trace` is what the two rooflines replay.
std::map<std::string, Variant> create_variants(const Trace& trace) {
  return {{"send-only", create_roofline_variant(trace, /*replays_uplink=*/false)},
          {"receive-send", create_roofline_variant(trace, /*replays_uplink=*/true)},
          {"queues", create_queue_variant()},
          {"log", create_log_variant({})},
          {"log-receivers", create_log_variant({.has_receiver_deadlines = true})},
          {"log-acked", create_log_variant({.frees_acknowledged = true})},
          {"log-combined",
           create_log_variant({.has_receiver_deadlines = true, .frees_acknowledged = true})},
          {"encrypt-once", create_log_variant({.encrypts_once = true})}};
}

// One value per round. Times and counts are per participant and second.
struct Samples {
  std::vector<double> cpu_ms, user_ms, kernel_ms;
  std::vector<double> send_count, sent_datagram_count, received_datagram_count;
  std::vector<double> delay_p99_ms, delivery_ratio;
  uint64_t invalid_count = 0;

  void add_result(const TrialResult& result, size_t participant_count) {
    const auto& [usage, delivery, trace] = result;
    const double participant_seconds = to_seconds(usage.elapsed_time) * participant_count;
    cpu_ms.push_back(to_milliseconds(usage.cpu_time) / participant_seconds);
    user_ms.push_back(to_milliseconds(usage.user_time) / participant_seconds);
    kernel_ms.push_back(cpu_ms.back() - user_ms.back());
    send_count.push_back(usage.send_count / participant_seconds);
    sent_datagram_count.push_back(usage.sent_datagram_count / participant_seconds);
    received_datagram_count.push_back(usage.received_datagram_count / participant_seconds);
    delay_p99_ms.push_back(delivery.delays.get_quantile_ms(0.99));
    delivery_ratio.push_back(static_cast<double>(delivery.verified_count) /
                             static_cast<double>(delivery.expected_count));
    invalid_count += delivery.invalid_count;
  }
};

double get_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

void print_table(const std::vector<std::string>& names, const std::vector<Samples>& all_samples) {
  fmt::print("Medians per participant and second. Speedup is against {} in the same round.\n",
             names[0]);
  fmt::print("{:13} {:>19} {:>5} {:>6} {:>4} {:>16} {:>5} {:>4} {:>4} {:>6} {:>9} {}\n", "variant",
             "CPU ms (range)", "user", "kernel", "/core", "speedup (range)", "sends", "out", "in",
             "p99 ms", "min deliv", "invalid");
  for (size_t index = 0; index < names.size(); ++index) {
    const Samples& samples = all_samples[index];
    std::vector<double> speedups;
    std::ranges::transform(all_samples[0].cpu_ms, samples.cpu_ms, std::back_inserter(speedups),
                           std::divides());
    fmt::print(
        "{:13} {:.3f} ({:.3f}-{:.3f}) {:5.3f} {:6.3f} {:5.0f} {:.2f} ({:.2f}-{:.2f}) {:5.0f} "
        "{:4.0f} {:4.0f} {:6.1f} {:9.5f} {}\n",
        names[index], get_median(samples.cpu_ms), std::ranges::min(samples.cpu_ms),
        std::ranges::max(samples.cpu_ms), get_median(samples.user_ms),
        get_median(samples.kernel_ms), 1000 / get_median(samples.cpu_ms), get_median(speedups),
        std::ranges::min(speedups), std::ranges::max(speedups), get_median(samples.send_count),
        get_median(samples.sent_datagram_count), get_median(samples.received_datagram_count),
        get_median(samples.delay_p99_ms), std::ranges::min(samples.delivery_ratio),
        samples.invalid_count);
  }
}

// Returns whether every trial delivered its packets intact.
bool compare_variants(const Arguments& arguments) {
  lab::Scenario scenario = lab::load_scenario(arguments.scenario_path);
  scenario.calls.resize(1);
  double mean_call_size = 0;
  for (const lab::Share& size : scenario.calls[0].size_distribution) {
    mean_call_size += size.share * static_cast<double>(size.value);
  }
  scenario.calls[0].count = std::llround(arguments.participant_count / mean_call_size);
  const lab::Workload workload(scenario);
  const Duration hold_time = from_seconds(arguments.hold_time_ms / 1000);
  const TrialOptions options{scenario,
                             workload,
                             from_seconds(arguments.duration_s),
                             hold_time,
                             hold_time / arguments.tick_count,
                             arguments.loss_percent / 100};
  const size_t participant_count = workload.get_participants().size();
  fmt::print("{} participants in {} calls, {} client threads\n", participant_count,
             workload.get_calls().size(), arguments.cpus.size() - 1);

  const Trace trace =
      run_trials(options, std::array{create_log_variant({})}, arguments.cpus)[0].trace;
  const std::map<std::string, Variant> variant_by_name = create_variants(trace);
  const std::vector<std::string>& names = arguments.variant_names;
  std::vector<Variant> variants(names.size());
  std::ranges::transform(names, variants.begin(),
                         [&](const std::string& name) { return variant_by_name.at(name); });
  std::vector<Samples> all_samples(names.size());
  for (size_t round = 0; round < arguments.round_count; ++round) {
    const std::vector<TrialResult> results = run_trials(options, variants, arguments.cpus);
    fmt::print("round {}, CPU ms:", round + 1);
    for (size_t index = 0; index < names.size(); ++index) {
      all_samples[index].add_result(results[index], participant_count);
      fmt::print(" {} {:.3f}", names[index], all_samples[index].cpu_ms.back());
    }
    fmt::print("\n");
    std::fflush(stdout);
  }
  print_table(names, all_samples);
  return std::ranges::all_of(all_samples, [](const Samples& samples) {
    return samples.invalid_count == 0 &&
           std::ranges::min(samples.delivery_ratio) >= kMinDeliveryRatio;
  });
}

int run_program(int argc, char** argv) {
  Arguments arguments;
  // Leaves the first CPU to the rest of the system.
  arguments.cpus = io::list_allowed_cpus();
  arguments.cpus.resize(std::min<size_t>(arguments.cpus.size(), 8));
  if (arguments.cpus.size() > 2) arguments.cpus.erase(arguments.cpus.begin());

  CLI::App app("Compares the CPU time of designs for the relay's send path");
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", arguments.scenario_path, "Its first call group shapes the traffic");
  app.add_option("--participants", arguments.participant_count)->check(CLI::Range(12, 900));
  app.add_option("--rounds", arguments.round_count)->check(CLI::Range(1, 100));
  app.add_option("--duration", arguments.duration_s, "Seconds per trial, after the warmup")
      ->check(CLI::Range(0.5, 60.0));
  app.add_option("--hold", arguments.hold_time_ms, "Milliseconds")->check(CLI::Range(1.0, 20.0));
  app.add_option("--ticks", arguments.tick_count, "Per hold time")->check(CLI::Range(1, 16));
  app.add_option("--loss", arguments.loss_percent, "Percent of the downlink datagrams")
      ->check(CLI::Range(0.0, 20.0));
  app.add_option("--cpus", arguments.cpus, "The relay's CPU, then one per client thread")
      ->delimiter(',');
  app.add_option("--variants", arguments.variant_names, "The first is the baseline")
      ->delimiter(',')
      ->check(CLI::IsMember(arguments.variant_names));
  CLI11_PARSE(app, argc, argv);
  if (arguments.cpus.size() < 2) throw std::invalid_argument("--cpus needs at least 2 CPUs");
  io::raise_descriptor_limit();
  if (compare_variants(arguments)) return 0;
  fmt::print("FAILED: a trial had invalid packets, or a delivery ratio below {}\n",
             kMinDeliveryRatio);
  return 1;
}

}  // namespace
}  // namespace listcast::send_path

int main(int argc, char** argv) {
  try {
    return listcast::send_path::run_program(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  }
}
