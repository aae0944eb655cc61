#pragma once

#include <set>

#include "gateway/signaling_events.h"
#include "http/websocket.h"

namespace listcast::gateway {

// Tracks which members' announcements a LiveKit client has read from its WebSocket. An SDK drops a
// data packet that overtakes its sender's announcement, or shows it as one of the backend.
class LiveKitAnnouncementTracker {
 public:
  // `websocket` outlives the tracker, and has at most one unanswered request_receipt.
  explicit LiveKitAnnouncementTracker(http::WebSocket& websocket) : websocket_(websocket) {}

  // The WebSocket has queued the announcements of `participants`, and the departures of all others.
  void set_participants(const std::vector<ParticipantDescription>& participants);
  void handle_receipt();
  bool has_read_announcement(uint32_t member_id) const { return read_ids_.contains(member_id); }

 private:
  void request_receipt();

  http::WebSocket& websocket_;
  std::set<uint32_t> announced_ids_;
  // Those of `announced_ids_` that the next receipt covers. Absent if none is requested.
  std::optional<std::set<uint32_t>> requested_ids_;
  // Those of `announced_ids_` that a receipt has covered.
  std::set<uint32_t> read_ids_;
};

}  // namespace listcast::gateway
