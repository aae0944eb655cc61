// Moves a shard to its replicas of the next placement. models/placement_change.pml has the
// argument.
//
// A replica that leaves the shard stops voting, and keeps its registers until each added replica
// votes. An added replica can therefore recover from a majority of the previous replicas. If the
// previous placement never had a majority, the step that undoes it recovers from the one before.
#pragma once

#include <set>

#include "directory/shard.h"

namespace listcast::directory {

// Applies the step from `previous_names` to `names` to a shard that was just loaded.
void start_handover(Shard& shard, const std::string& own_name,
                    const std::vector<std::string>& previous_names,
                    const std::vector<std::string>& names);

// Returns the replicas of each earlier placement whose saved changes the current replicas may lack.
std::set<std::vector<std::string>> list_open_placements(const proto::Handover& handover);

// Whether a step to `names` returns the shard to the replicas from before its unfinished step.
bool is_reversal(const Shard& shard, const std::vector<std::string>& names);

// Whether the copy is a source of either kind.
bool is_any_source(const proto::Handover& handover);
// The copy may have lost writes, or is not granted to the requester.
void revoke_sources(proto::Handover& handover);

// Records that `node_name` votes on the shard. Returns whether that changed the shard.
bool record_recovery(Shard& shard, const std::string& node_name);

// Returns whether the disk with `lineage_id` of `node_name` may count this copy toward a majority
// of the previous replicas. Only one disk may: a later one has lost its votes in this placement.
// Make the shard durable before answering.
bool grant_handover(Shard& shard, const std::string& node_name, uint64_t lineage_id);

// Records that a disk of `node_name` asks for a copy. An added node cannot recover without asking
// one of each majority of the previous replicas. If such a majority knows no other disk of it, it
// has lost no vote, even if its disk is empty. Returns whether the shard changed; make it durable
// before answering.
bool observe_recovering_disk(Shard& shard, const std::string& node_name, uint64_t disk_id);

// Returns whether complete copies from the nodes in `donors` hold every saved change of a shard
// whose step is a reversal. No replica recovers without a copy from one node of each majority of
// the sources, so one that such a majority has not served has never voted.
bool covers_reversal(const Shard& shard,
                     const std::map<std::string, const proto::Handover*>& donors);

}  // namespace listcast::directory
