#include "monitor/call_lookup.h"

#include <nlohmann/json.hpp>

#include "membership/placement.h"

namespace listcast::monitor {

nlohmann::json fetch_roster(const ClusterAccess& access, const std::string& call_name) {
  std::string last_error = "the cluster file lists no directory node";
  for (const size_t index : membership::get_call_nodes(access.config, call_name)) {
    try {
      return access.make_client(access.config.directories[index].admin_address)
          .get_json("/v1/calls/" + admin::encode_url_component(call_name));
    } catch (const admin::HttpError& error) {
      if (error.get_status() / 100 == 4 && error.get_status() != 421) throw;
      last_error = error.what();
    }
  }
  throw admin::HttpError(503, "no directory replica returned the call: " + last_error);
}

}  // namespace listcast::monitor
