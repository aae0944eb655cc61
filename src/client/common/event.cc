#include "client/common/event.h"

#include "client/common/control_channel.h"

namespace listcast::client {
namespace {

struct EventDispatcher {
  void operator()(const PacketEvent& event) const { listener.on_packet(event.packet); }
  void operator()(const Gap& gap) const { listener.on_gap(gap); }
  void operator()(const RequestResult& result) const { listener.on_request_completed(result); }
  void operator()(const RosterInfo& roster) const { listener.on_roster_changed(roster); }
  void operator()(RemovalReason reason) const { listener.on_removed(reason); }
  void operator()(const TrackChange& change) const {
    listener.on_track_event(change.event, change.track);
  }
  void operator()(KeyframeRequest request) const { listener.on_keyframe_request(request.track_id); }
  void operator()(TargetBitRate rate) const { listener.on_target_bit_rate(rate.bits_per_second); }
  void operator()(const TransportStatus& status) const { listener.on_transport_changed(status); }
  void operator()(const DataMessage& message) const { listener.on_data(message); }
  void operator()(const DataResult& result) const { listener.on_data_result(result); }

  Listener& listener;
};

}  // namespace

Gap make_gap(uint32_t sender_id, uint8_t track_id, uint64_t first_sequence, uint64_t next_sequence,
             GapReason reason) {
  // Nobody knows how many sequence numbers of an earlier epoch were used.
  const bool has_jump = first_sequence < get_epoch_start(next_sequence);
  return {.sender_id = sender_id,
          .track_id = track_id,
          .first_sequence = first_sequence,
          .count = has_jump ? kUnknownPacketCount : next_sequence - first_sequence,
          .reason = reason,
          .next_sequence = next_sequence};
}

void dispatch_event(const Event& event, Listener& listener) {
  std::visit(EventDispatcher{listener}, event);
}

}  // namespace listcast::client
