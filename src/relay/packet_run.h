#pragma once

#include <absl/container/inlined_vector.h>

#include "base/payload.h"
#include "base/rank_scheduler.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// What differs between the media records of one run.
struct Packet {
  // Shared by the local receivers. It ends with the payload.
  Payload downlink_record;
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

  // Makes `target`, a copy of `header`, describe `packet`.
  static void apply_packet(const Packet& packet, wire::MediaHeader& target) {
    target.sequence = packet.sequence;
    target.is_keyframe = packet.is_keyframe;
    target.is_end_of_frame = packet.is_end_of_frame;
    target.dropped_count = packet.dropped_count;
  }

  bool is_bulk() const { return header.media_class == wire::MediaClass::kVideo && !is_drop_notice; }
  // A probe is never shed, because it reports the shedding.
  bool is_sheddable() const { return header.is_sheddable() && !is_drop_notice && !header.is_probe; }
  size_t count_work() const {
    return is_drop_notice ? 0 : packets.size() * header.receivers.size();
  }
  telemetry::StreamId get_stream_id() const { return {header.call, header.sender, header.track}; }

  TimePoint arrival_time;
  telemetry::Hop from;
  wire::MediaHeader header;
  bool is_drop_notice;
  absl::InlinedVector<Packet, kMaxPacketCount> packets;
};

// An item's size is its packet count.
using RunScheduler = RankScheduler<PacketRun>;
// Holds simultaneous keyframes of 390 senders.
inline constexpr size_t kMaxWaitingPacketCount = 16384;

}  // namespace listcast::relay
