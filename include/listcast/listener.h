#pragma once

#include <cstdint>
#include <cstdio>

#include "listcast/types.h"

namespace listcast {

// Receives the events of one client. A callback may call any method of any client.
// Arguments are valid only during the callback.
class Listener {
 public:
  virtual ~Listener() = default;

  // A request reported as kUnknown is reported again when it resolves.
  virtual void on_request_completed(const RequestResult& /*result*/) {}
  // The client sends and receives according to this roster from now on. Versions only increase.
  virtual void on_roster_changed(const RosterInfo& /*roster*/) {}
  // The membership ended without a leave. The state is kIdle.
  virtual void on_removed(RemovalReason /*reason*/) {}

  virtual void on_packet(const PacketView& /*packet*/) {}
  virtual void on_gap(const Gap& /*gap*/) {}
  // About a remote track. Packets of a track can arrive before its kPublished event.
  virtual void on_track_event(TrackEvent /*event*/, const TrackInfo& /*track*/) {}

  // A receiver needs a keyframe on a local track. Requests are coalesced per track.
  virtual void on_keyframe_request(std::uint8_t /*track_id*/) {}
  // The payload bit rate that all local video tracks together can use. It starts as
  // kUnlimitedBitRate, and returns to that when the uplink no longer shows a limit.
  virtual void on_target_bit_rate(std::uint64_t /*bits_per_second*/) {}
  virtual void on_transport_changed(const TransportStatus& /*status*/) {}

  virtual void on_data(const DataMessage& /*message*/) {}
  // Follows each reliable message that send_data has accepted.
  virtual void on_data_result(const DataResult& /*result*/) {}

  virtual void on_diagnostic(const Diagnostic& diagnostic) {
    std::fprintf(stderr, "listcast: %s\n", diagnostic.message.c_str());
  }
};

}  // namespace listcast
