// The changes of the cluster file that a relay or gateway requests for itself.
#pragma once

#include "admin/http.h"
#include "cluster/address_allocator.h"
#include "cluster/host.h"

namespace listcast::fleet {

struct Registration {
  bool is_gateway = false;
  std::string name;
  std::string site;
  cluster::Host host;
  std::string machine;
  uint16_t first_port = cluster::kDefaultFirstPort;
  // Of a relay.
  uint32_t weight = 1;
  // Of a gateway. See cluster::add_gateway for `http_port`.
  std::string url;
  uint16_t http_port = 0;
  // Random, and new at each start. A registration shows its digest, and only the deregistration the
  // secret itself. Empty if the process has started without a registration.
  std::string secret;

  // A request's signature covers its path and query, and not its body.
  std::string format_path() const;
  admin::QueryParameters format_query(admin::Method method) const;
  // The path has the parameter `name`. Throws admin::HttpError.
  static Registration parse_request(bool is_gateway, const admin::HttpRequest& request);
};

uint64_t compute_digest(std::string_view purpose, std::string_view text);
// Returns the digest of the secret that a request of `method` shows, if any.
std::optional<uint64_t> parse_owner(admin::Method method, const admin::HttpRequest& request);

// Adds the node, or gives the one of that name this host. A relay keeps its id, and a node that
// returns to its host keeps its ports. Throws cluster::ConfigError, and the result may be invalid.
void register_node(cluster::ClusterConfig& config, const Registration& registration);

// Removes the node, unless it has been registered on another host since.
void deregister_node(cluster::ClusterConfig& config, const Registration& registration);

}  // namespace listcast::fleet
