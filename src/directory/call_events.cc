#include "directory/call_events.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// A call name has no control characters.
constexpr char kOverflowSeparator = '\n';

std::optional<int64_t> decode_time(int64_t time_ms) {
  return time_ms != 0 ? std::optional(time_ms) : std::nullopt;
}

}  // namespace

void stamp_event(proto::CallValue& value, WallTime now, proto::CallEvent& event) {
  // The previous event's proposer may have had a clock that is ahead.
  value.set_last_event_ms(std::max<int64_t>(value.last_event_ms(), now.time_since_epoch() / 1ms));
  value.set_last_event_sequence(value.last_event_sequence() + 1);
  event.set_call_id(value.call_id());
  event.set_sequence(value.last_event_sequence());
  event.set_id_suffix(value.event_id_suffix());
  event.set_time_ms(value.last_event_ms());
}

ValuePointer redate_events(proto::CallValue value, uint64_t first_version, WallTime now) {
  const int64_t time_ms = std::max<int64_t>(value.last_event_ms(), now.time_since_epoch() / 1ms);
  // A call id with a member whose join is redated, or with 0 for the call's start.
  std::set<std::pair<uint64_t, uint32_t>> starts;
  for (proto::CallEvent& event : *value.mutable_events()) {
    if (event.version() < first_version) continue;
    event.set_time_ms(time_ms);
    value.set_last_event_ms(time_ms);
    if (event.sequence() == 1) starts.emplace(event.call_id(), 0);
    if (event.type() == to_integer(CallEvent::Type::kMemberJoined)) {
      starts.emplace(event.call_id(), event.member_id());
    } else if (starts.contains({event.call_id(), event.member_id()})) {
      event.set_start_ms(time_ms);
    }
  }
  if (starts.contains({value.call_id(), 0})) value.set_start_ms(time_ms);
  for (proto::MemberSecret& member : *value.mutable_members()) {
    if (starts.contains({value.call_id(), member.member_id()})) member.set_join_ms(time_ms);
  }
  return parse_value(value.SerializeAsString());
}

ValuePointer bound_start_times(proto::CallValue value, uint64_t first_version, WallTime now) {
  const int64_t time_ms = now.time_since_epoch() / 1ms;
  for (const proto::CallEvent& event : value.events()) {
    if (event.version() < first_version || event.call_id() != value.call_id() ||
        event.type() != to_integer(CallEvent::Type::kMemberJoined)) {
      continue;
    }
    const auto member = std::ranges::find(*value.mutable_members(), event.member_id(),
                                          &proto::MemberSecret::member_id);
    if (member == value.mutable_members()->end()) continue;
    member->set_earliest_join_ms(event.time_ms());
    member->set_join_ms(std::max(member->join_ms(), time_ms));
    value.set_last_event_ms(std::max(value.last_event_ms(), time_ms));
    if (event.sequence() != 1) continue;
    value.set_earliest_start_ms(event.time_ms());
    value.set_start_ms(member->join_ms());
  }
  return parse_value(value.SerializeAsString());
}

size_t get_events_size(const proto::CallValue& value) {
  size_t size = 0;
  for (const proto::CallEvent& event : value.events()) size += event.ByteSizeLong();
  return size;
}

void erase_events(proto::CallValue& value, uint64_t last_version) {
  auto& events = *value.mutable_events();
  events.erase(events.begin(),
               std::ranges::upper_bound(events, last_version, {}, &proto::CallEvent::version));
}

CallEvent decode_event(std::string_view register_name, const proto::CallEvent& event) {
  return {.type = static_cast<CallEvent::Type>(event.type()),
          .call_name = std::string(get_call_name(register_name)),
          .call_id = CallId{event.call_id()},
          .sequence = event.sequence(),
          .id_suffix = event.id_suffix(),
          .time_ms = event.time_ms(),
          .start_ms = decode_time(event.start_ms()),
          .earliest_start_ms = decode_time(event.earliest_start_ms()),
          .earliest_end_ms = decode_time(event.earliest_end_ms()),
          .member_id = MemberId{event.member_id()},
          .identity = event.identity(),
          .display_name = event.display_name(),
          .reason = membership::decode_removal_reason(event.reason()),
          .member_kind = auth::decode_member_kind(event.member_kind()),
          .has_unique_sid = event.has_unique_sid()};
}

std::string make_overflow_name(std::string_view call_name, uint64_t last_version) {
  return fmt::format("{}{}{}", call_name, kOverflowSeparator, last_version);
}

std::string make_archive_name(std::string_view call_name, uint64_t identity_hash) {
  return fmt::format("{}{}revocation {:x}", call_name, kOverflowSeparator, identity_hash);
}

std::string make_blob_name(std::string_view call_name, std::string_view key) {
  return fmt::format("{}{}blob {}", call_name, kOverflowSeparator, key);
}

std::string_view get_call_name(std::string_view register_name) {
  return register_name.substr(0, register_name.find(kOverflowSeparator));
}

}  // namespace listcast::directory
