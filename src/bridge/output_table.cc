#include "bridge/output_table.h"

namespace listcast::bridge {

bool OutputTable::update_members(TimePoint now, const std::vector<MemberInfo>& members) {
  bool has_changed = false;
  // Departures go first, because one roster can replace an identity's member.
  for (auto next = outputs_.begin(); next != outputs_.end();) {
    const auto entry = next++;
    if (std::ranges::count(members, entry->first, &MemberInfo::member_id) > 0) continue;
    entry->second.remove_all_tracks();
    departures_.push_back({outputs_.extract(entry), now + rejoin_timeout_});
    has_changed = true;
  }
  for (const MemberInfo& member : members) {
    if (outputs_.contains(member.member_id)) continue;
    add_member(member);
    has_changed = true;
  }
  std::erase_if(departures_,
                [](const Departure& departure) { return !departure.entry.mapped().has_streams(); });
  while (departures_.size() > kMaxDepartureCount) departures_.pop_front();
  return has_changed;
}

void OutputTable::add_member(const MemberInfo& member) {
  const auto departure = std::ranges::find_if(departures_, [&](const Departure& candidate) {
    return candidate.entry.mapped().get_identity() == member.identity;
  });
  if (departure == departures_.end()) {
    outputs_.try_emplace(member.member_id, socket_, sdp_directory_, member);
    return;
  }
  departure->entry.key() = member.member_id;
  outputs_.insert(std::move(departure->entry));
  departures_.erase(departure);
}

void OutputTable::handle_timeout(TimePoint now) {
  for (auto& [entry, end_time] : departures_) {
    if (now < end_time) continue;
    entry.mapped().end_streams();
    end_time = kNever;
  }
}

TimePoint OutputTable::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Departure& departure : departures_) deadline = std::min(deadline, departure.end_time);
  return deadline;
}

RtpOutput* OutputTable::find_output(uint32_t member_id) {
  const auto entry = outputs_.find(member_id);
  return entry != outputs_.end() ? &entry->second : nullptr;
}

}  // namespace listcast::bridge
