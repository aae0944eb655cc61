#include "gateway/cluster_probe.h"

#include <algorithm>
#include <map>

#include "membership/placement.h"
#include "membership/protocol.h"
#include "tunnel/ping.h"

namespace listcast::gateway {
namespace {

// The first three rounds outlast the longest round trip between sites.
constexpr uint32_t kMaxRoundCount = 4;
// A read takes a handshake and a request.
constexpr uint32_t kReadRoundCount = 8;
constexpr Duration kRoundInterval = 200ms;
constexpr size_t kRelayCountPerSite = 2;
// For a roster that no longer lists the member. It is exact in JavaScript.
constexpr uint64_t kMaxRosterVersion = (uint64_t{1} << 53) - 1;

}  // namespace

std::set<SocketAddress> sample_relays(const cluster::ClusterConfig& config, Random& random) {
  std::vector<const cluster::RelayNode*> relays;
  relays.reserve(config.relays.size());
  for (const cluster::RelayNode& relay : config.relays) relays.push_back(&relay);
  std::ranges::shuffle(relays, random);
  std::set<SocketAddress> addresses;
  std::map<std::string_view, size_t> site_counts;
  for (const cluster::RelayNode* relay : relays) {
    if (++site_counts[relay->site] <= kRelayCountPerSite)
      addresses.insert(relay->client_address.advertised);
  }
  return addresses;
}

ClusterProbe::ClusterProbe(const GatewayConfig& gateway_config, const std::string& call_name,
                           Host& host, Random& random)
    : topology_(gateway_config.topology),
      random_(random),
      port_(host.open_cluster_port(has_ipv6_nodes(gateway_config),
                                   std::bind_front(&ClusterProbe::handle_batches, this))) {
  const cluster::ClusterConfig& config = gateway_config.topology->get_config();
  for (const size_t index : membership::get_call_nodes(config, call_name))
    silent_replicas_.insert(config.directories[index].client_address.advertised);
  max_silent_replica_count_ =
      silent_replicas_.size() - membership::get_quorum_size(silent_replicas_.size());
  silent_relays_ = sample_relays(config, random);
}

void ClusterProbe::read_roster(TimePoint now, const membership::MemberCredentials& credentials) {
  directory_.emplace(
      std::shared_ptr<const cluster::ClusterConfig>(topology_, &topology_->get_config()), *port_,
      random_);
  if (!directory_->resume(now, credentials)) return directory_.reset();
  directory_->read_membership(now);
}

void ClusterProbe::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  for (const ReceivedBatch& batch : batches) {
    silent_replicas_.erase(batch.source);
    if (silent_relays_.contains(batch.source)) silent_relays_.clear();
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      if (directory_ && link::get_channel(datagram) == link::Channel::kDirectory)
        directory_->handle_datagram(now, batch.source, datagram);
    });
  }
  poll_directory(now);
}

void ClusterProbe::poll_directory(TimePoint now) {
  if (!directory_) return;
  if (now >= directory_->get_next_deadline()) directory_->handle_timeout(now);
  while (const std::optional<membership::DirectoryEvent> event = directory_->poll_event()) {
    const auto* result = std::get_if<membership::RequestResult>(&*event);
    if (const auto* removal = std::get_if<membership::MemberRemoved>(&*event)) {
      removal_reason_ = removal->reason;
      roster_version_ = kMaxRosterVersion;
    } else if (result != nullptr && result->outcome == membership::Outcome::kSaved) {
      roster_version_ = std::max(roster_version_.value_or(0), directory_->get_roster().version);
    }
  }
  if (roster_version_) directory_.reset();
}

std::optional<ProbeResultEvent> ClusterProbe::poll_result(TimePoint now) {
  poll_directory(now);
  const ProbeResultEvent result{
      .reaches_cluster =
          silent_relays_.empty() && silent_replicas_.size() <= max_silent_replica_count_,
      .roster_version = roster_version_};
  if (result.reaches_cluster && !directory_) return result;
  if (now < round_time_) return std::nullopt;
  if (++round_count_ > kMaxRoundCount + (result.reaches_cluster ? kReadRoundCount : 0))
    return result;
  round_time_ = now + kRoundInterval;
  const auto send_pings = [&](link::Channel channel, const std::set<SocketAddress>& nodes) {
    for (const SocketAddress& node : nodes)
      port_->send_datagram(node, tunnel::make_ping(channel, 0, link::kDatagramOverhead));
  };
  send_pings(link::Channel::kDirectory, silent_replicas_);
  send_pings(link::Channel::kMedia, silent_relays_);
  return std::nullopt;
}

}  // namespace listcast::gateway
