// Reads the record of each call from the directory's operator API.
#include <thread>

#include "backend/call_reader.h"
#include "io/clock.h"
#include "lab/load/identity.h"
#include "lab/nodes/local_cluster.h"

namespace listcast::lab {
namespace {

// Replicas that have just been restarted recover within a few of these.
constexpr Duration kRetryInterval = 200ms;

history::FinalCall convert_roster(uint32_t call, const membership::Roster& roster) {
  if (roster.members.empty()) return {call};
  history::FinalCall result{call, to_integer(roster.call_id), roster.version};
  for (const membership::Member& member : roster.members) {
    history::RosterMember& entry = result.members.emplace_back(
        history::RosterMember{parse_identity(member.identity), to_integer(member.id)});
    // The lab's clients set only exclude filters.
    for (const std::string& identity : member.filter.identities)
      entry.excluded_sources.push_back(parse_identity(identity));
  }
  return result;
}

}  // namespace

std::vector<history::FinalCall> LocalCluster::read_final_calls(
    const std::vector<const PlannedCall*>& calls, TimePoint deadline) {
  const backend::DirectoryAdmin directory{std::make_shared<cluster::ClusterConfig>(config_),
                                          admin_token_};
  std::vector<history::FinalCall> results;
  std::vector<const PlannedCall*> unread_calls = calls;
  while (!unread_calls.empty() && io::read_clock() < deadline) {
    std::vector<std::string> names;
    names.reserve(unread_calls.size());
    for (const PlannedCall* call : unread_calls) names.push_back(call->name);
    const auto rosters = backend::read_calls(directory, names);
    size_t index = 0;
    for (const PlannedCall* call : std::exchange(unread_calls, {})) {
      if (const std::optional<membership::Roster>& roster = rosters[index++]) {
        results.push_back(convert_roster(call->index, *roster));
      } else {
        unread_calls.push_back(call);
      }
    }
    if (!unread_calls.empty()) std::this_thread::sleep_for(kRetryInterval);
  }
  return results;
}

}  // namespace listcast::lab
