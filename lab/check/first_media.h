#pragma once

#include "lab/check/measurement.h"
#include "lab/check/run_model.h"

namespace listcast::lab::check {

// Returns nothing if `joiner` had nobody to hear, or left too soon.
std::optional<double> get_first_media_ms(const RunModel& model, const Member& joiner);

// first_media_p99_ms
Measurement measure_first_media(const RunModel& model, const Expectation& expectation);

}  // namespace listcast::lab::check
