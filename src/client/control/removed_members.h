#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "membership/roster.h"

namespace listcast::client {

// Ends the effect of members that the roster no longer lists. One that reaches no directory is sent
// the proof of its removal (P2), and one that keeps sending is denied at the relays.
class RemovedMembers {
 public:
  struct Notice {
    // Only the id and the locators are set.
    membership::Member receiver;
    std::string message;
  };

  // Member ids ascend, so an unlisted one up to the highest in any roster has been removed.
  void handle_roster(const membership::Roster& roster);
  bool has_joined_later(MemberId member) const { return member > highest_member_id_; }
  // Sends `notice` whenever its receiver is heard.
  void add_notice(Notice notice);
  // Sends the notice for `member`, if there is one, now and then periodically for a while.
  void push_notice(TimePoint now, MemberId member);
  // Returns null if there is no notice for `member`.
  membership::Locators* find_locators(MemberId member);

  // Counts a record of a sender that is not in the roster. Returns whether that denies the sender.
  bool handle_stray_record(TimePoint now, MemberId sender, bool is_media);
  const std::vector<MemberId>& get_denied_senders() const { return denied_senders_; }

  std::vector<Notice> take_due_notices(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct Entry {
    Notice notice;
    TimePoint send_time = kNever;
    TimePoint last_send_time = TimePoint::min();
    TimePoint push_end_time;
    TimePoint first_record_time = kNever;
    uint32_t record_count = 0;
  };

  Entry& get_entry(MemberId member);
  void schedule_notice(Entry& entry, TimePoint time);

  MemberId highest_member_id_{};
  std::vector<Entry> entries_;  // Oldest first
  std::vector<MemberId> denied_senders_;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
