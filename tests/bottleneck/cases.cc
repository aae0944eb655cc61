#include "tests/bottleneck/cases.h"

#include <fmt/format.h>

#include <cmath>

namespace listcast::bottleneck {
namespace {

using emulation::LinkConfig;
using emulation::QueueDiscipline;

constexpr double kFullRate = MediaFlow::kMaxVideoBitsPerSecond + MediaFlow::kAudioBitsPerSecond;

LinkConfig make_rfc_link(double bits_per_second) {
  return {.bits_per_second = bits_per_second, .queue_limit = 300ms};
}

// Ten sources of 30 to 50 kB transfers, with a mean pause of 10 s.
std::vector<FlowConfig> add_short_tcp_flows(std::vector<FlowConfig> flows, Duration duration) {
  emulation::FastRandom random(1, 0);
  for (Duration time{}; time < duration;
       time -= from_seconds(std::log(1 - random.draw_fraction()))) {
    flows.push_back({.tcp_algorithm = TcpAlgorithm::kCubic,
                     .start_time = time,
                     .end_time = time + 10s,
                     .size = 30'000 + random.draw_below(20'000)});
  }
  return flows;
}

std::vector<Case> list_rfc_cases() {
  LinkConfig deep_link = make_rfc_link(2e6);
  deep_link.queue_limit = 1s;
  return {
      {"Rfc51VariableCapacity",
       {make_rfc_link(1e6), {{40s, 2.5e6}, {60s, 0.6e6}, {80s, 1e6}}, {{}}, 100s},
       {{5s, 40s, 0.8e6, 50},
        {45s, 60s, 1.45e6, 50},
        {62s, 80s, 0.47e6, 60},
        {85s, 100s, 0.8e6, 50}}},
      {"Rfc52VariableCapacityTwoFlows",
       {make_rfc_link(4e6), {{25s, 2e6}, {50s, 3.5e6}, {75s, 1e6}, {100s, 2e6}}, {{}, {}}, 125s},
       {{5s, 24s, 1.45e6, 50},
        {32s, 50s, 0.6e6, 100},
        {60s, 74s, 1.2e6, 100},
        {82s, 100s, 0.3e6, 100},
        {110s, 125s, 0.6e6, 100}}},
      {"Rfc54ThreeFlows",
       {make_rfc_link(3.5e6), {}, {{}, {.start_time = 20s}, {.start_time = 40s}}, 120s},
       {{25s, 40s, 1.4e6, 50}, {50s, 120s, 0.8e6, 100}}},
      {"Rfc55RoundTripFairness",
       {make_rfc_link(4e6),
        {},
        {{{}, 10ms, 0s}, {{}, 25ms, 10s}, {{}, 50ms, 20s}, {{}, 100ms, 30s}, {{}, 150ms, 40s}},
        300s},
       {{60s, 300s, 0.5e6, 100, 0.001}}},
      {"Rfc56LongTcpFlow",
       {make_rfc_link(2e6), {}, {{.start_time = 5s}, {TcpAlgorithm::kReno}}, 120s},
       {{20s, 120s, 0.6e6, 310, 0.02, 0.5e6}}},
      {"Rfc56LongTcpFlowDeepQueue",
       {deep_link, {}, {{.start_time = 5s}, {TcpAlgorithm::kReno}}, 120s},
       {{20s, 120s, 0.6e6, 1010, 0.02, 0.4e6}}},
      {"Rfc57ShortTcpFlows",
       {make_rfc_link(2e6),
        {},
        add_short_tcp_flows({{.start_time = 5s}, {.start_time = 5s}}, 300s),
        300s},
       {{20s, 300s, 0.5e6, 250, 0.01}}},
      {"Rfc58PauseAndResume",
       {make_rfc_link(3.5e6), {}, {{}, {}, {.end_time = 40s}, {.start_time = 60s}}, 120s},
       {{15s, 40s, 0.8e6, 100}, {48s, 60s, 1.3e6, 100}, {70s, 120s, 0.8e6, 100}}},
  };
}

Case make_home_case(std::string name, LinkConfig link, Expectation expectation,
                    std::optional<TcpAlgorithm> tcp_algorithm = {}) {
  Case result{std::move(name), {link, {}, {{{}, 15ms}}, 60s}, {expectation}};
  if (tcp_algorithm) result.scenario.flows.push_back({tcp_algorithm, 15ms, 8s});
  return result;
}

std::vector<Case> list_home_cases() {
  constexpr QueueDiscipline kPolicer = QueueDiscipline::kPolicer;
  const auto make_wifi_link = [](double rate) {
    return LinkConfig{
        .bits_per_second = rate, .jitter = 15ms, .loss_percent = 2.5, .mean_burst_packets = 3};
  };
  return {
      {"RateStep",
       {{2.5e6}, {{20s, 0.6e6}, {40s, 2.5e6}}, {{{}, 15ms}}, 60s},
       {{21500ms, 40s, 0.47e6, 60}, {45s, 60s, 1.45e6, 50}}},
      make_home_case("Shaper", {1.2e6, 6000}, {5s, 60s, 1e6, 50}),
      make_home_case("ShaperWithDeepBucket", {1.2e6, 100'000}, {5s, 60s, 1e6, 50, 0.01}),
      make_home_case("Policer", {1.2e6, 16'000, kPolicer}, {5s, 60s, 0.95e6, 1, 0.04}),
      make_home_case("PolicerWithDeepBucket", {1.2e6, 150'000, kPolicer},
                     {5s, 60s, 0.95e6, 1, 0.04}),
      make_home_case("ShallowQueue", {.bits_per_second = 1.2e6, .queue_limit = 20ms},
                     {5s, 60s, 0.95e6, 25, 0.02}),
      make_home_case("FastWifi", make_wifi_link(100e6), {5s, 60s, 1.5e6, 20, 0.04}),
      make_home_case("SlowWifi", make_wifi_link(1.2e6), {5s, 60s, 0.9e6, 60, 0.04}),
      make_home_case("RandomLoss", {.bits_per_second = 100e6, .loss_percent = 10},
                     {5s, 60s, 1.5e6, 5, 0.11}),
      make_home_case("RandomLossOnSlowLink", {.bits_per_second = 1.2e6, .loss_percent = 10},
                     {5s, 60s, 0.85e6, 60, 0.12}),
      make_home_case("CubicUpload", {5e6}, {8s, 60s, 1e6, 210, 0.02, 2e6}, TcpAlgorithm::kCubic),
      make_home_case("CubicUploadOnSlowLink", {2e6}, {8s, 60s, 0.7e6, 210, 0.03, 0.5e6},
                     TcpAlgorithm::kCubic),
      make_home_case("CubicUploadShallowQueue", {.bits_per_second = 5e6, .queue_limit = 40ms},
                     {8s, 60s, 0.7e6, 50, 0.02, 2e6}, TcpAlgorithm::kCubic),
      make_home_case("CubicUploadFairQueue", {2e6, {}, QueueDiscipline::kFair},
                     {12s, 60s, 0.7e6, 60, 0.01, 0.9e6}, TcpAlgorithm::kCubic),
  };
}

}  // namespace

std::string describe_violation(const Expectation& expected, const Measurement& actual) {
  std::string text;
  const auto check_limit = [&](const char* name, double value, double limit, auto is_violated) {
    if (!is_violated(value, limit)) return;
    text += fmt::format("{} from {} s is {:.3g}, limit {:.3g}. ", name,
                        to_seconds(expected.start_time), value, limit);
  };
  for (const double rate : actual.media_rates) {
    check_limit("media_rate", rate, expected.min_media_rate, std::less{});
  }
  for (const double rate : actual.tcp_rates) {
    check_limit("tcp_rate", rate, expected.min_tcp_rate, std::less{});
  }
  check_limit("queue_delay_p95_ms", actual.queue_delay_p95_ms, expected.max_queue_delay_p95_ms,
              std::greater{});
  check_limit("loss_ratio", actual.loss_ratio, expected.max_loss_ratio, std::greater{});
  return text;
}

std::vector<Case> list_cases() {
  std::vector<Case> cases = list_rfc_cases();
  std::ranges::move(list_home_cases(), std::back_inserter(cases));
  return cases;
}

Case draw_case(uint64_t seed) {
  emulation::FastRandom random(seed, 1);
  const auto draw_log_uniform = [&](double low, double high) {
    return low * std::pow(high / low, random.draw_fraction());
  };
  const double first_rate = draw_log_uniform(0.4e6, 8e6);
  const double second_rate = draw_log_uniform(0.4e6, 8e6);
  LinkConfig link{.bits_per_second = first_rate,
                  .queue_limit = from_seconds(draw_log_uniform(0.04, 1))};
  if (random.draw_below(2) == 0) {
    link.burst_bytes = draw_log_uniform(4000, 100'000);
    if (random.draw_below(2) == 0) link.queue = QueueDiscipline::kPolicer;
  }
  if (random.draw_below(2) == 0) link.jitter = from_seconds(draw_log_uniform(0.002, 0.02));
  if (random.draw_below(2) == 0) {
    link.loss_percent = draw_log_uniform(0.3, 10);
    link.mean_burst_packets = draw_log_uniform(1, 3);
  }
  const FlowConfig flow{.one_way_delay = from_seconds(draw_log_uniform(0.004, 0.08))};
  const auto make_expectation = [&](Duration start_time, double rate) {
    const double loss_ratio = link.loss_percent / 100;
    return Expectation{start_time, start_time + 20s,
                       0.7 * std::min(rate * (1 - loss_ratio), kFullRate), 100,
                       1.3 * loss_ratio + 0.05};
  };
  return {"Random" + std::to_string(seed),
          {link, {{30s, second_rate}}, {flow}, 66s},
          {make_expectation(9s, first_rate), make_expectation(45s, second_rate)}};
}

}  // namespace listcast::bottleneck
