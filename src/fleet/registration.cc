#include "fleet/registration.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config_error.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "crypto/keys.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using cluster::GatewayNode;
using cluster::RelayNode;

// Between the port ranges of cluster::make_next_port_allocator.
constexpr int kPortRangeSize = 1000;

const cluster::NodeAddress& get_public_address(const RelayNode& relay) {
  return relay.client_address;
}

const cluster::NodeAddress& get_public_address(const GatewayNode& gateway) {
  return gateway.media_address;
}

bool is_on_host(const auto& node, const Registration& registration) {
  const cluster::NodeAddress& address = get_public_address(node);
  const int port_offset = address.advertised.port - registration.first_port;
  return address.advertised.ip == registration.host.advertised.ip &&
         address.get_listen_address().ip == registration.host.get_listen_address().ip &&
         port_offset >= 0 && port_offset < kPortRangeSize;
}

bool keeps_addresses(const RelayNode& relay, const Registration& registration) {
  return is_on_host(relay, registration);
}

bool keeps_addresses(const GatewayNode& gateway, const Registration& registration) {
  return is_on_host(gateway, registration) &&
         (registration.http_port == 0 ||
          registration.http_port == gateway.http_address.advertised.port);
}

// Returns the node of `nodes`, which are in `config`. `add_node` appends one with new addresses.
template <typename Node>
Node& place_node(const ClusterConfig& config, std::vector<Node>& nodes,
                 const Registration& registration, const auto& add_node) {
  const auto node = std::ranges::find(nodes, registration.name, &Node::name);
  const size_t index = node - nodes.begin();
  if (node != nodes.end() && node->site != registration.site) {
    throw cluster::ConfigError(fmt::format("{} is in site {:?}, not {:?}; choose another --name",
                                           node->name, node->site, registration.site));
  }
  if (node != nodes.end() && keeps_addresses(*node, registration)) return *node;
  if (node != nodes.end()) nodes.erase(node);
  add_node(cluster::make_next_port_allocator(config, registration.host, registration.first_port))
      .name = registration.name;
  std::rotate(nodes.begin() + index, nodes.end() - 1, nodes.end());
  return nodes[index];
}

SocketAddress read_host(const admin::HttpRequest& request, const std::string& name) {
  const std::string& text = request.get_parameter(name);
  if (const std::optional<SocketAddress> address = SocketAddress::parse(text)) return *address;
  throw admin::HttpError(400, fmt::format("expected IP:0 as {}, found {:?}", name, text));
}

}  // namespace

std::string Registration::format_path() const {
  return fmt::format("/v1/{}/{}", is_gateway ? "gateways" : "relays",
                     admin::encode_url_component(name));
}

admin::QueryParameters Registration::format_query(admin::Method method) const {
  admin::QueryParameters query{{"site", site},
                               {"host", host.advertised.to_string()},
                               {"first_port", std::to_string(first_port)},
                               {"weight", std::to_string(weight)},
                               {"http_port", std::to_string(http_port)}};
  if (host.listen) query["listen_host"] = host.listen->to_string();
  if (!machine.empty()) query["machine"] = machine;
  if (!url.empty()) query["url"] = url;
  if (secret.empty()) return query;
  if (method == admin::Method::kDelete) {
    query["secret"] = secret;
  } else {
    query["owner"] = std::to_string(compute_digest("secret", secret));
  }
  return query;
}

Registration Registration::parse_request(bool is_gateway, const admin::HttpRequest& request) {
  const auto read_optional_text = [&](const std::string& key) {
    return request.query.contains(key) ? request.get_parameter(key) : "";
  };
  Registration registration{
      is_gateway,
      request.path_parameters.at(0),
      request.get_parameter("site"),
      {read_host(request, "host")},
      read_optional_text("machine"),
      static_cast<uint16_t>(request.get_integer_parameter("first_port", UINT16_MAX)),
      static_cast<uint32_t>(request.get_integer_parameter("weight", UINT32_MAX)),
      read_optional_text("url"),
      static_cast<uint16_t>(request.get_integer_parameter("http_port", UINT16_MAX))};
  if (request.query.contains("listen_host"))
    registration.host.listen = read_host(request, "listen_host");
  return registration;
}

uint64_t compute_digest(std::string_view purpose, std::string_view text) {
  const Key digest = crypto::compute_hmac({}, as_bytes(fmt::format("{} {}", purpose, text)));
  return ByteReader(digest).read<uint64_t>();
}

std::optional<uint64_t> parse_owner(admin::Method method, const admin::HttpRequest& request) {
  if (method == admin::Method::kDelete && request.query.contains("secret"))
    return compute_digest("secret", request.get_parameter("secret"));
  if (method == admin::Method::kPost && request.query.contains("owner"))
    return request.get_integer_parameter("owner", UINT64_MAX);
  return std::nullopt;
}

void register_node(ClusterConfig& config, const Registration& registration) {
  const std::string& site = registration.site;
  if (cluster::find_node(config.sites, site) == nullptr) {
    throw cluster::ConfigError(fmt::format(
        "cluster {} has no site {:?}; `listcast cluster add-site` adds one", config.name, site));
  }
  if (registration.is_gateway) {
    GatewayNode& gateway = place_node(
        config, config.gateways, registration, [&](const auto& allocator) -> auto& {
          return cluster::add_gateway(config, site, allocator, registration.http_port);
        });
    gateway.url = registration.url;
    gateway.machine = registration.machine;
    return;
  }
  const RelayNode* previous = cluster::find_node(config.relays, registration.name);
  const RelayId previous_id = previous != nullptr ? previous->id : kNoRelay;
  RelayNode& relay = place_node(
      config, config.relays, registration, [&](const auto& allocator) -> auto& {
        return cluster::add_relay(config, site, allocator);
      });
  if (previous_id != kNoRelay) relay.id = previous_id;
  relay.weight = registration.weight;
  relay.machine = registration.machine;
}

void deregister_node(ClusterConfig& config, const Registration& registration) {
  const auto is_match = [&](const auto& node) {
    return node.name == registration.name && is_on_host(node, registration);
  };
  if (registration.is_gateway) {
    std::erase_if(config.gateways, is_match);
  } else if (std::ranges::any_of(config.relays, is_match)) {
    cluster::remove_relay(config, registration.name);
  }
}

}  // namespace listcast::fleet
