#pragma once

#include <string>

#include "admin/admin_client.h"
#include "cluster/cluster_config.h"
#include "cluster/key_roles.h"

namespace listcast::monitor {

// What it takes to call the HTTP API of any node.
struct ClusterAccess {
  cluster::ClusterConfig config;
  std::string token;

  admin::AdminClient make_client(const cluster::NodeAddress& admin_address) const {
    return {admin_address.advertised.get_host(), admin_address.advertised.port, token};
  }
  admin::AdminClient make_gateway_client(const cluster::GatewayNode& gateway) const {
    admin::AdminClient client = make_client(gateway.admin_address);
    client.token = cluster::derive_gateway_key(token);
    return client;
  }
};

}  // namespace listcast::monitor
