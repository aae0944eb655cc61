#pragma once

#include "lab/scenario/json_field.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

Window parse_window(const JsonField& field);

// `scenario` already holds the groups, link classes and faults that a filter names.
Expectation parse_expectation(const JsonField& field, const Scenario& scenario);

}  // namespace listcast::lab
