#pragma once

#include "admin/admin_server.h"
#include "node/directory_api.h"

namespace listcast::node {

// Adds the routes behind `listcast directory init`, `backup` and `restore` (docs/directory.md).
void add_disk_routes(admin::AdminServer& server, const std::string& node_name,
                     const DirectoryAccess& access);

}  // namespace listcast::node
