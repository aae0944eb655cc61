#include "directory/restart_notifier.h"

#include <algorithm>

#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// By then every client has noticed by polling that this replica restarted.
constexpr Duration kReconnectPeriod = membership::kMaxPollGap;
constexpr Duration kReconnectInterval = 300ms;
constexpr int kReconnectRequestCount = 3;
// A quarter of a second of changes at the expected peak, and a third of a second of handshakes.
constexpr size_t kRecentCallCount = 512;
constexpr Duration kRecentCallSpacing = 1ms;

}  // namespace

RestartNotifier::RestartNotifier(NodeContext& context, const WatchService& watches,
                                 DatagramSink& sink)
    : context_(context), watches_(watches), sink_(sink) {
  // The changes made just before the restart may not have reached their members.
  std::vector<std::tuple<uint64_t, uint32_t, std::string_view>> calls;
  for (const Shard& shard : context.shards) {
    for (const auto& [call_name, entry] : shard.registers)
      calls.emplace_back(entry.value->version(), shard.index, call_name);
  }
  std::ranges::sort(calls, std::greater());
  calls.resize(std::min(calls.size(), kRecentCallCount));
  TimePoint request_time = context.now;
  for (const auto& [version, shard_index, call_name] : calls) {
    reconnect_timers_.schedule(
        request_time += kRecentCallSpacing,
        {context.find_shard(shard_index), std::string(call_name), kReconnectRequestCount});
  }
}

void RestartNotifier::handle_new_commit(Shard& shard, const std::string& call_name) {
  const Duration uptime = context_.now - context_.start_time;
  if (uptime < 2 * membership::kEarlyWatchLifetime) {
    early_join_version_ =
        std::max(early_join_version_, shard.find_register(call_name)->get_committed_version());
  }
  if (uptime < kReconnectPeriod) request_reconnection({&shard, call_name, kReconnectRequestCount});
}

void RestartNotifier::handle_timeout() {
  while (auto request = reconnect_timers_.pop_due(context_.now)) {
    request_reconnection(std::move(*request));
  }
}

void RestartNotifier::request_reconnection(ReconnectRequest request) {
  const Shard& shard = *request.shard;
  const Register* entry = request.shard->find_register(request.call_name);
  if (entry == nullptr || entry->value == nullptr) return;
  const std::vector<uint64_t> watchers = watches_.list_watchers(request.call_name);
  bool has_sent = false;
  const auto notify_member = [&](const proto::MemberSecret& member) {
    const std::optional<SocketAddress> address = membership::decode_address(member.address());
    // A recovered shard has promised every counter from before the restart.
    const bool is_new =
        shard.is_recovered &&
        member.join_version() > std::max(shard.promised_counter, early_join_version_);
    if (!address || is_new || std::ranges::count(watchers, member.incarnation()) > 0) return;
    sink_.send_datagram(*address, membership::make_reconnect_datagram(member.incarnation()));
    has_sent = true;
  };
  std::ranges::for_each(entry->value->members(), notify_member);
  for (const proto::Departure& departure : entry->value->departures())
    notify_member(departure.removed_member());
  if (has_sent && --request.remaining_count > 0) {
    reconnect_timers_.schedule(context_.now + kReconnectInterval, std::move(request));
  }
}

}  // namespace listcast::directory
