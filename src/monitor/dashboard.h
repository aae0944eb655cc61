#pragma once

#include "admin/admin_server.h"

namespace listcast::monitor {

// Serves the files of dashboard/. They hold no data, so they need no token.
void add_dashboard_routes(admin::AdminServer& server);

}  // namespace listcast::monitor
