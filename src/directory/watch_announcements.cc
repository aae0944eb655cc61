#include "directory/watch_announcements.h"

#include <algorithm>
#include <bit>

#include "directory/timing.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// The member watches a majority after one poll interval, and the replacement of silent replicas.
constexpr Duration kAnnouncementLifetime = membership::kPollInterval * 4 / 3;

}  // namespace

bool WatchAnnouncements::announce_watch(const ClientSession& client, bool is_update) {
  const Shard& shard = *client.shard;
  const unsigned slot_mask = network_.get_announcement_slots(shard);
  if (client.channel == 0 || !shard.is_recovered ||
      std::cmp_less(std::popcount(slot_mask) + 1, shard.get_quorum_size()))
    return false;
  proto::WatchAnnouncement announcement;
  announcement.set_shard(shard.index);
  announcement.set_call_name(client.call_name);
  announcement.set_incarnation(client.incarnation);
  announcement.set_address(membership::encode_address(client.link->get_peer_address()));
  announcement.set_roster_version(client.roster_version);
  announcement.set_is_update(is_update);
  network_.send_to_slots(shard, slot_mask, MessageType::kWatchAnnouncement, announcement,
                         is_update ? kMaxMessageDelay : 0s);
  return true;
}

void WatchAnnouncements::handle_announcement(Shard& shard,
                                             const proto::WatchAnnouncement& announcement) {
  const std::optional<SocketAddress> address = membership::decode_address(announcement.address());
  if (!address) return;
  const std::string& call_name = announcement.call_name();
  const bool was_announced = erase_member(call_name, announcement.incarnation(), *address);
  if (announcement.is_update() && !was_announced) return;
  const Member member{&shard, announcement.incarnation(), *address, announcement.roster_version(),
                      context_.now + kAnnouncementLifetime};
  timers_.schedule(member.expiry_time, call_name);
  notify_if_behind(call_name, calls_[call_name].emplace_back(member));
}

void WatchAnnouncements::handle_watcher(const ClientSession& client) {
  erase_member(client.call_name, client.incarnation, client.link->get_peer_address());
}

bool WatchAnnouncements::erase_member(const std::string& call_name, uint64_t incarnation,
                                      const SocketAddress& address) {
  const auto call = calls_.find(call_name);
  return call != calls_.end() && std::erase_if(call->second, [&](const Member& member) {
                                   return member.incarnation == incarnation &&
                                          member.address == address;
                                 }) > 0;
}

void WatchAnnouncements::handle_value(const std::string& call_name) {
  const auto call = calls_.find(call_name);
  if (call == calls_.end()) return;
  for (Member& member : call->second) notify_if_behind(call_name, member);
}

void WatchAnnouncements::notify_members(const std::string& call_name) {
  const auto call = calls_.find(call_name);
  if (call == calls_.end()) return;
  for (Member& member : call->second) {
    if (member.notification_time == kNever) schedule_notification(call_name, member, context_.now);
  }
}

void WatchAnnouncements::handle_timeout() {
  while (const std::optional<std::string> call_name = timers_.pop_due(context_.now)) {
    const auto call = calls_.find(*call_name);
    if (call == calls_.end()) continue;
    std::erase_if(call->second,
                  [&](const Member& member) { return member.expiry_time <= context_.now; });
    for (Member& member : call->second) {
      if (member.notification_time > context_.now) continue;
      sink_.send_datagram(member.address, membership::make_reconnect_datagram(member.incarnation));
      schedule_notification(*call_name, member, context_.now + membership::kRetryInterval);
    }
    if (call->second.empty()) calls_.erase(call);
  }
}

void WatchAnnouncements::notify_if_behind(const std::string& call_name, Member& member) {
  const Register* entry = member.shard->find_register(call_name);
  if (member.notification_time == kNever && entry != nullptr && entry->value &&
      entry->value->version() > member.roster_version)
    schedule_notification(call_name, member, context_.now + kStandbyPushDelay);
}

void WatchAnnouncements::schedule_notification(const std::string& call_name, Member& member,
                                               TimePoint time) {
  member.notification_time = time;
  timers_.schedule(time, call_name);
}

}  // namespace listcast::directory
