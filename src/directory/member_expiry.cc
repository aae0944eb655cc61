#include "directory/member_expiry.h"

#include <algorithm>
#include <set>

#include "directory/call_record.h"
#include "directory/moderation.h"
#include "membership/placement.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// No member is removed that the directory or any peer has heard within this time: four polls.
constexpr Duration kExpiryTimeout = 60s;
// A member's silence begins up to one poll interval after it was last heard. The expiry follows at
// a witness's next poll, within 100 s.
constexpr Duration kWitnessedExpiryTimeout = kExpiryTimeout + membership::kPollInterval;
// After this silence the replica asks its peers, and after the second all of them probe the member.
constexpr Duration kSuspicionTimeout = membership::kPollInterval * 3 / 2;
constexpr Duration kProbeTimeout = 3 * membership::kPollInterval;
// Time for a member to reconnect. It leaves the join half of its own retry period.
constexpr Duration kLivenessProbeTimeout = 1s;
// A whole call may be cut off from a directory that other calls reach, and still carry media.
constexpr Duration kAbandonmentTimeout = 15min;
// The relays of an abandoned call are asked during this time before it ends, at each scan.
constexpr Duration kRelayQueryPeriod = 3 * kExpiryTimeout;
constexpr Duration kKeyCheckInterval = 10s;

bool lacks_slot(const proto::CallValue& value, const Operation& join) {
  // A limit below this one, and a hidden member, are room state.
  if (!value.has_room_state() && value.members_size() < int{kMaxVisibleMemberCount}) return false;
  const std::optional<membership::Roster> roster = membership::decode_roster(value.roster());
  return roster && !roster->has_slot_for(build_token_member(value, join));
}

}  // namespace

MemberExpiry::MemberExpiry(NodeContext& context, PeerNetwork& network, Proposer& proposer,
                           Presence& presence, DatagramSink& sink, DatagramSink& relay_sink)
    : context_(context),
      network_(network),
      proposer_(proposer),
      presence_(presence),
      sink_(sink),
      relays_(context, presence, relay_sink),
      reachable_time_(context.now),
      poll_time_(context.now),
      cleanup_time_(context.now),
      key_check_time_(context.now) {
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
  const std::string& call_name = witness.call_name;
  presence_.record_poll(call_name, value, member_id, poll);
  if (presence_.list_silent_members(call_name, now - kSuspicionTimeout).empty()) return;
  const auto [entry, is_new] = suspect_calls_.try_emplace(call_name, SuspectCall{witness.shard});
  SuspectCall& call = entry->second;
  call.poll_time = now;
  if (is_new) query_timers_.schedule(now, call_name);
  // Only a member that reached the directory throughout can testify that another one was silent.
  if (now < witness.connected_time + kExpiryTimeout ||
      now - membership::kPollInterval / 2 < call.expiry_time) {
    return;
  }
  std::vector<uint32_t> silent_members =
      presence_.list_silent_members(call_name, now - kWitnessedExpiryTimeout);
  if (silent_members.empty()) return;
  call.expiry_time = now;
  submit_expiry(*witness.shard, call_name, value, std::move(silent_members), kExpiryTimeout);
}

bool MemberExpiry::query_presence(const std::string& call_name, const SuspectCall& call) {
  const TimePoint now = context_.now;
  const Register* entry = call.shard->find_register(call_name);
  if (entry == nullptr || !entry->has_members() || now > call.poll_time + membership::kMaxPollGap)
    return false;
  presence_.add_members(call_name, *entry->value);
  if (presence_.list_silent_members(call_name, now - kSuspicionTimeout).empty()) return false;
  proto::PresenceReport query;
  query.set_shard(call.shard->index);
  query.set_call_name(call_name);
  query.set_call_id(entry->value->call_id());
  const std::vector<uint32_t> probed_members =
      presence_.list_silent_members(call_name, now - kProbeTimeout);
  query.mutable_probed_members()->Assign(probed_members.begin(), probed_members.end());
  if (!probed_members.empty()) relays_.send_queries(call_name, *entry->value, probed_members);
  query.set_unavailable_slots(network_.get_unavailable_slots(*call.shard));
  network_.send_to_slots(*call.shard, kAllSlots, MessageType::kPresenceQuery, query,
                         kMaxMessageDelay);
  return true;
}

void MemberExpiry::handle_presence_query(Shard& shard, size_t sender_slot,
                                         const proto::PresenceReport& query) {
  const unsigned forwarding_slots =
      query.unavailable_slots() & shard.get_peer_slots() & ~network_.get_unavailable_slots(shard);
  if (forwarding_slots != 0) {
    proto::PresenceReport forwarded = query;
    forwarded.clear_unavailable_slots();
    forwarded.set_origin_slot(sender_slot);
    network_.send_to_slots(shard, forwarding_slots, MessageType::kPresenceQuery, forwarded);
  }
  const std::string& call_name = query.call_name();
  const Register* entry = shard.find_register(call_name);
  if (entry == nullptr || !entry->has_members() || entry->value->call_id() != query.call_id())
    return;
  presence_.add_members(call_name, *entry->value);
  for (const proto::MemberSecret& member : entry->value->members()) {
    if (std::ranges::count(query.probed_members(), member.member_id()) > 0 &&
        presence_.record_probe(call_name, member.member_id())) {
      request_reconnection(sink_, *entry, member);
    }
  }
  proto::PresenceReport answer = query;
  answer.clear_probed_members();
  presence_.complete_report(answer);
  if (answer.heard_members_size() > 0)
    network_.send_message(shard.nodes[sender_slot], MessageType::kPresenceAnswer, answer);
}

void MemberExpiry::handle_presence_answer(const Shard& shard, const proto::PresenceReport& answer) {
  if (!answer.has_origin_slot() || answer.origin_slot() == shard.own_slot)
    return presence_.merge_report(answer);
  if (answer.origin_slot() < shard.nodes.size())
    network_.send_message(shard.nodes[answer.origin_slot()], MessageType::kPresenceAnswer, answer);
}

bool MemberExpiry::prepare_join(Shard& shard, const std::string& call_name, Operation& join) {
  const Register* entry = shard.find_register(call_name);
  if (entry == nullptr || !entry->has_members()) return true;
  const proto::CallValue& value = *entry->value;
  if (!lacks_slot(value, join)) return true;
  presence_.add_members(call_name, value);
  join.silent_members = presence_.list_silent_members(call_name, context_.now - kExpiryTimeout);
  if (join.silent_members.empty()) return true;
  join.call_id = value.call_id();
  join.silence = kExpiryTimeout;

  // The join shows that clients reach this replica now, but an outage may have only just ended.
  TimePoint& probe_time = liveness_probe_times_.try_emplace(call_name, context_.now).first->second;
  if (context_.now > probe_time + membership::kPollInterval) probe_time = context_.now;
  relays_.send_queries(call_name, value, join.silent_members);
  if (context_.now >= probe_time + kLivenessProbeTimeout) {
    presence_.keep_detached_members(call_name, probe_time, join.silent_members);
    return true;
  }
  for (const proto::MemberSecret& member : value.members())
    request_reconnection(sink_, *entry, member);
  return false;
}

void MemberExpiry::handle_timeout() {
  if (cleanup_time_ <= context_.now) {
    cleanup_time_ = context_.now + context_.options.purge_interval;
    presence_.erase_ended_calls();
    relays_.erase_old_queries();
    absl::erase_if(liveness_probe_times_, [&](const auto& entry) {
      return context_.now > entry.second + membership::kPollInterval;
    });
  }
  if (key_check_time_ <= context_.now) {
    key_check_time_ = context_.now + kKeyCheckInterval;
    for (Shard& shard : context_.shards) remove_members_of_retired_keys(shard);
  }
  while (std::optional<std::string> call_name = query_timers_.pop_due(context_.now)) {
    if (query_presence(*call_name, suspect_calls_.at(*call_name))) {
      query_timers_.schedule(context_.now + kProbeInterval, std::move(*call_name));
    } else {
      suspect_calls_.erase(*call_name);
    }
  }
  while (const std::optional<Shard*> shard = scan_timers_.pop_due(context_.now)) {
    expire_abandoned_calls(**shard);
    scan_timers_.schedule(context_.now + kExpiryTimeout, *shard);
  }
}

TimePoint MemberExpiry::get_next_deadline() const {
  return std::min({cleanup_time_, key_check_time_, query_timers_.get_next_deadline(),
                   scan_timers_.get_next_deadline()});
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
    std::vector<uint32_t> silent_members =
        presence_.list_silent_members(call_name, context_.now - timeout + kRelayQueryPeriod);
    if (std::ssize(silent_members) < entry.value->members_size()) continue;
    relays_.send_queries(call_name, *entry.value, silent_members);
    silent_members = presence_.list_silent_members(call_name, context_.now - timeout);
    // Once the tickets have expired, no relay has to answer.
    if (presence_.list_silent_members(call_name, context_.now - membership::kTicketLifetime)
            .size() < silent_members.size())
      presence_.keep_detached_members(call_name, context_.now - kRelayQueryPeriod, silent_members);
    if (std::ssize(silent_members) == entry.value->members_size())
      submit_expiry(shard, call_name, *entry.value, std::move(silent_members), timeout);
  }
}

// A restart of every node is the step that ends all access by a leaked key. Only a new token tells
// a legitimate member from one that the leak admitted. A routine rotation removes nobody.
void MemberExpiry::remove_members_of_retired_keys(Shard& shard) {
  if (!context_.options.keys.token.front().replaces_leaked_key) return;
  // The first replica that votes proposes.
  if ((~network_.get_unavailable_slots(shard) & ((1U << shard.own_slot) - 1)) != 0) return;
  Operation operation{.kind = Operation::Kind::kRetireTokenKey};
  for (const auto& [call_name, entry] : shard.registers) {
    if (!entry.has_members()) continue;
    std::set<uint32_t> retired_keys;
    for (const proto::MemberSecret& member : entry.value->members()) {
      const uint32_t key = get_token_key(member);
      if (network_.has_restarted_without_key(shard, key)) retired_keys.insert(key);
    }
    for (const uint32_t key : retired_keys) {
      operation.token_key = key;
      proposer_.submit_operation(shard, call_name, operation, nullptr);
    }
  }
}

void MemberExpiry::submit_expiry(Shard& shard, const std::string& call_name,
                                 const proto::CallValue& value,
                                 std::vector<uint32_t> silent_members, Duration silence) {
  proposer_.submit_operation(shard, call_name,
                             {.kind = Operation::Kind::kExpire,
                              .call_id = value.call_id(),
                              .silent_members = std::move(silent_members),
                              .silence = silence},
                             [this](const OperationResult& result) {
                               if (result.is_change) ++context_.counters.expiry_count;
                             });
}

}  // namespace listcast::directory
