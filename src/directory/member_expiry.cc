#include "directory/member_expiry.h"

#include <algorithm>

#include "membership/placement.h"
#include "membership/protocol.h"

namespace listcast::directory {
namespace {

// A member expires when neither the directory nor any peer has heard it for this long: four polls.
constexpr Duration kExpiryTimeout = 60s;
// Time for a member to reconnect. It leaves the join half of its own retry period.
constexpr Duration kLivenessProbeTimeout = 1s;
// A whole call may be cut off from a directory that other calls reach, and still carry media.
constexpr Duration kAbandonmentTimeout = 15min;

}  // namespace

MemberExpiry::MemberExpiry(NodeContext& context, Proposer& proposer, Presence& presence,
                           DatagramSink& sink)
    : context_(context),
      proposer_(proposer),
      presence_(presence),
      sink_(sink),
      reachable_time_(context.now),
      poll_time_(context.now),
      cleanup_time_(context.now) {
  for (Shard& shard : context.shards) {
    scan_timers_.schedule(context.now + context.random.draw_duration(0s, membership::kPollInterval),
                          &shard);
  }
}

void MemberExpiry::handle_member_poll(const ClientSession& witness, uint32_t member_id,
                                      const proto::CallValue& value,
                                      const membership::proto::Request& poll) {
  const TimePoint now = context_.now;
  if (now > std::exchange(poll_time_, now) + membership::kMaxPollGap) reachable_time_ = now;
  presence_.record_poll(witness.call_name, value, [&](uint32_t other_id) {
    return other_id == member_id || std::ranges::count(poll.heard_members(), other_id) > 0;
  });
  // Only a member that reached the directory throughout can testify that another one was silent.
  if (now < witness.connected_time + kExpiryTimeout ||
      presence_.list_silent_members(witness.call_name, kExpiryTimeout).empty()) {
    return;
  }
  const auto [expiry_time, is_first] = expiry_times_.try_emplace(witness.call_name, now);
  if (!is_first && now < expiry_time->second + membership::kPollInterval) return;
  expiry_time->second = now;
  submit_expiry(*witness.shard, witness.call_name, value, kExpiryTimeout);
}

bool MemberExpiry::prepare_join(Shard& shard, const std::string& call_name, Operation& join) {
  const Register* entry = shard.find_register(call_name);
  if (entry == nullptr || !entry->has_members()) return true;
  const proto::CallValue& value = *entry->value;
  if (value.members_size() < int{kMaxCallSize} ||
      std::ranges::count(value.members(), join.identity_hash, &proto::MemberSecret::identity_hash) >
          0) {
    return true;
  }
  presence_.add_members(call_name, value);
  join.silent_members = presence_.list_silent_members(call_name, kExpiryTimeout);
  if (join.silent_members.empty()) return true;
  join.call_id = value.call_id();
  join.silence = kExpiryTimeout;

  // The join shows that clients reach this replica now, but an outage may have only just ended.
  TimePoint& probe_time = liveness_probe_times_.try_emplace(call_name, context_.now).first->second;
  if (context_.now > probe_time + membership::kPollInterval) probe_time = context_.now;
  if (context_.now >= probe_time + kLivenessProbeTimeout) return true;
  for (const proto::MemberSecret& member : value.members()) request_reconnection(sink_, member);
  return false;
}

void MemberExpiry::handle_timeout() {
  if (cleanup_time_ <= context_.now) {
    cleanup_time_ = context_.now + context_.options.purge_interval;
    presence_.erase_ended_calls();
    for (auto* times : {&liveness_probe_times_, &expiry_times_}) {
      absl::erase_if(*times, [&](const auto& entry) {
        return context_.now > entry.second + membership::kPollInterval;
      });
    }
  }
  while (const std::optional<Shard*> shard = scan_timers_.pop_due(context_.now)) {
    expire_abandoned_calls(**shard);
    scan_timers_.schedule(context_.now + kExpiryTimeout, *shard);
  }
}

TimePoint MemberExpiry::get_next_deadline() const {
  return std::min(cleanup_time_, scan_timers_.get_next_deadline());
}

void MemberExpiry::expire_abandoned_calls(Shard& shard) {
  const bool was_reachable = context_.now <= poll_time_ + membership::kMaxPollGap &&
                             context_.now >= reachable_time_ + kAbandonmentTimeout;
  // Without that evidence, a call is dead only once its members' tickets have expired.
  const Duration timeout = was_reachable ? kAbandonmentTimeout : membership::kTicketLifetime;
  const cluster::ClusterConfig& cluster = *context_.options.cluster;
  std::vector<size_t> nodes = membership::get_shard_nodes(cluster, shard.index);
  const size_t own_node = nodes[shard.own_slot];
  for (const auto& [call_name, entry] : shard.registers) {
    if (!entry.has_members()) continue;
    // The replicas that members do not prefer normally hear nothing of a live call.
    membership::sort_by_preference(cluster, call_name, nodes);
    if (std::cmp_greater_equal(std::ranges::find(nodes, own_node) - nodes.begin(),
                               shard.get_quorum_size())) {
      continue;
    }
    presence_.add_members(call_name, *entry.value);
    if (std::ssize(presence_.list_silent_members(call_name, timeout)) ==
        entry.value->members_size()) {
      submit_expiry(shard, call_name, *entry.value, timeout);
    }
  }
}

void MemberExpiry::submit_expiry(Shard& shard, const std::string& call_name,
                                 const proto::CallValue& value, Duration silence) {
  proposer_.submit_operation(shard, call_name,
                             {.kind = Operation::Kind::kExpire,
                              .call_id = value.call_id(),
                              .silent_members = presence_.list_silent_members(call_name, silence),
                              .silence = silence},
                             [this](const OperationResult& result) {
                               if (result.is_change) ++context_.counters.expiry_count;
                             });
}

}  // namespace listcast::directory
