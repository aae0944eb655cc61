#pragma once

#include <absl/container/inlined_vector.h>

#include "link/payload.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// What differs between the media records of one run.
struct Packet {
  // Shared by the local receivers. It ends with the payload.
  link::Payload downlink_record;
  uint64_t sequence = 0;
  uint16_t payload_size = 0;
  bool is_keyframe = false;
  bool is_end_of_frame = false;
  uint8_t dropped_count = 1;

  ByteView get_payload() const { return downlink_record.get_bytes().last(payload_size); }
};

// Consecutive media records of one track with one receiver list. They share one route lookup, list
// split and counter update.
struct PacketRun {
  static constexpr size_t kMaxPacketCount = 8;

  PacketRun(TimePoint time, const telemetry::Hop& source, const wire::MediaRecord& record);

  // Returns false if `record` does not continue the run.
  bool try_append(const telemetry::Hop& source, const wire::MediaRecord& record);
  // Replaces the packets with one drop notice per range of sequence numbers.
  void convert_to_drop_notices();

  // Makes `target`, a copy of `header`, describe `packet`.
  static void apply_packet(const Packet& packet, wire::MediaHeader& target) {
    target.sequence = packet.sequence;
    target.is_keyframe = packet.is_keyframe;
    target.is_end_of_frame = packet.is_end_of_frame;
    target.dropped_count = packet.dropped_count;
  }

  bool is_bulk() const { return header.media_class == wire::MediaClass::kVideo && !is_drop_notice; }
  bool is_sheddable() const { return header.is_sheddable() && !is_drop_notice; }

  TimePoint arrival_time;
  telemetry::Hop from;
  wire::MediaHeader header;
  bool is_drop_notice;
  absl::InlinedVector<Packet, kMaxPacketCount> packets;
};

}  // namespace listcast::relay
