#pragma once

#include "lab/check/measurement.h"
#include "lab/check/run_model.h"

namespace listcast::lab::check {

// first_media_p99_ms
Measurement measure_first_media(const RunModel& model, const Expectation& expectation);

}  // namespace listcast::lab::check
