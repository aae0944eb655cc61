#pragma once

#include <string>

#include "tests/bottleneck/simulation.h"

namespace listcast::bottleneck {

// What the product's controller must achieve in one interval of a scenario.
struct Expectation {
  Duration start_time{};
  Duration end_time{};
  // For the slowest flow of each kind.
  double min_media_rate = 0;
  double max_queue_delay_p95_ms = 0;
  double max_loss_ratio = 0;
  double min_tcp_rate = 0;
};

struct Case {
  std::string name;
  Scenario scenario;
  std::vector<Expectation> expectations;
};

// Returns an empty string if `actual` meets `expected`.
std::string describe_violation(const Expectation& expected, const Measurement& actual);

// The cases of RFC 8867, then home links.
std::vector<Case> list_cases();
// One flow on a link with a random rate, queue, token bucket, delay, jitter and loss. The rate
// changes once.
Case draw_case(uint64_t seed);

}  // namespace listcast::bottleneck
