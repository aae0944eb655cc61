// Which gateways a call's browsers use (journal/gateway-placement.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "gateway/gateway_config.h"

namespace listcast::gateway {

// Returns the gateways of this one's site in the call's order of preference.
std::vector<const cluster::GatewayNode*> rank_own_site(const GatewayConfig& config,
                                                       std::string_view call_name);
// Returns the gateway of this one's site at which the call's browsers gather.
const cluster::GatewayNode& find_preferred_gateway(const GatewayConfig& config,
                                                   std::string_view call_name);

// Returns the first few of `near_sites` in the order in which the call's browsers try them for a
// standby. Each gets calls in proportion to its gateways. If they have fewer gateways than this
// site, the result is empty for the calls that would exceed them.
std::vector<topology::SiteIndex> rank_standby_sites(
    const GatewayConfig& config, std::string_view call_name,
    std::span<const topology::SiteIndex> near_sites);

// Returns a few gateways in the call's order of preference: the first ones of this site, and those
// of the other sites by turns, starting with `standby_sites`. It includes this gateway, and points
// into `config`.
std::vector<const cluster::GatewayNode*> list_gateways(
    const GatewayConfig& config, std::string_view call_name,
    std::span<const topology::SiteIndex> standby_sites = {});

// Returns the name, site, URL and machine of each. For list_gateways, that is under 4 kB.
nlohmann::json describe_gateways(std::span<const cluster::GatewayNode* const> nodes);

// Returns into how many parts the standbys from this gateway's own site divide, of which one
// failure activates one: the site's other machines, or else its other gateways, or else the
// cluster's.
size_t count_standby_peers(const GatewayConfig& config);

}  // namespace listcast::gateway
