#pragma once

#include "experiments/send_path/trial.h"

namespace listcast::send_path {

// A relay that only encrypts and sends the downlink batches of `trace`, from one buffer, with one
// key per client. With `replays_uplink` it also receives and decrypts the uplink batches. The
// clients authenticate every byte. `trace` outlives the variant.
Variant create_roofline_variant(const Trace& trace, bool replays_uplink);

}  // namespace listcast::send_path
