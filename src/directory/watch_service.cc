#include "directory/watch_service.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "directory/call_record.h"
#include "directory/fair_share.h"
#include "directory/timing.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// Added to the round-trip time before a push is repeated. The interval stays below the second
// limit, so that a client gets the roster within 2 s of becoming reachable again.
constexpr Duration kPushMargin = 200ms;
constexpr Duration kMaxPushInterval = 800ms;
constexpr uint8_t kEarlyPushCount = 2;
// Limits the pushes that timers cause to about half a core, which repeats those of 50,000 clients
// that are cut off in time.
constexpr double kMaxTimedPushesPerSecond = 40'000;
// A commit follows its accept within one round trip, and a resend within another. After that the
// proposer is presumed dead.
constexpr Duration kRepairDelay = 900ms;
// One token opens any number of sessions. This bounds their cost per commit.
constexpr size_t kMaxWatcherCount = 256;
// After a restore all members reconnect at once, and their own requests go first.
constexpr size_t kMaxConfirmationBacklog = 256;
// Longer than the backend waits for a confirmation.
constexpr Duration kMessageStateLifetime = 3s;

// A watcher that is still joining gets its first roster with the answer to its join.
void observe_join(ClientSession& client, const proto::CallValue& committed_value) {
  if (const proto::MemberSecret* member = find_member(committed_value, client.incarnation)) {
    client.roster_version = member->join_version();
  } else if (const auto* departure = find_departure(committed_value, client.incarnation);
             departure != nullptr && departure->member_id() != 0) {
    client.roster_version = departure->version() - 1;
  }
}

membership::proto::Response make_unsolicited_push() {
  membership::proto::Response response;
  response.set_is_push(true);
  response.set_is_unsolicited(true);
  return response;
}

bool is_behind(const ClientSession& client, uint64_t version) {
  return client.roster_version != 0 && client.roster_version < version;
}

// A member that resumes on another host abandons its session, which stays open for minutes. This
// returns whether a session that has connected since the last datagram of `client` has `version`.
bool has_informed_successor(const ClientSession& client, std::span<ClientSession* const> watchers,
                            uint64_t version) {
  return std::ranges::any_of(watchers, [&](const ClientSession* other) {
    return other->incarnation == client.incarnation && other->roster_version >= version &&
           other->connected_time > client.get_receive_time();
  });
}

}  // namespace

WatchService::WatchService(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                           Proposer& proposer, Presence& presence, MemberExpiry& expiry,
                           CommitReceipts& receipts, WatchAnnouncements& announcements)
    : context_(context),
      store_(store),
      network_(network),
      proposer_(proposer),
      presence_(presence),
      expiry_(expiry),
      receipts_(receipts),
      announcements_(announcements),
      push_limiter_(kMaxTimedPushesPerSecond, kMaxTimerBurst) {}

void WatchService::handle_poll(ClientSession& client, const membership::proto::Request& request) {
  const TimePoint now = context_.now;
  const bool is_poll = request.kind() == membership::proto::Request::POLL;
  const Register* entry = client.shard->find_register(client.call_name);
  Call& call = calls_[client.call_name];
  if (!client.is_watching || now > client.poll_time + membership::kMaxPollGap) {
    client.connected_time = now;
  }
  client.poll_time = now;
  if (!client.is_watching && !add_watcher(call, client, entry)) return;
  store_address(client);
  announcements_.handle_watcher(client);
  if (is_poll) {
    client.is_watch_announced = request.defers_other_watches() &&
                                announcements_.announce_watch(client, /*is_update=*/false);
  } else if (client.is_watch_announced) {
    announcements_.announce_watch(client, /*is_update=*/true);
  }

  const Commit* commit = entry != nullptr ? entry->commit.get() : nullptr;
  if (commit != nullptr && client.roster_version == 0) observe_join(client, *commit->value);
  if (commit != nullptr && is_behind(client, commit->value->version())) {
    if (is_poll || client.push_time == kNever || client.is_roster_withheld)
      push_commit(client, *commit, is_poll);
  } else if (is_poll) {
    send_watch_response(client, {});
  }
  if (client.roster_version == 0) return;

  report_delivery(*client.shard, client.call_name, call);
  if (entry == nullptr || entry->value == nullptr) {
    if (is_poll || client.roster_version <= client.shard->purge_floor)
      schedule_repair(client.call_name, call, now);
    return;
  }
  if (entry->value->version() > std::max(client.roster_version, entry->get_committed_version()) ||
      (is_poll && client.roster_version > entry->value->version())) {
    schedule_repair(client.call_name, call, now);
  }
  if (const proto::MemberSecret* member = find_member(*entry->value, client.incarnation)) {
    if (is_poll && member->restored_presence_ms() != 0) confirm_watchers(client);
    expiry_.handle_member_poll(client, member->member_id(), *entry->value, request);
  }
}

// A later poll repeats what this omits.
void WatchService::confirm_watchers(const ClientSession& client) {
  if (proposer_.get_operation_count() >= kMaxConfirmationBacklog ||
      proposer_.has_operations(client.call_name)) {
    return;
  }
  proposer_.submit_operation(
      *client.shard, client.call_name,
      {.kind = Operation::Kind::kConfirmMembers, .incarnations = list_watchers(client.call_name)},
      nullptr);
}

bool WatchService::add_watcher(Call& call, ClientSession& client, const Register* entry) {
  remove_abandoned_watcher(call, client);
  const size_t own_count =
      std::ranges::count(call.watchers, client.identity_hash, &ClientSession::identity_hash);
  if (!is_within_fair_share(own_count, call.watchers.size(), kMaxWatcherCount, 1)) {
    const bool is_member = entry != nullptr && entry->value != nullptr &&
                           find_member(*entry->value, client.incarnation) != nullptr;
    if (!is_member ||
        std::ranges::count(call.watchers, client.incarnation, &ClientSession::incarnation) > 0) {
      return false;
    }
  }
  LISTCAST_ASSERT(client.shard != nullptr && !watchers_.contains(client.id));
  call.watchers.push_back(&client);
  watchers_[client.id] = &client;
  return client.is_watching = true;
}

// A member has at most two watchers: one at the host that it leaves, and one at the next. One that
// is removed by mistake returns with its next poll.
void WatchService::remove_abandoned_watcher(Call& call, const ClientSession& successor) {
  std::vector<ClientSession*> predecessors = call.watchers;
  std::erase_if(predecessors, [&](const ClientSession* watcher) {
    return watcher->incarnation != successor.incarnation;
  });
  if (predecessors.size() < 2) return;
  remove_watcher(**std::ranges::min_element(predecessors, {}, &ClientSession::poll_time));
}

void WatchService::remove_watcher(ClientSession& client) {
  if (!std::exchange(client.is_watching, false)) return;
  client.push_time = kNever;
  watchers_.erase(client.id);
  const auto call = calls_.find(client.call_name);
  LISTCAST_ASSERT(call != calls_.end());
  std::erase(call->second.watchers, &client);
  report_delivery(*client.shard, client.call_name, call->second);
  if (call->second.watchers.empty()) calls_.erase(call);
}

std::span<ClientSession* const> WatchService::get_watchers(const std::string& call_name) const {
  const auto call = calls_.find(call_name);
  if (call == calls_.end()) return {};
  return call->second.watchers;
}

std::vector<uint64_t> WatchService::list_watchers(const std::string& call_name) const {
  std::vector<uint64_t> incarnations;
  for (const ClientSession* client : get_watchers(call_name)) {
    incarnations.push_back(client->incarnation);
  }
  return incarnations;
}

void WatchService::handle_new_commit(Shard& shard, const std::string& call_name,
                                     std::span<const uint64_t> served_incarnations) {
  const Commit& commit = *shard.find_register(call_name)->commit;
  const uint64_t version = commit.value->version();
  announcements_.handle_value(call_name);
  const auto call = calls_.find(call_name);
  if (call == calls_.end()) return;
  for (ClientSession* client : call->second.watchers) {
    store_address(*client);
    if (client->roster_version == 0) {
      observe_join(*client, *commit.value);
      presence_.add_members(call_name, *commit.value);
    }
    if (!is_behind(*client, version)) continue;
    client->push_count = 0;
    // The proposer may serve only an announced member's previous host.
    if (client->is_watch_announced ||
        std::ranges::count(served_incarnations, client->incarnation) == 0) {
      push_commit(*client, commit, false);
    } else if (client->push_time > context_.now + kStandbyPushDelay) {
      schedule_push(*client, context_.now + kStandbyPushDelay);
    }
  }
  if (commit.ballot.boot_id != context_.boot_id) return;
  call->second.unreported_version = version;
  report_delivery(shard, call_name, call->second);
}

void WatchService::handle_purged_call(const std::string& call_name, uint64_t purge_floor) {
  for (ClientSession* client : get_watchers(call_name)) {
    if (!is_behind(*client, purge_floor + 1)) continue;
    membership::proto::Response response;
    response.set_roster_version(purge_floor);
    response.mutable_removal()->set_reason(to_integer(membership::RemovalReason::kUnknown));
    send_watch_response(*client, std::move(response));
  }
}

void WatchService::handle_delivery(const proto::Delivery& delivery) {
  const auto call = calls_.find(delivery.call_name());
  if (call == calls_.end()) return;
  for (ClientSession* client : call->second.watchers) {
    if (client->is_watch_announced ||
        std::ranges::count(delivery.incarnations(), client->incarnation) == 0)
      continue;
    client->roster_version = std::max(client->roster_version, delivery.version());
    // Should a later version be waiting, its own delay starts now.
    client->push_time = kNever;
    const Register* entry = client->shard->find_register(delivery.call_name());
    if (entry != nullptr && entry->get_committed_version() > client->roster_version) {
      schedule_push(*client, context_.now + kStandbyPushDelay);
    }
  }
}

void WatchService::handle_accept(const std::string& call_name) {
  announcements_.handle_value(call_name);
  if (const auto call = calls_.find(call_name); call != calls_.end()) {
    schedule_repair(call_name, call->second, context_.now + kRepairDelay);
  }
}

std::map<MemberId, MemberTracks> WatchService::poll_tracks(const std::string& call_name,
                                                           const proto::CallValue& value) {
  announcements_.notify_members(call_name);
  std::map<MemberId, MemberTracks> answers;
  for (ClientSession* client : get_watchers(call_name)) {
    const proto::MemberSecret* member = find_member(value, client->incarnation);
    if (member == nullptr) continue;
    if (context_.now >= client->track_request_time + kTrackRequestInterval) {
      client->track_request_time = context_.now;
      membership::proto::Response request = make_unsolicited_push();
      request.set_requests_tracks(true);
      send_watch_response(*client, std::move(request));
    }
    if (!client->track_time) continue;
    MemberTracks& answer = answers[MemberId{member->member_id()}];
    if (const Duration age = context_.now - *client->track_time; age < answer.age)
      answer = {age, client->tracks};
  }
  return answers;
}

std::set<MemberId> WatchService::push_message(const std::string& call_name,
                                              const proto::CallValue& value,
                                              const membership::proto::BackendMessage& message,
                                              const std::set<MemberId>& recipients) {
  const TimePoint now = context_.now;
  announcements_.notify_members(call_name);
  std::set<MemberId> confirmations;
  for (ClientSession* client : get_watchers(call_name)) {
    const proto::MemberSecret* member = find_member(value, client->incarnation);
    if (member == nullptr || !recipients.contains(MemberId{member->member_id()})) continue;
    std::erase_if(client->messages, [&](const auto& entry) {
      return now > entry.second.send_time + kMessageStateLifetime;
    });
    const auto entry = client->messages.find(message.id());
    const bool is_new = entry == client->messages.end();
    if (!is_new && entry->second.is_confirmed) {
      confirmations.insert(MemberId{member->member_id()});
      continue;
    }
    const Duration interval = client->link->get_statistics().smoothed_rtt + kPushMargin;
    if (!is_new && now < entry->second.send_time + interval) continue;
    membership::proto::Response response = make_unsolicited_push();
    *response.mutable_backend_message() = message;
    if (send_message_response(now, *client, add_watch_fields(*client, std::move(response))))
      client->messages[message.id()].send_time = now;
  }
  return confirmations;
}

void WatchService::announce_ticket_keys() {
  for (const auto& [id, client] : watchers_) {
    client->needs_ticket_keys = true;
    if (client->push_time == kNever) schedule_push(*client, context_.now);
  }
}

// A push is late only once the socket has been read up to its timeout. Otherwise waiting
// acknowledgements would cause repetitions, which delay the acknowledgements further.
void WatchService::handle_timeout() {
  for (TimerQueue<uint64_t>& timers : push_timers_) {
    while (push_limiter_.get_tokens(context_.now) >= 1) {
      const std::optional<uint64_t> client_id =
          timers.pop_due(context_.now - context_.get_client_backlog());
      if (!client_id) break;
      repeat_push(*client_id);
    }
  }
  while (const auto call_name = repair_timers_.pop_due(context_.now)) repair_commit(*call_name);
}

TimePoint WatchService::get_next_deadline() const {
  TimePoint push_time =
      std::min(push_timers_[0].get_next_deadline(), push_timers_[1].get_next_deadline());
  if (push_time != kNever) {
    // The backlog counts only while datagrams keep arriving.
    const TimePoint backlog_end = context_.client_read_time + kMaxHandshakeQueueDelay;
    push_time =
        std::max(push_time, std::min(push_time + context_.get_client_backlog(), backlog_end));
  }
  return std::min(std::max(push_time, push_limiter_.get_available_time(1)),
                  repair_timers_.get_next_deadline());
}

void WatchService::store_address(const ClientSession& client) {
  store_.set_watcher_address(*client.shard, client.call_name, client.incarnation,
                             membership::encode_address(client.link->get_peer_address()));
}

membership::proto::Response WatchService::add_watch_fields(ClientSession& client,
                                                           membership::proto::Response response) {
  receipts_.add_receipt(client, response);
  response.set_ticket_key_id(context_.options.keys.ticket.front().id);
  for (const cluster::SecretKey& key : context_.options.keys.ticket)
    response.mutable_ticket_key_ids()->push_back(static_cast<char>(key.id));
  client.needs_ticket_keys = false;
  response.set_is_watch_announced(client.is_watch_announced);
  response.set_lacks_majority(!network_.has_majority(*client.shard));
  response.set_unavailable_replicas(network_.get_unavailable_slots(*client.shard));
  if (client.channel != 0 && client.roster_version == 0)
    response.set_quorum_round_trip_ms(network_.get_quorum_rtt(*client.shard) / 1ms);
  return response;
}

void WatchService::send_watch_response(ClientSession& client,
                                       membership::proto::Response response) {
  send_response(context_.now, client, add_watch_fields(client, std::move(response)));
}

void WatchService::push_commit(ClientSession& client, const Commit& commit, bool is_poll_answer) {
  const TimePoint now = context_.now;
  const Duration rtt = client.link->get_statistics().smoothed_rtt;
  if (client.unanswered_push_time <= client.get_receive_time()) client.unanswered_push_time = now;
  client.is_roster_withheld = now > client.unanswered_push_time + 3 * kMaxPushInterval;
  if (client.is_roster_withheld) {
    // The client has most likely vanished, and is only asked to answer. That is repeated sooner by
    // the round trip that it adds, and at the same times for all channels of a gateway.
    send_watch_response(client, make_unsolicited_push());
    const Duration interval = std::max(kMaxPushInterval - rtt, kMaxPushInterval / 2);
    client.push_count = kEarlyPushCount + 1;
    return schedule_push(client, now + interval - (now - client.establishment_time) % interval);
  }
  membership::proto::Response response =
      describe_commit(commit, client.incarnation, client.roster_version);
  response.set_is_push(true);
  response.set_is_unsolicited(!is_poll_answer);
  send_watch_response(client, std::move(response));
  ++context_.counters.pushed_roster_count;

  client.push_count = is_poll_answer ? 1 : std::min(client.push_count + 1, 8);
  schedule_push(client, now + std::min(rtt + kPushMargin * client.push_count, kMaxPushInterval));
}

void WatchService::schedule_push(ClientSession& client, TimePoint time) {
  client.push_time = time;
  push_timers_[client.push_count <= kEarlyPushCount ? 0 : 1].schedule(time, client.id);
}

void WatchService::repeat_push(uint64_t client_id) {
  const auto watcher = watchers_.find(client_id);
  if (watcher == watchers_.end() || watcher->second->push_time > context_.now) return;
  ClientSession& client = *watcher->second;
  client.push_time = kNever;
  const Register* entry = client.shard->find_register(client.call_name);
  // This goes on until the session ends, because a client that is cut off may poll only rarely.
  if (entry != nullptr && entry->get_committed_version() > client.roster_version) {
    if (has_informed_successor(client, get_watchers(client.call_name),
                               entry->get_committed_version()))
      return;
    push_limiter_.consume(context_.now, 1);
    push_commit(client, *entry->commit, false);
  } else if (client.needs_ticket_keys) {
    push_limiter_.consume(context_.now, 1);
    membership::proto::Response response;
    response.set_is_unsolicited(true);
    send_watch_response(client, std::move(response));
  }
}

void WatchService::report_delivery(const Shard& shard, const std::string& call_name, Call& call) {
  const auto is_awaited = [&](const ClientSession* client) {
    return is_behind(*client, call.unreported_version) &&
           !has_informed_successor(*client, call.watchers, call.unreported_version);
  };
  if (call.unreported_version == 0 || std::ranges::any_of(call.watchers, is_awaited)) return;
  proto::Delivery delivery;
  delivery.set_shard(shard.index);
  delivery.set_call_name(call_name);
  delivery.set_version(std::exchange(call.unreported_version, 0));
  for (const ClientSession* client : call.watchers) {
    if (client->roster_version != 0) delivery.add_incarnations(client->incarnation);
  }
  network_.send_to_slots(shard, shard.get_peer_slots(), MessageType::kDelivery, delivery,
                         kMaxMessageDelay);
}

void WatchService::schedule_repair(const std::string& call_name, Call& call, TimePoint time) {
  if (!std::exchange(call.is_repair_scheduled, true)) repair_timers_.schedule(time, call_name);
}

// A watcher lacks a value that this replica has accepted but has no commit for. The value may be
// saved, and this may be the only replica of its majority that the client watches. Or a watcher is
// ahead, and only a round can tell whether this replica lags or all replicas were restored.
void WatchService::repair_commit(const std::string& call_name) {
  const auto iterator = calls_.find(call_name);
  if (iterator == calls_.end()) return;
  Call& call = iterator->second;
  call.is_repair_scheduled = false;
  LISTCAST_ASSERT(!call.watchers.empty());
  Shard& shard = *call.watchers.front()->shard;
  const Register* entry = shard.find_register(call_name);
  const bool has_value = entry != nullptr && entry->value != nullptr;
  uint64_t held_version = 0;
  for (ClientSession* client : call.watchers) {
    receipts_.check_receipt(*client);
    held_version = std::max(held_version, client->roster_version);
  }
  const bool is_watcher_ahead =
      held_version > (has_value ? entry->value->version() : shard.purge_floor);
  if (has_value && !is_watcher_ahead && entry->value->version() <= entry->get_committed_version())
    return;
  const bool is_needed = std::ranges::any_of(call.watchers, [&](const ClientSession* client) {
    // Without a value, the client's roster may belong to a call that has been purged.
    return has_value ? client->roster_version < entry->value->version()
                     : is_behind(*client, shard.purge_floor + 1);
  });
  if (!is_needed && !is_watcher_ahead) return;
  // The vote time of a register that was loaded from disk is the start of the process.
  const bool is_recent = has_value && entry->vote_time > context_.start_time &&
                         context_.now < entry->vote_time + kRepairDelay;
  if (is_recent) return schedule_repair(call_name, call, entry->vote_time + kRepairDelay);
  if (!proposer_.has_operations(call_name)) {
    proposer_.submit_operation(
        shard, call_name,
        {.kind = Operation::Kind::kRewrite, .held_version = is_watcher_ahead ? held_version : 0},
        nullptr);
  }
  schedule_repair(call_name, call, context_.now + kRepairDelay / 2);
}

}  // namespace listcast::directory
