#include "gateway/connection_table.h"

#include <fmt/format.h>

#include "gateway/signaling.h"

namespace listcast::gateway {

void ConnectionTable::check_capacity(const Key& key) const {
  if (entries_.size() < max_count_ || entries_.contains(key)) return;
  throw SignalingError("gateway_full",
                       fmt::format("the gateway has its limit of {} connections", max_count_));
}

void ConnectionTable::admit_connection(Connection& connection, const Key& key,
                                       const Incarnation& incarnation) {
  remove_connection(connection);
  check_capacity(key);
  Entry& entry = entries_[key];
  if (entry.incarnation.member_id != incarnation.member_id &&
      entry.incarnation.roster_version > incarnation.roster_version) {
    throw SignalingError("replaced", "the same identity has joined again since this record");
  }
  const Entry previous = std::exchange(entry, {&connection, incarnation});
  if (previous.connection != nullptr)
    previous.connection->handle_replacement(previous.incarnation.member_id ==
                                            incarnation.member_id);
}

void ConnectionTable::remove_connection(const Connection& connection) {
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.connection == &connection; });
}

}  // namespace listcast::gateway
