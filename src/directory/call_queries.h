// Turns a replica's registers into the answers of its admin API.
#pragma once

#include "directory/node_context.h"
#include "directory/operation.h"

namespace listcast::directory {

// See Replica::list_calls.
std::vector<CallSummary> select_calls(const NodeContext& context, const std::string& after_name,
                                      size_t limit, bool omits_ended_calls);
// See Replica::find_instances.
std::vector<CallInstance> select_instances(const NodeContext& context,
                                           const std::vector<CallId>& call_ids);
// Returns the latest accepted value of the call, or null unless it is the instance `call_id`.
const proto::CallValue* find_instance(NodeContext& context, const std::string& call_name,
                                      CallId call_id);
AdminResult make_admin_result(Operation::Kind kind, const OperationResult& result);

}  // namespace listcast::directory
