#include "http/connection.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <queue>
#include <span>

#include "base/origin.h"

namespace listcast::http {
namespace {

// A scan closes several connections of a long list, so its cost per new connection is constant.
constexpr size_t kConnectionsPerVictim = 64;

}  // namespace

Connection::Connection(Stream accepted_stream)
    : stream(std::move(accepted_stream)), origin(get_origin(stream.get_peer_host())) {}

bool Connection::close_unauthorized_connections(const List& list) {
  absl::flat_hash_map<SocketAddress, size_t> group_indexes;
  std::vector<std::vector<Connection*>> groups;
  for (Connection* connection : list) {
    if (*connection->is_authorized) continue;
    const auto [entry, is_new] = group_indexes.try_emplace(connection->origin, groups.size());
    (is_new ? groups.emplace_back() : groups[entry->second]).push_back(connection);
  }
  // Each victim is charged to the origin that has the most left, or else the oldest connection.
  std::priority_queue<std::pair<size_t, size_t>> origins;
  std::ranges::reverse(groups);
  for (size_t index = 0; index < groups.size(); ++index)
    origins.emplace(groups[index].size(), index);
  std::map<size_t, size_t> victim_counts;
  for (size_t count = 0; count <= list.size() / kConnectionsPerVictim && !origins.empty();
       ++count) {
    const auto [size, index] = origins.top();
    origins.pop();
    ++victim_counts[index];
    if (size > 1) origins.emplace(size - 1, index);
  }
  for (const auto& [index, victim_count] : victim_counts) {
    std::vector<Connection*>& group = groups[index];
    std::stable_partition(group.begin(), group.begin() + (std::ssize(group) + 1) / 2,
                          [](const Connection* connection) {
                            return connection->stream.read_received_size() ==
                                   connection->silent_size_;
                          });
    for (Connection* victim : std::span(group).first(victim_count)) victim->close();
  }
  return !groups.empty();
}

void Connection::join_list(List& list) {
  leave_list();
  list_ = &list;
  position_ = list.insert(list.end(), this);
}

void Connection::leave_list() {
  if (list_ != nullptr) std::exchange(list_, nullptr)->erase(position_);
}

void Connection::close() {
  leave_list();
  stream.close();
}

}  // namespace listcast::http
