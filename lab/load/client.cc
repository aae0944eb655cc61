#include "lab/load/client.h"

#include "auth/token.h"
#include "lab/load/identity.h"

namespace listcast::lab {
namespace {

// Outlasts any run.
constexpr auto kTokenLifetime = 24h;
// An application's pause before it repeats a refused request. The delay is drawn from [1x, 2x].
constexpr Duration kRetryDelay = 250ms;
// Separates the media draws from those of the two home link directions.
constexpr uint64_t kMediaRandomStream = 2;

}  // namespace

Client::Client(ThreadContext& context, const PlannedParticipant& plan, const CallReference& call)
    : context_(context),
      participant_(plan.index),
      call_index_(call.index),
      profile_(context.machine.scenario.media[plan.media_profile]),
      source_(profile_, plan.frame_phase, emulation::FastRandom(plan.seed, kMediaRandomStream)) {}

std::string Client::create_token(const MachineContext& machine, uint32_t participant,
                                 const CallReference& call) {
  return auth::create_token(machine.token_key,
                            {.call = call.name,
                             .identity = format_identity(participant),
                             .expiry = machine.platform.read_wall_clock() + kTokenLifetime});
}

void Client::begin_incarnation() {
  const Machines& machines = context_.machine.layout.machines;
  incarnation_ = context_.machine.incarnation_count++ * machines.get_count() + machines.own_index;
  context_.events.record_event(history::Incarnation{incarnation_, participant_, call_index_});
  should_be_member_ = true;
  highest_member_id_ = 0;
  // An encoder starts with a keyframe. The initial calls are modeled as already in progress.
  if (context_.is_media_running) source_.request_keyframe(KeyframeCause::kJoin);
}

uint64_t Client::record_new_request(history::RequestKind kind, uint32_t source) {
  context_.events.record_event(
      history::Request{to_event_time(context_.now), ++request_count_, incarnation_, kind, source});
  return request_count_;
}

void Client::record_roster(uint64_t call_id, uint64_t version,
                           std::vector<history::RosterMember> members) {
  for (const history::RosterMember& member : members) {
    // Member identifiers increase, so a new highest one is a join.
    if (member.member <= highest_member_id_) continue;
    highest_member_id_ = member.member;
    if (context_.is_media_running && profile_.video && profile_.video->keyframe_on_join) {
      source_.request_keyframe(KeyframeCause::kJoin);
    }
  }
  context_.events.record_event(history::Roster{to_event_time(context_.now), incarnation_, call_id,
                                               version, std::move(members)});
}

// A packet without `sequence` was rejected.
void Client::record_send(const MediaPacket& packet, uint8_t track, std::optional<uint32_t> sequence,
                         size_t size) {
  const uint32_t flags = (packet.is_video ? history::kSendIsVideo : 0) |
                         (packet.flags.is_keyframe ? history::kSendIsKeyframe : 0) |
                         (packet.flags.is_end_of_frame ? history::kSendIsEndOfFrame : 0) |
                         (sequence ? 0 : history::kSendIsRejected);
  context_.media.record_send(context_.to_record_time(context_.now), incarnation_, track, flags,
                             sequence.value_or(0), size);
}

void Client::answer_keyframe_request() {
  context_.events.record_event(history::KeyframeRequest{to_event_time(context_.now), incarnation_});
  source_.request_keyframe(KeyframeCause::kReceiverRequest);
}

void Client::schedule_retry() {
  retry_time_ = std::min(
      retry_time_, context_.now + context_.random.draw_duration(kRetryDelay, 2 * kRetryDelay));
}

void Client::set_sending(bool is_member) {
  if (!is_member || !context_.is_media_running) {
    source_.stop_source();
  } else if (source_.get_next_time() == kNever) {
    source_.start_source(context_.origin, context_.now);
  }
}

void Client::skip_missed_media() {
  source_.stop_source();
  update_media();
}

}  // namespace listcast::lab
