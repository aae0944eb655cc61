#include "backend/livekit_webhook.h"

#include <algorithm>

#include "backend/json_format.h"
#include "livekit/descriptions.h"
#include "livekit/json_message.h"
#include "livekit/room_service.pb.h"
#include "membership/roster_codec.h"

namespace listcast::backend {
namespace {

using directory::CallEvent;
using membership::Roster;

// A body has at most about 20 kB, and usually under 1 kB.
constexpr size_t kMaxPendingBodyCount = 4096;
// Of the `room_started` that precedes a call's first join.
constexpr const char* kStartSuffix = "-start";

std::string format_message_id(const CallEvent& event) {
  return "EV_" + format_event_id(event);
}

// Returns the call's current roster, or else one with what the event tells.
Roster select_roster(const std::vector<Roster>& rosters, const CallEvent& event) {
  const auto roster = std::ranges::find(rosters, event.call_id, &Roster::call_id);
  if (roster != rosters.end() && roster->is_active()) return *roster;
  const bool has_call_start = event.type == CallEvent::Type::kCallEnded && event.start_ms;
  return {.call_name = event.call_name,
          .call_id = event.call_id,
          .start_time_s = static_cast<uint32_t>(has_call_start ? *event.start_ms / 1000 : 0)};
}

livekit::proto::ParticipantInfo describe_member(const Roster& roster, const CallEvent& event) {
  const uint64_t call_id = event.has_unique_sid ? to_integer(event.call_id) : 0;
  if (const membership::Member* member = roster.find_member(event.member_id))
    return livekit::describe_participant(call_id, *member);
  livekit::proto::ParticipantInfo participant = livekit::describe_participant(
      call_id, {.id = event.member_id,
                .identity = event.identity,
                .profile = {event.display_name},
                .join_time_s = static_cast<uint32_t>(event.start_ms.value_or(event.time_ms) / 1000),
                .kind = event.member_kind});
  participant.clear_permission();
  if (event.type != CallEvent::Type::kMemberLeft) return participant;
  participant.set_state(livekit::proto::ParticipantInfo::DISCONNECTED);
  participant.set_disconnect_reason(livekit::describe_removal(event.reason));
  return participant;
}

}  // namespace

std::vector<std::string> LiveKitWebhookFormatter::format_events(
    const directory::EventBatch& batch) {
  // Indexed by CallEvent::Type.
  constexpr std::array kEventNames = {"participant_joined", "participant_left", "room_finished",
                                      "room_started"};
  // A restore does not know whether the ordinary event was sent, and another id would bill again.
  constexpr std::array kLostEventNames = {"participant_joined", "participant_lost", "room_lost",
                                          "room_started"};
  std::vector<Roster> rosters;
  rosters.reserve(batch.values.size());
  for (const directory::ValuePointer& value : batch.values)
    rosters.push_back(membership::decode_roster(value->roster()).value_or(Roster{}));
  std::vector<std::string> bodies;
  for (const CallEvent& event : batch.events) {
    const Roster roster = select_roster(rosters, event);
    livekit::proto::WebhookEvent message;
    *message.mutable_room() = livekit::describe_room(roster);
    message.set_created_at(event.earliest_end_ms.value_or(event.time_ms) / 1000);
    const auto add_body = [&](CallEvent::Type type, std::string_view id_suffix) {
      message.set_event(
          (event.earliest_end_ms ? kLostEventNames : kEventNames).at(to_integer(type)));
      message.set_id(format_message_id(event).append(id_suffix));
      const auto [entry, is_new] = pending_bodies_.try_emplace(message.id());
      if (is_new)
        entry->second = livekit::serialize_json_message(message, /*is_twirp_response=*/false);
      bodies.push_back(entry->second);
      // Another replica may have delivered any of them, so none can stay for good.
      if (pending_bodies_.size() > kMaxPendingBodyCount) {
        const auto next = std::next(entry);
        pending_bodies_.erase(next != pending_bodies_.end() ? next : pending_bodies_.begin());
      }
    };
    if (event.type == CallEvent::Type::kMemberJoined && event.sequence == 1)
      add_body(CallEvent::Type::kCallCreated, kStartSuffix);
    if (event.member_id != MemberId{})
      *message.mutable_participant() = describe_member(roster, event);
    add_body(event.type, "");
  }
  return bodies;
}

void LiveKitWebhookFormatter::release_events(const directory::EventBatch& batch) {
  for (const CallEvent& event : batch.events) {
    pending_bodies_.erase(format_message_id(event));
    pending_bodies_.erase(format_message_id(event) + kStartSuffix);
  }
}

}  // namespace listcast::backend
