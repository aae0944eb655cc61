#include "directory/online_backup.h"

#include <algorithm>

#include "directory/call_events.h"
#include "directory/shard_state.h"

namespace listcast::directory {
namespace {

bool has_ballot(const ShardContent& content, const std::string& name, Ballot ballot) {
  const auto entry = content.values.find(name);
  return entry != content.values.end() && entry->second.first == ballot;
}

// Of two equal ballots it keeps the first copy's, which has the value. The copies were read at
// different times, so only the lowest floor is sure to have voided no value that was live then.
ShardContent merge_copies(const std::vector<ShardContent>& copies) {
  const uint64_t purge_floor =
      std::ranges::min_element(copies, {}, &ShardContent::purge_floor)->purge_floor;
  ShardContent content;
  for (ShardContent copy : copies) {
    copy.purge_floor = purge_floor;
    merge_content(content, copy);
  }
  return content;
}

}  // namespace

ShardContent read_running_shard(const MajorityReader& reader) {
  const std::vector<ShardContent> copies = reader.list_registers(/*includes_values=*/true);
  ShardContent content = merge_copies(copies);
  std::vector<std::string> names;
  std::erase_if(content.values, [&](const auto& entry) {
    const auto& [ballot, value] = entry.second;
    // Only a commit fixes the times of events, and every copy of an event must be identical.
    const bool is_saved = std::ranges::all_of(copies,
                                              [&, &ballot = ballot](const ShardContent& copy) {
                                                return has_ballot(copy, entry.first, ballot);
                                              }) &&
                          value->events().empty();
    if (!is_saved) names.push_back(entry.first);
    return !is_saved;
  });
  if (names.empty()) return content;
  merge_content(content, reader.read_registers(names));

  // Between the list and the rounds, those calls may have moved revocations or events to registers
  // of their own.
  names.clear();
  for (const auto& [name, accepted] :
       merge_copies(reader.list_registers(/*includes_values=*/false)).values) {
    if (get_call_name(name) != name && !has_ballot(content, name, accepted.first))
      names.push_back(name);
  }
  merge_content(content, reader.read_registers(names));
  return content;
}

}  // namespace listcast::directory
