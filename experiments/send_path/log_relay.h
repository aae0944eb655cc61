#pragma once

#include "experiments/send_path/trial.h"

namespace listcast::send_path {

struct LogOptions {
  // A due slot sends only to the receivers whose own oldest packet is due, instead of to all.
  bool has_receiver_deadlines = false;
  // The log frees what all receivers have acknowledged, instead of waiting for kRecordLifetime.
  bool frees_acknowledged = false;
  // Senders encrypt payloads with a key of the call, and hops protect only headers.
  bool encrypts_once = false;
};

// A relay with one packet log per slot, which runs to completion per slot and keeps repair state
// per batch. Each call has its own slot. It receives with the classes of src/link, and has no
// failure detection, pacing, MTU discovery or repair budget.
Variant create_log_variant(const LogOptions& options);

}  // namespace listcast::send_path
