#pragma once

#include "listcast/listcast.h"
#include "listcast/listener.h"

namespace listcast::sdk {

void invoke_roster_callback(ListcastRosterCallback callback, void* user_data,
                            const RosterInfo& roster);

// Converts events to their C form. A callback may destroy this object, so no method touches it
// after invoking one.
class CListener final : public Listener {
 public:
  explicit CListener(const ListcastCallbacks& callbacks) : callbacks_(callbacks) {}

  void on_request_completed(const RequestResult& result) override;
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;
  void on_transport_changed(const TransportStatus& status) override;
  void on_data(const DataMessage& message) override;
  void on_data_result(const DataResult& result) override;
  void on_diagnostic(const Diagnostic& diagnostic) override;

 private:
  const ListcastCallbacks callbacks_;
};

}  // namespace listcast::sdk
