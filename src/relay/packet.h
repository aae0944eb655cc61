#pragma once

#include "link/payload.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// A media record that has been read and not yet forwarded.
struct Packet {
  TimePoint read_time;
  telemetry::Hop from;
  wire::MediaHeader header;
  // Shared by the local receivers. It ends with `payload`.
  link::Payload downlink_record;
  ByteView payload;
  // The previous packet of its batch has the same sender, and so probably the same receivers.
  bool continues_stream = false;
};

}  // namespace listcast::relay
