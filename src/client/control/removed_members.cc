#include "client/control/removed_members.h"

#include <algorithm>

#include "client/common/timing_profile.h"
#include "membership/protocol.h"
#include "wire/records.h"

namespace listcast::client {
namespace {

// A member that misses its notices repeats a control message at most this often while they are
// pushed.
constexpr uint32_t kMaxControlRecordCount = 64;

}  // namespace

void RemovedMembers::handle_roster(const membership::Roster& roster) {
  for (const membership::Member& member : roster.members)
    highest_member_id_ = std::max(highest_member_id_, member.id);
  for (const membership::Removal& removal : roster.removals)
    highest_member_id_ = std::max(highest_member_id_, removal.member);
}

void RemovedMembers::add_notice(Notice notice) {
  Entry& entry = get_entry(notice.receiver.id);
  entry.notice = std::move(notice);
}

void RemovedMembers::push_notice(TimePoint now, MemberId member) {
  for (Entry& entry : entries_) {
    if (entry.notice.receiver.id != member || entry.notice.message.empty()) continue;
    // After that, a member without the directory asks its peers by itself.
    entry.push_end_time = now + membership::kHeardDuration;
    schedule_notice(entry, now);
  }
}

membership::Locators* RemovedMembers::find_locators(MemberId member) {
  for (Entry& entry : entries_) {
    if (entry.notice.receiver.id == member) return &entry.notice.receiver.locators;
  }
  return nullptr;
}

bool RemovedMembers::handle_stray_record(TimePoint now, MemberId sender, bool is_media) {
  if (has_joined_later(sender)) return false;
  Entry& entry = get_entry(sender);
  if (!entry.notice.message.empty())
    schedule_notice(entry, std::max(now, entry.last_send_time + kTiming.max_round_trip));
  if (std::ranges::count(denied_senders_, sender) > 0) {
    // The relays pass few of its records, so each one starts the periodic notices again.
    entry.push_end_time = now + membership::kHeardDuration;
    return false;
  }
  entry.first_record_time = std::min(entry.first_record_time, now);
  // A member that obeys its notice is silent one round trip later.
  const bool is_denied =
      is_media ? now - entry.first_record_time > kTiming.max_round_trip + kTiming.answer_margin
               : ++entry.record_count > kMaxControlRecordCount;
  if (!is_denied) return false;
  entry.push_end_time = now + membership::kHeardDuration;
  if (denied_senders_.size() == wire::kMaxDeniedSenderCount)
    denied_senders_.erase(denied_senders_.begin());
  denied_senders_.push_back(sender);
  return true;
}

std::vector<RemovedMembers::Notice> RemovedMembers::take_due_notices(TimePoint now) {
  std::vector<Notice> notices;
  next_deadline_ = kNever;
  for (Entry& entry : entries_) {
    if (now >= entry.send_time) {
      notices.push_back(entry.notice);
      entry.last_send_time = now;
      entry.send_time = now < entry.push_end_time ? now + kTiming.convergence_time : kNever;
    }
    next_deadline_ = std::min(next_deadline_, entry.send_time);
  }
  return notices;
}

RemovedMembers::Entry& RemovedMembers::get_entry(MemberId member) {
  for (Entry& entry : entries_) {
    if (entry.notice.receiver.id == member) return entry;
  }
  if (entries_.size() == wire::kMaxDeniedSenderCount) entries_.erase(entries_.begin());
  return entries_.emplace_back(Entry{.notice = {.receiver = {.id = member}}});
}

void RemovedMembers::schedule_notice(Entry& entry, TimePoint time) {
  entry.send_time = std::min(entry.send_time, time);
  next_deadline_ = std::min(next_deadline_, time);
}

}  // namespace listcast::client
