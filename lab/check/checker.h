// Evaluates a scenario's `expect` list on a recorded history.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/intervals.h"
#include "lab/check/measurement.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab::history {
class History;
struct Validity;
}  // namespace listcast::lab::history

namespace listcast::lab::check {

enum class Status : uint8_t { kPass, kFail, kNotExercised, kUnsupported };

struct CheckResult {
  std::string promise;
  Metric metric = Metric::kDeliveryRatio;
  std::optional<double> value;  // Infinite for a request that never succeeded.
  Status status = Status::kNotExercised;
  std::string evidence;  // The worst case or the first violation, for a person to read.
  double weight = 0;     // As in Measurement.
};

struct Report {
  std::vector<std::string> invalidity_reasons;  // Empty for a valid run.
  std::vector<CheckResult> checks;              // In the order of Scenario::expect.
  std::string gap_report;                       // The text of gaps.json.
  // By relay: when it lost packets inside its process.
  std::map<std::string, IntervalSet> relay_loss_times;
};

// Throws std::runtime_error on a history that names something it does not define.
Report check_history(const Scenario& scenario, const history::History& history,
                     size_t thread_count);

// Reads every history file below `directory`, whose writers must have been flushed, and writes the
// gaps of each fault to directory/gaps.json. Throws std::runtime_error on a malformed history.
Report check_history(const Scenario& scenario, const std::filesystem::path& directory);

Status get_status(const Expectation& expectation, const Measurement& measurement);
// Whether that part of the lab was within the limits of a valid run.
bool is_punctual(const history::Validity& part);
// True for a valid run in which every check passes.
bool is_success(const Report& report);

// One line per check and per invalidity reason.
std::string format_summary(const Report& report);

// The last line of a run's output, without the newline.
std::string format_result_line(const Report& report);

}  // namespace listcast::lab::check
