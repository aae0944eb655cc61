#include "monitor/call_resolver.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>

#include "monitor/wall_clock.h"
#include "telemetry/published_verdict.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

constexpr size_t kBatchSize = 128;
constexpr size_t kMaxEntryCount = 200'000;
// A call that keeps appearing in events is looked up again, for members that joined since.
constexpr Duration kRefreshInterval = 20s;
// Lookups that find nothing continue this long after the last event, to outlast a directory outage.
constexpr Duration kEntryTimeout = 10min;

std::vector<uint32_t> list_members(const json& event) {
  std::vector<uint32_t> members;
  if (event.at("hop").contains("member")) members.push_back(event["hop"]["member"]);
  if (event.contains("flow")) {
    for (const char* key : {"sender", "receiver"}) members.push_back(event["flow"].at(key));
  }
  for (const json& flow : event.value("flows", json::array())) members.push_back(flow.at("sender"));
  return members;
}

// Returns the calls in the form of parse_call_names.
json fetch_calls(const admin::AdminClient& client, const admin::QueryParameters& query) {
  json calls = client.get_json("/v1/call-instances", query).at("calls");
  const double now = read_unix_seconds();
  for (json& call : calls) {
    for (json& departure : call.at("departures")) {
      departure["left_at"] = now - departure.at("age_s").get<double>();
    }
  }
  return calls;
}

}  // namespace

void CallResolver::request_event_calls(TimePoint now, const json& events) {
  const std::lock_guard lock(mutex_);
  for (const json& event : events) {
    for (const json& call : event.at("calls")) {
      const std::string call_id = call.at("call_id");
      if (entries_.size() >= kMaxEntryCount && !entries_.contains(call_id)) continue;
      Entry& entry = entries_[call_id];
      entry.request_time = now;
      entry.is_requested = true;
      if (!std::exchange(entry.has_events, true)) entry.lookup_time = {};
      for (const uint32_t member : list_members(event)) {
        if (entry.event_members.size() >= kMaxMembersPerCall) entry.event_members.clear();
        const bool is_known = entry.names && entry.names->identities.contains(member);
        const bool may_have_left = event.value("kind", "") == "unreachable";
        if ((!is_known || may_have_left) &&
            entry.event_members
                .insert({member, may_have_left ? event.at("started_at").get<int64_t>() : 0})
                .second)
          entry.lookup_time = {};
      }
    }
  }
}

void CallResolver::request_calls(TimePoint now, const std::vector<CallId>& calls) {
  const std::lock_guard lock(mutex_);
  for (const CallId call : calls) {
    // The other half is for the calls of events.
    if (entries_.size() >= kMaxEntryCount / 2) return;
    entries_.try_emplace(telemetry::format_call_id(call), Entry{now, now, /*is_requested=*/true});
  }
}

void CallResolver::remove_idle_calls(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_,
                [&](const auto& entry) { return now - entry.second.request_time > kEntryTimeout; });
}

std::vector<std::string> CallResolver::select_batch(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<TimePoint, std::string>> due_calls;
  for (const auto& [call_id, entry] : entries_) {
    if (entry.is_requested && entry.lookup_time <= now) {
      due_calls.emplace_back(entry.lookup_time, call_id);
    }
  }
  std::ranges::sort(due_calls);
  due_calls.resize(std::min(due_calls.size(), kBatchSize));
  std::vector<std::string> call_ids;
  for (const auto& [lookup_time, call_id] : due_calls) {
    entries_[call_id].lookup_time = now + kRefreshInterval;
    call_ids.push_back(call_id);
  }
  return call_ids;
}

// The other former members would only displace known identities.
void CallResolver::add_former_event_members(json& call) {
  const std::lock_guard lock(mutex_);
  const auto& event_members = entries_[call.at("call_id")].event_members;
  for (json& member : call["former_members"]) {
    const uint32_t id = member.at("id");
    const auto match = event_members.lower_bound({id, 0});
    if (match != event_members.end() && match->first == id) {
      call.at("members").push_back(std::move(member));
    }
  }
  call.erase("former_members");
}

std::vector<std::string> CallResolver::resolve_batch(
    TimePoint now, const ClusterAccess& access,
    const std::function<void(const json&)>& handle_calls) {
  std::vector<std::string> call_ids = select_batch(now);
  if (call_ids.empty()) return {};
  const admin::QueryParameters query = {{"ids", fmt::format("{}", fmt::join(call_ids, ","))}};
  std::vector<std::future<json>> responses;
  responses.reserve(access.config.directories.size());
  for (const cluster::DirectoryNode& node : access.config.directories) {
    // Without a free thread, the request runs in this one.
    responses.push_back(std::async(std::launch::async | std::launch::deferred, [&] {
      return fetch_calls(access.make_client(node.admin_address), query);
    }));
  }
  size_t failure_count = 0;
  for (std::future<json>& response : responses) {
    try {
      json calls = response.get();
      for (json& call : calls) add_former_event_members(call);
      handle_calls(calls);
      const std::lock_guard lock(mutex_);
      for (const json& call : calls) {
        Entry& entry = entries_[call.at("call_id")];
        // A member that an event has named meanwhile needs another lookup.
        entry.is_requested = entry.lookup_time <= now;
        CallNames names = parse_call_names(call);
        if (entry.names) add_former_members(std::move(*entry.names), names);
        entry.names = std::move(names);
      }
    } catch (const std::exception& error) {
      spdlog::debug("call name lookup failed: {}", error.what());
      ++failure_count;
    }
  }
  // Every majority of a shard has a replica that knows the call.
  if (failure_count > std::min<size_t>(access.config.directory.replica_count, responses.size()) / 2)
    return {};
  const std::lock_guard lock(mutex_);
  std::erase_if(call_ids, [&](const std::string& call_id) {
    return !entries_[call_id].has_events || entries_[call_id].names;
  });
  return call_ids;
}

const CallNames* CallResolver::find_names(const std::string& call_id) const {
  const auto entry = entries_.find(call_id);
  return entry != entries_.end() && entry->second.names ? &*entry->second.names : nullptr;
}

void CallResolver::add_names(json& events) const {
  const std::lock_guard lock(mutex_);
  add_names_recursively(events, std::bind_front(&CallResolver::find_names, this));
}

void CallResolver::erase_former_member_silences(json& verdicts) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(verdicts.get_ref<json::array_t&>(), [&](const json& verdict) {
    return find_silent_member_departure(verdict, std::bind_front(&CallResolver::find_names, this))
        .has_value();
  });
}

}  // namespace listcast::monitor
