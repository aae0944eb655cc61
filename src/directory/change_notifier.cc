#include "directory/change_notifier.h"

#include <algorithm>
#include <bit>

#include "directory/call_record.h"
#include "membership/protocol.h"

namespace listcast::directory {
namespace {

// Time for the commit, the push, its acknowledgement and the report, at a 340 ms round trip.
constexpr Duration kFirstCheckDelay = 1s;
// A removed member is often a crashed one, which never answers. A live one learns at its next poll.
constexpr uint32_t kMaxRemovalAttempt = membership::kSilenceTimeout / membership::kRetryInterval;
// Queries back off to about one per poll interval.
constexpr uint32_t kMaxQuerySpacing = 32;
// Later attempts would mostly be for crashed members.
constexpr uint32_t kMaxRelayedAttempt = 2;
// About a tenth of a core.
constexpr double kMaxChecksPerSecond = 8000;
// More calls than a node changes within kFirstCheckDelay. Their members reconnect at a rate that it
// can accept.
constexpr size_t kRecentCallCount = 8192;
constexpr Duration kRecentCallSpacing = 1ms;

proto::Delivery make_delivery(const Shard& shard, const std::string& call_name, uint64_t version) {
  proto::Delivery delivery;
  delivery.set_shard(shard.index);
  delivery.set_call_name(call_name);
  delivery.set_version(version);
  return delivery;
}

}  // namespace

ChangeNotifier::ChangeNotifier(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                               Proposer& proposer, const WatchService& watches, DatagramSink& sink,
                               DatagramSink& relay_sink)
    : context_(context),
      store_(store),
      network_(network),
      proposer_(proposer),
      watches_(watches),
      sink_(sink),
      relayed_push_(context, relay_sink),
      check_limiter_(kMaxChecksPerSecond, kMaxTimerBurst) {
  // The changes made just before the restart were not checked, so they lack the stored flag.
  std::vector<std::tuple<bool, uint64_t, uint32_t, std::string_view>> calls;
  for (Shard& shard : context.shards) {
    for (auto& [call_name, entry] : shard.registers) {
      entry.delivered_version = entry.value->version();
      calls.emplace_back(entry.is_delivery_overdue, entry.value->version(), shard.index, call_name);
    }
  }
  std::ranges::sort(calls, std::greater());
  TimePoint check_time = context.now;
  size_t recent_count = 0;
  for (const auto& [is_overdue, version, shard_index, call_name] : calls) {
    if (!is_overdue && ++recent_count > kRecentCallCount) break;
    DeliveryCheck check{context.find_shard(shard_index), std::string(call_name), version,
                        is_overdue ? 1U : 0U};
    check.shard->find_register(call_name)->delivered_version = 0;
    calls_[check.call_name].latest_version = version;
    limited_checks_.schedule(check_time += kRecentCallSpacing, std::move(check));
  }
}

void ChangeNotifier::handle_value(Shard& shard, const std::string& call_name) {
  const Register* entry = shard.find_register(call_name);
  if (entry == nullptr || entry->value == nullptr) return;
  const uint64_t version = entry->value->version();
  if (version == entry->delivered_version) return;
  if (std::exchange(calls_[call_name].latest_version, version) == version) return;
  if (shard.is_recovered) {
    first_checks_.schedule(context_.now + kFirstCheckDelay, {&shard, call_name, version, 1});
  } else {
    limited_checks_.schedule(context_.now, {&shard, call_name, version, 0});
  }
}

void ChangeNotifier::handle_new_commit(Shard& shard, const std::string& call_name,
                                       std::span<const uint64_t> served_incarnations) {
  handle_value(shard, call_name);
  const auto call = calls_.find(call_name);
  if (call == calls_.end()) return;
  const DeliveryCheck check{&shard, call_name, call->second.latest_version};
  const Register& entry = *shard.find_register(call_name);
  for (const proto::MemberSecret* member : list_uninformed_members(check, call->second, entry)) {
    if (std::ranges::count(served_incarnations, member->incarnation()) == 0) {
      notify_unless_watching(call_name, entry, *member);
    }
  }
}

void ChangeNotifier::handle_delivery(const proto::Delivery& delivery) {
  const auto call = calls_.find(delivery.call_name());
  if (call == calls_.end()) return;
  for (const uint64_t incarnation : delivery.incarnations()) {
    uint64_t& version = call->second.reported_versions[incarnation];
    version = std::max(version, delivery.version());
  }
}

void ChangeNotifier::handle_delivery_query(NodeIndex sender, proto::Delivery query) {
  for (const ClientSession* client : watches_.get_watchers(query.call_name())) {
    if (client->roster_version >= query.version()) query.add_incarnations(client->incarnation);
  }
  if (query.incarnations_size() > 0)
    network_.send_message(sender, MessageType::kDeliveryAnswer, query);
}

void ChangeNotifier::handle_client_close(const ClientSession& client) {
  const Register* entry =
      client.shard != nullptr ? client.shard->find_register(client.call_name) : nullptr;
  if (entry == nullptr || entry->value == nullptr) return;
  const proto::Departure* departure = find_departure(*entry->value, client.incarnation);
  if (departure == nullptr || !departure->has_removed_member()) return;
  proto::Delivery delivery = make_delivery(*client.shard, client.call_name, UINT64_MAX);
  delivery.add_incarnations(client.incarnation);
  network_.send_to_slots(*client.shard, kAllSlots, MessageType::kDeliveryAnswer, delivery,
                         kMaxMessageDelay);
}

void ChangeNotifier::handle_timeout() {
  while (auto check = first_checks_.pop_due(context_.now)) run_check(std::move(*check));
  while (context_.now >= context_.get_shedding_end() &&
         check_limiter_.get_tokens(context_.now) >= 1) {
    std::optional<DeliveryCheck> check = limited_checks_.pop_due(context_.now);
    if (!check) break;
    check_limiter_.consume(context_.now, 1);
    run_check(std::move(*check));
  }
}

TimePoint ChangeNotifier::get_next_deadline() const {
  return std::min(first_checks_.get_next_deadline(),
                  std::max({limited_checks_.get_next_deadline(),
                            check_limiter_.get_available_time(1), context_.get_shedding_end()}));
}

void ChangeNotifier::run_check(DeliveryCheck check) {
  Shard& shard = *check.shard;
  const std::string& call_name = check.call_name;
  const auto iterator = calls_.find(call_name);
  if (iterator == calls_.end() || check.version < iterator->second.overdue_version) return;
  UndeliveredCall& call = iterator->second;
  Register* entry = shard.find_register(call_name);
  if (entry == nullptr || entry->value == nullptr) return calls_.erase(iterator);
  // A later ballot has replaced an uncommitted value with its predecessor.
  if (check.version > entry->value->version()) {
    call.latest_version = call.overdue_version = check.version = entry->value->version();
  }

  const auto members = list_uninformed_members(check, call, *entry);
  if (members.empty()) {
    entry->delivered_version = check.version;
    if (check.version < call.latest_version) return;
    store_.set_delivery_overdue(shard, call_name, false);
    return calls_.erase(iterator);
  }
  call.overdue_version = check.version;
  if (std::has_single_bit(check.attempt) || check.attempt % kMaxQuerySpacing == 0) {
    network_.send_to_slots(shard, shard.get_peer_slots(), MessageType::kDeliveryQuery,
                           make_delivery(shard, call_name, check.version), kMaxMessageDelay);
  }
  if (check.attempt > 0) {
    store_.set_delivery_overdue(shard, call_name, true);
    for (const proto::MemberSecret* member : members)
      notify_unless_watching(call_name, *entry, *member);
    push_through_relays(check, *entry, members);
    // A member that reconnects then need not wait for this round.
    if (entry->get_committed_version() < check.version && !proposer_.has_operations(call_name)) {
      proposer_.submit_operation(shard, call_name, {.kind = Operation::Kind::kRewrite}, nullptr);
    }
  }
  ++check.attempt;
  limited_checks_.schedule(context_.now + membership::kRetryInterval, std::move(check));
}

std::vector<const proto::MemberSecret*> ChangeNotifier::list_uninformed_members(
    const DeliveryCheck& check, const UndeliveredCall& call, const Register& entry) const {
  const std::span<ClientSession* const> watchers = watches_.get_watchers(check.call_name);
  std::vector<const proto::MemberSecret*> members;
  // The member whose join was the latest change on this disk may know of later ones.
  const bool needs_witnesses =
      !check.shard->is_recovered || check.shard->timeline.awaits_witnesses();
  const auto add_if_uninformed = [&](const proto::MemberSecret& member) {
    const auto reported = call.reported_versions.find(member.incarnation());
    const bool is_informed =
        (!needs_witnesses && member.join_version() >= check.version) ||
        (reported != call.reported_versions.end() && reported->second >= check.version) ||
        std::ranges::any_of(watchers, [&](const ClientSession* client) {
          return client->incarnation == member.incarnation() &&
                 client->roster_version >= check.version;
        });
    if (!is_informed) members.push_back(&member);
  };
  std::ranges::for_each(entry.value->members(), add_if_uninformed);
  for (const proto::Departure& departure : entry.value->departures()) {
    if (departure.has_removed_member() && departure.version() > entry.delivered_version &&
        check.attempt <= kMaxRemovalAttempt) {
      add_if_uninformed(departure.removed_member());
    }
  }
  return members;
}

void ChangeNotifier::push_through_relays(const DeliveryCheck& check, const Register& entry,
                                         std::vector<const proto::MemberSecret*> members) {
  if (check.attempt > kMaxRelayedAttempt || entry.get_committed_version() < check.version ||
      context_.now < context_.get_shedding_end()) {
    return;
  }
  // The others may have confirmed the change to a peer that has yet to answer the first query.
  std::erase_if(members, [&](const proto::MemberSecret* member) {
    return check.attempt == 1 && !is_watching(check.call_name, *member);
  });
  relayed_push_.push_commit(*entry.commit, members);
}

bool ChangeNotifier::is_watching(const std::string& call_name,
                                 const proto::MemberSecret& member) const {
  return std::ranges::count(watches_.get_watchers(call_name), member.incarnation(),
                            &ClientSession::incarnation) > 0;
}

void ChangeNotifier::notify_unless_watching(const std::string& call_name, const Register& entry,
                                            const proto::MemberSecret& member) {
  if (context_.now >= context_.get_shedding_end() && !is_watching(call_name, member))
    request_reconnection(sink_, entry, member);
}

}  // namespace listcast::directory
