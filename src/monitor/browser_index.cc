#include "monitor/browser_index.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Outlasts a relay's attachment of a gateway that has crashed, and the verdicts on it.
constexpr double kRetentionSeconds = 300;
// Between two reports of one connection's start.
constexpr double kClockToleranceSeconds = 0.4;
// Between a gateway's failure as the monitor sees it, and a browser's arrival at another.
constexpr double kMoveSeconds = 3;
constexpr size_t kMaxMemberConnectionCount = 16;

}  // namespace

void BrowserIndex::add_connections(const std::string& gateway, double process_id, double now,
                                   const json& connections) {
  const std::lock_guard lock(mutex_);
  const auto [process, is_first] = process_ids_.try_emplace(gateway, process_id);
  if (std::exchange(process->second, process_id) != process_id) end_connections(gateway, now);
  for (const json& connection : connections) {
    auto& member =
        *connections_.try_emplace({connection.at("call_id"), connection.at("member")}).first;
    std::vector<Connection>& entries = member.second;
    const double started_at = now - connection.at("age_s").get<double>();
    auto entry = std::ranges::find_if(entries, [&](const Connection& known) {
      return known.gateway == gateway &&
             std::abs(known.started_at - started_at) < kClockToleranceSeconds;
    });
    if (entry == entries.end()) {
      if (entries.size() == kMaxMemberConnectionCount) entries.erase(entries.begin());
      entry =
          entries.insert(std::ranges::upper_bound(entries, started_at, {}, &Connection::started_at),
                         {gateway, started_at});
      gateway_members_[gateway].push_back(&member);
    }
    if (connection.at("active")) continue;
    // Earlier connections to this gateway have ended too.
    for (Connection& earlier : std::span(entries.begin(), entry + 1)) {
      if (earlier.gateway == gateway && !earlier.ended_at) earlier.ended_at = now;
    }
  }
  if (now >= next_removal_at_) remove_old_connections(now);
}

void BrowserIndex::remove_gateway(const std::string& gateway, double now) {
  const std::lock_guard lock(mutex_);
  process_ids_.erase(gateway);
  end_connections(gateway, now);
}

void BrowserIndex::end_connections(const std::string& gateway, double now) {
  for (auto* member : gateway_members_[gateway]) {
    for (Connection& entry : member->second) {
      if (entry.gateway == gateway && !entry.ended_at) entry.ended_at = now;
    }
  }
}

void BrowserIndex::remove_old_connections(double now) {
  next_removal_at_ = now + kRetentionSeconds / 10;
  gateway_members_.clear();
  for (auto member = connections_.begin(); member != connections_.end();) {
    std::erase_if(member->second, [&](const Connection& entry) {
      return now - entry.ended_at.value_or(now) > kRetentionSeconds;
    });
    for (const Connection& entry : member->second)
      gateway_members_[entry.gateway].push_back(&*member);
    member = member->second.empty() ? connections_.erase(member) : std::next(member);
  }
}

std::optional<std::string> BrowserIndex::find_gateway(const json& hop, double time) const {
  if (!hop.contains("member") || !hop.contains("relay")) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto member = connections_.find({hop.at("call_id"), hop.at("member")});
  if (member == connections_.end()) return std::nullopt;
  const std::vector<Connection>& entries = member->second;
  const auto later = std::ranges::upper_bound(entries, time, {}, &Connection::started_at);
  return (later == entries.begin() ? later : later - 1)->gateway;
}

std::set<std::string> BrowserIndex::list_moved_calls(const std::string& gateway,
                                                     double time) const {
  const auto is_move = [&](const Connection& previous, const Connection& next) {
    return previous.gateway == gateway && next.gateway != gateway &&
           std::abs(next.started_at - time) <= kMoveSeconds;
  };
  std::set<std::string> call_ids;
  const std::lock_guard lock(mutex_);
  const auto members = gateway_members_.find(gateway);
  if (members == gateway_members_.end()) return {};
  for (const auto* item : members->second) {
    const auto& [member, entries] = *item;
    if (std::ranges::adjacent_find(entries, is_move) != entries.end())
      call_ids.insert(member.first);
  }
  return call_ids;
}

}  // namespace listcast::monitor
