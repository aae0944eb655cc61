// The metrics about relay CPU, request and datagram rates, and the bytes offered to links.
#pragma once

#include "lab/check/measurement.h"
#include "lab/check/run_model.h"

namespace listcast::lab::check {

Measurement measure_participants_per_core(const RunModel& model, const Expectation& expectation);
Measurement measure_deliveries_per_core(const RunModel& model, const Expectation& expectation,
                                        double delivery_count);
Measurement measure_directory_peak(const RunModel& model, const Expectation& expectation);
Measurement measure_uplink_load(const RunModel& model, const Expectation& expectation);
Measurement measure_relay_link_load(const RunModel& model, const Expectation& expectation);
// client_datagrams_per_s, client_peak_datagrams_per_s and client_peak_datagram_ratio.
Measurement measure_client_datagrams(const RunModel& model, const Expectation& expectation);
Measurement measure_downlink_overhead(const RunModel& model, const Expectation& expectation);
// Counts the members that did not send through a relay of their own site for all of the window.
Measurement count_displaced_participants(const RunModel& model, const Expectation& expectation);
Measurement measure_relay_imbalance(const RunModel& model, const Expectation& expectation);

}  // namespace listcast::lab::check
