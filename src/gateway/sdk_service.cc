#include "gateway/sdk_service.h"

#include "io/clock.h"

namespace listcast::gateway {

SdkService::SdkService(const cluster::ClusterConfig& config, size_t max_tunnel_count)
    : tunnels_(loop_, config, max_tunnel_count),
      mirror_(loop_, config, [this](const auto& newest) { tunnels_.set_config(newest); }),
      thread_([this] {
        pthread_setname_np(pthread_self(), "tunnels");
        while (!is_stopping_) {
          loop_.run_once(std::min(tunnels_.get_next_deadline(), mirror_.get_next_deadline()));
          tunnels_.handle_timeout(io::read_clock());
          mirror_.handle_timeout(io::read_clock());
        }
      }) {}

SdkService::~SdkService() {
  loop_.post([this] { is_stopping_ = true; });
  thread_.join();
}

void SdkService::add_routes(http::Server& server) {
  server.add_route(
      {.pattern = discovery::kListPath},
      [this](const http::HttpRequest&) { return mirror_.serve_list(); },
      http::Execution::kEventLoop);
  server.add_websocket_route({.pattern = tunnel::kTunnelPath},
                             [this](const http::HttpRequest& request, const auto& websocket) {
                               return tunnels_.accept_websocket(request, websocket);
                             });
}

void SdkService::set_config(const cluster::ClusterConfig& config) {
  loop_.post([this, config] { mirror_.set_config(config); });
}

void SdkService::start_drain() {
  loop_.post([this] { tunnels_.start_drain(); });
}

bool SdkService::has_clients() {
  return loop_.call([this] { return tunnels_.get_statistics().verified_count > 0; });
}

void SdkService::write_metrics(admin::MetricsWriter& writer) {
  const auto [statistics, version] =
      loop_.call([this] { return std::pair(tunnels_.get_statistics(), mirror_.get_version()); });
  writer.add_gauge("listcast_gateway_node_list_revision",
                   "The revision of the node list that is served, or -1 without one.",
                   version ? static_cast<double>(version->revision) : -1);
  for (const auto& [state, count] : {std::pair("verified", statistics.verified_count),
                                     std::pair("unverified", statistics.unverified_count)}) {
    writer.add_gauge("listcast_gateway_tunnels", "Open tunnels.", count, {{"state", state}});
  }
  for (const auto& [direction, count] : {std::pair("up", statistics.received_datagram_count),
                                         std::pair("down", statistics.sent_datagram_count)}) {
    writer.add_counter("listcast_gateway_tunnel_datagrams_total",
                       "Datagrams between tunneled clients and nodes.", count,
                       {{"direction", direction}});
  }
  for (const auto& [reason, count] :
       {std::pair("stale", statistics.stale_datagram_count),
        std::pair("foreign_destination", statistics.foreign_destination_count),
        std::pair("foreign_source", statistics.foreign_source_count)}) {
    writer.add_counter("listcast_gateway_tunnel_dropped_datagrams_total",
                       "Datagrams that tunnels have dropped.", count, {{"reason", reason}});
  }
  for (const auto& [reason, count] : statistics.closure_counts) {
    writer.add_counter("listcast_gateway_tunnel_refusals_total",
                       "Tunnels that the gateway has refused or closed.", count,
                       {{"reason", reason}});
  }
}

}  // namespace listcast::gateway
