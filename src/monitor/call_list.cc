#include "monitor/call_list.h"

#include <future>
#include <map>

#include "membership/placement.h"

namespace listcast::monitor {

using nlohmann::json;

CallPage list_calls(const ClusterAccess& access, const std::string& after_name, size_t limit) {
  const cluster::ClusterConfig& config = access.config;
  const admin::QueryParameters query = {{"after", after_name}, {"limit", std::to_string(limit)}};
  std::vector<std::future<json>> responses;
  responses.reserve(config.directories.size());
  for (const cluster::DirectoryNode& node : config.directories) {
    responses.push_back(std::async(std::launch::async, [&] {
      return access.make_client(node.admin_address).get_json("/v1/calls", query);
    }));
  }

  CallPage page;
  std::map<std::string, ListedCall> latest_calls;
  std::vector<bool> has_answered;
  for (std::future<json>& response : responses) {
    try {
      const json body = response.get();
      for (const ListedCall& call : body.at("calls").get<std::vector<ListedCall>>()) {
        ListedCall& latest = latest_calls[call.name];
        if (call.version >= latest.version) latest = call;
      }
      // Beyond the earliest end of a node's page, that node's versions are missing.
      if (const json& end = body.at("next_after"); !end.is_null()) {
        if (page.next_after.empty() || end < json(page.next_after)) page.next_after = end;
      }
      has_answered.push_back(true);
    } catch (const admin::HttpError&) {
      has_answered.push_back(false);
    }
  }
  for (auto& [name, call] : latest_calls) {
    if (!page.next_after.empty() && name > page.next_after) break;
    if (call.member_count == 0) continue;
    if (page.calls.size() == limit) {
      page.next_after = page.calls.back().name;
      break;
    }
    page.calls.push_back(std::move(call));
  }
  // A saved call is on a majority of its shard's replicas, so any majority lists it.
  for (uint32_t shard = 0; shard < config.directory.shard_count; ++shard) {
    const std::vector<size_t> nodes = membership::get_shard_nodes(config, shard);
    const size_t answer_count =
        std::ranges::count_if(nodes, [&](size_t node) { return has_answered[node]; });
    if (answer_count <= nodes.size() / 2) ++page.incomplete_shard_count;
  }
  return page;
}

}  // namespace listcast::monitor
