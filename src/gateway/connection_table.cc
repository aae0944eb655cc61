#include "gateway/connection_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "gateway/signaling_error.h"

namespace listcast::gateway {
namespace {

constexpr size_t kMaxExtraLeaveCount = 256;

}  // namespace

std::map<ConnectionTable::Key, ConnectionTable::Entry>::iterator ConnectionTable::find_entry(
    const Connection& connection) {
  const auto entry = entries_by_connection_.find(&connection);
  return entry != entries_by_connection_.end() ? entry->second : entries_.end();
}

bool ConnectionTable::has_entry(const Key& key, bool is_leave) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && entry->second.is_leave == is_leave;
}

size_t ConnectionTable::get_limit(bool is_leave) const {
  return max_count_ + (is_leave ? kMaxExtraLeaveCount : 0);
}

void ConnectionTable::check_capacity(const Key& key, bool is_leave) const {
  if (count_entries(is_leave) < get_limit(is_leave) || has_entry(key, is_leave)) return;
  throw SignalingError("gateway_full",
                       fmt::format("the gateway has its limit of {} {}", get_limit(is_leave),
                                   is_leave ? "pending leaves" : "connections"));
}

bool ConnectionTable::try_reserve_entry(const Connection& connection, const Key& key) {
  check_capacity(key, /*is_leave=*/false);
  if (!has_entry(key, /*is_leave=*/false) &&
      count_entries(/*is_leave=*/false) + counts_->reservation_count >= max_count_) {
    return false;
  }
  counts_->reservation_count += reservations_.insert(&connection).second;
  return true;
}

void ConnectionTable::admit_connection(TimePoint now, Connection& connection, const Key& key,
                                       Incarnation incarnation, bool is_leave) {
  const bool is_reserved = reservations_.contains(&connection);
  const auto own_entry = find_entry(connection);
  const bool had_entry = own_entry != entries_.end() && own_entry->second.is_leave == is_leave;
  if (had_entry)
    incarnation.epoch = std::max(incarnation.epoch, own_entry->second.incarnation.epoch);
  remove_connection(connection);
  if (!is_reserved && !had_entry) check_capacity(key, is_leave);
  const auto position = entries_.try_emplace(key).first;
  Entry& entry = position->second;
  const bool is_same_incarnation = entry.incarnation.call_id == incarnation.call_id &&
                                   entry.incarnation.member_id == incarnation.member_id;
  if (!is_same_incarnation && entry.incarnation.roster_version > incarnation.roster_version) {
    throw SignalingError("replaced", "the same identity has joined again since this record");
  }
  // TCP also delivers the request of an attempt that the page has given up.
  if (is_same_incarnation && incarnation.epoch != 0 && incarnation.epoch < entry.incarnation.epoch)
    throw SignalingError("superseded", "a later attempt has resumed this membership");
  const Entry previous = std::exchange(entry, {&connection, incarnation, is_leave});
  ++counts_->entry_counts[is_leave];
  entries_by_connection_[&connection] = position;
  if (previous.connection == nullptr) return;
  entries_by_connection_.erase(previous.connection);
  --counts_->entry_counts[previous.is_leave];
  previous.connection->handle_replacement(now, is_same_incarnation);
}

void ConnectionTable::mark_leaving(const Connection& connection) {
  if (count_entries(/*is_leave=*/true) >= get_limit(/*is_leave=*/true)) return;
  const auto entry = find_entry(connection);
  if (entry == entries_.end()) return;
  --counts_->entry_counts[std::exchange(entry->second.is_leave, true)];
  ++counts_->entry_counts[true];
}

void ConnectionTable::remove_connection(const Connection& connection) {
  cancel_reservation(connection);
  const auto entry = find_entry(connection);
  if (entry == entries_.end()) return;
  --counts_->entry_counts[entry->second.is_leave];
  entries_.erase(entry);
  entries_by_connection_.erase(&connection);
}

}  // namespace listcast::gateway
