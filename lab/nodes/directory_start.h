#pragma once

#include "admin/admin_client.h"

namespace listcast::lab {

// Returns whether a directory node of a new cluster is ready. Otherwise it initializes the node's
// disk, as `listcast directory init` does. The nodes become ready once each has had that request.
inline bool advance_directory_start(const admin::AdminClient& client) {
  if (client.is_ready()) return true;
  try {
    client.send_request(admin::Method::kPost, "/v1/initialize");
  } catch (const admin::HttpError&) {
    // The node does not listen yet.
  }
  return false;
}

}  // namespace listcast::lab
