#include "gateway/near_site_monitor.h"

#include <utility>

#include "tunnel/ping.h"

namespace listcast::gateway {
namespace {

// The interval doubles up to its limit, so a gateway that starts with its relays soon knows them.
constexpr Duration kInitialPingInterval = 250ms;
constexpr size_t kMaxDoublingCount = 3;
// Three pings, each to another relay.
constexpr Duration kSilenceTimeout = 7s;
// Load can delay many answers in a row, and the distance does not change meanwhile.
constexpr Duration kFastAnswerRetention = 10min;

}  // namespace

void NearSiteMonitor::handle_tick(TimePoint now, const GatewayConfig& config) {
  if (now < ping_time_ + kInitialPingInterval * (1 << std::min(round_count_, kMaxDoublingCount)))
    return;
  ping_time_ = now;
  ++round_count_;
  const topology::Topology& topology = *config.topology;
  const std::vector<cluster::Site>& sites = topology.get_config().sites;
  const cluster::Site& own_site = sites[topology.find_site(config.node.site).value_or(0)];
  std::map<std::string, Site> previous_sites = std::exchange(sites_, {});
  for (size_t index = 0; index < sites.size(); ++index) {
    const std::span<const RelayId> relays = topology.get_site_relays(index);
    if (&sites[index] == &own_site || sites[index].region != own_site.region || relays.empty())
      continue;
    Site& site = sites_[sites[index].name] = previous_sites[sites[index].name];
    site.relay =
        topology.find_relay(relays[round_count_ % relays.size()])->client_address.advertised;
    send_ping(site.relay);
  }
}

void NearSiteMonitor::send_ping(const SocketAddress& relay) {
  try {
    if (!port_) {
      port_ = host_.open_cluster_port(/*is_dual_stack=*/true,
                                      std::bind_front(&NearSiteMonitor::handle_batches, this));
    }
    port_->send_datagram(relay,
                         tunnel::make_ping(link::Channel::kMedia, 0, link::kDatagramOverhead));
  } catch (const std::system_error&) {
    // The next round tries again to open the socket.
  }
}

void NearSiteMonitor::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  for (const ReceivedBatch& batch : batches) {
    for (auto& [name, site] : sites_) {
      if (site.relay != batch.source) continue;
      site.answer_time = now;
      if (now - ping_time_ <= kMaxRoundTrip) site.fast_answer_time = now;
    }
  }
}

std::vector<topology::SiteIndex> NearSiteMonitor::list_sites(TimePoint now,
                                                             const GatewayConfig& config) const {
  std::vector<topology::SiteIndex> indices;
  for (const auto& [name, site] : sites_) {
    const std::optional<topology::SiteIndex> index = config.topology->find_site(name);
    if (index && now < site.answer_time + kSilenceTimeout &&
        now < site.fast_answer_time + kFastAnswerRetention)
      indices.push_back(*index);
  }
  return indices;
}

}  // namespace listcast::gateway
