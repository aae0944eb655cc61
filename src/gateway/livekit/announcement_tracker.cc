#include "gateway/livekit/announcement_tracker.h"

namespace listcast::gateway {

void LiveKitAnnouncementTracker::set_participants(
    const std::vector<ParticipantDescription>& participants) {
  announced_ids_.clear();
  for (const ParticipantDescription& participant : participants)
    announced_ids_.insert(participant.member_id);
  // A member that was hidden returns with the same id.
  const auto has_departed = [&](uint32_t id) { return !announced_ids_.contains(id); };
  std::erase_if(read_ids_, has_departed);
  if (requested_ids_) std::erase_if(*requested_ids_, has_departed);
  request_receipt();
}

void LiveKitAnnouncementTracker::handle_receipt() {
  if (!requested_ids_) return;
  read_ids_ = std::move(*requested_ids_);
  requested_ids_.reset();
  request_receipt();
}

void LiveKitAnnouncementTracker::request_receipt() {
  if (requested_ids_ || read_ids_ == announced_ids_) return;
  if (websocket_.request_receipt()) {
    requested_ids_ = announced_ids_;
  } else {
    read_ids_ = announced_ids_;
  }
}

}  // namespace listcast::gateway
