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

  // A request's signature covers its path and query, and not its body.
  std::string format_path() const;
  admin::QueryParameters format_query() const;
  // The path has the parameter `name`. Throws admin::HttpError.
  static Registration parse_request(bool is_gateway, const admin::HttpRequest& request);
};

// Adds the node, or gives the one of that name this host. A relay keeps its id, and a node that
// returns to its host keeps its ports. Throws cluster::ConfigError, and the result may be invalid.
void register_node(cluster::ClusterConfig& config, const Registration& registration);

// Removes the node, unless it has been registered on another host since.
void deregister_node(cluster::ClusterConfig& config, const Registration& registration);

}  // namespace listcast::fleet
